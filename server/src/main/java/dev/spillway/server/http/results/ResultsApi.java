package dev.spillway.server.http.results;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.time.LostHistory;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.api.ResultStreams.OffsetRange;
import dev.spillway.server.api.ResultStreams.Window;
import dev.spillway.server.api.ResultStreams.WindowPage;
import dev.spillway.server.api.ResultStreams.WindowRange;
import dev.spillway.server.http.cluster.CatalogLookup;
import dev.spillway.server.http.protocol.AccessControl;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.BodyOutput;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import dev.spillway.server.http.protocol.SharedRead;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** The read operations on views and system streams. Every handler blocks. */
public final class ResultsApi {
  public static final String LAST_EVENT_ID_PARAMETER = EventId.PARAMETER;

  private static final Set<String> SYSTEM_STREAM_PARAMETERS =
      Set.of("from", LAST_EVENT_ID_PARAMETER, AccessControl.TOKEN_PARAMETER);
  private static final String DEAD_LETTERS = ResultStreams.DEAD_LETTERS_NAME;
  private static final String WINDOW_RECEIPTS = ResultStreams.WINDOW_RECEIPTS_NAME;
  private static final Map<String, Integer> SYSTEM_STREAM_IDS =
      Map.of(
          DEAD_LETTERS, ResultStreams.DEAD_LETTERS, WINDOW_RECEIPTS, ResultStreams.WINDOW_RECEIPTS);
  private static final int MAX_WINDOWS_PER_PAGE = 1000;
  private static final int DEFAULT_RECENT_ROWS = 100;
  private static final int MAX_RECENT_ROWS = 10_000;

  private record ViewState(WindowRange range, StreamGaps gaps) {}

  /** The first window is read before the headers, so that its failure can have a status. */
  private record Listing(
      WindowRange range, List<Window> windows, Optional<WindowWriter.PreparedWindow> firstWindow) {}

  private final NodeService node;
  private final ResultStreams results;
  private final WindowCache cache;
  private final PublicationFeed feed;
  private final WindowBroadcaster broadcaster;
  private final Map<Integer, SharedRead<ViewState>> viewStates = new ConcurrentHashMap<>();
  private final AtomicInteger subscriberCount = new AtomicInteger();

  public ResultsApi(NodeService node, WindowCache cache, Executor virtualThreads) {
    this.node = node;
    this.results = node.getResults();
    this.cache = cache;
    this.feed = new PublicationFeed(results, virtualThreads);
    this.broadcaster = new WindowBroadcaster(feed, cache, virtualThreads);
  }

  public int getSubscriberCount() {
    return subscriberCount.get();
  }

  public Response openStream(Request request) {
    Integer systemStreamId = SYSTEM_STREAM_IDS.get(request.getPathParameter());
    Subscription.Cursor cursor =
        systemStreamId == null ? openWindowCursor(request) : openRowCursor(request, systemStreamId);
    Response.BodyWriter writer =
        output -> {
          subscriberCount.incrementAndGet();
          try {
            new Subscription(node, feed, broadcaster, cursor, request.getUser(), output)
                .writeStream();
          } finally {
            subscriberCount.decrementAndGet();
          }
        };
    return Response.ofEventStream(writer);
  }

  public Response getLatestWindow(Request request) {
    ViewDefinition view = getView(request);
    WindowWriter writer = createWriter(request, view);
    long endMillis = loadState(view).range().endMillis();
    WindowWriter.PreparedWindow window =
        listReadableWindows(view, writer, endMillis - 1, Long.MAX_VALUE, 1)
            .firstWindow()
            .orElseThrow(
                () ->
                    new ApiException(
                        404, "no_window", "view " + view.name() + " has no complete window yet"));
    return Response.ofStream(
        Response.JSON_TYPE,
        output -> {
          window.writeTo(output);
          output.write("\n");
        });
  }

  public Response getWindows(Request request) {
    ViewDefinition view = getView(request);
    WindowWriter writer = createWriter(request, view);
    long fromMillis = request.findTimeParameter("from").orElse(0L);
    long toMillis = request.findTimeParameter("to").orElse(Long.MAX_VALUE);
    if (toMillis < fromMillis) {
      throw ApiException.forInvalidRequest("parameter to is earlier than parameter from");
    }
    int maxWindowCount =
        request
            .findIntParameter("max_windows", 1, MAX_WINDOWS_PER_PAGE)
            .orElse(MAX_WINDOWS_PER_PAGE);
    Listing listing = listReadableWindows(view, writer, fromMillis, toMillis, maxWindowCount + 1);
    ObjectNode header =
        Json.createObject()
            .put("view", view.name())
            .put("retained_from", Json.formatTime(listing.range().startMillis()))
            .put("published_to", Json.formatTime(listing.range().endMillis()));
    ArrayNode lostHistory = header.putArray("lost_history");
    for (LostHistory.Interval lost : loadState(view).gaps().listIntervals(fromMillis, toMillis)) {
      lostHistory
          .addObject()
          .put("from", Json.formatTime(lost.startMillis()))
          .put("to", Json.formatTime(lost.endMillis()));
    }
    return Response.ofStream(
        Response.JSON_TYPE,
        output -> {
          output.write(Json.encodeWithOpenArray(header, "windows"));
          int count = writeWindows(writer, listing, maxWindowCount, output);
          String nextFrom =
              count < listing.windows().size()
                  ? '"' + Json.formatTime(listing.windows().get(count).startMillis()) + '"'
                  : "null";
          output.write("],\"next_from\":" + nextFrom + "}\n");
        });
  }

  /** Returns the number of written windows. One that retention has deleted ends the page. */
  private static int writeWindows(
      WindowWriter writer, Listing listing, int maxCount, BodyOutput output)
      throws IOException, InterruptedException {
    int count = 0;
    Optional<WindowWriter.PreparedWindow> next = listing.firstWindow();
    while (next.isPresent()) {
      output.write(count == 0 ? "" : ",");
      next.get().writeTo(output);
      next =
          ++count < Math.min(maxCount, listing.windows().size())
              ? writer.prepareIfRetained(listing.windows().get(count), listing.range())
              : Optional.empty();
    }
    return count;
  }

  /** Lists again if retention deletes the first window before its rows are read. */
  private Listing listReadableWindows(
      ViewDefinition view, WindowWriter writer, long fromMillis, long toMillis, int limit) {
    Window missingWindow = null;
    while (true) {
      WindowPage page = awaitViewRead(view, results.listWindows(view.id(), fromMillis, limit));
      List<Window> windows =
          page.windows().stream().filter(window -> window.startMillis() < toMillis).toList();
      if (windows.isEmpty()) {
        return new Listing(page.range(), windows, Optional.empty());
      }
      if (windows.getFirst().equals(missingWindow)) {
        throw Subscription.explainMissingWindow(node.getCluster(), view.id());
      }
      var firstWindow = writer.prepareIfRetained(windows.getFirst(), page.range());
      if (firstWindow.isPresent()) {
        return new Listing(page.range(), windows, firstWindow);
      }
      missingWindow = windows.getFirst();
    }
  }

  public Response getRecentDeadLetters(Request request) {
    return getRecentRows(request, DEAD_LETTERS, ResultStreams.DEAD_LETTERS);
  }

  public Response getRecentReceipts(Request request) {
    return getRecentRows(request, WINDOW_RECEIPTS, ResultStreams.WINDOW_RECEIPTS);
  }

  private Response getRecentRows(Request request, String name, int streamId) {
    CatalogLookup.checkServing(node.getCluster());
    int limit = request.findIntParameter("limit", 1, MAX_RECENT_ROWS).orElse(DEFAULT_RECENT_ROWS);
    int maxPayloadLength =
        request
            .findIntParameter("max_payload_length", 0, Integer.MAX_VALUE)
            .orElse(Integer.MAX_VALUE);
    SystemStream stream = new SystemStream(results, cache, request.getUser(), name, streamId);
    OffsetRange range = stream.getRetention().range();
    // A failure after the headers can only close the connection.
    stream.checkRecentRows(range, limit, maxPayloadLength);
    return Response.ofStream(
        Response.JSON_TYPE,
        output -> stream.writeRecentRows(range, limit, maxPayloadLength, output));
  }

  private WindowCursor openWindowCursor(Request request) {
    ViewDefinition view = getView(request);
    WindowWriter writer = createWriter(request, view);
    ViewState state = loadState(view);
    WindowRange range = state.range();
    StreamGaps gaps = state.gaps();
    // Its windows continue through the time that a restore has lost.
    boolean isByEventTime = view.isByEventTime();
    Optional<EventId> lastId = EventId.findResumePosition(request, view.id());
    lastId.ifPresent(id -> gaps.checkWindowPosition(id.position(), id.sinceMillis()));
    Optional<Long> position = lastId.map(EventId::position);
    boolean isFromEarliest = position.isEmpty() && isFromEarliest(request);
    if (isFromEarliest) {
      position = Optional.of(range.startMillis());
    } else if (position.isEmpty()) {
      position = request.findTimeParameter("from");
      position.filter(_ -> !isByEventTime).ifPresent(gaps::checkStartTime);
    }
    long startMillis = position.orElse(range.endMillis());
    return new WindowCursor(
        view.id(),
        gaps.getHistoryId(),
        writer,
        previous -> {
          Subscription.checkUnexpired(request.getUser());
          return previous.updateDefinition(
              node.getCluster().catalog(), current -> createWriter(request, current));
        },
        isByEventTime ? startMillis : gaps.skipLostTime(startMillis),
        isFromEarliest,
        range);
  }

  private RowCursor openRowCursor(Request request, int streamId) {
    CatalogLookup.checkServing(node.getCluster());
    if (!SYSTEM_STREAM_PARAMETERS.containsAll(request.getQuery().keySet())) {
      throw ApiException.forInvalidRequest(
          request.getPathParameter()
              + " accepts only the parameter from, besides a token and a position");
    }
    SystemStream stream =
        new SystemStream(results, cache, request.getUser(), request.getPathParameter(), streamId);
    Optional<EventId> lastId = EventId.findResumePosition(request, streamId);
    StreamGaps gaps = new StreamGaps(Futures.await(results.listGaps(streamId)));
    if (lastId.isPresent()) {
      gaps.checkOffset(lastId.get().position());
      return RowCursor.resumeAfter(stream, lastId.get());
    }
    Optional<Long> fromMillis =
        isFromEarliest(request) ? Optional.empty() : request.findTimeParameter("from");
    fromMillis.ifPresent(gaps::checkStartTime);
    return fromMillis.isPresent()
        ? RowCursor.openAtTime(stream, fromMillis.get())
        : RowCursor.openAtOffset(stream, isFromEarliest(request));
  }

  private static boolean isFromEarliest(Request request) {
    return request.findParameter("from").equals(Optional.of("earliest"));
  }

  private ViewDefinition getView(Request request) {
    if (SYSTEM_STREAM_IDS.containsKey(request.getPathParameter())) {
      throw ApiException.forInvalidRequest(
          "a system stream is not listed by window; use /stream, /v1/dead-letters or /v1/receipts");
    }
    return CatalogLookup.getView(node.getCluster(), request);
  }

  private ViewState loadState(ViewDefinition view) {
    return awaitViewRead(view, viewStates.computeIfAbsent(view.id(), this::createStateRead).read());
  }

  private SharedRead<ViewState> createStateRead(int viewId) {
    return new SharedRead<>(() -> readState(viewId));
  }

  private CompletableFuture<ViewState> readState(int viewId) {
    return results
        .listWindows(viewId, 0, 0)
        .thenCombine(
            results.listGaps(viewId),
            (page, gaps) -> new ViewState(page.range(), new StreamGaps(gaps)));
  }

  private static <T> T awaitViewRead(ViewDefinition view, CompletableFuture<T> read) {
    try {
      return Futures.await(read);
    } catch (NoSuchElementException e) {
      throw new ApiException(404, "unknown_view", "view " + view.name() + " was dropped");
    }
  }

  /** A top-k that has replaced a keyed view is stored by partition, not by rank. */
  private WindowWriter createWriter(Request request, ViewDefinition view) {
    RowQuery query = RowQuery.parse(request, view);
    boolean isPartitioned = node.getCluster().partitionCounts().getOrDefault(view.id(), 1) > 1;
    return new WindowWriter(cache, view, isPartitioned ? query.withRankOrder(view) : query);
  }
}
