package dev.spillway.log.state.time;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.time.Duration;

/**
 * The time against which the ages of results and producers are measured. It follows the sequencer's
 * time, but is suspended for a while after an outage.
 *
 * <p>For example, a cluster stops at 12:00 and starts again at 15:00. This clock shows 12:00 until
 * 15:10, so a producer can still retry the batch that it sent at 11:59.
 */
public final class ExpiryClock {
  /** A longer gap between entries is an outage, or a step of the clocks. */
  private static final long OUTAGE_MILLIS = 10_000;

  /** After an outage nothing expires for this long, so that clients can retry and catch up. */
  private static final long EXPIRY_DELAY_MILLIS = Duration.ofMinutes(10).toMillis();

  private long millis;

  /** The sequencer's time at which the latest suspension ends. */
  private long resumeMillis;

  /** Whether the retention was lowered since the last outage, which ends the delay for results. */
  private boolean isRetentionLowered;

  public long getMillis() {
    return millis;
  }

  /** Returns the time by which results expire, at the sequencer's time {@code nowMillis}. */
  public long getResultMillis(long nowMillis) {
    return isRetentionLowered ? nowMillis : millis;
  }

  public boolean isRetentionLowered() {
    return isRetentionLowered;
  }

  public void setRetentionLowered(boolean isLowered) {
    isRetentionLowered = isLowered;
  }

  /** Follows an entry, and returns whether an outage lies between it and {@code previousMillis}. */
  public boolean advance(long previousMillis, long entryMillis) {
    boolean isOutage = previousMillis != 0 && entryMillis - previousMillis > OUTAGE_MILLIS;
    if (isOutage) {
      resumeMillis = entryMillis + EXPIRY_DELAY_MILLIS;
      isRetentionLowered = false;
    }
    long nowMillis = Math.max(previousMillis, entryMillis);
    if (nowMillis >= resumeMillis) {
      millis = nowMillis;
    }
    return isOutage;
  }

  public void restoreTimes(WireReader reader) {
    millis = reader.readVarLong();
    resumeMillis = reader.readVarLong();
  }

  public void writeTimes(WireWriter writer) {
    writer.writeVarLong(millis).writeVarLong(resumeMillis);
  }
}
