package dev.spillway.dataflow.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.runtime.DelayTrace.Step;
import org.junit.jupiter.api.Test;

class DelayTraceTest {
  @Test
  void keepsTheLongestStepAndItsNode() {
    DelayTrace trace =
        DelayTrace.startAt(1000, 0)
            .append(Step.CLOSING_ENTRY, 1, 1010)
            .append(Step.LAST_TASKS, 2, 1400)
            .append(Step.MERGE, 3, 1450);

    assertThat(trace).isEqualTo(new DelayTrace(1450, Step.LAST_TASKS, 2, 390));
  }

  @Test
  void timeDoesNotGoBackOnANodeWhoseEstimateIsBehind() {
    DelayTrace trace = DelayTrace.startAt(1000, 0).append(Step.EXCHANGE, 1, 990);

    assertThat(trace).isEqualTo(DelayTrace.startAt(1000, 0));
  }
}
