package dev.spillway.server.kafka.metadata;

import dev.spillway.server.api.NodeService;
import dev.spillway.server.kafka.wire.ClientSession;
import dev.spillway.server.kafka.wire.Request;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Delays the ApiVersions response to librdkafka while this node is not serving. Its next request
 * would close the connection, and each such attempt doubles its reconnect backoff. Until the
 * response, it does not count the node as up, and so it still tries the others.
 */
public final class OutageHold {
  /** Below the default of api.version.request.timeout.ms, which is 10 s. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(9);

  /** Until the others have replaced a cut-off node, each disconnect prompts a metadata refresh. */
  private static final Duration MIN_OUTAGE = Duration.ofSeconds(2);

  /** Spaces those disconnects, so that the backoff stays below the time between them. */
  private static final Duration EARLY_DELAY = Duration.ofMillis(700);

  private static final long CHECK_INTERVAL_MILLIS = 100;

  private final MetadataCache cache;
  private volatile OptionalLong outageStartNanos = OptionalLong.empty();

  public OutageHold(NodeService node, MetadataCache cache) {
    this.cache = cache;
    node.addClusterListener(this::recordView);
  }

  private synchronized void recordView() {
    outageStartNanos =
        cache.getMetadata().isServing()
            ? OptionalLong.empty()
            : OptionalLong.of(outageStartNanos.orElseGet(System::nanoTime));
  }

  private boolean isLongOutage() {
    OptionalLong startNanos = outageStartNanos;
    return startNanos.isPresent()
        && System.nanoTime() - startNanos.getAsLong() >= MIN_OUTAGE.toNanos();
  }

  /**
   * Returns whether a node that is not serving answers Metadata with what it last knew, instead of
   * closing the connection. franz-go asks all nodes in turn, and takes a connection that closes at
   * its first request for a missing SASL setting.
   */
  boolean allowsLastMetadata(Request request, ClusterMetadata metadata) {
    ClientSession session = request.getSession();
    return !metadata.view().membership().getLiveMembers().isEmpty()
        && (session.getSoftwareName().equals("kgo") || (session.isLibrdkafka() && !isLongOutage()));
  }

  /** Completes when the response to {@code request} may be sent. */
  public CompletableFuture<?> awaitService(Request request) {
    var release = new CompletableFuture<Void>();
    checkService(request, System.nanoTime(), release);
    return release;
  }

  private void checkService(Request request, long startNanos, CompletableFuture<Void> release) {
    Duration delay = isLongOutage() ? MAX_DELAY : EARLY_DELAY;
    if (outageStartNanos.isEmpty()
        || !request.getSession().isLibrdkafka()
        || !request.getSession().isOpen()
        || System.nanoTime() - startNanos >= delay.toNanos()) {
      release.complete(null);
    } else {
      var _ =
          request
              .getEventLoop()
              .schedule(
                  () -> checkService(request, startNanos, release),
                  CHECK_INTERVAL_MILLIS,
                  TimeUnit.MILLISECONDS);
    }
  }
}
