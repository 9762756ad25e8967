package dev.spillway.server.kafka.produce;

import dev.spillway.codec.BatchFormat;
import dev.spillway.server.kafka.wire.ClientSession;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * The latest batches of one connection that were too large. On MESSAGE_TOO_LARGE the Java client
 * 3.9 splits a batch only to {@code batch.size} and counts no retry, so it can resend the same
 * batch without end (KAFKA-8350). Thread-safe.
 */
final class OversizedBatches {
  /** Newer Java clients halve a batch only when they split it for the second time. */
  private static final int MAX_SPLIT_ATTEMPTS = 2;

  private static final int MAX_IN_FLIGHT_BATCHES = 16;
  private static final AttributeKey<OversizedBatches> ATTRIBUTE =
      AttributeKey.valueOf(OversizedBatches.class, "instance");

  private record PartitionId(String topic, int index) {}

  private final Map<PartitionId, Queue<Integer>> checksums = new HashMap<>();

  /** Event loop only. */
  static OversizedBatches getOrCreate(ClientSession session) {
    Attribute<OversizedBatches> attribute = session.getAttribute(ATTRIBUTE);
    if (attribute.get() == null) {
      attribute.set(new OversizedBatches());
    }
    return attribute.get();
  }

  /** Records a rejection of {@code batch}, and returns whether the client may try to split it. */
  synchronized boolean tryRequestSplit(String topic, int partition, ByteBuffer batch) {
    Queue<Integer> latest =
        checksums.computeIfAbsent(new PartitionId(topic, partition), _ -> new ArrayDeque<>());
    int checksum = batch.getInt(BatchFormat.CHECKSUM);
    if (Collections.frequency(latest, checksum) == MAX_SPLIT_ATTEMPTS) {
      return false;
    }
    if (latest.size() == MAX_SPLIT_ATTEMPTS * MAX_IN_FLIGHT_BATCHES) {
      latest.remove();
    }
    latest.add(checksum);
    return true;
  }
}
