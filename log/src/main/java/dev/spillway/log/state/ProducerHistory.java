package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.AppendResult.Status;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The latest batches of one producer in one partition, and the rules that judge its next one. */
final class ProducerHistory {
  /** Clients keep five batches in flight, and the Java client can retry a slightly older one. */
  private static final int KAFKA_BATCH_COUNT = 8;

  private static final int MAX_EARLIER_NODE_COUNT = 2;

  /** Several times the request timeout of any client's defaults. */
  private static final long EARLIER_BATCH_MILLIS = 300_000;

  private static final long[] NO_BATCHES = {};
  private static final int SEQUENCED_BATCH_COUNT = 32;
  private static final int SEQUENCE_MASK = Integer.MAX_VALUE;
  private static final long GAP_TIMEOUT_MILLIS = 5_000;
  private static final int GAP_ATTEMPT_COUNT = 3;

  // The remembered batches are a ring in one array, so that a commit allocates nothing.
  private static final int KEY = 0;
  private static final int DIGEST = 1;
  private static final int OFFSET = 2;
  private static final int ARRIVAL = 3;
  private static final int FIELD_COUNT = 4;

  private final long[] ring;

  /**
   * The ring as it was at the producer's latest changes of node, newest first. A Kafka client sends
   * any number of batches to a new leader while it waits for the answers of the previous one.
   */
  private long[] earlierBatches = NO_BATCHES;

  private int lastIncarnation;
  private long nodeChangeMillis;
  private int rememberedCount;
  private int nextSlot;
  private int epoch;
  private int nextSequence;

  /**
   * Whether a batch has been stored under {@link #epoch}. Until then, batches may be renumbered.
   */
  private boolean isEpochConfirmed;

  private long lastUsedMillis;
  private long gapSinceMillis;
  private int gapCount;

  ProducerHistory(ProducerKey.Kind kind) {
    int capacity =
        switch (kind) {
          case KAFKA -> KAFKA_BATCH_COUNT;
          case SEQUENCED -> SEQUENCED_BATCH_COUNT;
          case KEYED, ANONYMOUS -> 1;
        };
    ring = new long[capacity * FIELD_COUNT];
  }

  long getLastUsedMillis() {
    return lastUsedMillis;
  }

  boolean isUnused() {
    return rememberedCount == 0;
  }

  /** Returns the verdict, or null if {@code batch} is the producer's next and may be stored. */
  @Nullable AppendResult judge(BatchDescriptor batch, long nowMillis) {
    lastUsedMillis = nowMillis;
    ProducerKey key = batch.key();
    long[] batches = ring;
    int slot = findSlot(KEY, pack(key));
    if (slot < 0) {
      batches = earlierBatches;
      slot = findSlot(batches, batches.length, KEY, pack(key));
    }
    if (slot >= 0) {
      return batches[slot + DIGEST] == batch.digest()
          ? acknowledge(batches, slot)
          : AppendResult.reject(Status.CONFLICT, describeConflict(key));
    }
    if (key.epoch() < epoch) {
      return AppendResult.reject(
          Status.STALE_EPOCH, "producer epoch " + key.epoch() + " is below the current " + epoch);
    }
    int expected = key.epoch() == epoch ? nextSequence : 0;
    if (key.sequence() != expected) {
      return judgeUnexpectedSequence(key, expected, nowMillis);
    }
    gapCount = 0;
    return key.epoch() > epoch || !isEpochConfirmed ? judgeRenumbered(batch) : null;
  }

  /** A client that bumps its epoch resends its unacknowledged batches, which may be stored. */
  private @Nullable AppendResult judgeRenumbered(BatchDescriptor batch) {
    int slot = findSlot(DIGEST, batch.digest());
    if (slot < 0 || (int) (ring[slot + KEY] >>> 32) == batch.key().epoch()) {
      return null;
    }
    ring[slot + KEY] = pack(batch.key());
    advance(batch);
    isEpochConfirmed = false;
    return acknowledge(ring, slot);
  }

  private AppendResult judgeUnexpectedSequence(ProducerKey key, int expected, long nowMillis) {
    boolean isBehind = ((expected - key.sequence()) & SEQUENCE_MASK) < 1 << 30;
    if (isBehind && key.epoch() == epoch && !isUnused()) {
      return AppendResult.reject(
          Status.OLD_DUPLICATE,
          "sequence " + key.sequence() + " is too old to compare; the next is " + expected);
    }
    if (gapCount++ == 0) {
      gapSinceMillis = nowMillis;
    }
    boolean isAbandoned =
        gapCount >= GAP_ATTEMPT_COUNT && nowMillis - gapSinceMillis >= GAP_TIMEOUT_MILLIS;
    return AppendResult.reject(
        isAbandoned ? Status.OUT_OF_ORDER : Status.SEQUENCE_GAP,
        "received sequence "
            + key.sequence()
            + ", but sequence "
            + expected
            + " is not stored yet");
  }

  void record(BatchDescriptor batch, int incarnation, long baseOffset, long arrivalMillis) {
    if (batch.key().kind() == ProducerKey.Kind.KAFKA) {
      updateEarlierBatches(incarnation, arrivalMillis);
    }
    ring[nextSlot + KEY] = pack(batch.key());
    ring[nextSlot + DIGEST] = batch.digest();
    ring[nextSlot + OFFSET] = baseOffset;
    ring[nextSlot + ARRIVAL] = arrivalMillis;
    nextSlot = (nextSlot + FIELD_COUNT) % ring.length;
    rememberedCount = Math.min(rememberedCount + 1, ring.length / FIELD_COUNT);
    advance(batch);
    isEpochConfirmed = true;
  }

  private void updateEarlierBatches(int incarnation, long nowMillis) {
    if (earlierBatches.length > 0 && nowMillis - nodeChangeMillis > EARLIER_BATCH_MILLIS) {
      earlierBatches = NO_BATCHES;
    }
    if (incarnation != lastIncarnation && !isUnused()) {
      int newLength = rememberedCount * FIELD_COUNT;
      int keptLength = Math.min(earlierBatches.length, (MAX_EARLIER_NODE_COUNT - 1) * ring.length);
      long[] combined = Arrays.copyOf(ring, newLength + keptLength);
      System.arraycopy(earlierBatches, 0, combined, newLength, keptLength);
      earlierBatches = combined;
      nodeChangeMillis = nowMillis;
    }
    lastIncarnation = incarnation;
  }

  private void advance(BatchDescriptor batch) {
    ProducerKey key = batch.key();
    epoch = key.epoch();
    nextSequence = key.getNextSequence(batch.recordCount());
  }

  private int findSlot(int field, long value) {
    return findSlot(ring, rememberedCount * FIELD_COUNT, field, value);
  }

  private static int findSlot(long[] batches, int length, int field, long value) {
    for (int slot = 0; slot < length; slot += FIELD_COUNT) {
      if (batches[slot + field] == value) {
        return slot;
      }
    }
    return -1;
  }

  private static AppendResult acknowledge(long[] batches, int slot) {
    return new AppendResult(Status.DUPLICATE, batches[slot + OFFSET], batches[slot + ARRIVAL], "");
  }

  private static long pack(ProducerKey key) {
    return (long) key.epoch() << 32 | Integer.toUnsignedLong(key.sequence());
  }

  private static String describeConflict(ProducerKey key) {
    String subject =
        key.kind() == ProducerKey.Kind.KEYED ? "the idempotency key" : "sequence " + key.sequence();
    return subject + " was already committed with different events";
  }

  void restore(WireReader reader) {
    rememberedCount = reader.readVarInt();
    nextSlot = reader.readVarInt();
    epoch = reader.readVarInt();
    nextSequence = reader.readVarInt();
    isEpochConfirmed = reader.readBoolean();
    lastUsedMillis = reader.readVarLong();
    gapSinceMillis = reader.readVarLong();
    gapCount = reader.readVarInt();
    readBatches(reader, ring, rememberedCount * FIELD_COUNT);
    lastIncarnation = reader.readVarInt();
    nodeChangeMillis = reader.readVarLong();
    int earlierLength = reader.readCount();
    earlierBatches = earlierLength == 0 ? NO_BATCHES : new long[earlierLength];
    readBatches(reader, earlierBatches, earlierLength);
  }

  private void readBatches(WireReader reader, long[] batches, int length) {
    for (int slot = 0; slot < length; slot += FIELD_COUNT) {
      batches[slot + KEY] = reader.readVarLong();
      batches[slot + DIGEST] = reader.readLong();
      batches[slot + OFFSET] = reader.readVarLong();
      batches[slot + ARRIVAL] = lastUsedMillis - reader.readVarLong();
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(rememberedCount).writeVarInt(nextSlot).writeVarInt(epoch);
    writer.writeVarInt(nextSequence).writeBoolean(isEpochConfirmed).writeVarLong(lastUsedMillis);
    writer.writeVarLong(gapSinceMillis).writeVarInt(gapCount);
    writeBatches(writer, ring, rememberedCount * FIELD_COUNT);
    writer.writeVarInt(lastIncarnation).writeVarLong(nodeChangeMillis);
    writeBatches(writer.writeVarInt(earlierBatches.length), earlierBatches, earlierBatches.length);
  }

  private void writeBatches(WireWriter writer, long[] batches, int length) {
    for (int slot = 0; slot < length; slot += FIELD_COUNT) {
      writer.writeVarLong(batches[slot + KEY]).writeLong(batches[slot + DIGEST]);
      writer.writeVarLong(batches[slot + OFFSET]);
      writer.writeVarLong(lastUsedMillis - batches[slot + ARRIVAL]);
    }
  }
}
