package dev.spillway.testkit.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.testkit.generator.SendSummary.WindowAcks;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClockOffsetsTest {
  @Test
  void correctsNothingWhenEqualClocksExplainTheAcknowledgements() {
    WindowAcks window = new WindowAcks(1, -900, 4000);

    assertThat(ClockOffsets.estimate(List.of(window)).computeWindowMicros(window)).isZero();
  }

  @Test
  void usesTheTypicalOffsetForAWindowWithWideBounds() {
    WindowAcks typical = new WindowAcks(1, 38_000, 42_000);
    WindowAcks stalled = new WindowAcks(1, -500_000, 3_000_000);

    ClockOffsets offsets = ClockOffsets.estimate(List.of(typical, stalled, typical));

    assertThat(offsets.computeWindowMicros(stalled)).isEqualTo(42_000);
  }

  @Test
  void followsAClockStepAndCountsTheWindowOfTheStep() {
    WindowAcks before = new WindowAcks(1, -1000, 3000);
    WindowAcks during = new WindowAcks(1, 199_000, 3000);
    WindowAcks after = new WindowAcks(1, 199_000, 203_000);

    ClockOffsets offsets = ClockOffsets.estimate(List.of(before, before, before, during, after));

    assertThat(offsets.computeWindowMicros(during)).isEqualTo(199_000);
    assertThat(offsets.computeWindowMicros(after)).isEqualTo(199_000);
    assertThat(offsets.inconsistentWindowCount()).isEqualTo(1);
  }
}
