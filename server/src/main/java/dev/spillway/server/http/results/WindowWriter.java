package dev.spillway.server.http.results;

import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.server.api.ResultStreams.Window;
import dev.spillway.server.api.ResultStreams.WindowRange;
import dev.spillway.server.http.protocol.BodyOutput;
import dev.spillway.server.http.protocol.Json;
import java.io.IOException;
import java.time.Duration;

/**
 * Writes windows of one view as JSON objects. While the client is not reading, only a byte offset
 * is held, never the rows: they stay evictable, and encoding them again gives the same bytes.
 */
final class WindowWriter {
  private static final Duration RECENT_AGE = Duration.ofSeconds(2);

  private final WindowCache cache;
  private final ViewDefinition view;
  private final RowQuery query;

  WindowWriter(WindowCache cache, ViewDefinition view, RowQuery query) {
    this.cache = cache;
    this.view = view;
    this.query = query;
  }

  /** Reads the window's rows, so that a failure comes before any of its bytes are sent. */
  PreparedWindow prepareWindow(Window window, WindowRange published) {
    return new PreparedWindow(window, published);
  }

  /** A window that is ready to be written. */
  final class PreparedWindow {
    private final Window window;
    private final long recentUntilNanos;
    private final int matchedCount;
    private final int byteCount;

    private PreparedWindow(Window window, WindowRange published) {
      this.window = window;
      Duration age = Duration.ofMillis(published.endMillis() - window.endMillis());
      recentUntilNanos = System.nanoTime() + RECENT_AGE.minus(age).toNanos();
      RowSet rows = getRows();
      matchedCount = rows.getMatchedCount();
      byteCount = rows.getJson().length;
    }

    void writeTo(BodyOutput output) throws IOException, InterruptedException {
      output.write(
          Json.encodeWithOpenArray(
              Json.createObject()
                  .put("view", view.name())
                  .put("window_start", Json.formatTime(window.startMillis()))
                  .put("window_end", Json.formatTime(window.endMillis()))
                  .put("acknowledged_count", window.acknowledgedCount())
                  .put("dead_letter_count", window.deadLetterCount())
                  .put("row_count", matchedCount),
              "rows"));
      for (int offset = offerRows(output, 0);
          offset < byteCount;
          offset += offerRows(output, offset)) {
        output.flush();
      }
      output.write("]}");
    }

    private int offerRows(BodyOutput output, int offset) {
      return output.offer(getRows().getJson(), offset);
    }

    private RowSet getRows() {
      if (window.rowCount() == 0) {
        return RowSet.EMPTY;
      }
      WindowCache.Key key = new WindowCache.Key(view.id(), window.startMillis(), query);
      return Futures.await(cache.getRows(key, System.nanoTime() - recentUntilNanos < 0));
    }
  }
}
