package dev.spillway.server.http.results;

import dev.spillway.server.api.ResultStreams.Window;
import dev.spillway.server.api.ResultStreams.WindowPage;
import dev.spillway.server.api.ResultStreams.WindowRange;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.BodyOutput;
import dev.spillway.server.http.protocol.Json;
import java.io.IOException;
import java.util.function.UnaryOperator;

/** Follows a view: one event per window, empty windows included. */
final class WindowCursor implements Subscription.Cursor {
  private final int viewId;
  private final long historyId;
  private final UnaryOperator<WindowWriter> writerUpdate;
  private WindowWriter writer;

  /** A time in the next window. */
  private long nextStartMillis;

  /** {@code writerUpdate} runs before each window, and fails if the query is no longer valid. */
  WindowCursor(
      int viewId,
      long historyId,
      WindowWriter writer,
      UnaryOperator<WindowWriter> writerUpdate,
      long nextStartMillis,
      WindowRange retained) {
    this.viewId = viewId;
    this.historyId = historyId;
    this.writer = writer;
    this.writerUpdate = writerUpdate;
    this.nextStartMillis = nextStartMillis;
    checkRetained(retained);
  }

  @Override
  public EventId getEventId() {
    return new EventId(viewId, nextStartMillis, historyId);
  }

  @Override
  public boolean writeEvents(PublicationFeed.Snapshot snapshot, BodyOutput output)
      throws IOException, InterruptedException {
    WindowPage page = snapshot.listWindows(nextStartMillis);
    checkRetained(page.range());
    for (Window window : page.windows()) {
      writer = writerUpdate.apply(writer);
      WindowWriter.PreparedWindow prepared = writer.prepareWindow(window, page.range());
      nextStartMillis = window.endMillis();
      output.write(getEventId().formatField() + "data: ");
      try {
        prepared.writeTo(output);
      } catch (RuntimeException e) {
        // Any further line would terminate the truncated event, so the connection must close.
        throw new IOException("the rows of a partly sent window are no longer readable", e);
      }
      output.write("\n\n");
      output.flush();
    }
    return !page.windows().isEmpty();
  }

  private void checkRetained(WindowRange retained) {
    if (nextStartMillis < retained.startMillis()) {
      throw new ApiException(
          410,
          "expired",
          "the window at %s is not retained; the oldest starts at %s (use from=earliest)"
              .formatted(
                  Json.formatTime(nextStartMillis), Json.formatTime(retained.startMillis())));
    }
  }
}
