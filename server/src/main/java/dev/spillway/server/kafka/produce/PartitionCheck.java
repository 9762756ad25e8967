package dev.spillway.server.kafka.produce;

import dev.spillway.codec.BatchFormat;
import dev.spillway.log.ProducerBatch;
import dev.spillway.server.kafka.wire.ClientSession;
import io.netty.util.AttributeKey;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Refuses kafkajs's messages that have neither a key nor a partition. kafkajs assigns them in turn
 * at every attempt, so their retry reaches another partition with an unused sequence, and would be
 * stored again. A message that names its partition has the same bytes, but does not move.
 *
 * <p>A request with records without a key therefore gets a retriable error, and is accepted when
 * the next attempt has the same values in the same partitions. For example, attempts in partitions
 * 3 and 3 are accepted, and attempts in 3, 4 and 5 end with a final error. One per connection, on
 * its event loop. See journal/producer-retries.md.
 */
final class PartitionCheck {
  /** The first comparison can be with an attempt that the client has continued on another node. */
  private static final int MAX_ATTEMPTS = 3;

  private static final AttributeKey<PartitionCheck> ATTRIBUTE =
      AttributeKey.valueOf(PartitionCheck.class, "instance");

  /** A batch that has {@code nullKeyCount} records without a key, at least one. */
  record UnkeyedBatch(int tableId, int partition, int valueDigest, int nullKeyCount) {
    UnkeyedBatch(ProducerBatch batch, int nullKeyCount) {
      this(batch.tableId(), batch.partition(), batch.valueDigest(), nullKeyCount);
    }
  }

  private int refusedHash;
  private int attemptCount;

  /** kafkajs sends no software name, and 0 as a batch's leader epoch, where most others send -1. */
  static boolean isRequired(ClientSession session, ByteBuffer batch) {
    return !session.isModernClient() && batch.getInt(BatchFormat.LEADER_EPOCH) == 0;
  }

  /**
   * @throws ApiException unless a retry of the request would keep {@code batches} as they are
   */
  static void checkRequest(ClientSession session, List<UnkeyedBatch> batches) {
    // Two messages that are assigned in turn would be in two partitions.
    if (batches.size() > 1 || (batches.size() == 1 && batches.getFirst().nullKeyCount() == 1)) {
      session.getOrCreateState(ATTRIBUTE, PartitionCheck::new).checkAttempt(batches.hashCode());
    }
  }

  private void checkAttempt(int hash) {
    if (attemptCount > 0 && hash == refusedHash) {
      attemptCount = 0;
      return;
    }
    refusedHash = hash;
    attemptCount = (attemptCount + 1) % MAX_ATTEMPTS;
    throw attemptCount > 0
        ? Errors.NOT_ENOUGH_REPLICAS.exception("records without a key must be sent twice")
        : Errors.POLICY_VIOLATION.exception(
            "kafkajs moves a message without a key to another partition at each attempt, so a retry"
                + " could be counted twice: give each message a key, or declare the table WITH"
                + " ('delivery' = 'at-least-once')");
  }
}
