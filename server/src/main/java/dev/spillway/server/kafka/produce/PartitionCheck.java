package dev.spillway.server.kafka.produce;

import dev.spillway.codec.BatchFormat;
import dev.spillway.engine.batch.RecordValues;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.server.kafka.wire.Request;
import io.netty.util.AttributeKey;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Refuses records that move to another partition at each attempt, as kafkajs's do if they have
 * neither a key nor a partition. Their retry has an unused sequence, and would be stored again.
 *
 * <p>No request names kafkajs, so a request that it could have sent gets a retriable error, and the
 * retries decide. Records that return to their partitions are accepted. A final error needs records
 * that were in other partitions in between, so any other client pays only retries. One per
 * connection, on its event loop. See journal/producer-retries.md.
 */
final class PartitionCheck {
  private static final int LAST_KAFKAJS_VERSION = 7;
  private static final int MAX_REFUSED_BATCH_COUNT = 512;

  /** Overlapping sends share one round-robin counter, and can meet their partitions by chance. */
  private static final int INTERLEAVED_REFUSAL_COUNT = 4;

  private static final AttributeKey<PartitionCheck> ATTRIBUTE =
      AttributeKey.valueOf(PartitionCheck.class, "instance");

  private record PartitionId(int tableId, int index) {}

  /** A batch without its create times. */
  private record Placement(PartitionId partition, ProducerKey key, int valueDigest) {}

  /**
   * What the check needs of one batch.
   *
   * @param valueHashSum does not depend on the order of its records
   * @param nullKeyCount the records without a key, or 0 if it needs no check
   * @param partitionCount that of its table
   */
  record Batch(
      Placement placement,
      int checksum,
      long valueHashSum,
      long maxTimestamp,
      int nullKeyCount,
      int partitionCount) {

    /** {@code isExactlyOnce} is false if its table may store a retry again. */
    static Batch describe(
        ProducerBatch batch,
        Optional<RecordValues> values,
        int partitionCount,
        boolean isExactlyOnce) {
      ByteBuffer bytes = batch.batch();
      // kafkajs writes 0 as the leader epoch, where most other clients write -1.
      boolean canMove = isExactlyOnce && bytes.getInt(BatchFormat.LEADER_EPOCH) == 0;
      int nullKeyCount = canMove ? values.map(RecordValues::nullKeyCount).orElse(1) : 0;
      var partition = new PartitionId(batch.tableId(), batch.partition());
      return new Batch(
          new Placement(partition, batch.key(), batch.valueDigest()),
          bytes.getInt(BatchFormat.CHECKSUM),
          values.map(RecordValues::valueHashSum).orElse((long) batch.valueDigest()),
          bytes.getLong(BatchFormat.MAX_TIMESTAMP),
          nullKeyCount,
          partitionCount);
    }
  }

  /** One request. Attempts with the same records in any partitions have the same content hash. */
  private record Attempt(
      List<Batch> batches, List<Placement> layout, long contentHash, long maxTimestamp) {
    Attempt(List<Batch> batches) {
      this(
          batches,
          batches.stream().map(Batch::placement).toList(),
          batches.stream().mapToLong(Batch::valueHashSum).sum(),
          batches.stream().mapToLong(Batch::maxTimestamp).max().orElseThrow());
    }

    boolean hasLayoutOf(Attempt other) {
      return layout.equals(other.layout);
    }
  }

  /** The oldest is first. */
  private final Deque<Attempt> refusedAttempts = new ArrayDeque<>();

  /** Returns false if the versions of {@code request} rule kafkajs out. */
  static boolean canBeFromKafkaJs(Request request) {
    return !request.getSession().isModernClient() && request.getVersion() <= LAST_KAFKAJS_VERSION;
  }

  /**
   * @throws ApiException unless a retry of the request would keep {@code batches} as they are
   */
  static void checkRequest(Request request, List<Batch> batches) {
    List<Batch> unkeyed = batches.stream().filter(batch -> batch.nullKeyCount() > 0).toList();
    // Two messages that are assigned in turn would be in two partitions.
    if (unkeyed.size() > 1 || (unkeyed.size() == 1 && unkeyed.getFirst().nullKeyCount() == 1)) {
      request
          .getSession()
          .getOrCreateState(ATTRIBUTE, PartitionCheck::new)
          .checkAttempt(new Attempt(batches));
    }
  }

  private void checkAttempt(Attempt attempt) {
    boolean isResent = hasOnlyRefusedBatches(attempt);
    List<Attempt> sameContent =
        refusedAttempts.stream()
            .filter(refused -> refused.contentHash() == attempt.contentHash())
            .toList();
    long sameLayoutCount =
        sameContent.stream().filter(refused -> refused.hasLayoutOf(attempt)).count();
    boolean isRepeated = sameLayoutCount > 0 && refusedAttempts.getLast().hasLayoutOf(attempt);
    boolean hasMoved =
        isResent
            ? hasVisitedAllPartitions(attempt, sameContent)
            : sameLayoutCount > 0 && !sameContent.getLast().hasLayoutOf(attempt);
    if (hasMoved && !isRepeated) {
      refusedAttempts.removeAll(sameContent);
      throw Errors.POLICY_VIOLATION.exception(
          "kafkajs moves a message without a key to another partition at each attempt, so a retry"
              + " could be counted twice: give each message a key, or declare the table WITH"
              + " ('delivery' = 'at-least-once')");
    }
    if (isRepeated || isResent || sameLayoutCount >= INTERLEAVED_REFUSAL_COUNT) {
      refusedAttempts.removeIf(refused -> refused.hasLayoutOf(attempt));
      return;
    }
    addRefusedAttempt(attempt);
    throw Errors.NOT_ENOUGH_REPLICAS.exception("records without a key must be sent twice");
  }

  /** Returns whether each batch of {@code attempt} was refused before, with the same bytes. */
  private boolean hasOnlyRefusedBatches(Attempt attempt) {
    return refusedAttempts.stream()
        .flatMap(refused -> refused.batches().stream())
        .collect(Collectors.toSet())
        .containsAll(attempt.batches());
  }

  /** A moving message with its own timestamp has the same bytes again after a full rotation. */
  private static boolean hasVisitedAllPartitions(Attempt attempt, List<Attempt> sameContent) {
    List<Attempt> copies =
        sameContent.stream()
            .filter(other -> other.maxTimestamp() == attempt.maxTimestamp())
            .toList();
    Set<PartitionId> partitions =
        copies.stream()
            .flatMap(copy -> copy.batches().stream())
            .map(batch -> batch.placement().partition())
            .collect(Collectors.toSet());
    return copies.stream().anyMatch(copy -> !copy.hasLayoutOf(attempt))
        && partitions.size() >= attempt.batches().getFirst().partitionCount();
  }

  private void addRefusedAttempt(Attempt attempt) {
    int batchCount = refusedAttempts.stream().mapToInt(refused -> refused.batches().size()).sum();
    while (batchCount > MAX_REFUSED_BATCH_COUNT) {
      batchCount -= refusedAttempts.removeFirst().batches().size();
    }
    refusedAttempts.addLast(attempt);
  }
}
