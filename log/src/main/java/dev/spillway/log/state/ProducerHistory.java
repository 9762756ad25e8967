package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.AppendResult.Status;
import org.jspecify.annotations.Nullable;

/** The latest batches of one producer in one partition, and the rules that judge its next one. */
final class ProducerHistory {
  /** Clients keep five batches in flight, and the Java client can retry a slightly older one. */
  private static final int KAFKA_BATCH_COUNT = 8;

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
    int slot = findSlot(KEY, pack(key));
    if (slot >= 0) {
      return ring[slot + DIGEST] == batch.digest()
          ? acknowledge(slot)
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
    return acknowledge(slot);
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

  void record(BatchDescriptor batch, long baseOffset, long arrivalMillis) {
    ring[nextSlot + KEY] = pack(batch.key());
    ring[nextSlot + DIGEST] = batch.digest();
    ring[nextSlot + OFFSET] = baseOffset;
    ring[nextSlot + ARRIVAL] = arrivalMillis;
    nextSlot = (nextSlot + FIELD_COUNT) % ring.length;
    rememberedCount = Math.min(rememberedCount + 1, ring.length / FIELD_COUNT);
    advance(batch);
    isEpochConfirmed = true;
  }

  private void advance(BatchDescriptor batch) {
    ProducerKey key = batch.key();
    epoch = key.epoch();
    int step = key.kind() == ProducerKey.Kind.KAFKA ? batch.recordCount() : 1;
    nextSequence = (key.sequence() + step) & SEQUENCE_MASK;
  }

  private int findSlot(int field, long value) {
    for (int slot = 0; slot < rememberedCount * FIELD_COUNT; slot += FIELD_COUNT) {
      if (ring[slot + field] == value) {
        return slot;
      }
    }
    return -1;
  }

  private AppendResult acknowledge(int slot) {
    return new AppendResult(Status.DUPLICATE, ring[slot + OFFSET], ring[slot + ARRIVAL], "");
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
    for (int slot = 0; slot < rememberedCount * FIELD_COUNT; slot += FIELD_COUNT) {
      ring[slot + KEY] = reader.readVarLong();
      ring[slot + DIGEST] = reader.readLong();
      ring[slot + OFFSET] = reader.readVarLong();
      ring[slot + ARRIVAL] = lastUsedMillis - reader.readVarLong();
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(rememberedCount).writeVarInt(nextSlot).writeVarInt(epoch);
    writer.writeVarInt(nextSequence).writeBoolean(isEpochConfirmed).writeVarLong(lastUsedMillis);
    writer.writeVarLong(gapSinceMillis).writeVarInt(gapCount);
    for (int slot = 0; slot < rememberedCount * FIELD_COUNT; slot += FIELD_COUNT) {
      writer.writeVarLong(ring[slot + KEY]).writeLong(ring[slot + DIGEST]);
      writer.writeVarLong(ring[slot + OFFSET]).writeVarLong(lastUsedMillis - ring[slot + ARRIVAL]);
    }
  }
}
