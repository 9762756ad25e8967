package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How work and leadership leave a slow node and return, in virtual time. */
class SlowNodeTest {
  private static final int SEED_COUNT = 12;
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  @ParameterizedTest(name = "{0} nodes, leader: {1}")
  @CsvSource({"3, false, 500", "3, true, 1200", "8, false, 500", "8, true, 1200"})
  void nodeWithADelayedLinkLosesItsWorkButNotItsIncarnation(
      int nodeCount, boolean isLeader, long maxMoveMillis) {
    LongSummaryStatistics moveMillis = new LongSummaryStatistics();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      ProposingCluster run = new ProposingCluster(nodeCount, seed, isLeader);
      int incarnation = run.getVictim().incarnation();
      List<Member> others = run.listOthers();

      setSendDelay(run, run.victimId, DELAY_NANOS);
      moveMillis.accept(run.measureMillisUntil(() -> !run.hasVictimAllWork()));

      int epoch = run.getMembership().getEpoch();
      assertThat(run.observer.getLeaderId()).isNotEqualTo(run.victimId);
      assertThat(run.countLeaderChanges(10_000)).isZero();
      assertThat(run.getMembership().getEpoch()).isEqualTo(epoch);
      assertThat(countOwned(run, run.getMembership()::getPartitionLeader)).isZero();
      setSendDelay(run, run.victimId, 0);
      assertThat(run.measureMillisUntil(run::hasVictimAllWork)).isLessThan(4_000);
      assertThat(run.getVictim().incarnation()).isEqualTo(incarnation);
      assertThat(run.listOthers()).isEqualTo(others);
    }
    System.out.printf("+50 ms, %d nodes, leader %s: %s%n", nodeCount, isLeader, moveMillis);
    assertThat(moveMillis.getMax()).isLessThan(maxMoveMillis);
  }

  @ParameterizedTest(name = "{0} nodes, leader: {1}")
  @CsvSource({"3, false", "3, true", "8, false", "8, true"})
  void nodeWithLossyLinksHasNoWorkUntilTheLossEnds(int nodeCount, boolean isLeader) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      ProposingCluster run = new ProposingCluster(nodeCount, seed, isLeader);

      run.cluster.network.setPacketLoss(run.victimId, 0.3);
      run.measureCommitGapMillis(6_000);

      for (int millis = 0; millis < 15_000; millis += 100) {
        assertThat(run.measureCommitGapMillis(100)).isLessThan(50);
        assertThat(run.getVictim().hasWork()).isFalse();
        assertThat(run.getMembership().getWarmMembers()).hasSize(nodeCount - 1);
      }
      run.cluster.network.setPacketLoss(run.victimId, 0);
      assertThat(run.measureMillisUntil(run::hasVictimAllWork)).isLessThan(6_000);
    }
  }

  @Test
  void noNodeCountsAsSlowWhileTheClusterRecoversFromAPowerLoss() {
    ProposingCluster run = new ProposingCluster(8, 1, true);
    LogCluster cluster = run.cluster;
    cluster.cutAllPower();
    IntStream.range(0, 8).forEach(cluster::start);
    cluster.waitUntilReady();
    ReplicatedLog log = cluster.getAnyLog();
    int leaderId = log.getLeaderId();

    setSendDelay(run, leaderId, DELAY_NANOS);

    for (int millis = 0; millis < 25_000; millis += 100) {
      cluster.runForMillis(100);
      assertThat(log.getLeaderId()).isEqualTo(leaderId);
      assertThat(log.getState().getMembership().getWarmMembers()).hasSize(8);
    }
    cluster.runForMillis(7_000);
    assertThat(log.getLeaderId()).isNotEqualTo(leaderId);
    assertThat(log.getState().getMembership().findByNodeId(leaderId).orElseThrow().hasWork())
        .isFalse();
  }

  @ParameterizedTest(name = "{0} ms")
  @CsvSource({"60", "500"})
  void leaderWithASlowDiskIsReplaced(long syncMillis) {
    ProposingCluster run = new ProposingCluster(5, 7, true);

    for (long millis = 0; millis < 1_000; millis += syncMillis + 2) {
      run.cluster.consensusLoops.get(run.victimId).stall(TimeUnit.MILLISECONDS.toNanos(syncMillis));
      run.cluster.runForMillis(syncMillis + 2);
    }

    assertThat(run.observer.getLeaderId()).isNotIn(run.victimId, -1);
    assertThat(run.listOthers()).allMatch(Member::isWarm);
  }

  @ParameterizedTest(name = "leader: {0}")
  @CsvSource({"false, 1000", "true, 2000"})
  void nodeWithHalfItsCpuTimeLosesWorkAndLeadership(boolean isLeader, long maxMillis) {
    ProposingCluster run = new ProposingCluster(5, 8, isLeader);

    for (int millis = 0; millis < maxMillis; millis += 100) {
      run.stall(run.victimId, 50);
      run.cluster.runForMillis(50);
    }

    assertThat(run.getVictim().hasWork()).isFalse();
    assertThat(run.observer.getLeaderId()).isNotIn(run.victimId, -1);
    assertThat(run.listOthers()).allMatch(Member::isWarm);
  }

  @ParameterizedTest(name = "{0} nodes, leader: {1}")
  @CsvSource({"3, false", "3, true", "8, false", "8, true"})
  void lightPacketLossMovesTheLeadershipOnlyFromTheLossyNode(int nodeCount, boolean isLeader) {
    for (int seed = 0; seed < 3; seed++) {
      ProposingCluster run = new ProposingCluster(nodeCount, seed, isLeader);

      run.cluster.network.setPacketLoss(run.victimId, 0.03);

      assertThat(run.countLeaderChanges(2_000)).isEqualTo(isLeader ? 1 : 0);
      assertThat(run.countLeaderChanges(2_000)).isZero();
    }
  }

  @ParameterizedTest(name = "{0} nodes, from the leader: {1}")
  @CsvSource({"3, false", "3, true", "5, false", "5, true"})
  void leadershipMovesToAVoterThatReachesAllOthers(int nodeCount, boolean isFromLeader) {
    for (int seed = 0; seed < 3; seed++) {
      ProposingCluster run = new ProposingCluster(nodeCount, seed, true);
      int followerId = (run.victimId + 2) % nodeCount;

      run.cluster.network.blockLink(
          isFromLeader ? run.victimId : followerId, isFromLeader ? followerId : run.victimId);

      assertThat(run.countLeaderChanges(3_000)).isEqualTo(1);
      assertThat(run.observer.getLeaderId()).isNotIn(run.victimId, followerId);
      assertThat(run.countLeaderChanges(12_000)).isZero();
      assertThat(run.getMembership().getResponsiveMembers()).hasSize(nodeCount);
    }
  }

  @Test
  void slowLeaderHandsOverToAVoterThatReachesAllOthers() {
    for (int seed = 0; seed < 6; seed++) {
      ProposingCluster run = new ProposingCluster(5, seed, true);
      int senderId = (run.victimId + 2) % 5;
      int receiverId = (run.victimId + 3) % 5;
      run.cluster.network.blockLink(senderId, receiverId);
      assertThat(run.countLeaderChanges(1_000)).isZero();

      setSendDelay(run, run.victimId, DELAY_NANOS);

      assertThat(run.countLeaderChanges(4_000)).isEqualTo(1);
      assertThat(run.observer.getLeaderId()).isNotIn(run.victimId, senderId, receiverId);
    }
  }

  @Test
  void nodeWhoseInputIsSlowLosesItsWorkStepByStep() {
    ProposingCluster run = new ProposingCluster(3, 1, false);
    run.cluster.logs.keySet().forEach(nodeId -> run.appendRepeatedly(nodeId, 1));
    run.cluster.runForMillis(1_000);

    run.cluster.network.setInputDelayNanos(run.victimId, 2 * DELAY_NANOS);

    assertThat(run.measureMillisUntil(() -> !run.hasVictimAllWork())).isLessThan(500);
    assertThat(run.getVictim().rampStep()).isEqualTo(Member.ALL_PARTITIONS_STEP);
    assertThat(run.measureMillisUntil(() -> !run.getVictim().hasWork())).isBetween(4_000L, 4_500L);
  }

  @Test
  void shortStallsOfRandomNodesChangeNothing() {
    ProposingCluster run = new ProposingCluster(5, 9, true);
    int epoch = run.getMembership().getEpoch();

    for (int stallCount = 0; stallCount < 300; stallCount++) {
      run.stall(run.cluster.random.nextInt(5), run.cluster.random.nextLong(10, 100));
      assertThat(run.countLeaderChanges(100)).isZero();
    }

    assertThat(run.observer.getLeaderId()).isEqualTo(run.victimId);
    assertThat(run.getMembership().getEpoch()).isEqualTo(epoch);
  }

  @Test
  void longStallsOfAllFollowersSoonStopCountingAsSilence() {
    ProposingCluster run = new ProposingCluster(5, 9, true);

    for (int stallCount = 0; stallCount < 16; stallCount++) {
      run.stall((run.victimId + 1 + stallCount % 4) % 5, 450);
      int silentCount = 5 - run.getMembership().getResponsiveMembers().size();
      assertThat(silentCount).isLessThanOrEqualTo(stallCount < 2 ? 1 : 0);
      run.cluster.runForMillis(50);
    }
  }

  @Test
  void delayOnEveryLinkChangesNothing() {
    ProposingCluster run = new ProposingCluster(5, 6, true);
    int epoch = run.getMembership().getEpoch();

    run.cluster.logs.keySet().forEach(nodeId -> setSendDelay(run, nodeId, DELAY_NANOS));

    assertThat(run.countLeaderChanges(10_000)).isZero();
    assertThat(run.getMembership().getEpoch()).isEqualTo(epoch);
  }

  @Test
  void lossOnEveryLinkCausesNoSeriesOfElections() {
    ProposingCluster run = new ProposingCluster(5, 6, true);

    run.cluster.logs.keySet().forEach(nodeId -> run.cluster.network.setPacketLoss(nodeId, 0.1));

    assertThat(run.countLeaderChanges(60_000)).isLessThanOrEqualTo(6);
  }

  @Test
  void slowNodeGetsItsWorkBackWhenTooFewOthersRemain() {
    ProposingCluster run = new ProposingCluster(5, 0, false);
    setSendDelay(run, run.victimId, DELAY_NANOS);
    run.cluster.waitUntil(() -> !run.hasVictimAllWork());

    run.cluster.kill((run.victimId + 2) % 5);

    assertThat(run.measureMillisUntil(run::hasVictimAllWork)).isLessThan(100);
  }

  @Test
  void underLoadPartitionsReturnInStepsAndKeyGroupsLast() {
    ProposingCluster run = new ProposingCluster(4, 0, false);
    run.appendRepeatedly(run.observer.getNodeId(), 2_500);
    run.cluster.runForMillis(2_000);
    run.cluster.kill(run.victimId);
    run.cluster.start(run.victimId);
    run.cluster.waitUntil(() -> !run.hasVictimAllWork());
    run.cluster.waitUntil(() -> run.getVictim().hasWork());

    List<Long> partitionCounts = new ArrayList<>();
    List<Long> keyGroupCounts = new ArrayList<>();
    for (int step = 1; step <= Member.WARM_STEP; step++) {
      partitionCounts.add(countOwned(run, run.getMembership()::getPartitionLeader));
      keyGroupCounts.add(countOwned(run, run.getMembership()::getOwner));
      run.cluster.runForMillis(4_100);
    }

    assertThat(partitionCounts).containsExactly(1L, 2L, 3L, 4L, 4L);
    assertThat(keyGroupCounts).containsExactly(0L, 0L, 0L, 0L, 4L);
  }

  @Test
  void restartedNodeRegistersAtOnceButGetsNoWorkUntilItIsWarm() {
    ProposingCluster run = new ProposingCluster(4, 0, false);
    run.cluster.kill(run.victimId);
    run.cluster.start(run.victimId);
    run.cluster.logs.get(run.victimId).setStartCondition(() -> false);

    run.cluster.runForMillis(3_000);
    assertThat(run.cluster.logs.get(run.victimId).isServing()).isTrue();
    assertThat(run.getVictim().hasWork()).isFalse();

    run.cluster.logs.get(run.victimId).setStartCondition(() -> true);
    assertThat(run.measureMillisUntil(run::hasVictimAllWork)).isLessThan(1_100);
  }

  private static void setSendDelay(ProposingCluster run, int nodeId, long nanos) {
    run.cluster.processes.get(nodeId).getHost().setSendDelayNanos(nanos);
  }

  /** Returns the victim's share of 16 indexes. */
  private static long countOwned(ProposingCluster run, IntFunction<Member> getOwner) {
    return IntStream.range(0, 16)
        .filter(index -> getOwner.apply(index).nodeId() == run.victimId)
        .count();
  }
}
