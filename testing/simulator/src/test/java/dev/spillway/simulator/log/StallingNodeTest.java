package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.Member;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with steal time, which is many short stalls and decreases when the node has no work. */
class StallingNodeTest {
  private static final int NODE_COUNT = 5;
  private static final double MEAN_RUN_MILLIS = 12;

  /** The mean stall of a node with work. Its timers are late for about 60% of the time. */
  private static final double BUSY_STALL_MILLIS = 30;

  /** The mean stall of a node without work. Its timers are late for about 20% of the time. */
  private static final double IDLE_STALL_MILLIS = 9;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1, 2, 3})
  void nodeThatAlsoStallsWithoutWorkLosesItOnceAndReturnsWhenTheStallsEnd(int seed) {
    ProposingCluster run = new ProposingCluster(NODE_COUNT, seed, false);

    List<Long> idleMillis = measureIdleIntervals(run, IDLE_STALL_MILLIS, 60_000);

    assertThat(idleMillis).isEmpty();
    assertThat(run.getVictim().hasWork()).isFalse();
    assertThat(run.listOthers()).allMatch(Member::isWarm);
    assertThat(run.measureMillisUntil(run::hasVictimAllWork)).isLessThan(4_000);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1})
  void nodeThatStallsOnlyWithWorkWaitsTwiceAsLongAfterEachRelapse(int seed) {
    ProposingCluster run = new ProposingCluster(NODE_COUNT, seed, false);

    List<Long> idleMillis = measureIdleIntervals(run, 0, 80_000);

    assertThat(idleMillis).hasSize(4);
    assertThat(idleMillis.get(0)).isLessThan(4_000);
    assertThat(idleMillis.get(1)).isBetween(8_000L, 12_000L);
    assertThat(idleMillis.get(2)).isBetween(16_000L, 20_000L);
    assertThat(idleMillis.get(3)).isBetween(32_000L, 36_000L);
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
    System.out.printf("Intervals without work, ms: %s%n", intervalsMillis);
    return intervalsMillis;
  }

  private static long drawMillis(ProposingCluster run, double meanMillis) {
    return Math.round(meanMillis * run.cluster.random.nextExponential());
  }
}
