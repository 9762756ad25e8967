package dev.spillway.dataflow.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class BacklogEstimateTest {
  @Test
  void countsABatchAtItsTablesCostUntilTheRouterHasIt() {
    BacklogEstimate backlog = new BacklogEstimate();
    Map<Integer, Double> millisPerRecord = Map.of(1, 0.25, 2, 0.0625);
    backlog.update(Map.of(1, 100L), millisPerRecord, _ -> false);

    backlog.addBatch(7, 1, 16_000);
    backlog.addBatch(8, 2, 16_000);
    assertThat(backlog.computeMillis(1)).isEqualTo(100 + 4_000);
    assertThat(backlog.computeMillis(2)).isEqualTo(1_000);

    backlog.update(Map.of(1, 3_000L), millisPerRecord, chunkId -> chunkId == 7);
    assertThat(backlog.computeMillis(1)).isEqualTo(3_000);
    assertThat(backlog.computeMillis(2)).isEqualTo(1_000);
  }
}
