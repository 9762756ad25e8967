package dev.spillway.dataflow.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.routing.ExecutorHealth;
import dev.spillway.dataflow.routing.RouterStatus;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BacklogEstimateTest {
  @Test
  void countsEachNewBatchAtItsTablesCostAfterAnIdlePeriod() {
    BacklogEstimate backlog = new BacklogEstimate();
    backlog.update(
        new RouterStatus(
            0, false, 100, Map.of(), 0, Map.of(1, 0.25, 2, 0.0625), 1, 0, ExecutorHealth.READY),
        500);

    backlog.addBatch(1, 16_000);
    backlog.addBatch(2, 16_000);

    assertThat(backlog.computeMillis(32_500)).isEqualTo(100 + 4_000 + 1_000);
  }
}
