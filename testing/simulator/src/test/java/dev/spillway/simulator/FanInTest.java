package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.simulator.environment.TrafficCounter.Totals;
import org.junit.jupiter.api.Test;

class FanInTest {
  @Test
  void exchangeTrafficDoesNotGrowWithTheWorkerCount() {
    ScaleRun.Report few = ScaleRun.run(4, 16);
    ScaleRun.Report many = ScaleRun.run(4, 128);

    assertThat(few.workerCount()).isEqualTo(16);
    assertThat(many.workerCount()).isEqualTo(128);
    assertThat(getExchangeRate(many)).isPositive().isLessThanOrEqualTo(1.2 * getExchangeRate(few));
    assertThat(many.getRate("EXCHANGE", Totals::messageCount).getAverage())
        .isLessThanOrEqualTo(1.2 * few.getRate("EXCHANGE", Totals::messageCount).getAverage());
  }

  /** In bytes per second. */
  private static double getExchangeRate(ScaleRun.Report report) {
    return report.getRate("EXCHANGE", Totals::byteCount).getAverage();
  }
}
