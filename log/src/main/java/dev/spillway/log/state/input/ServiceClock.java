package dev.spillway.log.state.input;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * Counts the time in which the cluster would have accepted a batch of one table. Every timeout of
 * the table's {@link Watermark} is in this <em>service time</em>, so a disruption suspends a
 * timeout, and never restarts it.
 */
final class ServiceClock {
  /** Producers retry a refused batch within this time. */
  private static final long RETRY_MILLIS = 2_000;

  /** Refusals stop the clock once the table has accepted nothing for this long. */
  private static final long MAX_COMMIT_GAP_MILLIS = 1_000;

  private long millis;
  private long lastCommitMillis;
  private long lastRefusalMillis;

  /** The following describe the latest entry, so no snapshot holds them. */
  private long elapsedMillis;

  private boolean hasRefusals;

  long getMillis() {
    return millis;
  }

  /** Returns the service time since the previous entry. */
  long getElapsedMillis() {
    return elapsedMillis;
  }

  /** Returns whether batches are being refused, perhaps while others are accepted. */
  boolean hasRefusals() {
    return hasRefusals;
  }

  boolean hasRefusedBatchAt(long timeMillis) {
    return lastRefusalMillis == timeMillis;
  }

  void addAttempt(boolean isCommitted, long nowMillis) {
    if (isCommitted) {
      lastCommitMillis = nowMillis;
    } else {
      lastRefusalMillis = nowMillis;
    }
  }

  /** {@code isRefusalIgnored} makes the clock run even if all input is refused. */
  void advance(
      Availability availability, boolean isRefusalIgnored, long previousMillis, long nowMillis) {
    boolean hasRefusedBatch = nowMillis - lastRefusalMillis < RETRY_MILLIS;
    hasRefusals = hasRefusedBatch || availability.refusals() == Availability.Refusals.ALL_NODES;
    boolean isRefusingAll =
        hasRefusals && !isRefusalIgnored && nowMillis - lastCommitMillis > MAX_COMMIT_GAP_MILLIS;
    elapsedMillis = availability.isOutage() || isRefusingAll ? 0 : nowMillis - previousMillis;
    millis += elapsedMillis;
  }

  void restore(WireReader reader) {
    millis = reader.readVarLong();
    lastCommitMillis = reader.readVarLong();
    lastRefusalMillis = reader.readVarLong();
  }

  void writeTo(WireWriter writer) {
    writer.writeVarLong(millis).writeVarLong(lastCommitMillis).writeVarLong(lastRefusalMillis);
  }
}
