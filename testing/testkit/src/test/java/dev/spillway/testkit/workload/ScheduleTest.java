package dev.spillway.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class ScheduleTest {
  private static final long SECOND = 1_000_000;

  @Test
  void countsTheIntegralOfTheRate() {
    Schedule schedule = new Schedule(new RateProfile(100, 1500, 1, 2, 2, 3, 4, 2));

    assertThat(schedule.countDueEvents(3 * SECOND)).isEqualTo(300);
    assertThat(schedule.countDueEvents(4 * SECOND)).isEqualTo(300 + 450);
    assertThat(schedule.countDueEvents(5 * SECOND)).isEqualTo(300 + 1600);
    assertThat(schedule.getEventCount()).isEqualTo(300 + 2 * (1600 + 4500 + 400));
    assertThat(schedule.countDueEvents(100 * SECOND)).isEqualTo(schedule.getEventCount());
  }

  @Test
  void makesEachEventDueAtItsScheduledTime() {
    for (double rampSeconds : new double[] {0, 2}) {
      Schedule schedule = new Schedule(new RateProfile(70, 1050, 0, 1, rampSeconds, 0.5, 1, 3));
      for (long index = 0; index < schedule.getEventCount(); index++) {
        long micros = schedule.getScheduledMicros(index);
        assertThat(schedule.countDueEvents(micros - 1)).isLessThanOrEqualTo(index);
        assertThat(schedule.countDueEvents(micros + 2)).isGreaterThan(index);
      }
    }
  }

  @Test
  void rejectsInvalidProfiles() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RateProfile.burst(100, 50, 1, 1, 1))
        .withMessageContaining("baseRate <= burstRate");
    assertThatIllegalArgumentException().isThrownBy(() -> RateProfile.constant(100, 0));
  }
}
