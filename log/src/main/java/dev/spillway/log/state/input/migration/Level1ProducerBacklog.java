package dev.spillway.log.state.input.migration;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProducerKey;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The rule of feature level 1 that holds a table's watermark back after a disruption.
 *
 * <p>The time after it is divided into <em>rounds</em>. A round ends when each active producer has
 * committed a batch to each of its active partitions, or has been silent for the timeout. The
 * watermark follows the oldest batch of the round. It is released when a round without a disruption
 * is as recent as the input was before, or when the rounds have not gained on it for the timeout.
 */
public final class Level1ProducerBacklog {
  /** A little over Kafka's default request timeout. It replaces a longer idle timeout. */
  private static final long MAX_SILENCE_MILLIS = 35_000;

  /** The same for a wait that nothing can end earlier. */
  private static final long MAX_FIXED_WAIT_MILLIS = 10_000;

  /** A smaller difference between two lags can come from the producers' batching. */
  private static final long LAG_TOLERANCE_MILLIS = 500;

  private record Writer(long producerId, int partition) {}

  /** The time of each active writer's last commit or first refusal, oldest first. */
  private final SequencedMap<Writer, Long> commitMillisByWriter = new LinkedHashMap<>();

  /** The last batch without a producer id. Nothing shows whether all such producers are back. */
  private long unidentifiedMillis;

  private long disruptionMillis;

  /** The time before which a collector has processed all input. */
  private long processedMillis;

  private boolean isPending;
  private boolean awaitsUnidentified;
  private long limitMillis;
  private long usualLagMillis;
  private long minLagMillis;
  private long minLagTimeMillis;
  private long roundStartMillis;

  /** It is the highest long while writers are missing. */
  private long roundEndMillis;

  private long oldestBatchMillis;

  public boolean isPending() {
    return isPending;
  }

  /** Returns the end of the last disruption, or 0. */
  public long getDisruptionMillis() {
    return disruptionMillis;
  }

  /** Returns the event time up to which the backlog has arrived, or the highest long. */
  public long getLimitMillis() {
    return isPending ? limitMillis : Long.MAX_VALUE;
  }

  public void addBatch(BatchDescriptor batch, boolean isCommitted, long nowMillis) {
    ProducerKey key = batch.key();
    if (key.kind() == ProducerKey.Kind.ANONYMOUS || key.kind() == ProducerKey.Kind.KEYED) {
      unidentifiedMillis = nowMillis;
      return;
    }
    Writer writer =
        new Writer(key.producerId(), key.kind() == ProducerKey.Kind.KAFKA ? batch.partition() : 0);
    if (isCommitted) {
      commitMillisByWriter.putLast(writer, nowMillis);
    } else if (!commitMillisByWriter.containsKey(writer)) {
      commitMillisByWriter.putFirst(writer, 0L);
    }
  }

  public void addInput(long endMillis, long oldestMillis) {
    if (endMillis > roundStartMillis && endMillis > processedMillis) {
      oldestBatchMillis = Math.min(oldestBatchMillis, oldestMillis);
    }
    processedMillis = Math.max(processedMillis, endMillis);
  }

  /** {@code lagMillis} is how far the watermark's event time was behind the previous entry. */
  public void update(long idleTimeoutMillis, long lagMillis, long nowMillis, boolean isDisrupted) {
    long timeoutMillis = Math.min(idleTimeoutMillis, MAX_SILENCE_MILLIS);
    if (isDisrupted) {
      if (!isPending) {
        isPending = true;
        limitMillis = 0;
        usualLagMillis = lagMillis;
        startRound(nowMillis);
      }
      awaitsUnidentified |= unidentifiedMillis != 0;
      disruptionMillis = nowMillis;
      minLagMillis = Long.MAX_VALUE;
    }
    if (nowMillis - disruptionMillis >= timeoutMillis) {
      removeSilentWriters(nowMillis - timeoutMillis);
    }
    long fixedWaitMillis = Math.min(idleTimeoutMillis, MAX_FIXED_WAIT_MILLIS);
    awaitsUnidentified &= nowMillis - disruptionMillis < fixedWaitMillis;
    if (isPending && roundEndMillis == Long.MAX_VALUE && haveAllWritten()) {
      roundEndMillis = nowMillis;
    }
    if (isPending && processedMillis > roundEndMillis) {
      endRound(fixedWaitMillis, nowMillis);
    }
  }

  private void removeSilentWriters(long minMillis) {
    while (!commitMillisByWriter.isEmpty()
        && commitMillisByWriter.firstEntry().getValue() <= minMillis) {
      commitMillisByWriter.pollFirstEntry();
    }

    unidentifiedMillis = unidentifiedMillis <= minMillis ? 0 : unidentifiedMillis;
  }

  private boolean haveAllWritten() {
    return !awaitsUnidentified
        && (commitMillisByWriter.isEmpty()
            || commitMillisByWriter.firstEntry().getValue() > roundStartMillis);
  }

  private void startRound(long nowMillis) {
    roundStartMillis = nowMillis;
    roundEndMillis = Long.MAX_VALUE;
    oldestBatchMillis = Long.MAX_VALUE;
  }

  private void endRound(long timeoutMillis, long nowMillis) {
    boolean hasInput = oldestBatchMillis != Long.MAX_VALUE;
    long lagMillis = hasInput ? roundStartMillis - oldestBatchMillis : 0;
    limitMillis = hasInput ? oldestBatchMillis : limitMillis;
    if (roundStartMillis >= disruptionMillis) {
      if (lagMillis < minLagMillis - LAG_TOLERANCE_MILLIS) {
        minLagMillis = lagMillis;
        minLagTimeMillis = nowMillis;
      }
      boolean isCaughtUp =
          hasInput
              ? lagMillis <= usualLagMillis + LAG_TOLERANCE_MILLIS
              : nowMillis - disruptionMillis >= timeoutMillis;
      isPending = !isCaughtUp && nowMillis - minLagTimeMillis < timeoutMillis;
    }
    startRound(nowMillis);
  }

  public void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      commitMillisByWriter.put(
          new Writer(reader.readVarLong(), reader.readVarInt()), reader.readVarLong());
    }
    unidentifiedMillis = reader.readVarLong();
    disruptionMillis = reader.readVarLong();
    processedMillis = reader.readVarLong();
    isPending = reader.readBoolean();
    awaitsUnidentified = reader.readBoolean();
    limitMillis = reader.readVarLong();
    usualLagMillis = reader.readSignedVarLong();
    minLagMillis = reader.readSignedVarLong();
    minLagTimeMillis = reader.readVarLong();
    roundStartMillis = reader.readVarLong();
    roundEndMillis = reader.readVarLong();
    oldestBatchMillis = reader.readVarLong();
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(commitMillisByWriter.size());
    commitMillisByWriter.forEach(
        (key, millis) ->
            writer.writeVarLong(key.producerId).writeVarInt(key.partition).writeVarLong(millis));
    writer
        .writeVarLong(unidentifiedMillis)
        .writeVarLong(disruptionMillis)
        .writeVarLong(processedMillis);
    writer.writeBoolean(isPending).writeBoolean(awaitsUnidentified).writeVarLong(limitMillis);
    writer.writeSignedVarLong(usualLagMillis).writeSignedVarLong(minLagMillis);
    writer.writeVarLong(minLagTimeMillis).writeVarLong(roundStartMillis);
    writer.writeVarLong(roundEndMillis).writeVarLong(oldestBatchMillis);
  }
}
