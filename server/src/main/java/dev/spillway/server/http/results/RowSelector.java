package dev.spillway.server.http.results;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that pass the filters and the scope of a {@link RowQuery}, through the index of
 * its most selective column. Immutable and thread-safe.
 */
final class RowSelector {
  private static final int[] NO_ROWS = {};

  /** The values that one column may have. */
  private static final class Condition {
    final String column;
    final Set<ColumnValue> values;
    final long[] sortedCodes;

    /**
     * A filter also keeps the rows whose column failed, and reads an absent column as NULL. A
     * token's scope does neither, because such a row can belong to any key.
     */
    Condition(String column, Set<ColumnValue> values, boolean isScope) {
      this.column = column;
      this.values = values;
      LongStream.Builder codes = LongStream.builder();
      values.forEach(value -> codes.add(ColumnIndex.computeCode(value)));
      if (!isScope) {
        codes.add(ColumnIndex.FAILED_CODE);
        if (values.contains(ColumnValue.NULL)) {
          codes.add(ColumnIndex.ABSENT_CODE);
        }
      }
      sortedCodes = codes.build().sorted().distinct().toArray();
    }

    /** Returns the rows with one of the codes, or null if there are more than {@code maxCount}. */
    int @Nullable [] findCandidates(RowSet rows, int maxCount) {
      ColumnIndex index = rows.getIndex(column);
      int[] candidates = NO_ROWS;
      int count = 0;
      for (long code : sortedCodes) {
        for (int row = index.findFirstRow(code);
            row != ColumnIndex.NO_ROW;
            row = index.findNextRow(row)) {
          if (count == maxCount) {
            return null;
          }
          if (count == candidates.length) {
            candidates = Arrays.copyOf(candidates, 2 * count + 1);
          }
          candidates[count++] = row;
        }
      }
      return truncateArray(candidates, count);
    }

    boolean isMetBy(RowSet rows, int row) {
      long code = rows.getIndex(column).getCode(row);
      return Arrays.binarySearch(sortedCodes, code) >= 0
          && (!ColumnIndex.isHash(code) || values.contains(rows.readKey(row, column)));
    }
  }

  private final Condition[] conditions;
  private final boolean isScopeKeyed;

  RowSelector(RowQuery query) {
    Map<String, Set<ColumnValue>> scope = Objects.requireNonNullElse(query.scope(), Map.of());
    conditions =
        Stream.concat(createConditions(scope, true), createConditions(query.filters(), false))
            .toArray(Condition[]::new);
    isScopeKeyed = !scope.isEmpty();
  }

  private static Stream<Condition> createConditions(
      Map<String, Set<ColumnValue>> valuesByColumn, boolean isScope) {
    return valuesByColumn.entrySet().stream()
        .map(entry -> new Condition(entry.getKey(), entry.getValue(), isScope));
  }

  /** Returns the columns whose indexes a selection uses. */
  Set<String> getColumns() {
    return Arrays.stream(conditions)
        .map(condition -> condition.column)
        .collect(toUnmodifiableSet());
  }

  /** Returns the matching rows in their stored order. */
  int[] findMatches(RowSet rows) {
    return requireNonNull(findMatches(rows, Integer.MAX_VALUE));
  }

  /** Returns null if each condition alone leaves more than {@code maxCandidateCount} rows. */
  int @Nullable [] findMatches(RowSet rows, int maxCandidateCount) {
    int[] candidates =
        conditions.length == 0 && rows.getRowCount() <= maxCandidateCount
            ? IntStream.range(0, rows.getRowCount()).toArray()
            : null;
    for (Condition condition : conditions) {
      int[] fewer =
          condition.findCandidates(
              rows, candidates == null ? maxCandidateCount : candidates.length);
      candidates = fewer == null ? candidates : fewer;
    }
    if (candidates == null) {
      return null;
    }
    Arrays.sort(candidates);
    int matchCount = 0;
    for (int row : candidates) {
      if (isMatch(rows, row)) {
        candidates[matchCount++] = row;
      }
    }
    return truncateArray(candidates, matchCount);
  }

  /** Copies the first {@code limit} of {@code matches}. A large row is never copied. */
  static RowSet copyMatches(RowSet rows, int[] matches, int limit) {
    if (rows.isLargeRow() && matches.length > 0 && limit > 0) {
      return rows;
    }
    List<ByteBuffer> selected = Arrays.stream(matches).limit(limit).mapToObj(rows::getRow).toList();
    return RowSet.copyOf(selected, matches.length, rows.getRowCount());
  }

  private boolean isMatch(RowSet rows, int row) {
    for (Condition condition : conditions) {
      if (!condition.isMetBy(rows, row)) {
        return false;
      }
    }
    // A row that reports omitted groups names one of them, and counts those of every key.
    return !isScopeKeyed || !rows.hasReservedMember(row, RowQuery.OMITTED_COUNT_MEMBER);
  }

  private static int[] truncateArray(int[] values, int length) {
    return length == values.length ? values : Arrays.copyOf(values, length);
  }
}
