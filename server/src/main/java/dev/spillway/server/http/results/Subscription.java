package dev.spillway.server.http.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.api.ClusterView;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.RowScope;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.BodyOutput;
import dev.spillway.server.http.protocol.EventStreams;
import dev.spillway.server.http.protocol.Json;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * The server-sent event stream of one subscriber. Its thread pulls from the log at the subscriber's
 * pace. While a keyed subscriber is current, a {@link WindowBroadcaster} pushes to it instead.
 */
final class Subscription implements WindowBroadcaster.Receiver {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(3);
  private static final byte[] HEARTBEAT = ": heartbeat\n\n".getBytes(UTF_8);

  /** A position in a stream. */
  interface Cursor {
    EventId getEventId();

    /**
     * Writes the events that are published past the position, and returns whether there were any.
     * An unchecked exception is thrown only between events.
     */
    boolean writeEvents(PublicationFeed.Snapshot snapshot, BodyOutput output)
        throws IOException, InterruptedException;

    /**
     * Blocks while a broadcast serves this position, which has no published event left. Returns
     * false at once if none can.
     */
    default boolean followBroadcast(
        WindowBroadcaster broadcaster, WindowBroadcaster.Receiver receiver)
        throws InterruptedException {
      return false;
    }

    /** Returns whether the position is past {@code window} after this call, which never blocks. */
    default boolean offerWindow(DecodedWindow window, BodyOutput output) {
      return false;
    }
  }

  private final NodeService node;
  private final PublicationFeed feed;
  private final WindowBroadcaster broadcaster;
  private final Cursor cursor;
  private final User user;
  private final BodyOutput output;

  Subscription(
      NodeService node,
      PublicationFeed feed,
      WindowBroadcaster broadcaster,
      Cursor cursor,
      User user,
      BodyOutput output) {
    this.node = node;
    this.feed = feed;
    this.broadcaster = broadcaster;
    this.cursor = cursor;
    this.user = user;
    this.output = output;
  }

  /** Returns after an error event. */
  void writeStream() throws IOException, InterruptedException {
    // An id without data dispatches no event, but lets a client resume before its first window.
    output.write(EventStreams.RETRY_FIELD + cursor.getEventId().formatField() + "\n");
    try {
      followStream();
    } catch (NoSuchElementException e) {
      writeError(explainMissingWindow(node.getCluster(), cursor.getEventId().streamId()));
    } catch (RuntimeException e) {
      writeError(ApiException.from(e));
    }
  }

  /** Returns why a window of a view that existed cannot be read. */
  static ApiException explainMissingWindow(ClusterView cluster, int viewId) {
    if (!cluster.isServing()) {
      return ApiException.forUnavailableNode("the node lost the cluster; resume on another node");
    }
    return cluster.catalog().views().stream().anyMatch(view -> view.id() == viewId)
        ? new ApiException(
            410, "expired", "the next window is no longer retained (use from=earliest)")
        : new ApiException(410, "view_dropped", "the view was dropped");
  }

  static void checkUnexpired(User user) {
    RowScope scope = user.rowScope();
    if (scope != null && scope.isExpired()) {
      throw ApiException.forInvalidCredentials(
          "the token expired at %s; resume with a new one and %s"
              .formatted(scope.expiryTime(), EventId.PARAMETER));
    }
  }

  private void followStream() throws IOException, InterruptedException {
    while (true) {
      output.flush();
      checkUnexpired(user);
      PublicationFeed.Snapshot snapshot = feed.getSnapshot(cursor.getEventId().streamId());
      if (cursor.writeEvents(snapshot, output)) {
        continue;
      }
      output.awaitSent();
      if (isHeartbeatDue()) {
        if (!node.getCluster().isServing()) {
          throw ApiException.forUnavailableNode(
              "the node lost the cluster; resume on another node");
        }
        output.write(HEARTBEAT);
      } else if (!cursor.followBroadcast(broadcaster, this)) {
        var _ = snapshot.awaitPublication();
      }
    }
  }

  @Override
  public EventExecutor getEventLoop() {
    return output.getEventLoop();
  }

  @Override
  public boolean offerWindow(DecodedWindow window) {
    return cursor.offerWindow(window, output) && offerHeartbeat();
  }

  @Override
  public boolean offerHeartbeat() {
    checkUnexpired(user);
    return isHeartbeatDue()
        ? node.getCluster().isServing() && output.trySend(List.of(ByteBuffer.wrap(HEARTBEAT)))
        : output.isConnected();
  }

  private boolean isHeartbeatDue() {
    return output.getIdleNanos() >= HEARTBEAT_INTERVAL.toNanos();
  }

  private void writeError(ApiException error) throws IOException, InterruptedException {
    output.write(EventStreams.formatError(Json.encode(error.getBody())));
  }
}
