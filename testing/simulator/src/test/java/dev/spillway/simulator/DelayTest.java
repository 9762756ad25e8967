package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.simulator.cluster.NodeFault;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Bounds the delay at the subscribers, in virtual time, while one node fails or is slow. */
class DelayTest {
  private static final int SEED_COUNT = 3;
  private static final long MAX_DELAY_MILLIS = 500;
  private static final long MAX_NORMAL_DELAY_MILLIS = 200;
  private static final long MAX_ZONE_DELAY_MILLIS = 2000;

  @Test
  void outageOfTheOnlyNodeShowsInTheDelay() {
    DelayRun.Result result =
        DelayRun.run(new DelayRun.Setup(NodeFault.CUT_OFF, true, 0, 1, 100), null);

    assertThat(result.healthy().getMaxDelayMillis(0)).isBetween(1L, 100L);
    assertThat(result.faulty().getMaxDelayMillis(0)).isGreaterThan(NodeFault.DURATION_MILLIS - 200);
  }

  @ParameterizedTest
  @EnumSource
  void faultOfAFollowerKeepsTheDelayLimit(NodeFault fault) {
    runAndCheckLimit(fault, false);
  }

  @ParameterizedTest
  @EnumSource
  void faultOfTheLeaderKeepsTheDelayLimit(NodeFault fault) {
    runAndCheckLimit(fault, true);
  }

  @ParameterizedTest
  @EnumSource(names = {"HALF_CPU", "SLOW_LINK", "PACKET_LOSS", "SLOW_DISK"})
  void delayIsNormalSoonAfterTheLeaderIsDegraded(NodeFault fault) {
    DelayReport report = run(fault, true);

    assertThat(report.results())
        .allSatisfy(
            result ->
                assertThat(result.faulty().getMaxDelayMillis(DelayRun.REACTION_MILLIS))
                    .as("%s", result)
                    .isLessThanOrEqualTo(MAX_NORMAL_DELAY_MILLIS));
  }

  @ParameterizedTest
  @EnumSource(names = {"KILL", "CUT_OFF"})
  void faultOfTheLeadersZoneKeepsItsDelayLimit(NodeFault fault) {
    DelayRun.Result result =
        DelayRun.run(new DelayRun.Setup(fault, true, 2, 9, DelayRun.RECORD_MICROS, 3), null);

    assertThat(result.faulty().getMaxDelayMillis(0)).isLessThan(MAX_ZONE_DELAY_MILLIS);
  }

  private static void runAndCheckLimit(NodeFault fault, boolean hitsLeader) {
    assertThat(run(fault, hitsLeader).results())
        .allSatisfy(
            result ->
                assertThat(result.faulty().getMaxDelayMillis(0))
                    .as("%s", result)
                    .isLessThan(MAX_DELAY_MILLIS));
  }

  private static DelayReport run(NodeFault fault, boolean hitsLeader) {
    return DelayReport.run(
        LongStream.range(0, SEED_COUNT)
            .mapToObj(
                seed ->
                    new DelayRun.Setup(
                        fault, hitsLeader, seed, DelayRun.NODE_COUNT, DelayRun.RECORD_MICROS))
            .toList());
  }
}
