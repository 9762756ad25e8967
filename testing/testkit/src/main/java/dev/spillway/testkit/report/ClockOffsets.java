package dev.spillway.testkit.report;

import dev.spillway.testkit.generator.SendSummary.WindowAcks;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Estimates how far the server's clock is ahead of the run's clock, from the bounds that send &lt;=
 * arrival &lt;= ack puts on it. A server clock that runs ahead would otherwise shorten the delay.
 *
 * @param minMicros the median of the windows' lower bounds
 * @param maxMicros the median of the windows' upper bounds
 * @param inconsistentWindowCount the windows for which no single offset satisfies every event, as
 *     after a clock step
 */
public record ClockOffsets(long minMicros, long maxMicros, long inconsistentWindowCount) {
  /** Wider bounds come from a backlog of retried events, and say little about the clocks. */
  private static final long MAX_BOUND_WIDTH_MICROS = 200_000;

  public static ClockOffsets estimate(Collection<WindowAcks> windows) {
    List<WindowAcks> precise =
        windows.stream()
            .filter(
                acks -> acks.maxOffsetMicros() - acks.minOffsetMicros() <= MAX_BOUND_WIDTH_MICROS)
            .toList();
    Collection<WindowAcks> sample = precise.isEmpty() ? windows : precise;
    return new ClockOffsets(
        computeMedian(sample, WindowAcks::minOffsetMicros),
        computeMedian(sample, WindowAcks::maxOffsetMicros),
        windows.stream().filter(acks -> acks.minOffsetMicros() > acks.maxOffsetMicros()).count());
  }

  /**
   * Returns 0 if the acknowledgements agree with equal clocks, or else the upper bound, which gives
   * the longest delay.
   */
  public long computeTypicalMicros() {
    return minMicros <= 0 && maxMicros >= 0 ? 0 : maxMicros;
  }

  /**
   * Returns the offset nearest to the typical one that satisfies the window's own bounds. Bounds
   * that contradict each other give the larger offset, and so the longer delay.
   */
  public long computeWindowMicros(WindowAcks acks) {
    return Math.max(
        acks.minOffsetMicros(), Math.min(acks.maxOffsetMicros(), computeTypicalMicros()));
  }

  private static long computeMedian(
      Collection<WindowAcks> windows, ToLongFunction<WindowAcks> bound) {
    return windows.stream()
        .mapToLong(bound)
        .sorted()
        .skip(windows.size() / 2)
        .findFirst()
        .orElse(0);
  }
}
