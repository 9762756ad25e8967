package dev.spillway.server.http.results;

import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.api.ClusterView;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.RowScope;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.BodyOutput;
import dev.spillway.server.http.protocol.EventStreams;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.NoSuchElementException;

/** The server-sent event stream of one subscriber, pulled from the log at the subscriber's pace. */
final class Subscription implements Response.BodyWriter {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(3);

  /** A position in a stream. */
  interface Cursor {
    EventId getEventId();

    /**
     * Writes the events that are published past the position, and returns whether there were any.
     * An unchecked exception is thrown only between events.
     */
    boolean writeEvents(PublicationFeed.Snapshot snapshot, BodyOutput output)
        throws IOException, InterruptedException;
  }

  private final NodeService node;
  private final PublicationFeed feed;
  private final Cursor cursor;
  private final User user;

  Subscription(NodeService node, PublicationFeed feed, Cursor cursor, User user) {
    this.user = user;
    this.node = node;
    this.feed = feed;
    this.cursor = cursor;
  }

  @Override
  public void writeBody(BodyOutput output) throws IOException, InterruptedException {
    // An id without data dispatches no event, but lets a client resume before its first window.
    output.write(EventStreams.RETRY_FIELD + cursor.getEventId().formatField() + "\n");
    try {
      followStream(output);
    } catch (NoSuchElementException e) {
      writeError(output, explainMissingWindow(node.getCluster(), cursor.getEventId().streamId()));
    } catch (RuntimeException e) {
      writeError(output, ApiException.from(e));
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

  private void followStream(BodyOutput output) throws IOException, InterruptedException {
    long lastWriteNanos = System.nanoTime();
    while (true) {
      output.flush();
      checkUnexpired(user);
      PublicationFeed.Snapshot snapshot = feed.getSnapshot(cursor.getEventId().streamId());
      if (cursor.writeEvents(snapshot, output)) {
        lastWriteNanos = System.nanoTime();
        continue;
      }
      snapshot.awaitPublication(POLL_INTERVAL);
      if (System.nanoTime() - lastWriteNanos >= HEARTBEAT_INTERVAL.toNanos()) {
        if (!node.getCluster().isServing()) {
          throw ApiException.forUnavailableNode(
              "the node lost the cluster; resume on another node");
        }
        output.write(": heartbeat\n\n");
        lastWriteNanos = System.nanoTime();
      }
    }
  }

  private static void writeError(BodyOutput output, ApiException error)
      throws IOException, InterruptedException {
    output.write(EventStreams.formatError(Json.encode(error.getBody())));
  }
}
