package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.command.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with steal time, which is many short stalls and decreases when the node has no work. */
class StallingNodeTest {
  private static final int NODE_COUNT = 5;
  private static final double MEAN_RUN_MILLIS = 12;

  /** The mean stall of a node with work. */
  private static final double BUSY_STALL_MILLIS = 30;

  /** The mean stall of a node without work. */
  private static final double IDLE_STALL_MILLIS = 9;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1, 2, 3})
  void nodeThatAlsoStallsWithoutWorkLosesItOnceAndReturnsWhenTheStallsEnd(int seed) {
    ProposingCluster run = new ProposingCluster(NODE_COUNT, seed, false);

    List<Long> idleMillis = measureIdleIntervals(run, IDLE_STALL_MILLIS, 20_000);

    assertThat(idleMillis).isEmpty();
    assertThat(run.getVictim().hasWork()).isFalse();
    assertThat(run.listOthers()).allMatch(Member::isWarm);
    assertThat(run.measureMillisUntil(run::hasVictimAllWork)).isLessThan(5_000);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1})
  void nodeThatStallsOnlyWithWorkWaitsFourTimesAsLongAfterEachRelapse(int seed) {
    ProposingCluster run = new ProposingCluster(NODE_COUNT, seed, false);

    List<Long> idleMillis = measureIdleIntervals(run, 0, 65_000);

    assertThat(idleMillis).hasSize(3);
    assertThat(idleMillis.get(0)).isLessThan(5_000);
    assertThat(idleMillis.get(1)).isBetween(10_000L, 13_000L);
    assertThat(idleMillis.get(2)).isBetween(40_000L, 43_000L);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1})
  void restartEndsTheWaitAfterARelapse(int seed) {
    ProposingCluster run = new ProposingCluster(NODE_COUNT, seed, false);
    measureIdleIntervals(run, 0, 20_000);
    assertThat(run.getVictim().hasWork()).isFalse();

    run.cluster.kill(run.victimId);
    run.cluster.start(run.victimId);

    assertThat(run.measureMillisUntil(run::hasVictimAllWork)).isLessThan(4_000);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1})
  void failureOfAnotherNodeEndsTheWaitIfTooFewNodesRemain(int seed) {
    ProposingCluster run = new ProposingCluster(NODE_COUNT, seed, false);
    measureIdleIntervals(run, 0, 20_000);
    assertThat(run.getVictim().hasWork()).isFalse();

    run.cluster.kill((run.victimId + 2) % NODE_COUNT);

    assertThat(run.measureMillisUntil(run::hasVictimAllWork)).isLessThan(500);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1})
  void ofEightStallingNodesTheTwoWorstLoseTheirWorkOnceAndDoNotLead(int seed) {
    ProposingCluster run = new ProposingCluster(8, seed, true);
    double[] stallShares = {0.56, 0.45, 0.2, 0.2, 0.15, 0.1, 0.05, 0.05};
    for (int rank = 0; rank < stallShares.length; rank++) {
      stallRepeatedly(run, (run.victimId + 3 * rank) % 8, stallShares[rank]);
    }
    List<Integer> worstIds = List.of(run.victimId, (run.victimId + 3) % 8);

    run.cluster.runForMillis(3_000);

    for (int millis = 0; millis < 15_000; millis += 100) {
      assertThat(run.countLeaderChanges(100)).isZero();
      assertThat(run.observer.getLeaderId()).isNotIn(worstIds);
      assertThat(run.getMembership().getMembers())
          .allMatch(member -> member.isWarm() != worstIds.contains(member.nodeId()));
    }
    assertThat(run.getVictim().hasWork()).isFalse();
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {4, 5})
  void threeEquallyStarvedNodesShareTheirWorkAndRarelyExchangeIt(int seed) {
    ProposingCluster run = new ProposingCluster(8, seed, true);
    double[] stallShares = {0.05, 0.5, 0.02, 0.47, 0.45, 0.1, 0.25, 0.2};
    for (int rank = 0; rank < stallShares.length; rank++) {
      stallRepeatedly(run, (run.victimId + rank) % 8, stallShares[rank]);
    }
    run.cluster.runForMillis(3_000);
    int epoch = run.getMembership().getEpoch();

    run.cluster.runForMillis(20_000);

    assertThat(run.getMembership().getEpoch() - epoch).isLessThanOrEqualTo(12);
    assertThat(IntStream.of(1, 3, 4).map(rank -> (run.victimId + rank) % 8))
        .noneMatch(nodeId -> run.getMembership().findByNodeId(nodeId).orElseThrow().isWarm());
  }

  @Test
  void starvedLeaderHandsOverEvenIfTheOthersCannotTakeItsWork() {
    ProposingCluster run = new ProposingCluster(NODE_COUNT, 0, true);
    run.cluster.kill((run.victimId + 2) % NODE_COUNT);
    stallRepeatedly(run, run.victimId, 0.4);

    assertThat(run.countLeaderChanges(3_000)).isEqualTo(1);
    assertThat(run.hasVictimAllWork()).isTrue();
  }

  @Test
  void nodeThatLacksMoreCpuTimeIsSparedInsteadOfOneThatLacksLess() {
    ProposingCluster run = new ProposingCluster(NODE_COUNT, 0, false);
    stallRepeatedly(run, run.victimId, 0.3);
    run.cluster.waitUntil(() -> !run.hasVictimAllWork());
    assertThat(run.getVictim().hasWork()).isTrue();

    stallRepeatedly(run, (run.victimId + 2) % NODE_COUNT, 0.7);

    assertThat(run.measureMillisUntil(run::hasVictimAllWork)).isLessThan(1_000);
  }

  /** From now on, stalls {@code nodeId} for {@code share} of the time, as a busy host does. */
  private static void stallRepeatedly(ProposingCluster run, int nodeId, double share) {
    var process = run.cluster.processes.get(nodeId);
    double meanNanos = 2e6 + 11e6 * share;
    long stallNanos = Math.round(meanNanos * run.cluster.random.nextExponential());
    long runNanos =
        Math.round(meanNanos * (1 - share) / share * run.cluster.random.nextExponential());
    process.pause();
    run.cluster.time.schedule(stallNanos, process::resume);
    run.cluster.time.schedule(stallNanos + runNanos + 1, () -> stallRepeatedly(run, nodeId, share));
  }

  /**
   * Stalls the victim for {@code durationMillis}, and returns the length of each interval without
   * work that has ended.
   */
  private static List<Long> measureIdleIntervals(
      ProposingCluster run, double idleStallMillis, long durationMillis) {
    List<Long> intervalsMillis = new ArrayList<>();
    long idleMillis = 0;
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; ) {
      boolean hasWork = run.getVictim().hasWork();
      long stallMillis = drawMillis(run, hasWork ? BUSY_STALL_MILLIS : idleStallMillis);
      long runMillis = 1 + drawMillis(run, MEAN_RUN_MILLIS);
      run.stall(run.victimId, stallMillis);
      run.cluster.runForMillis(runMillis);
      elapsedMillis += stallMillis + runMillis;
      if (hasWork && idleMillis > 0) {
        intervalsMillis.add(idleMillis);
      }
      idleMillis = hasWork ? 0 : idleMillis + stallMillis + runMillis;
    }
    return intervalsMillis;
  }

  private static long drawMillis(ProposingCluster run, double meanMillis) {
    return Math.round(meanMillis * run.cluster.random.nextExponential());
  }
}
