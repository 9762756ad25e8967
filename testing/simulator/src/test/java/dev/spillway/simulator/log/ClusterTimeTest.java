package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.transport.PeerChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a minority of wrong clocks nor a brief step of all of them moves the time. */
class ClusterTimeTest {
  private static final long SKEW_MILLIS = 3_600_000;

  /** A node reports a step of its clock only after this time. */
  static final int CONFIRMATION_MILLIS = 600_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void stepOfAllClocksMovesTheTimeOnlyOnceItHasLasted(int nodeCount) {
    LogCluster cluster = new LogCluster(nodeCount, 1);
    for (long skewMillis : List.of(48 * SKEW_MILLIS, 0L, SKEW_MILLIS)) {
      cluster.clocks.values().forEach(clock -> clock.setSkewMillis(skewMillis));
      cluster.runForMillis(5_000);
      assertLag(cluster, skewMillis);
    }
    cluster.runForMillis(CONFIRMATION_MILLIS - 10_000);
    assertLag(cluster, SKEW_MILLIS);

    cluster.runForMillis(10_000);

    assertLag(cluster, 0);
  }

  @Test
  void newLeaderDoesNotFollowAStep() {
    LogCluster cluster = new LogCluster(3, 1);
    cluster.clocks.values().forEach(clock -> clock.setSkewMillis(SKEW_MILLIS));
    int leaderId = cluster.getAnyLog().getLeaderId();
    cluster.cutPower(leaderId);
    cluster.runForMillis(3_000);
    assertLag(cluster, SKEW_MILLIS);
  }

  @Test
  void correctionOfABackwardStepIsFollowedAtOnce() {
    LogCluster cluster = new LogCluster(1, 1);
    for (long skewMillis : List.of(-SKEW_MILLIS, 0L)) {
      cluster.clocks.get(0).setSkewMillis(skewMillis);
      cluster.runForMillis(30_000);
    }
    assertLag(cluster, 0);
  }

  /** The wall clock and the monotonic clock round to milliseconds separately. */
  private static void assertLag(LogCluster cluster, long expectedMillis) {
    long arrivalMillis = cluster.appendNext().arrivalMillis();
    assertThat(cluster.clocks.get(0).getWallMillis() - arrivalMillis)
        .isBetween(expectedMillis - 1, expectedMillis + 1_000);
  }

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
    cluster.runForMillis(CONFIRMATION_MILLIS + 2_000);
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
    cluster.runForMillis(CONFIRMATION_MILLIS + 2_000);
    cluster.cutPower(leaderId);
    assertThat(cluster.appendNext().arrivalMillis())
        .isLessThanOrEqualTo(cluster.clocks.get(leaderId).getWallMillis());
  }
}
