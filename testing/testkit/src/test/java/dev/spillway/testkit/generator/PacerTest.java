package dev.spillway.testkit.generator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.ProducerSettings;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Schedule;
import dev.spillway.testkit.workload.Workload;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PacerTest {
  private static final RateProfile RATES = RateProfile.burst(70, 1050, 1, 1, 1);
  private static final Schedule SCHEDULE = new Schedule(RATES);

  @Test
  void sendsTheWholeBacklogByDefault() {
    Pacer pacer = runLatePacer(false);

    assertThat(pacer.getSentCount()).isEqualTo(SCHEDULE.getEventCount());
    assertThat(pacer.getUnsentRanges()).isEmpty();
  }

  @Test
  void accountsForEveryEventThatItLeavesUnsent() {
    Pacer pacer = runLatePacer(true);
    Map<Integer, Long> counts = new HashMap<>();
    pacer
        .getUnsentRanges()
        .forEach(range -> range.recordLowerBounds(SCHEDULE, 2, new HashMap<>(), counts));

    assertThat(pacer.getSentCount()).isZero();
    assertThat(counts.values().stream().mapToLong(count -> count).sum())
        .isEqualTo(SCHEDULE.getEventCount());
  }

  @Test
  void boundsTheDelayOfAnUnsentEventByItsWaitUntilTheStop() {
    Map<Integer, DelayHistograms> delays = new HashMap<>();
    Map<Integer, Long> counts = new HashMap<>();
    Schedule schedule = new Schedule(RateProfile.constant(1000, 3));

    new UnsentRange(1501, 4_000_000).recordLowerBounds(schedule, 4, delays, counts);

    assertThat(counts).isEqualTo(Map.of(1, 125L, 2, 250L));
    assertThat(delays.get(1).delay().getMaxValue()).isBetween(2_480_000L, 2_499_000L);
    assertThat(delays.get(2).delay().getMinValue()).isBetween(990_000L, 1_003_000L);
  }

  /** Runs a pacer of two producers whose schedule ended long ago. */
  private static Pacer runLatePacer(boolean stopsAtEnd) {
    ProducerSettings settings =
        new ProducerSettings(
            2,
            ProducerSettings.Protocol.KAFKA,
            ProducerSettings.Compression.NONE,
            ProducerSettings.Partitioning.STICKY,
            0,
            stopsAtEnd);
    LoadSpec spec = LoadSpec.of(Workload.COUNTS, 1, RATES).withProducers(settings);
    RunClock clock = new RunClock(System.nanoTime() - 60_000_000_000L, 0);
    Pacer pacer =
        new Pacer(
            new EventGenerator(spec), clock, Map.of(0, new NullProducer(), 1, new NullProducer()));
    pacer.run();
    return pacer;
  }

  private static final class NullProducer implements EventProducer {
    @Override
    public void start(RunClock clock) {}

    @Override
    public void sendEvent(long eventIndex) {}

    @Override
    public long getRetryCount() {
      return 0;
    }

    @Override
    public void close() {}
  }
}
