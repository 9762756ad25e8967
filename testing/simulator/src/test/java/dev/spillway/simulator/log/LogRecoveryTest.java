package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.KeyValueStore;
import dev.spillway.log.state.LostCommits;
import dev.spillway.log.state.command.Command;
import dev.spillway.simulator.environment.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted restarts, lost disks and membership changes of the log. */
class LogRecoveryTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 8, 20})
  void resumesAfterPowerLossOfAllNodes(int nodeCount) {
    LogCluster cluster = new LogCluster(nodeCount, nodeCount);
    for (int round = 0; round < 3; round++) {
      cluster.append(50);
      cluster.cutAllPower();
      IntStream.range(0, nodeCount).forEach(cluster::start);
    }
    cluster.append(5);
    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5, 8, 16})
  void survivesRollingReplacementOfEveryDisk(int nodeCount) {
    LogCluster cluster = new LogCluster(nodeCount, nodeCount);
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      cluster.append(20);
      cluster.cutPower(nodeId);
      cluster.loseDisks(nodeId);
      cluster.start(nodeId);
      cluster.waitUntilReady();
    }
    cluster.assertNothingLost();
  }

  @Test
  void oldDiskCannotElectLaggingVoter() {
    LogCluster cluster = new LogCluster(3, 1);
    cluster.append(5);
    SimulatedDisk oldDisk = cluster.disks.get(1).copyDurableContent();
    cluster.cutPower(2);
    cluster.append(20);
    cluster.cutAllPower();
    cluster.loseDisks(1);
    cluster.disks.put(1, oldDisk);
    cluster.start(1);
    cluster.start(2);
    cluster.runForMillis(10_000);
    assertThat(cluster.logs.values()).noneMatch(ReplicatedLog::isServing);

    cluster.start(0);
    cluster.append(1);
    cluster.assertNothingLost();
  }

  @Test
  void resumesWithFourOfFiveVotersAndOneEmptyDisk() {
    LogCluster cluster = new LogCluster(5, 2);
    cluster.append(30);
    cluster.runForMillis(100);
    cluster.cutAllPower();
    cluster.loseDisks(0);
    IntStream.range(0, 4).forEach(cluster::start);
    cluster.append(1);
    cluster.assertNothingLost();
  }

  @Test
  void replacesVotersThatStayDown() {
    LogCluster cluster = new LogCluster(8, 3);
    for (int round = 0; round < 3; round++) {
      cluster.append(10);
      cluster.cutPower(cluster.getAnyLog().getLeaderId());
      cluster.runForMillis(15_000);
      assertThat(cluster.getAnyLog().getVoterIds()).hasSize(5).isSubsetOf(cluster.logs.keySet());
    }
    cluster.assertNothingLost();
  }

  @Test
  void leaderByHandoverVotesAfterItHasSteppedDown() {
    LogCluster cluster = new LogCluster(3, 10);
    int founderId = cluster.getAnyLog().getLeaderId();
    cluster.await(cluster.logs.get(founderId).shutDown());
    cluster.kill(founderId);
    cluster.start(founderId);
    cluster.runForMillis(5_000);
    ReplicatedLog restarted = cluster.logs.get(founderId);
    int isolatedId = restarted.getLeaderId();
    for (int nodeId : cluster.logs.keySet()) {
      if (nodeId != isolatedId) {
        cluster.network.blockLink(isolatedId, nodeId);
        cluster.network.blockLink(nodeId, isolatedId);
      }
    }
    cluster.runForMillis(2_000);
    assertThat(restarted.getLeaderId()).isNotIn(isolatedId, -1);
    cluster.kill(restarted.getLeaderId());
    cluster.network.healPartitions();
    cluster.append(1);
  }

  @Test
  void twoOfFourVotersCannotCommit() {
    LogCluster cluster = new LogCluster(5, 9);
    int leaderId = cluster.getAnyLog().getLeaderId();
    ReplicatedLog leader = cluster.logs.get(leaderId);
    int restartedId = (leaderId + 1) % 5;
    cluster.kill(restartedId);
    cluster.start(restartedId);
    cluster.waitUntil(() -> leader.getVoterIds().size() == 4);
    cluster.kill(restartedId);
    cluster.runForMillis(500);
    cluster.append(5);
    assertThat(leader.getVoterIds()).hasSize(4);

    cluster.network.blockLink(leaderId, (leaderId + 2) % 5);
    cluster.network.blockLink(leaderId, (leaderId + 3) % 5);
    CompletableFuture<Boolean> barrier = leader.submit(new Command.Barrier());
    cluster.runForMillis(150);
    assertThat(barrier).isNotDone();

    cluster.network.healPartitions();
    assertThat(cluster.await(barrier)).isTrue();
  }

  @Test
  void forcedRecoveryRestartsFromOneDisk() {
    LogCluster cluster = new LogCluster(3, 4);
    cluster.append(30);
    cluster.runForMillis(100);
    cluster.cutAllPower();
    cluster.loseDisks(0);
    cluster.loseDisks(1);
    cluster.start(0);
    cluster.start(1);
    cluster.start(2, true);
    cluster.append(1);
    cluster.assertNothingLost();
    assertThat(cluster.getAnyLog().getVoterIds()).containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void oneWrongClockDoesNotMoveTime() {
    LogCluster cluster = new LogCluster(3, 5);
    int leaderId = cluster.getAnyLog().getLeaderId();
    cluster.clocks.get(leaderId).setSkewMillis(3_600_000);
    cluster.runForMillis(ClusterTimeTest.CONFIRMATION_MILLIS + 2_000);
    long arrivalMillis = cluster.appendNext().arrivalMillis();
    long trueMillis = cluster.clocks.get((leaderId + 1) % 3).getWallMillis();
    assertThat(arrivalMillis).isBetween(trueMillis - 50, trueMillis);
  }

  @Test
  void threeWrongClocksAmongEightDoNotMoveTimeAtALeaderChange() {
    LogCluster cluster = new LogCluster(8, 5, 0, Map.of(1, 3_600_000L, 3, 45_000L, 4, 45_000L));
    for (int round = 0; round < 20; round++) {
      cluster.runForMillis(1_000);
      int leaderId = cluster.getAnyLog().getLeaderId();
      cluster.cutPower(leaderId);
      cluster.runForMillis(3_000);
      long arrivalMillis = cluster.appendNext().arrivalMillis();
      assertThat(arrivalMillis).isLessThanOrEqualTo(cluster.clocks.get(0).getWallMillis());
      cluster.start(leaderId);
      cluster.waitUntilReady();
    }
  }

  @Test
  void timeKeepsAdvancingAndConvergesAfterAllClocksAreSetBack() {
    LogCluster cluster = new LogCluster(3, 8);
    cluster.clocks.values().forEach(clock -> clock.setSkewMillis(5_000));
    cluster.runForMillis(1_000);
    long previousMillis = cluster.appendNext().arrivalMillis();
    cluster.clocks.values().forEach(clock -> clock.setSkewMillis(0));

    for (int round = 0; round < 4; round++) {
      if (round == 2) {
        cluster.kill(cluster.getAnyLog().getLeaderId());
      }
      cluster.runForMillis(10_000);
      long arrivalMillis = cluster.appendNext().arrivalMillis();
      assertThat(arrivalMillis - previousMillis).isBetween(8_000L, 9_100L);
      previousMillis = arrivalMillis;
    }
    cluster.runForMillis(20_000);

    long arrivalMillis = cluster.appendNext().arrivalMillis();
    long trueMillis = cluster.clocks.get(0).getWallMillis();
    assertThat(arrivalMillis).isBetween(trueMillis - 50, trueMillis);
  }

  @Test
  void nodeThatWasDownDuringItsDrainStaysOutUntilItIsReadmitted() {
    LogCluster cluster = new LogCluster(4, 1);
    cluster.kill(3);
    cluster.waitUntil(
        () ->
            !cluster.logs.get(0).getState().getMembership().findByNodeId(3).orElseThrow().isLive()
                && cluster.logs.get(0).isServing());
    assertThat(cluster.await(cluster.logs.get(0).submit(new Command.Drain(3)))).isTrue();
    cluster.waitUntil(() -> cluster.logs.get(0).getState().getNodes().isDrained(3));

    for (boolean isDiskEmpty : List.of(false, true)) {
      if (isDiskEmpty) {
        cluster.loseDisks(3);
      }
      cluster.start(3);
      cluster.await(cluster.logs.get(3).getRemoval());
      cluster.runForMillis(2_000);
      assertThat(cluster.logs.get(0).getState().getMembership().findByNodeId(3)).isEmpty();
      cluster.kill(3);
    }

    assertThat(cluster.await(cluster.logs.get(0).submit(new Command.Readmit(3)))).isTrue();
    cluster.loseDisks(3);
    cluster.start(3);
    cluster.waitUntilReady();
  }

  @Test
  void addedNodeReplacesDrainedLeader() {
    LogCluster cluster = new LogCluster(3, 6);
    int leaderId = cluster.getAnyLog().getLeaderId();
    cluster.start(3);
    cluster.waitUntilReady();
    assertThat(cluster.await(cluster.logs.get(3).submit(new Command.Drain(leaderId)))).isTrue();
    cluster.await(cluster.logs.get(leaderId).getRemoval());
    cluster.cutPower(leaderId);
    cluster.append(10);
    cluster.assertNothingLost();
    assertThat(cluster.getAnyLog().getVoterIds())
        .containsExactlyInAnyOrderElementsOf(cluster.logs.keySet());
  }

  @Test
  void resumesFromPowerLossAfterEverySeedHasLeft() {
    LogCluster cluster = new LogCluster(2, 7);
    cluster.start(2);
    cluster.start(3);
    cluster.waitUntilReady();
    for (int seedId = 0; seedId < 2; seedId++) {
      assertThat(cluster.await(cluster.logs.get(3).submit(new Command.Drain(seedId)))).isTrue();
      cluster.await(cluster.logs.get(seedId).getRemoval());
      cluster.cutPower(seedId);
    }
    cluster.append(10);

    cluster.cutAllPower();
    cluster.start(2);
    cluster.start(3);

    cluster.append(1);
    cluster.assertNothingLost();
  }

  @Test
  void twoOldDisksAndTwoLaggingOnesWaitForTheFifthVoter() {
    LogCluster cluster = new LogCluster(5, 1);
    int leaderId = restartFourWithTwoOldDisks(cluster, 30);

    cluster.runForMillis(120_000);

    assertThat(cluster.logs.values()).noneMatch(ReplicatedLog::isServing);
    assertThat(cluster.getAnyLog().getUnreadyReason().orElseThrow())
        .contains("nodes [%d] may have commits that they all lack".formatted(leaderId));
    cluster.start(leaderId);
    cluster.append(1);
    cluster.assertNothingLost();
    assertThat(LostCommits.readAll(cluster.getAnyLog().getState())).isEmpty();
  }

  @Test
  void commitsThatNoComparisonCanFindAreReportedWhenTheirVoterReturns() {
    LogCluster cluster = new LogCluster(5, 1);
    int leaderId = restartFourWithTwoOldDisks(cluster, 0);
    long crashMillis = cluster.clocks.get(leaderId).getWallMillis();
    cluster.waitUntil(() -> cluster.getAnyLog().isServing());
    cluster.runForMillis(20_000);

    cluster.start(leaderId);

    cluster.waitUntil(() -> !LostCommits.readAll(cluster.getAnyLog().getState()).isEmpty());
    assertThat(LostCommits.readAll(cluster.getAnyLog().getState()))
        .singleElement()
        .satisfies(
            loss -> {
              assertThat(loss.nodeId()).isEqualTo(leaderId);
              assertThat(loss.endMillis()).isBetween(crashMillis - 1_000, crashMillis);
              assertThat(loss.startMillis()).isBetween(crashMillis - 10_000, loss.endMillis() - 1);
            });
  }

  @Test
  void leaderThatReturnsAfterAPowerLossReportsNoLostCommits() {
    LogCluster cluster = new ProposingCluster(5, 3, false).cluster;
    cluster.append(30);
    int leaderId = cluster.getAnyLog().getLeaderId();
    cluster.cutAllPower();
    IntStream.range(0, 5).filter(nodeId -> nodeId != leaderId).forEach(cluster::start);
    cluster.append(1);
    KeyValueStore values = cluster.getAnyLog().getState().getValues();
    cluster.waitUntil(() -> !values.getByPrefix("resumed-without/").isEmpty());

    cluster.start(leaderId);

    cluster.waitUntil(() -> values.getByPrefix("resumed-without/").isEmpty());
    assertThat(LostCommits.readAll(cluster.getAnyLog().getState())).isEmpty();
  }

  /**
   * Two followers' disks are copied. The other two followers stop {@code batchCount} batches later,
   * and miss 30 more. Returns the leader, which is not restarted.
   */
  private static int restartFourWithTwoOldDisks(LogCluster cluster, int batchCount) {
    cluster.append(5);
    int leaderId = cluster.getAnyLog().getLeaderId();
    List<Integer> followerIds =
        IntStream.range(0, 5).filter(nodeId -> nodeId != leaderId).boxed().toList();
    Map<Integer, SimulatedDisk> oldDisks = new TreeMap<>();
    for (int nodeId : followerIds.subList(0, 2)) {
      oldDisks.put(nodeId, cluster.disks.get(nodeId).copyDurableContent());
    }
    cluster.append(batchCount);
    followerIds.subList(2, 4).forEach(cluster::cutPower);
    cluster.append(30);
    cluster.cutAllPower();
    cluster.disks.putAll(oldDisks);
    followerIds.forEach(cluster::start);
    return leaderId;
  }
}
