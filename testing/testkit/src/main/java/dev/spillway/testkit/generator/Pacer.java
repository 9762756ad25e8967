package dev.spillway.testkit.generator;

import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.Schedule;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Hands each event to its producer at its scheduled time, whatever the state of earlier events (an
 * open loop). Delays count from the scheduled time, so a blocked send is measured.
 */
final class Pacer implements Runnable {
  private static final long TICK_MICROS = 1000;

  /** A pacer that is on time finishes just after the end of the schedule. */
  private static final long STOP_DELAY_MICROS = 1_000_000;

  private final Schedule schedule;
  private final long deadlineMicros;
  private final RunClock clock;
  private final long warmUpMicros;
  private final int stride;
  private final EventProducer[] producers;
  private final long[] nextIndexes;
  private final SendLags lags = new SendLags();
  private volatile long sentCount;
  private volatile long maxLagMicros;
  private volatile boolean isStopped;
  private volatile List<UnsentRange> unsentRanges = List.of();

  Pacer(EventGenerator generator, RunClock clock, Map<Integer, EventProducer> byIndex) {
    schedule = generator.getSchedule();
    warmUpMicros = (long) (generator.getSpec().rates().warmUpSeconds() * 1e6);
    deadlineMicros =
        generator.getSpec().producers().stopsAtEnd()
            ? (long) (generator.getSpec().rates().computeDurationSeconds() * 1e6)
                + STOP_DELAY_MICROS
            : Long.MAX_VALUE;
    this.clock = clock;
    stride = generator.getSpec().producers().count();
    producers = byIndex.values().toArray(EventProducer[]::new);
    nextIndexes = byIndex.keySet().stream().mapToLong(index -> index).toArray();
  }

  @Override
  public void run() {
    long count = 0;
    long dueCount = 0;
    long tickMicros = 0;
    try {
      while (dueCount < schedule.getEventCount() && !isStopped) {
        clock.sleepUntil(tickMicros + TICK_MICROS);
        long nowMicros = clock.getMicros();
        if (tickMicros >= warmUpMicros) {
          maxLagMicros = Math.max(maxLagMicros, nowMicros - tickMicros);
        }
        if (nowMicros > deadlineMicros) {
          unsentRanges =
              Arrays.stream(nextIndexes)
                  .mapToObj(index -> new UnsentRange(index, nowMicros))
                  .toList();
          return;
        }
        // A pacer that is behind catches up in steps, so that its producers advance together.
        long previousTickMicros = tickMicros;
        tickMicros = Math.min(nowMicros, tickMicros + 20 * TICK_MICROS);
        dueCount = schedule.countDueEvents(tickMicros);
        for (int index = 0; index < producers.length; index++) {
          for (; nextIndexes[index] < dueCount; nextIndexes[index] += stride) {
            producers[index].sendEvent(nextIndexes[index]);
            count++;
          }
        }
        lags.recordTick(previousTickMicros, tickMicros, clock.getMicros());
        sentCount = count;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  void stop() {
    isStopped = true;
  }

  List<UnsentRange> getUnsentRanges() {
    return unsentRanges;
  }

  SendLags getLags() {
    return lags;
  }

  long getSentCount() {
    return sentCount;
  }

  long getMaxLagMicros() {
    return maxLagMicros;
  }
}
