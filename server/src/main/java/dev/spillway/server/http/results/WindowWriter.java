package dev.spillway.server.http.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.server.api.ResultStreams.Window;
import dev.spillway.server.api.ResultStreams.WindowRange;
import dev.spillway.server.http.protocol.BodyOutput;
import dev.spillway.server.http.protocol.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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

  /** A selection within both bounds is cheaper to repeat than to cache. */
  private static final int MAX_LOOKUP_ROWS = 512;

  private static final int MAX_LOOKUP_BYTES = 64 * 1024;

  private final WindowCache cache;
  private final ViewDefinition view;
  private final RowQuery query;
  private final RowSelector selector;

  /** The latest catalog for which this writer is current. */
  private @Nullable Catalog checkedCatalog;

  WindowWriter(WindowCache cache, ViewDefinition view, RowQuery query) {
    this.cache = cache;
    this.view = view;
    this.query = query;
    selector = new RowSelector(query);
  }

  /** Returns the broadcast that can serve the query, if it is keyed. */
  Optional<WindowBroadcaster.Topic> findTopic() {
    return query.isKeyed()
        ? Optional.of(new WindowBroadcaster.Topic(view.id(), view.name(), selector.getColumns()))
        : Optional.empty();
  }

  /** Returns a window's JSON object up to its first row. */
  static byte[] encodeHeader(String viewName, Window window, boolean isScoped) {
    ObjectNode header =
        Json.createObject()
            .put("view", viewName)
            .put("window_start", Json.formatTime(window.windowStartMillis()))
            .put("window_end", Json.formatTime(window.endMillis()));
    // The counts cover the events of every key.
    if (!isScoped) {
      header
          .put("acknowledged_count", window.acknowledgedCount())
          .put("dead_letter_count", window.deadLetterCount());
    }
    if (window.skippedCount() > 0) {
      header.put("skipped", true);
    }
    if (window.isIncomplete()) {
      header.put("incomplete", true);
    }
    return Json.encodeWithOpenArray(header, "rows");
  }

  /** The count comes last, because a filter knows it only after the last page. */
  private static String formatTrailer(long rowCount) {
    return "],\"row_count\":" + rowCount + "}";
  }

  /**
   * Adds the JSON object of {@code window} to {@code parts}, without copying a row. Returns false
   * if the query selects too much for that. The query must be keyed.
   */
  boolean collectWindow(DecodedWindow window, List<ByteBuffer> parts) {
    parts.add(ByteBuffer.wrap(query.scope() == null ? window.header() : window.scopedHeader()));
    int matchedCount = 0;
    for (RowSet page : window.pages()) {
      int[] matches = selector.findMatches(page, MAX_LOOKUP_ROWS - matchedCount);
      if (matches == null) {
        return false;
      }
      for (int row : matches) {
        if (matchedCount < query.limit()) {
          if (matchedCount > 0) {
            parts.add(ByteBuffer.wrap(SEPARATOR));
          }
          parts.add(page.getRow(row));
        }
        matchedCount++;
      }
    }
    parts.add(ByteBuffer.wrap(formatTrailer(matchedCount).getBytes(UTF_8)));
    return true;
  }

  /** Returns a writer for the current definition of the view, if it has been replaced. */
  @SuppressWarnings("ReferenceEquality") // equals would compare whole plans for each window
  WindowWriter updateDefinition(Catalog catalog, Function<ViewDefinition, WindowWriter> factory) {
    if (catalog == checkedCatalog) {
      return this;
    }
    WindowWriter writer =
        catalog
            .findView(view.name())
            .filter(current -> current != view && current.id() == view.id())
            .map(factory)
            .orElse(this);
    writer.checkedCatalog = catalog;
    return writer;
  }

  boolean isByEventTime() {
    return view.isByEventTime();
  }

  /** Reads the first page, or sorts, so that most failures come before any byte is sent. */
  PreparedWindow prepareWindow(Window window, WindowRange published) {
    return new PreparedWindow(window, published);
  }

  /** As {@link #prepareWindow}, but returns nothing if the window was deleted after its listing. */
  Optional<PreparedWindow> prepareIfRetained(Window window, WindowRange published) {
    try {
      return Optional.of(prepareWindow(window, published));
    } catch (NoSuchElementException _) {
      return Optional.empty();
    }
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

    /** Whether the query has selected too much from a page to look the rest up. */
    private boolean isSelectionCached;

    private PreparedWindow(Window window, WindowRange published) {
      this.window = window;
      Duration age = Duration.ofMillis(published.endMillis() - window.endMillis());
      recentUntilNanos = System.nanoTime() + RECENT_AGE.minus(age).toNanos();
      if (hasNextPage()) {
        var _ = getPage();
      }
    }

    void writeTo(BodyOutput output) throws IOException, InterruptedException {
      output.write(encodeHeader(view.name(), window, query.scope() != null));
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
      output.write(formatTrailer(query.isSelective() ? matchedCount : window.rowCount()));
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
      if (query.isKeyed() && !isSelectionCached) {
        RowSet stored = awaitRows(RowQuery.ALL);
        int[] matches = selector.findMatches(stored, MAX_LOOKUP_ROWS);
        if (matches != null
            && Arrays.stream(matches).map(stored::getLength).sum() <= MAX_LOOKUP_BYTES) {
          return RowSelector.copyMatches(stored, matches, remainingQuery.limit());
        }
        isSelectionCached = true;
      }
      RowSet page = awaitRows(isLargeRowSelected ? RowQuery.ALL : remainingQuery);
      isLargeRowSelected = page.isLargeRow() && query.orderColumn() == null;
      return page;
    }

    private RowSet awaitRows(RowQuery pageQuery) {
      return cache.awaitRows(
          new WindowCache.Key(view.id(), window, scannedCount, pageQuery),
          System.nanoTime() - recentUntilNanos < 0);
    }
  }
}
