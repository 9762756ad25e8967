package dev.spillway.engine.result;

import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.expression.Evaluator;
import dev.spillway.engine.expression.RowLookup;
import dev.spillway.engine.json.JsonOutput;
import dev.spillway.engine.json.RowText;
import dev.spillway.engine.plan.ExpensiveCalls;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.FanOut;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.RowFailures;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a view after the cut, for one window: HAVING, top-k and the output rows. An instance
 * serves one call. Rows are in key order, or in partition and rank order.
 *
 * <p>A group whose HAVING, ORDER BY or rank filter fails cannot be classified. It is omitted, and
 * one last row reports how many were, with the cause and the key of the first.
 */
public final class ViewFinalizer {
  private final ViewDefinition view;
  private final GroupTable table;
  private final long windowStart;
  private final long windowEnd;
  private final RowLookup joinedRows;
  private final GroupCursor cursor;
  private final Evaluator having;
  private final RowFailures failures;
  private int evaluatedGroupCount;
  private Partitioning partitioning = Partitioning.NONE;
  private IntUnaryOperator partitioner = _ -> 0;

  /** The index of the group in the cursor's first row. */
  private int loadedStart;

  /** Whether the cursor has released rows that are not written yet. */
  private boolean needsReload;

  /** The partition of the rows in the current writer. */
  private int writtenPartition;

  private KeyGroups resultGroups = KeyGroups.SINGLE;

  /** One per result group. */
  private Omissions[] omissions = {new Omissions()};

  private static final class Omissions {
    long count;
    int firstGroup;
    String firstReason = "";
  }

  /**
   * The groups that can affect the top-k of one result group, including its first omitted one.
   *
   * @param groups a result of {@link GroupTable#encodeCandidates}
   * @param unlistedOmissionCount the omitted groups that are not among them
   */
  public record Candidates(ByteBuffer groups, long unlistedOmissionCount) {}

  public ViewFinalizer(
      ViewDefinition view,
      GroupTable table,
      long windowStart,
      long windowEnd,
      int maxRowBytes,
      RowLookup joinedRows) {
    this.joinedRows = joinedRows;
    this.view = view;
    this.table = table;
    this.windowStart = windowStart;
    this.windowEnd = windowEnd;
    cursor = new GroupCursor(view, table, windowStart, windowEnd, maxRowBytes, joinedRows);
    having = cursor.compiler.compileCondition(view.having());
    failures = new RowFailures(cursor.capacity);
  }

  /** Passes on the key of {@code lookup} for each of {@code groups} that can evaluate it. */
  public void listLookupKeys(Lookup lookup, int[] groups, Consumer<String> keys) {
    Evaluator condition =
        cursor.compiler.compileCondition(Lookup.getLeadingCondition(view.having()));
    List<Evaluator> values = lookup.keys().stream().map(cursor.compiler::compile).toList();
    ValueVector[] vectors = values.stream().map(Evaluator::getResult).toArray(ValueVector[]::new);
    ByteArena buffer = new ByteArena(64);
    for (int start = 0; start < groups.length; start += cursor.capacity) {
      cursor.load(groups, start);
      filterRows(condition, "HAVING");
      values.forEach(value -> value.evaluate(cursor.rows));
      for (int index = 0; index < cursor.rows.count; index++) {
        int row = cursor.rows.rows[index];
        if (Arrays.stream(vectors).noneMatch(vector -> vector.isAbsent(row))) {
          keys.accept(RowText.formatKey(buffer, vectors, row));
        }
      }
    }
  }

  /** Returns the groups that {@link #openRows} ranks within the limit of the top-k. */
  public int[] listRankedGroups() {
    return rankGroups(table.listGroups()).getRanking().groups;
  }

  /** Returns the candidates among {@code offeredGroups}, for each result group. */
  public List<Candidates> selectCandidates(int[] offeredGroups, KeyGroups rankingGroups) {
    resultGroups = rankingGroups;
    int resultGroupCount = resultGroups.count();
    omissions = Stream.generate(Omissions::new).limit(resultGroupCount).toArray(Omissions[]::new);
    List<IntStream.Builder> members =
        Stream.generate(IntStream::builder).limit(resultGroupCount).toList();
    for (int group : rankGroups(offeredGroups).getRanking().groups) {
      members.get(table.getResultGroup(group, resultGroups)).add(group);
    }
    List<Candidates> candidates = new ArrayList<>();
    for (int resultGroup = 0; resultGroup < resultGroupCount; resultGroup++) {
      IntStream.Builder groups = members.get(resultGroup);
      Omissions omitted = omissions[resultGroup];
      if (omitted.count > 0) {
        groups.add(omitted.firstGroup);
      }
      candidates.add(
          new Candidates(
              table.encodeCandidates(groups.build().toArray()), Math.max(omitted.count - 1, 0)));
    }
    return candidates;
  }

  /** Returns the first of {@code groups} in each top-k partition, in the order of the result. */
  Iterator<TopKSelector.RankedGroup> readRankedGroups(int[] groups) {
    return rankGroups(groups).readRankedGroups();
  }

  /**
   * {@code unlistedOmissionCount} is the sum over the candidates that were merged into the table.
   * {@code helperThreads} may share the encoding.
   */
  public RowSource openRows(
      long unlistedOmissionCount,
      Partitioning rowPartitioning,
      List<? extends Executor> helperThreads) {
    setPartitioning(rowPartitioning);
    RowEncoder encoder = new RowEncoder(view, cursor);
    RowSource omissionRow = writer -> writeOmissions(writer, unlistedOmissionCount);
    if (view.topK().isEmpty()) {
      int[] groups = applyHaving(table.listGroups());
      table.sortGroups(groups);
      sortByPartition(groups);
      Function<int[], RowSource> openRemainder =
          remainder -> createRowSource(encoder, remainder, () -> {}, omissionRow);
      return !helperThreads.isEmpty() && canEncodeInParallel()
          ? new ParallelRowSource(groups, helperThreads, this::openSliceRows, openRemainder)
          : openRemainder.apply(groups);
    }
    Evaluator rankFilter = compileRankFilter();
    TopKSelector.Ranking ranking = rankGroups(table.listGroups()).getRanking();
    IntUnaryOperator getRankingIndex = sortByPartition(ranking.groups);
    Runnable filter =
        () ->
            applyRankFilter(
                rankFilter,
                ranking.groups,
                index -> ranking.rowNumbers[getRankingIndex.applyAsInt(index)]);
    return createRowSource(encoder, ranking.groups, filter, omissionRow);
  }

  /** Large rows would take their memory on each helper, and expensive calls would block them. */
  private boolean canEncodeInParallel() {
    return cursor.capacity == GroupCursor.MAX_BATCH_ROWS
        && !partitioning.splitsRows()
        && ExpensiveCalls.streamCalls(view.listGroupExpressions()).findAny().isEmpty();
  }

  /** Returns the rows of {@code groups}, which have passed HAVING. Any thread may call. */
  private RowSource openSliceRows(int[] groups) {
    ViewFinalizer slice =
        new ViewFinalizer(view, table, windowStart, windowEnd, cursor.maxRowBytes, joinedRows);
    return slice.createRowSource(new RowEncoder(view, slice.cursor), groups, () -> {}, _ -> true);
  }

  /**
   * Returns the rows of {@code groups} in that order, without a row for the omissions.
   *
   * @param rowNumberByGroup the ranks of a top-k, whose groups have passed HAVING; otherwise null
   * @param previousPartition the partition of the rows that the writer has from earlier ranges
   */
  RowSource openRangeRows(
      int[] groups,
      int @Nullable [] rowNumberByGroup,
      Partitioning rowPartitioning,
      int previousPartition) {
    setPartitioning(rowPartitioning);
    writtenPartition = previousPartition;
    RowEncoder encoder = new RowEncoder(view, cursor);
    if (rowNumberByGroup == null) {
      return createRowSource(encoder, applyHaving(groups), () -> {}, _ -> true);
    }
    Evaluator rankFilter = compileRankFilter();
    Runnable filter =
        () -> applyRankFilter(rankFilter, groups, index -> rowNumberByGroup[groups[index]]);
    return createRowSource(encoder, groups, filter, _ -> true);
  }

  /** Adds the groups that this instance has omitted to {@code total}. */
  void addOmissionsTo(OmittedGroups total) {
    Omissions own = omissions[0];
    if (own.count > 0) {
      total.addGroups(
          own.count, table.encodeCandidates(new int[] {own.firstGroup}), own.firstReason);
    }
  }

  private void setPartitioning(Partitioning rowPartitioning) {
    partitioning = rowPartitioning;
    partitioner = partitioning.splitsRows() ? table.createPartitioner(partitioning) : partitioner;
  }

  private Evaluator compileRankFilter() {
    return cursor.compiler.compileCondition(view.topK().orElseThrow().filter());
  }

  /** Narrows the loaded rows. {@code getRowNumber} takes an index of {@code groups}. */
  private void applyRankFilter(Evaluator rankFilter, int[] groups, IntUnaryOperator getRowNumber) {
    int count = cursor.rows.count;
    for (int row = 0; row < count; row++) {
      cursor.rowNumbers.setRaw(row, getRowNumber.applyAsInt(loadedStart + row));
    }
    filterRows(rankFilter, "WHERE");
    if (!needsReload) {
      recordOmissions(groups, loadedStart, count);
    }
  }

  /** Sorts stably and in place, and returns the previous index of each new one. */
  private IntUnaryOperator sortByPartition(int[] groups) {
    if (!partitioning.splitsRows()) {
      return index -> index;
    }
    int[] unsorted = groups.clone();
    long[] order = new long[groups.length];
    Arrays.setAll(
        order, index -> (long) partitioner.applyAsInt(groups[index]) << Integer.SIZE | index);
    Arrays.sort(order);
    Arrays.setAll(groups, index -> unsorted[(int) order[index]]);
    return index -> (int) order[index];
  }

  /** The first row of {@code writer} sets the partition of all its rows. */
  private boolean canAppendGroup(RecordBatchWriter writer, int group) {
    int partition = partitioner.applyAsInt(group);
    if (writer.getRecordCount() == 0) {
      writtenPartition = partition;
    }
    return partition == writtenPartition;
  }

  /** Returns those of {@code groups} that pass HAVING, in order. It overwrites the argument. */
  private int[] applyHaving(int[] groups) {
    if (view.having().equals(Expression.Literal.TRUE)) {
      return groups;
    }
    boolean readsKeys = view.having().containsMatch(Expression.GroupKeyReference.class::isInstance);
    int passedCount = 0;
    for (int start = 0; start < groups.length; start += cursor.capacity) {
      int count = readsKeys ? cursor.load(groups, start) : cursor.loadWithoutKeys(groups, start);
      filterRows(having, "HAVING");
      recordOmissions(groups, start, count);
      for (int index = 0; index < cursor.rows.count; index++) {
        groups[passedCount++] = groups[start + cursor.rows.rows[index]];
      }
    }
    return Arrays.copyOf(groups, passedCount);
  }

  /**
   * {@code filter} narrows the rows of each load of {@code groups}. {@code suffix} follows them.
   */
  private RowSource createRowSource(
      RowEncoder encoder, int[] groups, Runnable filter, RowSource suffix) {
    RowSource rows =
        writer -> {
          if (needsReload) {
            cursor.load(groups, loadedStart);
            filter.run();
            encoder.evaluateColumns();
            needsReload = false;
          }
          while (encoder.writeRows(
              writer,
              row ->
                  !partitioning.splitsRows()
                      || canAppendGroup(writer, groups[loadedStart + row]))) {
            if (evaluatedGroupCount == groups.length) {
              return suffix.writeRows(writer);
            }
            if (writer.isFull() && cursor.capacity == 1 && view.topK().isEmpty()) {
              // The next row would be evaluated twice.
              return false;
            }
            int count = cursor.load(groups, evaluatedGroupCount);
            loadedStart = evaluatedGroupCount;
            filter.run();
            encoder.evaluateRows();
            evaluatedGroupCount += count;
          }
          return false;
        };
    return new RowSource() {
      @Override
      public boolean writeRows(RecordBatchWriter writer) {
        if (rows.writeRows(writer)) {
          return true;
        }
        // Any number of results can wait between two chunks, so none of them may hold large rows.
        needsReload = cursor.releaseLargeRows() && encoder.hasUnwrittenRows();
        encoder.releaseBuffers();
        return false;
      }

      @Override
      public int getPartition() {
        return writtenPartition;
      }
    };
  }

  /** Returns false if there are omissions, and {@code writer} is too full for their row. */
  private boolean writeOmissions(RecordBatchWriter writer, long unlistedOmissionCount) {
    if (omissions[0].count == 0) {
      return true;
    }
    if (writer.isFull()) {
      return false;
    }
    Omissions own = omissions[0];
    writeOmissionRow(writer, own.count + unlistedOmissionCount, own.firstGroup, own.firstReason);
    return true;
  }

  private TopKSelector rankGroups(int[] groups) {
    TopKSelector selector =
        new TopKSelector(
            view.topK().orElseThrow(),
            cursor,
            () ->
                new GroupCursor(
                    view, table, windowStart, windowEnd, cursor.maxRowBytes, joinedRows),
            table.getMemoryBytes());
    for (int start = 0; start < groups.length; start += cursor.capacity) {
      int count = cursor.load(groups, start);
      filterRows(having, "HAVING");
      selector.addRows(groups, start, failures);
      recordOmissions(groups, start, count);
    }
    return selector;
  }

  private void filterRows(Evaluator condition, String clause) {
    failures.clear();
    ValueVector result = condition.evaluate(cursor.rows);
    failures.collect(result, cursor.rows, clause);
    cursor.rows.selectTrue(cursor.rows, result);
  }

  private void recordOmissions(int[] groups, int start, int count) {
    for (int row = 0; row < count && !failures.isEmpty(); row++) {
      String reason = failures.getReason(row);
      if (reason != null) {
        int group = groups[start + row];
        Omissions omitted = omissions[table.getResultGroup(group, resultGroups)];
        if (omitted.count++ == 0 || table.compareGroups(group, omitted.firstGroup) < 0) {
          omitted.firstGroup = group;
          omitted.firstReason = reason;
        }
      }
    }
  }

  void writeOmissionRow(RecordBatchWriter writer, long groupCount, int firstGroup, String reason) {
    ByteArena text = new ByteArena(256);
    JsonOutput.appendSyntax(text, "{\"window_start\":");
    JsonOutput.appendTimestamp(text, windowStart);
    JsonOutput.appendSyntax(text, ",\"window_end\":");
    JsonOutput.appendTimestamp(text, windowEnd);
    JsonOutput.appendSyntax(text, ",\"_error\":");
    JsonOutput.appendString(text, reason);
    JsonOutput.appendSyntax(text, ",\"_omitted_group_count\":" + groupCount + ",\"_first_key\":[");
    cursor.load(new int[] {firstGroup}, 0);
    int markerIndex = view.findFanOut().map(FanOut::joinKeyCount).orElse(-1);
    String separator = "";
    for (int index = 0; index < cursor.keys.length; index++) {
      if (index != markerIndex) {
        JsonOutput.appendSyntax(text, separator);
        JsonOutput.appendValue(text, cursor.keys[index], 0);
        separator = ",";
      }
    }
    JsonOutput.appendSyntax(text, "]}");
    writer.appendRecord(text);
  }
}
