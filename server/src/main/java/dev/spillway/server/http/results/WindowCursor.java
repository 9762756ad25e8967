package dev.spillway.server.http.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.server.api.ResultStreams.Window;
import dev.spillway.server.api.ResultStreams.WindowPage;
import dev.spillway.server.api.ResultStreams.WindowRange;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.BodyOutput;
import dev.spillway.server.http.protocol.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Follows a view: one event per window, empty windows included. */
final class WindowCursor implements Subscription.Cursor {
  private static final byte[] EVENT_END = {'\n', '\n'};

  private final int viewId;
  private final long historyId;
  private final UnaryOperator<WindowWriter> writerUpdate;
  private WindowWriter writer;

  /** A time in the next window. */
  private long nextStartMillis;

  /** Whether the next window is whichever is the oldest retained one. */
  private boolean isAtEarliest;

  /** The end of the published windows at the latest listing. */
  private long publishedMillis;

  /** {@code writerUpdate} runs before each window, and fails if the query is no longer valid. */
  WindowCursor(
      int viewId,
      long historyId,
      WindowWriter writer,
      UnaryOperator<WindowWriter> writerUpdate,
      long nextStartMillis,
      boolean isAtEarliest,
      WindowRange retained) {
    this.viewId = viewId;
    this.historyId = historyId;
    this.writer = writer;
    this.writerUpdate = writerUpdate;
    this.nextStartMillis = nextStartMillis;
    this.isAtEarliest = isAtEarliest && retained.startMillis() < retained.endMillis();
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
    if (isAtEarliest) {
      nextStartMillis = Math.max(nextStartMillis, page.range().startMillis());
    }
    checkRetained(page.range());
    publishedMillis = page.range().endMillis();
    for (Window window : page.windows()) {
      writer = writerUpdate.apply(writer);
      Optional<WindowWriter.PreparedWindow> prepared =
          isAtEarliest
              ? writer.prepareIfRetained(window, page.range())
              : Optional.of(writer.prepareWindow(window, page.range()));
      nextStartMillis = window.endMillis();
      if (prepared.isEmpty()) {
        continue;
      }
      isAtEarliest = false;
      output.write(formatEventStart(window));
      try {
        prepared.get().writeTo(output);
      } catch (RuntimeException e) {
        // Any further line would terminate the truncated event, so the connection must close.
        throw new IOException("the rows of a partly sent window are no longer readable", e);
      }
      output.write(EVENT_END);
      output.flush();
    }
    return !page.windows().isEmpty();
  }

  @Override
  public boolean followBroadcast(WindowBroadcaster broadcaster, WindowBroadcaster.Receiver receiver)
      throws InterruptedException {
    Optional<WindowBroadcaster.Topic> topic = writer.findTopic();
    return topic.isPresent() && broadcaster.followTopic(topic.get(), publishedMillis, receiver);
  }

  @Override
  public boolean offerWindow(DecodedWindow decoded, BodyOutput output) {
    Window window = decoded.window();
    if (window.endMillis() <= nextStartMillis) {
      return true;
    }
    writer = writerUpdate.apply(writer);
    List<ByteBuffer> parts = new ArrayList<>();
    parts.add(ByteBuffer.wrap(formatEventStart(window).getBytes(UTF_8)));
    if (!writer.collectWindow(decoded, parts)) {
      return false;
    }
    parts.add(ByteBuffer.wrap(EVENT_END));
    if (!output.trySend(parts)) {
      return false;
    }
    nextStartMillis = window.endMillis();
    isAtEarliest = false;
    return true;
  }

  private String formatEventStart(Window window) {
    return new EventId(viewId, window.endMillis(), historyId).formatField() + "data: ";
  }

  private void checkRetained(WindowRange retained) {
    // The start of a view by event time can move, until its first window is published.
    if (writer.isByEventTime() && !retained.hasDeletedRows()) {
      nextStartMillis = Math.max(nextStartMillis, retained.startMillis());
    }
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
