package dev.spillway.log.state.input;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.ProducerKey.Kind;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The identified writers of one table that have not timed out. A <em>writer</em> is what sends
 * batches in order: one partition of a Kafka producer or of a source, an HTTP producer, or an
 * idempotency key that was refused and has not committed yet.
 */
final class ActiveWriters {
  private static final int MAX_WRITER_COUNT = 50_000;

  private record Writer(Kind kind, long producerId, int partition) {}

  /**
   * @param commitMillis the arrival time of its last commit, or else of its first refusal
   * @param attemptServiceMillis the service time of its last batch, committed or refused
   * @param nodeId the node that received that batch
   */
  private record Activity(long commitMillis, long attemptServiceMillis, int nodeId) {}

  /** By ascending {@code commitMillis}. Only the first writer is checked for its timeout. */
  private final SequencedMap<Writer, Activity> activities = new LinkedHashMap<>();

  /** For each node of a writer, the last service time at which it was unresponsive, or 0. */
  private final Map<Integer, Long> lostServiceMillisByNodeId = new TreeMap<>();

  /** The last service time at which a writer exceeded the limit, or -1. */
  private long overflowServiceMillis = -1;

  void addBatch(
      BatchDescriptor batch, boolean isCommitted, int nodeId, long nowMillis, long serviceMillis) {
    ProducerKey key = batch.key();
    if (key.kind() == Kind.ANONYMOUS) {
      return;
    }
    Writer writer =
        new Writer(key.kind(), key.producerId(), key.kind() == Kind.KAFKA ? batch.partition() : 0);
    Activity previous = isCommitted ? activities.remove(writer) : activities.get(writer);
    if (isCommitted && key.kind() == Kind.KEYED) {
      return;
    }
    if (previous == null && activities.size() >= MAX_WRITER_COUNT) {
      overflowServiceMillis = serviceMillis;
      return;
    }
    long commitMillis = isCommitted || previous == null ? nowMillis : previous.commitMillis;
    activities.put(writer, new Activity(commitMillis, serviceMillis, nodeId));
    lostServiceMillisByNodeId.putIfAbsent(nodeId, 0L);
  }

  void removeTimedOut(WriterTimeouts timeouts, IntPredicate isResponsive, long serviceMillis) {
    lostServiceMillisByNodeId.replaceAll(
        (nodeId, lostMillis) -> isResponsive.test(nodeId) ? lostMillis : serviceMillis);
    while (!activities.isEmpty()
        && computeDeadline(activities.firstEntry().getValue(), timeouts) <= serviceMillis) {
      activities.pollFirstEntry();
    }
    if (activities.isEmpty()) {
      lostServiceMillisByNodeId.clear();
    }
    if (overflowServiceMillis + timeouts.getSilenceMillis() <= serviceMillis) {
      overflowServiceMillis = -1;
    }
  }

  private long computeDeadline(Activity activity, WriterTimeouts timeouts) {
    return Math.clamp(
        lostServiceMillisByNodeId.getOrDefault(activity.nodeId, 0L) + timeouts.unknownMillis(),
        activity.attemptServiceMillis + timeouts.getSilenceMillis(),
        activity.attemptServiceMillis + timeouts.getLostNodeMillis());
  }

  /** Returns whether some writers that could be identified are missing here. */
  boolean hasOverflowed() {
    return overflowServiceMillis >= 0;
  }

  /** Returns the arrival time since which each writer has committed, or the highest long. */
  long getOldestCommitMillis() {
    return activities.isEmpty() ? Long.MAX_VALUE : activities.firstEntry().getValue().commitMillis;
  }

  /** Names the writer of {@link #getOldestCommitMillis}. */
  Optional<String> describeOldest() {
    return Optional.ofNullable(activities.firstEntry())
        .map(entry -> describe(entry.getKey()) + " via node " + entry.getValue().nodeId);
  }

  private static String describe(Writer writer) {
    return switch (writer.kind) {
      case KAFKA -> "partition " + writer.partition + " of Kafka producer " + writer.producerId;
      case SEQUENCED -> "HTTP producer " + Long.toHexString(writer.producerId);
      case SOURCE -> "source partition " + Long.toHexString(writer.producerId);
      case KEYED, ANONYMOUS -> "a refused request";
    };
  }

  void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      activities.put(
          new Writer(reader.readEnum(Kind.values()), reader.readVarLong(), reader.readVarInt()),
          new Activity(reader.readVarLong(), reader.readVarLong(), reader.readVarInt()));
    }
    for (int count = reader.readCount(); count > 0; count--) {
      lostServiceMillisByNodeId.put(reader.readVarInt(), reader.readVarLong());
    }
    overflowServiceMillis = reader.readSignedVarLong();
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(activities.size());
    activities.forEach(
        (key, activity) -> {
          writer.writeEnum(key.kind).writeVarLong(key.producerId).writeVarInt(key.partition);
          writer.writeVarLong(activity.commitMillis).writeVarLong(activity.attemptServiceMillis);
          writer.writeVarInt(activity.nodeId);
        });
    writer.writeVarInt(lostServiceMillisByNodeId.size());
    lostServiceMillisByNodeId.forEach(
        (nodeId, lostMillis) -> writer.writeVarInt(nodeId).writeVarLong(lostMillis));
    writer.writeSignedVarLong(overflowServiceMillis);
  }
}
