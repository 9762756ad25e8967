package dev.spillway.worker.protocol;

/**
 * How long a router waits for the workers of one launcher, from its request to their connection.
 *
 * @param lateMillis after this time a launch no longer counts as capacity, and another replaces it
 * @param cancelMillis after this time it is cancelled
 */
public record StartTimeouts(int lateMillis, int cancelMillis) {
  /** For child processes, with a start delay of up to {@link #COVERED_DELAY_MILLIS}. */
  public static final StartTimeouts DEFAULT = new StartTimeouts(1_200, 8_000);

  private static final long COVERED_DELAY_MILLIS = 300;

  /** Returns these timeouts for an injected start delay of up to {@code maxDelayMillis}. */
  public StartTimeouts addStartDelay(long maxDelayMillis) {
    int extraMillis = Math.toIntExact(Math.max(0, maxDelayMillis - COVERED_DELAY_MILLIS));
    return new StartTimeouts(lateMillis + extraMillis, cancelMillis + extraMillis);
  }
}
