package dev.spillway.server.http.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.spillway.log.state.result.OffsetGap;
import dev.spillway.log.state.time.LostHistory;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamGapsTest {
  /** Backups at 10.3 s and 70.3 s, which were restored at 50.5 s and 90.5 s. */
  private static final StreamGaps GAPS =
      new StreamGaps(
          List.of(
              new OffsetGap(new LostHistory.Interval(10_300, 50_500), List.of(4L), 1000, 10_000),
              new OffsetGap(
                  new LostHistory.Interval(70_300, 90_500), List.of(1005L), 2000, 70_000)));

  @ParameterizedTest
  @CsvSource({
    "10000, 0, false",
    "11000, 0, true",
    "60000, 0, true",
    "11000, 50500, false",
    "70000, 50500, false",
    "71000, 50500, true",
    "71000, 90500, false",
    "60000, 40000, true",
  })
  void aWindowPositionIsValidUpToTheEndOfItsHistory(long position, long historyId, boolean isLost) {
    assertThat(catchThrowable(() -> GAPS.checkWindowPosition(position, historyId)) != null)
        .isEqualTo(isLost);
  }

  @ParameterizedTest
  @CsvSource({"10300, false", "10301, true", "50499, true", "50500, false", "80000, true"})
  void aStartTimeIsValidAtTheBoundsOfKeptWindows(long fromMillis, boolean isLost) {
    assertThat(catchThrowable(() -> GAPS.checkStartTime(fromMillis)) != null).isEqualTo(isLost);
  }

  @ParameterizedTest
  @CsvSource({"10299, 10299", "10300, 50500", "11000, 50500", "50500, 50500", "80000, 90500"})
  void aKeptPositionContinuesAfterTheLostTime(long positionMillis, long expectedMillis) {
    assertThat(GAPS.skipLostTime(positionMillis)).isEqualTo(expectedMillis);
  }
}
