package dev.spillway.server.http.results;

import dev.spillway.log.state.result.DeletedRows.Deletion;
import dev.spillway.server.api.ResultStreams.OffsetRange;
import dev.spillway.server.api.ResultStreams.Retention;
import dev.spillway.server.api.ResultStreams.TimedOffset;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.BodyOutput;
import dev.spillway.server.http.protocol.Json;
import java.io.IOException;

/** Follows a system stream, which is addressed by offset: each event holds the next few rows. */
final class RowCursor implements Subscription.Cursor {
  private final SystemStream stream;
  private long nextOffset;

  /** See {@link EventId#sinceMillis}. */
  private long openedMillis;

  private RowCursor(SystemStream stream, long nextOffset, long openedMillis, Retention retention) {
    this.stream = stream;
    this.openedMillis = openedMillis;
    advanceTo(nextOffset, retention);
    checkRetained(retention.range());
  }

  static RowCursor openAtOffset(SystemStream stream, boolean isFromEarliest) {
    Retention retention = stream.getRetention();
    OffsetRange range = retention.range();
    return new RowCursor(
        stream,
        isFromEarliest ? range.startOffset() : range.endOffset(),
        retention.timeMillis(),
        retention);
  }

  static RowCursor openAtTime(SystemStream stream, long fromMillis) {
    long endOffset = stream.getRetention().range().endOffset();
    long offset =
        Futures.await(stream.results().findOffset(stream.id(), 0, fromMillis))
            .map(TimedOffset::offset)
            .orElse(endOffset);
    // Read after the search, which a deletion may have overtaken.
    Retention retention = stream.getRetention();
    long completeMillis =
        retention.deletions().stream().mapToLong(Deletion::endMillis).max().orElse(0);
    if (fromMillis < completeMillis) {
      throw createExpiredError(
          "rows of %s after %s are not retained; it is complete from %s"
              .formatted(
                  stream.name(), Json.formatTime(fromMillis), Json.formatTime(completeMillis)));
    }
    return new RowCursor(stream, offset, retention.timeMillis(), retention);
  }

  static RowCursor resumeAfter(SystemStream stream, EventId id) {
    Retention retention = stream.getRetention();
    RowCursor cursor = new RowCursor(stream, id.position(), id.sinceMillis(), retention);
    cursor.checkDeletions(retention);
    return cursor;
  }

  @Override
  public EventId getEventId() {
    return new EventId(stream.id(), nextOffset, openedMillis);
  }

  @Override
  public boolean writeEvents(PublicationFeed.Snapshot snapshot, BodyOutput output)
      throws IOException, InterruptedException {
    Retention retention = stream.getRetention();
    if (nextOffset >= retention.range().endOffset()) {
      return false;
    }
    SystemStream.Page page =
        stream.readPage(
            new OffsetRange(nextOffset, retention.range().endOffset()), Integer.MAX_VALUE);
    if (page.scannedCount == 0 || page.scannedCount > page.rowCount) {
      retention = stream.getRetention();
      checkRetained(retention.range());
      checkDeletions(retention);
    }
    advanceTo(nextOffset + page.scannedCount, retention);
    output.write(getEventId().formatField());
    if (page.rowCount > 0) {
      output.write("data: ");
      output.write(
          Json.encodeWithOpenArray(
              Json.createObject().put("view", stream.name()).put("row_count", page.rowCount),
              "rows"));
      page.writeTo(output);
      output.write("]}\n");
    }
    output.write("\n");
    return page.scannedCount > 0;
  }

  private void advanceTo(long offset, Retention retention) {
    nextOffset = offset;
    // A node that is behind the one that opened the subscription may not know every deletion yet.
    if (retention.timeMillis() >= openedMillis
        && retention.deletions().stream().noneMatch(deletion -> deletion.endOffset() > offset)) {
      openedMillis = 0;
    }
  }

  private void checkRetained(OffsetRange retained) {
    if (nextOffset < retained.startOffset()) {
      throw createExpiredError(
          "offset %s of %s is not retained; the oldest is %s"
              .formatted(nextOffset, stream.name(), retained.startOffset()));
    }
  }

  /** Each table's dead letters expire separately, so rows after the oldest one can be missing. */
  private void checkDeletions(Retention retention) {
    for (Deletion deletion : retention.deletions()) {
      if (deletion.endOffset() > nextOffset && deletion.deletedMillis() > openedMillis) {
        throw createExpiredError(
            "rows of %s between offsets %s and %s are no longer retained"
                .formatted(stream.name(), nextOffset, deletion.endOffset()));
      }
    }
  }

  private static ApiException createExpiredError(String cause) {
    return new ApiException(410, "expired", cause + " (use from=earliest)");
  }
}
