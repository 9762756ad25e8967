package dev.spillway.dataflow.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.ReaderBackpressure.Cause;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class JoinPausesTest {
  private static final OutputId VIEW = new OutputId.Rows(2);

  private final JoinPauses pauses = new JoinPauses();

  @Test
  void sampleBetweenTwoPausesCountsFromTheLastPause() {
    pauses.update(Set.of(VIEW), Map.of(VIEW, Cause.JOINED_VIEW), 100_000);
    pauses.update(Set.of(VIEW), Map.of(), 100_050);

    assertThat(pauses.getDelayStartMillis(VIEW, 1_000)).isEqualTo(100_000);
    assertThat(pauses.isWaitingForJoinedView(VIEW)).isTrue();
  }

  @Test
  void delayAfterTheLastPauseCounts() {
    pauses.update(Set.of(VIEW), Map.of(VIEW, Cause.JOINED_VIEW), 100_000);
    pauses.update(Set.of(VIEW), Map.of(VIEW, Cause.SLOW_READER), 140_000);

    assertThat(pauses.getDelayStartMillis(VIEW, 1_000)).isEqualTo(100_000);
    assertThat(pauses.getDelayStartMillis(VIEW, 120_000)).isEqualTo(120_000);
    assertThat(pauses.isWaitingForJoinedView(VIEW)).isFalse();
  }
}
