package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.state.command.Member;
import dev.spillway.simulator.environment.SimulatedProcess;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What one node's failure and return cost the others, in virtual time. */
class FailoverTest {
  private static final int NODE_COUNT = 5;
  private static final int SEED_COUNT = 12;

  enum Failure {
    KILL,
    SHUT_DOWN,
    PAUSE,
    CUT_BOTH_WAYS,
    CUT_OUTGOING,
    CUT_INCOMING;

    boolean endsProcess() {
      return this == KILL || this == SHUT_DOWN;
    }
  }

  @ParameterizedTest(name = "{0}, leader: {1}")
  @CsvSource({
    "KILL, true, 80, 80",
    "KILL, false, 45, 30",
    "SHUT_DOWN, true, 100, 60",
    "SHUT_DOWN, false, 45, 30",
    "PAUSE, true, 400, 220",
    "PAUSE, false, 345, 30",
    "CUT_BOTH_WAYS, true, 400, 220",
    "CUT_BOTH_WAYS, false, 345, 30",
    "CUT_OUTGOING, true, 400, 220",
    "CUT_OUTGOING, false, 345, 30",
    "CUT_INCOMING, true, 600, 360",
    "CUT_INCOMING, false, 420, 30",
  })
  void movesOnlyTheFailedNodesWork(
      Failure failure, boolean isLeader, long maxMoveMillis, long maxGapMillis) {
    LongSummaryStatistics moveMillis = new LongSummaryStatistics();
    LongSummaryStatistics gapMillis = new LongSummaryStatistics();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      ProposingCluster run = new ProposingCluster(NODE_COUNT, seed, isLeader);
      List<Member> survivors = run.listOthers();
      int incarnation = run.getVictim().incarnation();

      inject(run, failure);
      moveMillis.accept(run.measureMillisUntil(() -> !run.hasVictimAllWork()));
      gapMillis.accept(run.measureCommitGapMillis(100));
      if (failure == Failure.SHUT_DOWN) {
        run.cluster.kill(run.victimId);
      }
      assertThat(run.measureCommitGapMillis(5_000)).isLessThan(50);
      int successorId = run.observer.getLeaderId();
      repair(run, failure);

      assertThat(run.measureCommitGapMillis(2_000)).isLessThan(50);
      run.cluster.waitUntilReady();
      assertThat(run.measureMillisUntil(run::hasVictimAllWork)).isLessThan(2_000);
      assertThat(run.observer.getLeaderId()).isEqualTo(successorId);
      assertThat(run.listOthers()).isEqualTo(survivors);
      assertThat(run.getVictim().incarnation() != incarnation).isEqualTo(failure.endsProcess());
    }
    System.out.printf(
        "%s, leader %s: work moved after %.0f ms, at most %d; commit gap %.0f ms, at most %d%n",
        failure,
        isLeader,
        moveMillis.getAverage(),
        moveMillis.getMax(),
        gapMillis.getAverage(),
        gapMillis.getMax());
    assertThat(moveMillis.getMax()).isLessThan(maxMoveMillis);
    assertThat(gapMillis.getMax()).isLessThan(maxGapMillis);
  }

  @Test
  void shutdownOfTheLeaderPausesCommitsAsBrieflyAsThatOfAFollower() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      ProposingCluster run = new ProposingCluster(NODE_COUNT, seed, true);
      inject(run, Failure.SHUT_DOWN);
      assertThat(run.measureCommitGapMillis(300)).isLessThan(30);
    }
  }

  @Test
  void fencesANodeThatStaysSilent() {
    ProposingCluster run = new ProposingCluster(NODE_COUNT, 1, false);
    long timeoutMillis = LogConfig.Timing.DEFAULT.getFenceTimeoutMillis();

    run.cluster.cutPower(run.victimId);

    assertThat(run.measureMillisUntil(() -> !run.getVictim().isLive()))
        .isBetween(timeoutMillis - 50, timeoutMillis + 50);
  }

  @Test
  void earlierStallDoesNotLengthenTheElectionTimeout() {
    ProposingCluster run = new ProposingCluster(NODE_COUNT, 3, true);
    run.stall(run.victimId, 120);
    run.measureCommitGapMillis(2_000);
    assertThat(run.observer.getLeaderId()).isEqualTo(run.victimId);

    run.stall(run.victimId, 400);

    assertThat(run.measureCommitGapMillis(100)).isLessThan(220);
  }

  @Test
  void rollingRestartLeavesNoLongGap() {
    ProposingCluster run = new ProposingCluster(NODE_COUNT, 4, true);
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      if (nodeId != run.observer.getNodeId()) {
        run.cluster.await(run.cluster.logs.get(nodeId).shutDown());
        // The successor's announcement can still be on its way to the other nodes.
        int leaderId = run.cluster.logs.get(nodeId).getLeaderId();
        assertThat(leaderId).isNotIn(nodeId, -1);
        assertThat(run.cluster.logs.get(leaderId).getLeaderId()).isEqualTo(leaderId);
        run.cluster.kill(nodeId);
        run.cluster.start(nodeId);
        assertThat(run.measureMillisUntil(() -> run.observer.getLeaderId() == leaderId))
            .isLessThanOrEqualTo(10);
        run.cluster.waitUntilReady();
      }
    }

    assertThat(run.measureCommitGapMillis(100)).isLessThan(60);
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSE", "CUT_INCOMING"})
  void failedRelayDelaysNoOtherNode(Failure failure) {
    // Node 0 leads. The victim, node 2, relays the feed to the observer, node 3.
    ProposingCluster run = new ProposingCluster(16, 1, false);
    assertThat(run.victimId).isEqualTo(2);
    List<Member> survivors = run.listOthers();

    inject(run, failure);

    assertThat(run.measureCommitGapMillis(2_000)).isLessThan(30);
    assertThat(run.hasVictimAllWork()).isFalse();
    assertThat(run.listOthers()).isEqualTo(survivors);
  }

  @Test
  void pauseOfEveryNodeChangesNothing() {
    ProposingCluster run = new ProposingCluster(NODE_COUNT, 1, true);
    int epoch = run.getMembership().getEpoch();

    run.cluster.processes.values().forEach(SimulatedProcess::pause);
    run.cluster.runForMillis(1_000);
    run.cluster.processes.values().forEach(SimulatedProcess::resume);

    assertThat(run.countLeaderChanges(2_000)).isZero();
    assertThat(run.getMembership().getEpoch()).isEqualTo(epoch);
  }

  @Test
  void leaderWhoseRaftLogStallsIsReplacedButKeepsItsWork() {
    ProposingCluster run = new ProposingCluster(NODE_COUNT, 5, true);
    int epoch = run.getMembership().getEpoch();

    run.cluster.consensusLoops.get(run.victimId).stall(TimeUnit.SECONDS.toNanos(1));

    assertThat(run.countLeaderChanges(2_000)).isOne();
    assertThat(run.getMembership().getEpoch()).isEqualTo(epoch);
  }

  @Test
  void closedConnectionsOfLiveNodesMoveNoWork() {
    ProposingCluster run = new ProposingCluster(NODE_COUNT, 2, true);
    LogCluster cluster = run.cluster;
    int epoch = run.getMembership().getEpoch();

    for (int nodeId : cluster.logs.keySet()) {
      cluster.logs.keySet().forEach(peerId -> cluster.network.sendDisconnectHint(nodeId, peerId));
    }
    cluster.runForMillis(2_000);

    assertThat(run.getMembership().getEpoch()).isEqualTo(epoch);
  }

  private static void inject(ProposingCluster run, Failure failure) {
    LogCluster cluster = run.cluster;
    switch (failure) {
      case KILL -> cluster.kill(run.victimId);
      case PAUSE -> cluster.processes.get(run.victimId).pause();
      case SHUT_DOWN -> {
        var _ = cluster.logs.get(run.victimId).shutDown();
      }
      case CUT_BOTH_WAYS, CUT_OUTGOING, CUT_INCOMING -> {
        for (Member peer : run.listOthers()) {
          if (failure != Failure.CUT_INCOMING) {
            cluster.network.blockLink(run.victimId, peer.nodeId());
          }
          if (failure != Failure.CUT_OUTGOING) {
            cluster.network.blockLink(peer.nodeId(), run.victimId);
          }
        }
      }
    }
  }

  private static void repair(ProposingCluster run, Failure failure) {
    switch (failure) {
      case KILL, SHUT_DOWN -> run.cluster.start(run.victimId);
      case PAUSE -> run.cluster.processes.get(run.victimId).resume();
      case CUT_BOTH_WAYS, CUT_OUTGOING, CUT_INCOMING -> run.cluster.network.healPartitions();
    }
  }
}
