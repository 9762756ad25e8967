package dev.spillway.server.http.results;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.server.api.ResultStreams.Window;
import dev.spillway.server.api.ResultStreams.WindowRange;
import dev.spillway.server.http.protocol.BodyOutput;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Request;
import java.io.IOException;
import java.time.Duration;

/**
 * Writes windows of one view as JSON objects, page by page. While the client is not reading, only a
 * position is held, never the rows: they stay evictable, and encoding them again gives the same
 * bytes.
 */
final class WindowWriter {
  private static final Duration RECENT_AGE = Duration.ofSeconds(2);
  private static final byte[] SEPARATOR = {','};

  /** A long scan with few matches sends a space this often, so that both ends see a live peer. */
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(1);

  private final WindowCache cache;
  private final ViewDefinition view;
  private final RowQuery query;

  WindowWriter(WindowCache cache, ViewDefinition view, RowQuery query) {
    this.cache = cache;
    this.view = view;
    this.query = query;
  }

  /** Returns a writer for the current definition of the view, if it has been replaced. */
  @SuppressWarnings("ReferenceEquality") // equals would compare whole plans for each window
  WindowWriter updateDefinition(Catalog catalog, Request request) {
    return catalog
        .findView(view.name())
        .filter(current -> current != view && current.id() == view.id())
        .map(current -> new WindowWriter(cache, current, RowQuery.parse(request, current)))
        .orElse(this);
  }

  /** Reads the first page, or sorts, so that most failures come before any byte is sent. */
  PreparedWindow prepareWindow(Window window, WindowRange published) {
    return new PreparedWindow(window, published);
  }

  /** A window that is ready to be written once. */
  final class PreparedWindow {
    private final Window window;
    private final long recentUntilNanos;
    private RowQuery remainingQuery = query;
    private long scannedCount;
    private long matchedCount;
    private boolean needsSeparator;

    /** The bytes of the current page that are written. */
    private int pageOffset;

    /** Whether the current page is one large row, which the query has selected. */
    private boolean isLargeRowSelected;

    private PreparedWindow(Window window, WindowRange published) {
      this.window = window;
      Duration age = Duration.ofMillis(published.endMillis() - window.endMillis());
      recentUntilNanos = System.nanoTime() + RECENT_AGE.minus(age).toNanos();
      if (hasNextPage()) {
        var _ = getPage();
      }
    }

    void writeTo(BodyOutput output) throws IOException, InterruptedException {
      output.write(Json.encodeWithOpenArray(createHeader(), "rows"));
      long lastFlushNanos = System.nanoTime();
      while (hasNextPage()) {
        if (!offerPage(output)) {
          if (System.nanoTime() - lastFlushNanos < KEEP_ALIVE_INTERVAL.toNanos()) {
            continue;
          }
          output.write(" ");
        }
        output.flush();
        lastFlushNanos = System.nanoTime();
      }
      // The count comes last, because a filter knows it only after the last page.
      output.write(
          "],\"row_count\":" + (query.isSelective() ? matchedCount : window.rowCount()) + "}");
    }

    private ObjectNode createHeader() {
      ObjectNode header =
          Json.createObject()
              .put("view", view.name())
              .put("window_start", Json.formatTime(window.windowStartMillis()))
              .put("window_end", Json.formatTime(window.endMillis()));
      // The counts cover the events of every key.
      if (query.scope() == null) {
        header
            .put("acknowledged_count", window.acknowledgedCount())
            .put("dead_letter_count", window.deadLetterCount());
      }
      return window.skippedCount() > 0 ? header.put("skipped", true) : header;
    }

    private boolean hasNextPage() {
      return scannedCount < window.rowCount()
          && (remainingQuery.limit() > 0 || query.isSelective());
    }

    /**
     * Buffers more of the current page without blocking on the client. Returns whether the buffer
     * is full.
     */
    private boolean offerPage(BodyOutput output) {
      RowSet page = getPage();
      byte[] json = page.getJson();
      if (json.length > 0) {
        if (needsSeparator && output.offer(SEPARATOR, 0) == 0) {
          return true;
        }
        needsSeparator = false;
        pageOffset += output.offer(json, pageOffset);
        if (pageOffset < json.length) {
          return true;
        }
        needsSeparator = true;
      }
      pageOffset = 0;
      isLargeRowSelected = false;
      scannedCount += page.getScannedCount();
      matchedCount += page.getMatchedCount();
      remainingQuery = remainingQuery.reduceLimit(page.getRowCount());
      return false;
    }

    private RowSet getPage() {
      WindowCache.Key key =
          new WindowCache.Key(
              view.id(), window, scannedCount, isLargeRowSelected ? RowQuery.ALL : remainingQuery);
      RowSet page = cache.awaitRows(key, System.nanoTime() - recentUntilNanos < 0);
      isLargeRowSelected = page.isLargeRow() && query.orderColumn() == null;
      return page;
    }
  }
}
