package dev.spillway.testkit.generator;

import dev.spillway.testkit.workload.Schedule;
import java.util.Map;

/**
 * The events of one producer, from {@code firstIndex} to the end of the schedule, that had not been
 * handed to it at {@code stopMicros} and were never sent.
 */
public record UnsentRange(long firstIndex, long stopMicros) {
  private static final long STEP_MICROS = 10_000;

  /**
   * Records the time that each event had waited at the stop, rounded down. Its acknowledgement and
   * the end of its window would both have been later, so this is a lower bound of its delay.
   *
   * @param stride the number of producers
   * @param countsBySecond receives the number of events by the second of their scheduled send
   */
  public void recordLowerBounds(
      Schedule schedule,
      int stride,
      Map<Integer, DelayHistograms> delaysBySecond,
      Map<Integer, Long> countsBySecond) {
    long index = firstIndex;
    while (index < schedule.getEventCount()) {
      long scheduledMicros = schedule.getScheduledMicros(index);
      long stepEndMicros = (scheduledMicros / STEP_MICROS + 1) * STEP_MICROS;
      long count =
          Math.max(1, Math.ceilDiv(schedule.countDueEvents(stepEndMicros) - index, stride));
      int second = (int) (scheduledMicros / 1_000_000);
      delaysBySecond
          .computeIfAbsent(second, _ -> DelayHistograms.createEmpty())
          .recordLowerBound(Math.max(0, stopMicros - stepEndMicros), count);
      countsBySecond.merge(second, count, Long::sum);
      index += count * stride;
    }
  }
}
