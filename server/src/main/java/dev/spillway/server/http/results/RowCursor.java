package dev.spillway.server.http.results;

import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.api.ResultStreams.FetchResult;
import dev.spillway.server.api.ResultStreams.OffsetRange;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.BodyOutput;
import dev.spillway.server.http.protocol.Json;
import java.io.IOException;
import java.util.Map;

/** Follows a system stream, which is addressed by offset: each event holds the next few rows. */
final class RowCursor implements Subscription.Cursor {
  private static final int FETCH_BYTES = 8 * 1024;

  /** A stalled subscriber holds the decoded rows: one record batch, unless those are small. */
  private static final int DECODED_BYTES = 32 * 1024;

  private final ResultStreams results;
  private final String name;
  private final int streamId;
  private long nextOffset;

  RowCursor(
      ResultStreams results, String name, int streamId, long nextOffset, OffsetRange retained) {
    this.results = results;
    this.name = name;
    this.streamId = streamId;
    this.nextOffset = nextOffset;
    checkRetained(retained);
  }

  @Override
  public EventId getEventId() {
    return new EventId(streamId, nextOffset);
  }

  /** Writes the next {@code rowCount} rows, all of them published, as one JSON object. */
  void writeRows(int rowCount, BodyOutput output) throws IOException, InterruptedException {
    writeHeader(rowCount, output);
    for (int remaining = rowCount; remaining > 0; ) {
      RowSet rows = new RowQuery(Map.of(), null, false, remaining).selectRows(readRows());
      if (rows.getRowCount() == 0) {
        throw new IOException(name + " ends before offset " + nextOffset);
      }
      output.write(remaining == rowCount ? "" : ",");
      output.write(rows.getJson());
      remaining -= rows.getRowCount();
    }
    output.write("]}\n");
  }

  private void writeHeader(int rowCount, BodyOutput output)
      throws IOException, InterruptedException {
    output.write(
        Json.encodeWithOpenArray(
            Json.createObject().put("view", name).put("row_count", rowCount), "rows"));
  }

  /** Returns the next rows, or none at the end of the stream. */
  private RowSet readRows() {
    FetchResult fetched =
        Futures.await(results.fetch(streamId, 0, nextOffset, FETCH_BYTES, _ -> true));
    checkRetained(fetched.range());
    RowSet rows = RowSet.decode(fetched.batches(), nextOffset, DECODED_BYTES);
    nextOffset += rows.getRowCount();
    return rows;
  }

  @Override
  public boolean writeEvents(PublicationFeed.Snapshot snapshot, BodyOutput output)
      throws IOException, InterruptedException {
    RowSet rows = readRows();
    if (rows.getRowCount() == 0) {
      return false;
    }
    output.write(getEventId().formatField() + "data: ");
    writeHeader(rows.getRowCount(), output);
    output.write(rows.getJson());
    output.write("]}\n\n");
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
