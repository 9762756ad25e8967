package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.config.LogConfig;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.Membership;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import dev.spillway.simulator.environment.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The virtual time from one node's failure until its fence, and what its return costs. Round trips
 * take 2 to 10 ms, and every node proposes every 10 ms.
 */
class FailoverTest {
  private static final int NODE_COUNT = 5;
  private static final int SEED_COUNT = 12;
  private static final long TIMEOUT_MILLIS = LogConfig.Timing.DEFAULT.nodeTimeoutMillis();
  private static final long PROPOSAL_INTERVAL_MILLIS = 10;

  /** Long enough for the timeouts to return to their configured values. */
  private static final long SETTLING_MILLIS = 11_000;

  enum Failure {
    KILL,
    PAUSE,
    CUT_BOTH_WAYS,
    CUT_OUTGOING,
    CUT_INCOMING,
    SHUT_DOWN
  }

  @ParameterizedTest(name = "{0}, leader: {1}")
  @CsvSource({
    "KILL, true, 0, 80",
    "KILL, false, 0, 45",
    "SHUT_DOWN, true, 0, 30",
    "SHUT_DOWN, false, 0, 30",
    "PAUSE, true, 1, 80",
    "PAUSE, false, 1, 45",
    "CUT_BOTH_WAYS, true, 1, 80",
    "CUT_BOTH_WAYS, false, 1, 45",
    "CUT_OUTGOING, true, 1, 80",
    "CUT_OUTGOING, false, 1, 45",
    "CUT_INCOMING, true, 1.5, 100",
    "CUT_INCOMING, false, 1.5, 60",
  })
  void fencesOnlyTheFailedNodeAfterOneDetection(
      Failure failure, boolean isLeader, double timeoutCount, long slackMillis) {
    LongSummaryStatistics fenceMillis = new LongSummaryStatistics();
    LongSummaryStatistics rejoinGapMillis = new LongSummaryStatistics();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      LogCluster cluster = startCluster(NODE_COUNT, seed);
      int leaderId = cluster.getAnyLog().getLeaderId();
      int victimId = isLeader ? leaderId : (leaderId + 1 + seed % 4) % NODE_COUNT;
      ReplicatedLog observer = cluster.logs.get((victimId + 1) % NODE_COUNT);
      List<Member> survivors = listLiveMembersExcept(observer, victimId);

      long startNanos = cluster.time.getNowNanos();
      inject(cluster, failure, victimId);
      cluster.waitUntil(() -> !isLive(observer, victimId));
      fenceMillis.accept(TimeUnit.NANOSECONDS.toMillis(cluster.time.getNowNanos() - startNanos));
      if (failure == Failure.SHUT_DOWN) {
        cluster.kill(victimId);
      }
      assertThat(measureLongestCommitGap(cluster, observer, 2_000)).isLessThan(80);
      int successorId = observer.getLeaderId();
      repair(cluster, failure, victimId);
      rejoinGapMillis.accept(measureLongestCommitGap(cluster, observer, 2_000));

      cluster.waitUntilReady();
      assertThat(observer.getLeaderId()).isEqualTo(successorId);
      assertThat(listLiveMembersExcept(observer, victimId)).isEqualTo(survivors);
    }
    System.out.printf(
        "%s, leader %s: fenced after %.0f ms, at most %d; longest commit gap at the return %d ms%n",
        failure,
        isLeader,
        fenceMillis.getAverage(),
        fenceMillis.getMax(),
        rejoinGapMillis.getMax());
    assertThat(fenceMillis.getMax())
        .isLessThan((long) (timeoutCount * TIMEOUT_MILLIS) + slackMillis);
    assertThat(rejoinGapMillis.getMax()).isLessThan(50);
  }

  @Test
  void pauseOfEveryNodeFencesNobody() {
    LogCluster cluster = startCluster(NODE_COUNT, 1);
    ReplicatedLog log = cluster.getAnyLog();
    int leaderId = log.getLeaderId();
    int epoch = log.getState().getMembership().getEpoch();

    cluster.processes.values().forEach(SimulatedProcess::pause);
    cluster.runForMillis(5 * TIMEOUT_MILLIS);
    cluster.processes.values().forEach(SimulatedProcess::resume);
    cluster.runForMillis(2_000);

    assertThat(log.getLeaderId()).isEqualTo(leaderId);
    assertThat(log.getState().getMembership().getEpoch()).isEqualTo(epoch);
  }

  @Test
  void leaderWhoseRaftLogStallsIsReplacedButNotFenced() {
    LogCluster cluster = startCluster(NODE_COUNT, 5);
    ReplicatedLog log = cluster.getAnyLog();
    int leaderId = log.getLeaderId();
    int epoch = log.getState().getMembership().getEpoch();

    cluster.consensusLoops.get(leaderId).stall(TimeUnit.SECONDS.toNanos(1));
    cluster.runForMillis(2_000);

    assertThat(log.getLeaderId()).isNotIn(leaderId, -1);
    assertThat(log.getState().getMembership().getEpoch()).isEqualTo(epoch);
  }

  @Test
  void closedConnectionsOfLiveNodesFenceNobody() {
    LogCluster cluster = startCluster(NODE_COUNT, 2);
    int epoch = cluster.getAnyLog().getState().getMembership().getEpoch();

    for (int nodeId : cluster.logs.keySet()) {
      cluster.logs.keySet().forEach(peerId -> cluster.network.sendDisconnectHint(nodeId, peerId));
    }
    cluster.runForMillis(2_000);

    assertThat(cluster.getAnyLog().getState().getMembership().getEpoch()).isEqualTo(epoch);
  }

  @Test
  void timeoutGrowsWithThePausesThatANodeSurvives() {
    LogCluster cluster = startCluster(NODE_COUNT, 3);
    ReplicatedLog log = cluster.getAnyLog();
    int epoch = log.getState().getMembership().getEpoch();
    SimulatedProcess slow = cluster.processes.get((log.getLeaderId() + 1) % NODE_COUNT);

    for (long millis = TIMEOUT_MILLIS * 2 / 3; millis < 4 * TIMEOUT_MILLIS; millis += millis / 2) {
      slow.pause();
      cluster.runForMillis(millis);
      slow.resume();
      cluster.runForMillis(500);
    }

    assertThat(log.getState().getMembership().getEpoch()).isEqualTo(epoch);
  }

  @ParameterizedTest(name = "{0} nodes, leader: {1}")
  @CsvSource({"3, false", "3, true", "8, false", "8, true"})
  void nodeWithLossyLinksIsExcludedUntilTheLossEnds(int nodeCount, boolean isLeader) {
    LongSummaryStatistics settlingMillis = new LongSummaryStatistics();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      LogCluster cluster = startCluster(nodeCount, seed);
      int victimId = (cluster.getAnyLog().getLeaderId() + (isLeader ? 0 : 1)) % nodeCount;
      ReplicatedLog observer = cluster.logs.get((victimId + 1) % nodeCount);

      cluster.network.setPacketLoss(victimId, 0.3);
      settlingMillis.accept(measureLastMembershipChange(cluster, observer, 10_000));
      Membership membership = observer.getState().getMembership();

      assertThat(membership.getLiveMembers())
          .hasSize(nodeCount - 1)
          .noneMatch(member -> member.nodeId() == victimId);
      assertThat(measureLongestCommitGap(cluster, observer, 10_000)).isLessThan(50);
      assertThat(observer.getState().getMembership().getEpoch()).isEqualTo(membership.getEpoch());

      cluster.network.setPacketLoss(victimId, 0);
      cluster.runForMillis(4_000);
      assertThat(isLive(observer, victimId)).isTrue();
    }
    System.out.printf(
        "Lossy links, %d nodes, leader %s: %s%n", nodeCount, isLeader, settlingMillis);
    assertThat(settlingMillis.getMax()).isLessThan(6_000);
  }

  @Test
  void leaderWithASlowDiskStepsDownAlthoughTheTimeoutsHaveGrown() {
    LogCluster cluster = new LogCluster(NODE_COUNT, 7);
    proposeRepeatedly(cluster);
    int leaderId = cluster.getAnyLog().getLeaderId();
    ReplicatedLog observer = cluster.logs.get((leaderId + 1) % NODE_COUNT);

    for (int syncCount = 0; syncCount < 5; syncCount++) {
      cluster.consensusLoops.get(leaderId).stall(TimeUnit.MILLISECONDS.toNanos(500));
      cluster.runForMillis(530);
    }

    assertThat(observer.getLeaderId()).isNotEqualTo(leaderId);
    assertThat(listLiveMembersExcept(observer, leaderId)).hasSize(NODE_COUNT - 1);
  }

  @Test
  void leaderThatLacksCpuTimeKeepsLeading() {
    LogCluster cluster = new LogCluster(NODE_COUNT, 8);
    proposeRepeatedly(cluster);
    ReplicatedLog log = cluster.getAnyLog();
    int leaderId = log.getLeaderId();
    int epoch = log.getState().getMembership().getEpoch();

    for (int pauseCount = 0; pauseCount < 8; pauseCount++) {
      cluster.processes.get(leaderId).pause();
      cluster.runForMillis(500);
      cluster.processes.get(leaderId).resume();
      cluster.runForMillis(100);
    }

    assertThat(log.getLeaderId()).isEqualTo(leaderId);
    assertThat(log.getState().getMembership().getEpoch()).isEqualTo(epoch);
  }

  @Test
  void lossOnEveryLinkCausesNoSeriesOfElections() {
    LogCluster cluster = startCluster(NODE_COUNT, 6);
    ReplicatedLog log = cluster.getAnyLog();
    cluster.logs.keySet().forEach(nodeId -> cluster.network.setPacketLoss(nodeId, 0.1));

    int leaderChangeCount = 0;
    for (int step = 0; step < 600; step++) {
      int leaderId = log.getLeaderId();
      cluster.runForMillis(100);
      leaderChangeCount += log.getLeaderId() == leaderId ? 0 : 1;
    }

    assertThat(leaderChangeCount).isLessThanOrEqualTo(6);
  }

  @Test
  void relayThatCannotReceiveIsTheOnlyNodeFenced() {
    LogCluster cluster = startCluster(16, 4);
    int leaderId = cluster.getAnyLog().getLeaderId();
    int relayId = leaderId == 0 ? 1 : 0;
    ReplicatedLog leader = cluster.logs.get(leaderId);
    List<Member> survivors = listLiveMembersExcept(leader, relayId);

    inject(cluster, Failure.CUT_INCOMING, relayId);
    cluster.waitUntil(() -> !isLive(leader, relayId));
    cluster.runForMillis(100);

    assertThat(measureLongestCommitGap(cluster, cluster.logs.get(relayId + 2), 2_000))
        .isLessThan(50);
    assertThat(leader.getState().getMembership().getLiveMembers()).isEqualTo(survivors);
  }

  private static LogCluster startCluster(int nodeCount, int seed) {
    LogCluster cluster = new LogCluster(nodeCount, seed);
    cluster.network.setConditions(
        new NetworkConditions(DelayDistribution.uniform(1_000_000, 5_000_000), 0, 0, 0, 0));
    cluster.runForMillis(SETTLING_MILLIS);
    proposeRepeatedly(cluster);
    cluster.runForMillis(cluster.random.nextLong(500, 1_500));
    return cluster;
  }

  private static void proposeRepeatedly(LogCluster cluster) {
    cluster.logs.forEach(
        (nodeId, log) -> {
          if (!cluster.processes.get(nodeId).isPaused()) {
            var _ = log.submit(new Command.Barrier());
          }
        });
    cluster.time.schedule(
        TimeUnit.MILLISECONDS.toNanos(PROPOSAL_INTERVAL_MILLIS), () -> proposeRepeatedly(cluster));
  }

  private static void inject(LogCluster cluster, Failure failure, int nodeId) {
    switch (failure) {
      case KILL -> cluster.kill(nodeId);
      case PAUSE -> cluster.processes.get(nodeId).pause();
      case SHUT_DOWN -> cluster.await(cluster.logs.get(nodeId).shutDown());
      case CUT_BOTH_WAYS, CUT_OUTGOING, CUT_INCOMING -> {
        List<Integer> peerIds = new ArrayList<>(cluster.logs.keySet());
        peerIds.remove(Integer.valueOf(nodeId));
        for (int peerId : peerIds) {
          if (failure != Failure.CUT_INCOMING) {
            cluster.network.blockLink(nodeId, peerId);
          }
          if (failure != Failure.CUT_OUTGOING) {
            cluster.network.blockLink(peerId, nodeId);
          }
        }
      }
    }
  }

  private static void repair(LogCluster cluster, Failure failure, int nodeId) {
    switch (failure) {
      case KILL, SHUT_DOWN -> cluster.start(nodeId);
      case PAUSE -> cluster.processes.get(nodeId).resume();
      case CUT_BOTH_WAYS, CUT_OUTGOING, CUT_INCOMING -> cluster.network.healPartitions();
    }
  }

  /** Returns the longest time between two entries on {@code log}, in milliseconds. */
  private static long measureLongestCommitGap(
      LogCluster cluster, ReplicatedLog log, long durationMillis) {
    long endNanos = cluster.time.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(durationMillis);
    long longestNanos = 0;
    while (cluster.time.getNowNanos() < endNanos) {
      long startNanos = cluster.time.getNowNanos();
      long entryCount = log.getState().getEntryCount();
      cluster.waitUntil(() -> log.getState().getEntryCount() > entryCount);
      longestNanos = Math.max(longestNanos, cluster.time.getNowNanos() - startNanos);
    }
    return TimeUnit.NANOSECONDS.toMillis(longestNanos);
  }

  /** Runs for {@code durationMillis}, and returns when the membership last changed. */
  private static long measureLastMembershipChange(
      LogCluster cluster, ReplicatedLog log, long durationMillis) {
    long changeMillis = 0;
    for (long millis = 100; millis <= durationMillis; millis += 100) {
      int epoch = log.getState().getMembership().getEpoch();
      cluster.runForMillis(100);
      changeMillis = log.getState().getMembership().getEpoch() == epoch ? changeMillis : millis;
    }
    return changeMillis;
  }

  private static boolean isLive(ReplicatedLog log, int nodeId) {
    return log.getState().getMembership().findByNodeId(nodeId).orElseThrow().isLive();
  }

  private static List<Member> listLiveMembersExcept(ReplicatedLog log, int nodeId) {
    return log.getState().getMembership().getLiveMembers().stream()
        .filter(member -> member.nodeId() != nodeId)
        .toList();
  }
}
