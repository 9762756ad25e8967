package dev.spillway.server.http.results;

import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.api.ResultStreams.OffsetRange;
import dev.spillway.server.api.ResultStreams.Retention;
import dev.spillway.server.api.ResultStreams.RowCount;
import dev.spillway.server.http.protocol.BodyOutput;
import dev.spillway.server.http.protocol.Json;
import java.io.IOException;

/**
 * The rows of {@code dead_letters} or {@code window_receipts} that a user may read. Calls block.
 */
record SystemStream(ResultStreams results, WindowCache cache, User user, String name, int id) {
  /** A reader that is at most this many offsets behind is current. */
  private static final int MAX_RECENT_LAG = 2_000;

  /**
   * A few rows. It holds only their position, so that a client that does not read costs nothing.
   */
  final class Page {
    final int rowCount;
    final long scannedCount;
    private final WindowCache.SystemKey key;
    private final boolean isRecent;
    private final int length;

    private Page(WindowCache.SystemKey key, boolean isRecent) {
      this.key = key;
      RowSet rows = cache.awaitSystemRows(key, isRecent);
      this.isRecent = isRecent && !rows.isLargeRow();
      rowCount = rows.getRowCount();
      scannedCount = rows.getScannedCount();
      length = rows.getJson().length;
    }

    void writeTo(BodyOutput output) throws IOException, InterruptedException {
      for (int index = offerRows(output, 0); index < length; index += offerRows(output, index)) {
        output.flush();
      }
    }

    /** A failure closes the connection, because any further text would end the truncated rows. */
    private int offerRows(BodyOutput output, int index) throws IOException {
      RowSet rows;
      try {
        rows = cache.awaitSystemRows(key, isRecent);
      } catch (RuntimeException e) {
        throw new IOException("partly sent rows of " + name + " are no longer readable", e);
      }
      if (rows.getScannedCount() != scannedCount || rows.getJson().length != length) {
        throw new IOException("partly sent rows of " + name + " were deleted or archived");
      }
      return output.offer(rows.getJson(), index);
    }
  }

  Retention getRetention() {
    return Futures.await(results.getRetention(id, this::canRead));
  }

  /** Returns the first rows of {@code range}, which is published. It scans none if they expired. */
  Page readPage(OffsetRange range, int maxPayloadLength) {
    return new Page(
        new WindowCache.SystemKey(id, range, user, maxPayloadLength),
        range.endOffset() - range.startOffset() <= MAX_RECENT_LAG);
  }

  /** Writes the newest {@code limit} rows of {@code range} as one JSON object. */
  void writeRecentRows(OffsetRange range, int limit, int maxPayloadLength, BodyOutput output)
      throws IOException, InterruptedException {
    output.write(Json.encodeWithOpenArray(Json.createObject().put("view", name), "rows"));
    int rowCount = 0;
    long offset = findRecentOffset(range, limit, output);
    while (offset < range.endOffset()) {
      Page page = readPage(new OffsetRange(offset, range.endOffset()), maxPayloadLength);
      if (page.rowCount > 0) {
        output.write(rowCount > 0 ? "," : "");
        page.writeTo(output);
        rowCount += page.rowCount;
      }
      offset = getNextOffset(offset, page);
    }
    output.write("],\"row_count\":" + rowCount + "}\n");
  }

  /** Throws if a row at the last {@code limit} offsets of {@code range} is unavailable. */
  void checkRecentRows(OffsetRange range, int limit, int maxPayloadLength) {
    long offset = Math.max(range.startOffset(), range.endOffset() - limit);
    while (offset < range.endOffset()) {
      offset =
          getNextOffset(
              offset, readPage(new OffsetRange(offset, range.endOffset()), maxPayloadLength));
    }
  }

  private long getNextOffset(long offset, Page page) {
    return page.scannedCount > 0
        ? offset + page.scannedCount
        : Math.max(offset + 1, getRetention().range().startOffset());
  }

  /** Searches backward in growing steps, because deleted and unreadable rows have offsets too. */
  private long findRecentOffset(OffsetRange range, int limit, BodyOutput output)
      throws IOException, InterruptedException {
    long searchedOffset = range.endOffset();
    long firstOffset = range.endOffset();
    long rowCount = 0;
    for (long step = limit; rowCount < limit && searchedOffset > range.startOffset(); step *= 2) {
      OffsetRange earlier =
          new OffsetRange(Math.max(range.startOffset(), searchedOffset - step), searchedOffset);
      long earlierCount = countRows(earlier, Long.MAX_VALUE, output).count();
      searchedOffset = earlier.startOffset();
      firstOffset = earlierCount > 0 ? searchedOffset : firstOffset;
      rowCount += earlierCount;
    }
    return countRows(new OffsetRange(firstOffset, range.endOffset()), rowCount - limit, output)
        .endOffset();
  }

  private RowCount countRows(OffsetRange range, long maxCount, BodyOutput output)
      throws IOException, InterruptedException {
    long offset = range.startOffset();
    long count = 0;
    while (offset < range.endOffset() && count < maxCount) {
      // Ends a long search once its client has left.
      output.flush();
      RowCount prefix =
          Futures.await(
              results.countRows(
                  id, new OffsetRange(offset, range.endOffset()), maxCount - count, this::canRead));
      count += prefix.count();
      offset = prefix.endOffset();
    }
    return new RowCount(count, offset);
  }

  private boolean canRead(String source) {
    return user.canReadRows(id, source);
  }
}
