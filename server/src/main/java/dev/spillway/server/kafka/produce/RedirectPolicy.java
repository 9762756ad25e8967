package dev.spillway.server.kafka.produce;

import dev.spillway.log.state.Member;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.wire.ClientSession;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import java.time.Duration;

/**
 * Decides which batches are redirected to their partition's leader. Any node can store any batch,
 * but clients refresh their metadata only every five minutes, or after an error. See
 * journal/partition-moves.md.
 */
final class RedirectPolicy {
  /** Every node has seen a membership change by then, so that redirects cannot form a cycle. */
  private static final Duration REDIRECT_DELAY = Duration.ofMillis(250);

  private static final Duration JAVA_REDIRECT_INTERVAL = Duration.ofSeconds(1);

  private static final AttributeKey<Long> LAST_REDIRECT_NANOS =
      AttributeKey.valueOf(RedirectPolicy.class, "lastRedirectNanos");

  private RedirectPolicy() {}

  /** Returns whether to redirect a batch of {@code partition}, and if so records the redirect. */
  static boolean tryRedirect(ClientSession session, ClusterMetadata metadata, int partition) {
    // kafkajs would repartition its retry.
    if (!session.isModernClient()
        || !metadata.isServing()
        || metadata.isLocal(metadata.getTableLeader(partition))) {
      return false;
    }
    long nowNanos = System.nanoTime();
    // A node without work is slow or leaving, and no other node redirects to it.
    boolean hasWork =
        metadata
            .view()
            .membership()
            .findByNodeId(metadata.view().nodeId())
            .filter(Member::hasWork)
            .isPresent();
    if (hasWork && nowNanos - metadata.epochSinceNanos() <= REDIRECT_DELAY.toNanos()) {
      return false;
    }
    // Only the Java client is known to accept an acknowledgement that follows a redirected batch.
    if (!session.isJavaClient()) {
      return true;
    }
    // One error refreshes all its metadata. It resends a partition's batches one at a time, and the
    // response to one could queue behind a newer batch that is held until the next one is resent.
    Attribute<Long> lastNanos = session.getAttribute(LAST_REDIRECT_NANOS);
    if (lastNanos.get() != null && nowNanos - lastNanos.get() < JAVA_REDIRECT_INTERVAL.toNanos()) {
      return false;
    }
    lastNanos.set(nowNanos);
    return true;
  }
}
