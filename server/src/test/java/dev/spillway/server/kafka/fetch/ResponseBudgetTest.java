package dev.spillway.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResponseBudgetTest {
  private final ResponseBudget budget = new ResponseBudget(0);

  @Test
  void admitsFourLargeResponsesPerSecondAndAllSmallOnes() {
    for (int second : new int[] {0, 1, 60}) {
      long nowNanos = TimeUnit.SECONDS.toNanos(second);
      assertThat(IntStream.range(0, 10).filter(_ -> budget.tryAcquire(1 << 20, nowNanos)))
          .hasSize(4);
      assertThat(budget.tryAcquire(1_000, nowNanos)).isTrue();
    }
  }
}
