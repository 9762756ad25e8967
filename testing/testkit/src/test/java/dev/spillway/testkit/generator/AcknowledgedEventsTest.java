package dev.spillway.testkit.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.generator.AckLog.Range;
import dev.spillway.testkit.generator.SendSummary.WindowAcks;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AcknowledgedEventsTest {
  private static final long START_MILLIS = 1_800_000_000_000L;

  /** Four producers; event {@code n} is scheduled at {@code n} milliseconds. */
  private static final EventGenerator GENERATOR =
      new EventGenerator(LoadSpec.of(Workload.COUNTS, 1, RateProfile.constant(1000, 5)));

  private static final WindowTiming FIRST_WINDOW =
      new WindowTiming(START_MILLIS, 1_000_000, 1_080_000);

  @Test
  void joinsOnlyConsecutiveEventsWithTheSameTimes() {
    AckLog log = new AckLog(4);
    log.recordAck(1, 1, 100, 10_000, 0);
    log.recordAck(5, 1, 100, 10_010, 0);
    log.recordAck(13, 1, 100, 10_020, 0);
    log.recordAck(17, 1, 101, 10_030, 0);
    log.recordAck(21, 1, 101, 90_000, 0);

    assertThat(log.getRanges())
        .containsExactly(
            new Range(1, 2, 100, 10_000, 0),
            new Range(13, 1, 100, 10_020, 0),
            new Range(17, 1, 101, 10_030, 0),
            new Range(21, 1, 101, 90_000, 0));
  }

  @Test
  void assignsEventsToTheWindowOfTheirArrivalTime() {
    AcknowledgedEvents events =
        createEvents(
            new Range(0, 3, START_MILLIS + 999, 0, 0), new Range(12, 5, START_MILLIS + 1000, 0, 0));

    assertThat(events.listRanges(START_MILLIS)).containsExactly(new EventRange(0, 3));
    assertThat(events.listRanges(START_MILLIS + 1000)).containsExactly(new EventRange(12, 5));
  }

  @Test
  void excludesTheWaitForTheWindowEndFromTheDelay() {
    DelayHistograms delays =
        createEvents(new Range(200, 1, START_MILLIS + 220, 230_000, 0))
            .computeDelays(List.of(FIRST_WINDOW))
            .get(0);

    assertThat(delays.delay().getMaxValue()).isCloseTo(80_000 + 30_000, withinPercentage(0.2));
    assertThat(delays.raw().getMaxValue()).isCloseTo(880_000, withinPercentage(0.2));
    assertThat(delays.ack().getMaxValue()).isCloseTo(30_000, withinPercentage(0.2));
  }

  @Test
  void doesNotCountTimeAfterTheWindowEndTwice() {
    DelayHistograms delays =
        createEvents(new Range(990, 1, START_MILLIS + 999, 1_500_000, 0))
            .computeDelays(List.of(FIRST_WINDOW))
            .get(0);

    assertThat(delays.delay().getMaxValue()).isCloseTo(80_000 + 10_000, withinPercentage(0.2));
  }

  @Test
  void boundsTheServerClockBySendAndAcknowledgement() {
    // Sent by 108 ms and acknowledged at 115 ms, with an arrival time of 160 ms.
    AcknowledgedEvents events = createEvents(new Range(100, 3, START_MILLIS + 160, 115_000, 0));

    assertThat(events.summarizeWindows(new RunClock(0, START_MILLIS * 1000)).get(START_MILLIS))
        .isEqualTo(new WindowAcks(3, 45_000, 53_000));
  }

  @Test
  void splitsTheTimeBeforeTheAcknowledgementByNodeAndLateness() {
    SendLags lags = new SendLags();
    lags.recordTick(200_000, 204_000, 300_000);
    AcknowledgedEvents events =
        new AcknowledgedEvents(
            GENERATOR,
            Stream.of(
                new Range(100, 2, START_MILLIS + 110, 120_000, 3),
                new Range(200, 1, START_MILLIS + 320, 330_000, 5)),
            Map.of(0, lags));

    assertThat(
            events.computeIngestTotals(
                new IngestTotals.Query(List.of(FIRST_WINDOW), Set.of(0), 200_000)))
        .containsExactlyInAnyOrder(
            new IngestTotals(START_MILLIS, 3, false, 2, 0, 20_000 + 16_000),
            new IngestTotals(START_MILLIS, 5, true, 1, 100_000, 30_000));
  }

  private static AcknowledgedEvents createEvents(Range... ranges) {
    return new AcknowledgedEvents(GENERATOR, Stream.of(ranges), Map.of());
  }
}
