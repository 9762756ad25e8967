package dev.spillway.server.http.results;

import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.api.ResultStreams.FetchResult;
import dev.spillway.server.api.ResultStreams.OffsetRange;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.BodyOutput;
import dev.spillway.server.http.protocol.Json;
import java.io.IOException;
import java.util.function.UnaryOperator;

/** Follows a system stream, which is addressed by offset: each event holds the next few rows. */
final class RowCursor implements Subscription.Cursor {
  private static final int FETCH_BYTES = 8 * 1024;

  /** A stalled subscriber holds the decoded rows: one record batch, unless those are small. */
  private static final int DECODED_BYTES = 32 * 1024;

  private final ResultStreams results;
  private final User user;
  private final String name;
  private final int streamId;
  private long nextOffset;

  RowCursor(
      ResultStreams results,
      User user,
      String name,
      int streamId,
      long nextOffset,
      OffsetRange retained) {
    this.results = results;
    this.user = user;
    this.name = name;
    this.streamId = streamId;
    this.nextOffset = nextOffset;
    checkRetained(retained);
  }

  @Override
  public EventId getEventId() {
    return new EventId(streamId, nextOffset);
  }

  /** Writes the rows below {@code endOffset}, all of them published, as one JSON object. */
  void writeRows(long endOffset, UnaryOperator<RowSet> transform, BodyOutput output)
      throws IOException, InterruptedException {
    output.write(Json.encodeWithOpenArray(Json.createObject().put("view", name), "rows"));
    int rowCount = 0;
    while (nextOffset < endOffset) {
      RowSet rows = transform.apply(readRows(endOffset));
      if (rows.getScannedCount() == 0) {
        throw new IOException(name + " ends before offset " + nextOffset);
      }
      output.write(rowCount > 0 && rows.getRowCount() > 0 ? "," : "");
      output.write(rows.getJson());
      rowCount += rows.getRowCount();
    }
    output.write("],\"row_count\":" + rowCount + "}\n");
  }

  /** Returns the next rows. There are none in a gap, and at the end of the stream. */
  private RowSet readRows(long endOffset) {
    FetchResult fetched =
        Futures.await(
            results.fetch(
                streamId,
                0,
                nextOffset,
                FETCH_BYTES,
                Long.MAX_VALUE,
                source -> user.hasRight(Right.READ, source)));
    checkRetained(fetched.range());
    RowSet rows = RowSet.decode(fetched.batches(), nextOffset, endOffset, DECODED_BYTES);
    nextOffset += rows.getScannedCount();
    return rows;
  }

  @Override
  public boolean writeEvents(PublicationFeed.Snapshot snapshot, BodyOutput output)
      throws IOException, InterruptedException {
    RowSet rows = readRows(Long.MAX_VALUE);
    if (rows.getScannedCount() == 0) {
      return false;
    }
    output.write(getEventId().formatField());
    if (rows.getRowCount() > 0) {
      output.write("data: ");
      output.write(
          Json.encodeWithOpenArray(
              Json.createObject().put("view", name).put("row_count", rows.getRowCount()), "rows"));
      output.write(rows.getJson());
      output.write("]}\n");
    }
    output.write("\n");
    return true;
  }

  private void checkRetained(OffsetRange retained) {
    if (nextOffset < retained.startOffset()) {
      throw new ApiException(
          410,
          "expired",
          "offset %s of %s is not retained; the oldest is %s (use from=earliest)"
              .formatted(nextOffset, name, retained.startOffset()));
    }
  }
}
