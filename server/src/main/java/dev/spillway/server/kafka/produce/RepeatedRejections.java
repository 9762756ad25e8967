package dev.spillway.server.kafka.produce;

import dev.spillway.codec.BatchFormat;
import dev.spillway.server.kafka.wire.ClientSession;
import io.netty.util.AttributeKey;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * The latest batches of one connection that can never be accepted as they are. Their first error
 * asks the client to split or renumber them, but the Java client can instead resend the same batch
 * without end (KAFKA-8350 and KAFKA-18905), so it then needs a final error. Thread-safe.
 */
final class RepeatedRejections {
  /** Newer Java clients halve a batch only when they split it for the second time. */
  private static final int MAX_ATTEMPTS = 2;

  private static final int MAX_IN_FLIGHT_BATCHES = 16;
  private static final AttributeKey<RepeatedRejections> ATTRIBUTE =
      AttributeKey.valueOf(RepeatedRejections.class, "instance");

  private record PartitionId(String topic, int index) {}

  private final Map<PartitionId, Queue<Integer>> checksums = new HashMap<>();

  /** Event loop only. */
  static RepeatedRejections getOrCreate(ClientSession session) {
    return session.getOrCreateState(ATTRIBUTE, RepeatedRejections::new);
  }

  /** Records a rejection of {@code batch}, and returns whether the client may try again. */
  synchronized boolean tryAllowRetry(String topic, int partition, ByteBuffer batch) {
    Queue<Integer> latest =
        checksums.computeIfAbsent(new PartitionId(topic, partition), _ -> new ArrayDeque<>());
    int checksum = batch.getInt(BatchFormat.CHECKSUM);
    if (Collections.frequency(latest, checksum) == MAX_ATTEMPTS) {
      return false;
    }
    if (latest.size() == MAX_ATTEMPTS * MAX_IN_FLIGHT_BATCHES) {
      latest.remove();
    }
    latest.add(checksum);
    return true;
  }
}
