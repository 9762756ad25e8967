package dev.spillway.server.http.results;

import dev.spillway.server.http.protocol.ApiException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Keeps the first rows of a query with {@code order_by}, while it is given a window's pages. */
final class RowSorter {
  private static final int CANDIDATE_OVERHEAD_BYTES = 192;

  private record Candidate(boolean isGroup, ColumnValue value, long rowIndex, ByteBuffer json) {
    long getMemoryBytes() {
      String text = value.text();
      return CANDIDATE_OVERHEAD_BYTES
          + json.remaining()
          + (text == null ? 0 : (long) Character.BYTES * text.length());
    }

    /** Returns a candidate that does not keep its page in memory. */
    Candidate copy() {
      return new Candidate(
          isGroup,
          value,
          rowIndex,
          ByteBuffer.allocate(json.remaining()).put(json.duplicate()).flip());
    }
  }

  private final RowQuery query;
  private final RowSelector selector;
  private final String column;
  private final long maxBytes;
  private final Comparator<Candidate> order;
  private final PriorityQueue<Candidate> lastFirst;
  private long memoryBytes;
  private long matchedCount;
  private long scannedCount;

  RowSorter(RowQuery query, String column, long maxBytes) {
    this.query = query;
    selector = new RowSelector(query);
    this.column = column;
    this.maxBytes = maxBytes;
    // Ties keep the stored order, so that every node, and every evaluation, gives the same bytes.
    order =
        Comparator.comparing(Candidate::isGroup)
            .thenComparing(
                Candidate::value,
                query.isDescending() ? ColumnValue.ORDER.reversed() : ColumnValue.ORDER)
            .thenComparingLong(Candidate::rowIndex);
    lastFirst = new PriorityQueue<>(order.reversed());
  }

  long getScannedCount() {
    return scannedCount;
  }

  /** Throws {@link ApiException} if the rows within the query's limit exceed {@code maxBytes}. */
  void addPage(RowSet page) {
    for (int row : selector.findMatches(page)) {
      addMatch(readCandidate(page, row));
    }
    scannedCount += page.getRowCount();
  }

  RowSet toRowSet() {
    return RowSet.copyOf(
        lastFirst.stream().sorted(order).map(Candidate::json).toList(), matchedCount, scannedCount);
  }

  /** A row that reports omitted groups sorts before the groups, so that a limit cannot hide it. */
  private Candidate readCandidate(RowSet page, int row) {
    // Parsing a string takes several times its length.
    ColumnValue stored =
        page.readValue(row, column, maxBytes / 4).orElseThrow(this::createSizeError);
    ColumnValue value = query.isTimeOrder() ? stored.convertToTime() : stored;
    boolean isGroup =
        !value.equals(ColumnValue.NULL)
            || !page.hasReservedMember(row, RowQuery.OMITTED_COUNT_MEMBER);
    return new Candidate(isGroup, value, scannedCount + row, page.getRow(row));
  }

  private void addMatch(Candidate candidate) {
    matchedCount++;
    if (lastFirst.size() == query.limit()) {
      if (lastFirst.isEmpty() || order.compare(candidate, lastFirst.element()) > 0) {
        return;
      }
      memoryBytes -= lastFirst.remove().getMemoryBytes();
    }
    memoryBytes += candidate.getMemoryBytes();
    if (memoryBytes > maxBytes) {
      throw createSizeError();
    }
    lastFirst.add(candidate.copy());
  }

  private ApiException createSizeError() {
    return new ApiException(
        422,
        "sort_too_large",
        "order_by=%s exceeds the limit of %d bytes of sorted rows after %d rows; set a lower limit, or add a key filter"
            .formatted(column, maxBytes, lastFirst.size()));
  }
}
