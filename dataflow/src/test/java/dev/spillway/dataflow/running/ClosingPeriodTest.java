package dev.spillway.dataflow.running;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Window;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClosingPeriodTest {
  /** Panes end with each second and with each step. */
  @ParameterizedTest
  @CsvSource({
    "1000, 6000, true, 5000",
    "1000, 6249, true, 5000",
    "1000, 6250, false, 5000",
    "60000, 7100, true, 6000",
    "100, 6124, true, 6000",
    "100, 6125, false, 6000",
    "1500, 7600, true, 7000",
    "1500, 8100, true, 7500",
    "1500, 8300, false, 7500"
  })
  void isTheFirstQuarterOfEachPane(
      long stepMillis, long timeMillis, boolean isExpected, long expectedPreviousStart) {
    Window window = new Window(Window.Kind.HOP, 10 * stepMillis, stepMillis, 0);

    assertThat(ClosingPeriod.contains(window, timeMillis)).isEqualTo(isExpected);
    assertThat(ClosingPeriod.getPreviousPaneStart(window, timeMillis))
        .isEqualTo(expectedPreviousStart);
  }
}
