package dev.spillway.log.state.input;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * Ends the cycle in which a refusal holds the {@link Watermark}, and the steps that are therefore
 * open cause the refusal. The steps are closed, and their refused events become late.
 */
final class ForcedAdvance {
  /** A node still reports a refusal 2 s after its cause has ended. */
  private static final long WAIT_MILLIS = 3_000;

  /** The arrival time since which only the watermark can end the refusal, or 0. */
  private long blockedMillis;

  private long lastAdvanceMillis;

  /** Returns the arrival time of the last forced advance, or 0. */
  long getLastAdvanceMillis() {
    return lastAdvanceMillis;
  }

  /**
   * Returns the least value of the watermark, or 0. An advance closes the blocking step, and half
   * of those that only holds keep open. Repeated advances are faster than the clock.
   *
   * @param openMillis the event time at which the open steps begin
   * @param unheldMillis the watermark without holds
   * @param maxMillis the arrival time minus the delay
   * @param extraWaitMillis the time in which holds can expire by themselves
   */
  long update(
      long blockingStepEndMillis,
      long openMillis,
      long unheldMillis,
      long maxMillis,
      long extraWaitMillis,
      long nowMillis) {
    if (blockingStepEndMillis == Long.MAX_VALUE) {
      blockedMillis = 0;
      return 0;
    }
    blockedMillis = blockedMillis == 0 ? nowMillis : blockedMillis;
    if (nowMillis - blockedMillis < WAIT_MILLIS + extraWaitMillis
        || blockingStepEndMillis > maxMillis) {
      return 0;
    }
    blockedMillis = 0;
    lastAdvanceMillis = nowMillis;
    return Math.clamp(
        Math.max(openMillis + 2 * WAIT_MILLIS, (openMillis + unheldMillis) / 2),
        blockingStepEndMillis,
        maxMillis);
  }

  void restore(WireReader reader) {
    blockedMillis = reader.readVarLong();
    lastAdvanceMillis = reader.readVarLong();
  }

  void writeTo(WireWriter writer) {
    writer.writeVarLong(blockedMillis).writeVarLong(lastAdvanceMillis);
  }
}
