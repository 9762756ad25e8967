package dev.spillway.server.kafka.produce;

import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.wire.ClientSession;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides which batches are answered with {@code NOT_LEADER_OR_FOLLOWER}. Any node can store any
 * batch, but clients refresh their metadata only every five minutes, or after an error.
 *
 * <p>librdkafka and franz-go send nothing to a new leader while the old one has batches of the
 * partition, so all those are redirected unstored. The Java client does not wait, and a missing
 * batch would hold up its successors on both nodes. So all its batches are stored, and only one
 * gets the error, which refreshes all its metadata. Its retry is a duplicate. See
 * journal/partition-moves.md.
 */
final class RedirectPolicy {
  /** Whether and when a batch is redirected. */
  enum Redirect {
    NONE,
    INSTEAD_OF_APPEND,
    AFTER_APPEND
  }

  /** Every node has seen a membership change by then, so that redirects cannot form a cycle. */
  private static final Duration REDIRECT_DELAY = Duration.ofMillis(250);

  /**
   * A slow node redirects late and a silent one never, so for this long after one has lost
   * partitions, the healthy nodes redirect too. A busy producer sends several batches in this time.
   */
  private static final Duration NOTICE_TIME = Duration.ofMillis(100);

  private static final Duration JAVA_REDIRECT_INTERVAL = Duration.ofSeconds(1);

  private static final AttributeKey<Long> LAST_REDIRECT_NANOS =
      AttributeKey.valueOf(RedirectPolicy.class, "lastRedirectNanos");

  private record PartitionId(int tableId, int partition) {}

  private static final AttributeKey<Set<PartitionId>> USED_PARTITIONS =
      AttributeKey.valueOf(RedirectPolicy.class, "usedPartitions");

  private RedirectPolicy() {}

  /**
   * Returns whether {@code batch} is a Java producer's first of its partition in {@code session}.
   */
  static boolean recordPartition(ClientSession session, ProducerBatch batch) {
    return session.isJavaClient()
        && batch.key().kind() == ProducerKey.Kind.KAFKA
        && session
            .getOrCreateState(USED_PARTITIONS, ConcurrentHashMap::newKeySet)
            .add(new PartitionId(batch.tableId(), batch.partition()));
  }

  /** Decides about {@code batch}, and records a redirect in {@code session}. */
  static Redirect chooseRedirect(
      ClientSession session, ClusterMetadata metadata, ProducerBatch batch, long nowNanos) {
    // kafkajs would repartition its retry.
    if (!session.isModernClient() || !metadata.isServing()) {
      return Redirect.NONE;
    }
    boolean hasMoved = hasMoved(metadata, batch.partition(), nowNanos);
    if (!session.isJavaClient()) {
      return hasMoved ? Redirect.INSTEAD_OF_APPEND : Redirect.NONE;
    }
    // The retry of any other batch could be stored twice, or be answered without its offset.
    boolean isRetryDuplicate = batch.key().kind() == ProducerKey.Kind.KAFKA;
    boolean isNeeded = hasMoved || (isRetryDuplicate && isNoticeDue(metadata, nowNanos));
    if (!isNeeded || !tryRecordRedirect(session, nowNanos)) {
      return Redirect.NONE;
    }
    return isRetryDuplicate ? Redirect.AFTER_APPEND : Redirect.INSTEAD_OF_APPEND;
  }

  private static boolean hasMoved(ClusterMetadata metadata, int partition, long nowNanos) {
    // A node without work is slow or leaving, and no other node redirects to it.
    return !metadata.isLocal(metadata.getTableLeader(partition))
        && (nowNanos - metadata.epochSinceNanos() > REDIRECT_DELAY.toNanos()
            || findLocalMember(metadata).filter(Member::hasWork).isEmpty());
  }

  private static boolean isNoticeDue(ClusterMetadata metadata, long nowNanos) {
    OptionalLong lossNanos = metadata.lastWorkLossNanos();
    return lossNanos.isPresent()
        && nowNanos - lossNanos.getAsLong() <= NOTICE_TIME.toNanos()
        && findLocalMember(metadata).filter(Member::isWarm).isPresent();
  }

  private static Optional<Member> findLocalMember(ClusterMetadata metadata) {
    return metadata.view().membership().findByNodeId(metadata.view().nodeId());
  }

  private static boolean tryRecordRedirect(ClientSession session, long nowNanos) {
    Attribute<Long> lastNanos = session.getAttribute(LAST_REDIRECT_NANOS);
    if (lastNanos.get() != null && nowNanos - lastNanos.get() < JAVA_REDIRECT_INTERVAL.toNanos()) {
      return false;
    }
    lastNanos.set(nowNanos);
    return true;
  }
}
