package dev.spillway.log.state.producer;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.SourcePosition;
import dev.spillway.log.state.command.SourceRange;
import dev.spillway.log.state.producer.AppendResult.Status;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The latest batches of one producer in one partition, and the rules that judge its next one.
 *
 * <p>A batch is acknowledged only if it is stored now, or if a remembered batch has its epoch, its
 * sequence and its content. A sequence alone proves nothing, because some clients reuse those of a
 * batch that they have failed. For example, after 100 records at sequence 0, a retry of these 100
 * is a {@link Status#DUPLICATE}, any other batch below sequence 100 is a {@link
 * Status#PAST_SEQUENCE}, and the same 100 records under the next epoch are {@link
 * Status#RENUMBERED}.
 */
final class ProducerHistory {
  /** Clients keep five batches in flight on a connection. The rest is a margin. */
  private static final int KAFKA_BATCH_COUNT = 9;

  private static final int VERSION_8_KAFKA_BATCH_COUNT = 8;

  /** This many rings of earlier batches last for {@link #EARLIER_BATCH_MILLIS}. */
  private static final int MAX_EARLIER_NODE_COUNT = 2;

  /** Further earlier batches last for twice the Java client's default request timeout. */
  private static final long EXTRA_BATCH_MILLIS = 60_000;

  private static final int MAX_EARLIER_BATCH_COUNT = 256;

  /** Several times the request timeout of any client's defaults. */
  private static final long EARLIER_BATCH_MILLIS = 300_000;

  private static final long[] NO_BATCHES = {};
  private static final int OBJECT_BYTES = 184;
  private static final int SEQUENCED_BATCH_COUNT = 32;
  private static final int SEQUENCE_MASK = Integer.MAX_VALUE;

  /** Half of all sequences count as past, and the other half as future. */
  private static final int PAST_SEQUENCE_COUNT = 1 << 30;

  private static final long GAP_TIMEOUT_MILLIS = 5_000;
  private static final int GAP_ATTEMPT_COUNT = 3;

  // The remembered batches are a ring in one array, so that a commit allocates nothing.
  private static final int KEY = 0;
  private static final int DIGEST = 1;
  private static final int OFFSET = 2;
  private static final int ARRIVAL = 3;

  /** The record count in the high half, or 0 if it is unknown, and the value digest. */
  private static final int VALUES = 4;

  private static final int FIELD_COUNT = 5;
  private static final int VERSION_3_FIELD_COUNT = 4;

  private final ProducerKey.Kind kind;
  private final @Nullable SourceState source;

  /** It grows on demand, because a short-lived producer sends one batch. */
  private long[] ring = NO_BATCHES;

  /**
   * The batches that the ring had when their path changed, newest first. The Java client sends any
   * number of successors on other connections while it waits for a batch's answer. But a batch
   * whose success has not reached it was redirected, or is among the last five of a connection. So
   * the ring is saved at each redirect, new connection and change of node.
   */
  private long[] earlierBatches = NO_BATCHES;

  private int lastIncarnation;
  private long nodeChangeMillis;
  private int rememberedCount;
  private int nextSlot;
  private int epoch;
  private int nextSequence;

  /** Whether a batch is stored under {@link #epoch}. Only entries up to version 8 depend on it. */
  private boolean isEpochConfirmed;

  private long lastUsedMillis;
  private long gapSinceMillis;
  private int gapCount;

  /** The earliest batch that has met the current gap, as its {@link #KEY}. */
  private long gapKey;

  ProducerHistory(ProducerKey.Kind kind) {
    this.kind = kind;
    source = kind == ProducerKey.Kind.SOURCE ? new SourceState() : null;
  }

  private int getMaxRingLength(int entryVersion) {
    int batchCount =
        switch (kind) {
          case KAFKA -> entryVersion > 8 ? KAFKA_BATCH_COUNT : VERSION_8_KAFKA_BATCH_COUNT;
          case SEQUENCED -> SEQUENCED_BATCH_COUNT;
          case KEYED, SOURCE, ANONYMOUS -> 1;
        };
    return batchCount * FIELD_COUNT;
  }

  /** Estimates the heap that this history and its map entry take. */
  long getByteCount() {
    return OBJECT_BYTES
        + (source == null ? 0 : source.getByteCount())
        + ((long) rememberedCount * FIELD_COUNT + earlierBatches.length) * Long.BYTES;
  }

  /** Returns whether recording {@code key} may enlarge this history. */
  boolean mayGrow(ProducerKey key, int entryVersion) {
    return rememberedCount * FIELD_COUNT < getMaxRingLength(entryVersion)
        || (source != null && source.mayGrow(key.getSourceRange()));
  }

  long getLastUsedMillis() {
    return lastUsedMillis;
  }

  Optional<SourcePosition> findSourcePosition() {
    return source == null ? Optional.empty() : source.findPosition();
  }

  boolean isUnused() {
    return rememberedCount == 0;
  }

  /**
   * Returns the outcome, or null if {@code batch} is the producer's next and may be stored.
   *
   * @param isPossiblyExpired whether an earlier history of the producer may have been removed
   */
  @Nullable AppendResult classifyBatch(
      BatchDescriptor batch, long nowMillis, boolean isPossiblyExpired, int entryVersion) {
    lastUsedMillis = nowMillis;
    ProducerKey key = batch.key();
    if (source != null) {
      return classifySourceRange(source, key, nowMillis);
    }
    AppendResult retryOutcome = findRetryOutcome(batch);
    if (retryOutcome != null) {
      return retryOutcome;
    }
    if (key.epoch() < epoch) {
      return AppendResult.reject(
          Status.STALE_EPOCH, "producer epoch " + key.epoch() + " is below the current " + epoch);
    }
    int expected = key.epoch() == epoch ? nextSequence : 0;
    if (key.sequence() != expected) {
      return key.epoch() == epoch && !isUnused() && getDistance(key) < PAST_SEQUENCE_COUNT
          ? rejectPastSequence(key)
          : classifyGap(key, expected, nowMillis, isPossiblyExpired);
    }
    gapCount = 0;
    boolean mayBeRenumbered =
        entryVersion > 8 ? key.epoch() > 0 : key.epoch() > epoch || !isEpochConfirmed;
    return mayBeRenumbered ? classifyRenumbered(batch, entryVersion) : null;
  }

  /** Returns null unless a remembered batch starts at the same sequence. Changes nothing. */
  @Nullable AppendResult findRetryOutcome(BatchDescriptor batch) {
    long[] batches = ring;
    int slot = findSlot(KEY, pack(batch.key()));
    if (slot < 0) {
      batches = earlierBatches;
      slot = findSlot(batches, batches.length, KEY, pack(batch.key()));
    }
    return slot < 0 ? null : classifyRetry(batch, batches, slot);
  }

  private @Nullable AppendResult classifySourceRange(
      SourceState state, ProducerKey key, long nowMillis) {
    SourceRange range = key.getSourceRange();
    if (state.hasPredecessor(range)) {
      gapCount = 0;
      return state.classifyRange(range);
    }
    String cause = "source offset " + (range.requiredOffset() - 1) + " is not stored";
    if (range.version8Range() != null) {
      return isUnused() && classifyGap(key, 0, nowMillis, true) == null
          ? null
          : AppendResult.reject(Status.SEQUENCE_GAP, cause);
    }
    // A producer repeats only its oldest batch, so nothing precedes one that keeps returning.
    if (pack(key) != gapKey) {
      gapCount = 0;
    }
    AppendResult gap = classifyGap(key, 0, nowMillis, false);
    return gap != null && gap.status() == Status.OUT_OF_ORDER
        ? AppendResult.reject(
            Status.CONFLICT,
            cause
                + ", as after a restore; restart the task, which continues at the table's position")
        : AppendResult.reject(Status.SEQUENCE_GAP, cause);
  }

  /** Judges a batch that starts at the same sequence as the remembered one in {@code slot}. */
  private AppendResult classifyRetry(BatchDescriptor batch, long[] batches, int slot) {
    ProducerKey key = batch.key();
    boolean hasEqualValues =
        batch.valueDigest() != BatchDescriptor.NO_VALUE_DIGEST
            && batches[slot + VALUES] == packValues(batch);
    if (hasEqualValues || batches[slot + DIGEST] == batch.digest()) {
      return acknowledge(batches, slot);
    }
    return key.kind() == ProducerKey.Kind.KAFKA
        ? rejectPastSequence(key)
        : AppendResult.reject(Status.CONFLICT, describeConflict(key));
  }

  private AppendResult rejectPastSequence(ProducerKey key) {
    return AppendResult.reject(
        Status.PAST_SEQUENCE,
        "sequence %d is already used, and the batch equals no remembered one; the next is %d"
            .formatted(key.sequence(), nextSequence));
  }

  /** Returns the number of sequences from {@code key} up to {@link #nextSequence}. */
  private int getDistance(ProducerKey key) {
    return (nextSequence - key.sequence()) & SEQUENCE_MASK;
  }

  /**
   * A client that bumps its epoch resends its unacknowledged batches, which may be stored. A new
   * batch can have the same bytes, so an equal one is neither stored nor acknowledged.
   */
  private @Nullable AppendResult classifyRenumbered(BatchDescriptor batch, int entryVersion) {
    long[] batches = ring;
    int slot = findSlot(DIGEST, batch.digest());
    if (slot < 0 && entryVersion > 4) {
      batches = earlierBatches;
      slot = findSlot(batches, batches.length, DIGEST, batch.digest());
    }
    if (slot < 0 || (int) (batches[slot + KEY] >>> 32) == batch.key().epoch()) {
      return null;
    }
    if (entryVersion > 8) {
      return AppendResult.reject(
          Status.RENUMBERED,
          "the batch is perhaps stored: it equals the one at offset %d, of an earlier producer epoch"
              .formatted(batches[slot + OFFSET]));
    }
    batches[slot + KEY] = pack(batch.key());
    advance(batch);
    isEpochConfirmed = false;
    return acknowledge(batches, slot);
  }

  /**
   * A producer whose state is gone continues where it is, as in Kafka. Clients retry their oldest
   * unacknowledged batch first, so one that keeps returning has not overtaken another.
   */
  private @Nullable AppendResult classifyGap(
      ProducerKey key, int expected, long nowMillis, boolean isPossiblyExpired) {
    boolean isResuming = isPossiblyExpired && isUnused();
    if (gapCount == 0 || (isResuming && pack(key) < gapKey)) {
      gapKey = pack(key);
      gapSinceMillis = nowMillis;
      gapCount = 0;
    }
    if (!isResuming || pack(key) == gapKey) {
      gapCount++;
    }
    if (isResuming && pack(key) == gapKey && gapCount >= GAP_ATTEMPT_COUNT) {
      return null;
    }
    boolean isAbandoned =
        !isResuming
            && gapCount >= GAP_ATTEMPT_COUNT
            && nowMillis - gapSinceMillis >= GAP_TIMEOUT_MILLIS;
    return AppendResult.reject(
        isAbandoned ? Status.OUT_OF_ORDER : Status.SEQUENCE_GAP,
        "received sequence "
            + key.sequence()
            + ", but sequence "
            + expected
            + " is not stored yet");
  }

  void record(
      BatchDescriptor batch,
      int incarnation,
      long baseOffset,
      long arrivalMillis,
      int entryVersion) {
    int maxRingLength = getMaxRingLength(entryVersion);
    if (batch.key().kind() == ProducerKey.Kind.KAFKA) {
      updateEarlierBatches(incarnation, arrivalMillis, entryVersion);
    }
    if (source != null) {
      source.recordRange(batch.key().getSourceRange());
    }
    if (nextSlot == ring.length) {
      ring = Arrays.copyOf(ring, Math.clamp(2L * ring.length, FIELD_COUNT, maxRingLength));
    }
    ring[nextSlot + KEY] = pack(batch.key());
    ring[nextSlot + DIGEST] = batch.digest();
    ring[nextSlot + OFFSET] = baseOffset;
    ring[nextSlot + ARRIVAL] = arrivalMillis;
    ring[nextSlot + VALUES] = packValues(batch);
    rememberedCount = Math.max(rememberedCount, nextSlot / FIELD_COUNT + 1);
    nextSlot = (nextSlot + FIELD_COUNT) % maxRingLength;
    advance(batch);
    isEpochConfirmed = true;
    gapCount = 0;
  }

  private void updateEarlierBatches(int incarnation, long nowMillis, int entryVersion) {
    if (earlierBatches.length > 0 && nowMillis - nodeChangeMillis > EARLIER_BATCH_MILLIS) {
      earlierBatches = NO_BATCHES;
    }

    if (incarnation != lastIncarnation && !isUnused()) {
      if (entryVersion > 8) {
        saveRing(nowMillis);
      } else {
        saveRingInVersion8(nowMillis);
      }
    }
    lastIncarnation = incarnation;
  }

  /** Adds the ring's batches to {@link #earlierBatches}, and drops the oldest of those. */
  void saveRing(long nowMillis) {
    int ringLength = rememberedCount * FIELD_COUNT;
    long[] combined = new long[ringLength + earlierBatches.length];
    int newLength = 0;
    for (int distance = FIELD_COUNT; distance <= ringLength; distance += FIELD_COUNT) {
      int slot = Math.floorMod(nextSlot - distance, ringLength);
      if (findSlot(earlierBatches, earlierBatches.length, KEY, ring[slot + KEY]) < 0) {
        System.arraycopy(ring, slot, combined, newLength, FIELD_COUNT);
        newLength += FIELD_COUNT;
      }
    }
    System.arraycopy(earlierBatches, 0, combined, newLength, earlierBatches.length);

    int length = Math.min(newLength + earlierBatches.length, MAX_EARLIER_BATCH_COUNT * FIELD_COUNT);
    while (length > MAX_EARLIER_NODE_COUNT * KAFKA_BATCH_COUNT * FIELD_COUNT
        && nowMillis - combined[length - FIELD_COUNT + ARRIVAL] > EXTRA_BATCH_MILLIS) {
      length -= FIELD_COUNT;
    }
    earlierBatches = Arrays.copyOf(combined, length);
    nodeChangeMillis = nowMillis;
  }

  private void saveRingInVersion8(long nowMillis) {
    int newLength = rememberedCount * FIELD_COUNT;
    int keptLength = Math.min(earlierBatches.length, VERSION_8_KAFKA_BATCH_COUNT * FIELD_COUNT);
    long[] combined = Arrays.copyOf(ring, newLength + keptLength);
    System.arraycopy(earlierBatches, 0, combined, newLength, keptLength);
    earlierBatches = combined;
    nodeChangeMillis = nowMillis;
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
    return key.kind() == ProducerKey.Kind.SOURCE
        ? key.getSourceRange().end().endOffset()
        : (long) key.epoch() << 32 | Integer.toUnsignedLong(key.sequence());
  }

  private static long packValues(BatchDescriptor batch) {
    return (long) batch.recordCount() << 32 | Integer.toUnsignedLong(batch.valueDigest());
  }

  private static String describeConflict(ProducerKey key) {
    String subject =
        key.kind() == ProducerKey.Kind.KEYED ? "the idempotency key" : "sequence " + key.sequence();
    return subject + " was already committed with different events";
  }

  void restore(WireReader reader) {
    boolean isVersion3 = reader.getVersion() == 3;
    int fieldCount = isVersion3 ? VERSION_3_FIELD_COUNT : FIELD_COUNT;
    rememberedCount = reader.readVarInt();
    nextSlot = reader.readVarInt() / fieldCount * FIELD_COUNT;
    epoch = reader.readVarInt();
    nextSequence = reader.readVarInt();
    isEpochConfirmed = reader.readBoolean();
    lastUsedMillis = reader.readVarLong();
    gapSinceMillis = reader.readVarLong();
    gapCount = reader.readVarInt();
    if (!isVersion3 && reader.getVersion() < 9) {
      reader.readVarInt(); // the number of stored sequences
    }
    gapKey = isVersion3 ? 0 : reader.readVarLong();
    ring = readBatches(reader, rememberedCount);
    lastIncarnation = reader.readVarInt();
    nodeChangeMillis = reader.readVarLong();
    earlierBatches = readBatches(reader, reader.readCount() / fieldCount);
    if (source != null) {
      source.restore(reader);
    }
  }

  private long[] readBatches(WireReader reader, int batchCount) {
    long[] batches = batchCount == 0 ? NO_BATCHES : new long[batchCount * FIELD_COUNT];
    for (int slot = 0; slot < batches.length; slot += FIELD_COUNT) {
      batches[slot + KEY] = reader.readVarLong();
      batches[slot + DIGEST] = reader.readLong();
      batches[slot + OFFSET] = reader.readVarLong();
      batches[slot + ARRIVAL] = lastUsedMillis - reader.readVarLong();
      batches[slot + VALUES] = reader.getVersion() == 3 ? 0 : reader.readVarLong();
    }
    return batches;
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(rememberedCount).writeVarInt(nextSlot).writeVarInt(epoch);
    writer.writeVarInt(nextSequence).writeBoolean(isEpochConfirmed).writeVarLong(lastUsedMillis);
    writer.writeVarLong(gapSinceMillis).writeVarInt(gapCount).writeVarLong(gapKey);
    writeBatches(writer, ring, rememberedCount * FIELD_COUNT);
    writer.writeVarInt(lastIncarnation).writeVarLong(nodeChangeMillis);
    writeBatches(writer.writeVarInt(earlierBatches.length), earlierBatches, earlierBatches.length);
    if (source != null) {
      source.writeTo(writer);
    }
  }

  private void writeBatches(WireWriter writer, long[] batches, int length) {
    for (int slot = 0; slot < length; slot += FIELD_COUNT) {
      writer.writeVarLong(batches[slot + KEY]).writeLong(batches[slot + DIGEST]);
      writer.writeVarLong(batches[slot + OFFSET]);
      writer.writeVarLong(lastUsedMillis - batches[slot + ARRIVAL]);
      writer.writeVarLong(batches[slot + VALUES]);
    }
  }
}
