package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.transport.PeerChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A minority of wrong clocks does not move the time, even if a leader hears it first. */
class ClusterTimeTest {
  private static final long SKEW_MILLIS = 3_600_000;

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 8})
  void wrongClockOfTheFounderDoesNotSetTheTime(int nodeCount) {
    LogCluster cluster = new LogCluster(nodeCount, 1, 0, Map.of(0, SKEW_MILLIS));
    assertThat(cluster.appendNext().arrivalMillis())
        .isLessThanOrEqualTo(cluster.clocks.get(1).getWallMillis());
  }

  @ParameterizedTest
  @ValueSource(longs = {SKEW_MILLIS, -SKEW_MILLIS})
  void twoWrongClocksOfFiveDoNotMoveTheTimeWhileTwoOtherNodesAreDown(long skewMillis) {
    LogCluster cluster = new LogCluster(5, 1);
    int leaderId = cluster.getAnyLog().getLeaderId();
    cluster.clocks.get((leaderId + 1) % 5).setSkewMillis(skewMillis);
    cluster.clocks.get((leaderId + 2) % 5).setSkewMillis(skewMillis);
    cluster.runForMillis(2_000);
    cluster.cutPower(leaderId);
    cluster.cutPower((leaderId + 3) % 5);
    cluster.runForMillis(30_000);
    long arrivalMillis = cluster.appendNext().arrivalMillis();
    long expectedMillis = cluster.clocks.get((leaderId + 4) % 5).getWallMillis();
    assertThat(arrivalMillis).isBetween(expectedMillis - 1_000, expectedMillis);
  }

  @Test
  void wrongClocksThatANewLeaderHearsFirstDoNotMoveTheTime() {
    LogCluster cluster = new LogCluster(9, 1);
    int leaderId = cluster.getAnyLog().getLeaderId();
    List<Integer> voterIds = cluster.getAnyLog().getVoterIds();
    for (int nodeId : cluster.logs.keySet()) {
      if (!voterIds.contains(nodeId)) {
        cluster.network.setChannelDelayNanos(
            nodeId, PeerChannel.CONSENSUS, TimeUnit.MILLISECONDS.toNanos(20));
      } else if (nodeId != leaderId) {
        cluster.clocks.get(nodeId).setSkewMillis(SKEW_MILLIS);
      }
    }
    cluster.runForMillis(2_000);
    cluster.cutPower(leaderId);
    assertThat(cluster.appendNext().arrivalMillis())
        .isLessThanOrEqualTo(cluster.clocks.get(leaderId).getWallMillis());
  }
}
