package dev.spillway.testkit.generator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import org.junit.jupiter.api.Test;

class BatchPoolTest {
  private final BatchPool pool =
      new BatchPool(
          new EventGenerator(LoadSpec.of(Workload.COUNTS, 1, RateProfile.constant(4000, 3))), 0);

  @Test
  void sendsABacklogInLargerBatches() {
    int lingerCount = pool.computeCount(0);

    assertThat(pool.takeBatch(lingerCount).events().count()).isEqualTo(lingerCount);
    assertThat(pool.takeBatch(5 * lingerCount).events().count()).isEqualTo(4 * lingerCount);
    assertThat(pool.takeBatch(100 * lingerCount).events().count()).isEqualTo(8 * lingerCount);
  }

  @Test
  void hasABatchForAnyRemainder() {
    for (int dueCount = 1; dueCount < pool.computeCount(0); dueCount++) {
      assertThat(pool.takeBatch(dueCount).events().count()).isBetween(1, dueCount);
    }
  }
}
