package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.RouterFixture.CONFIG;
import static dev.spillway.dataflow.routing.RouterFixture.NORMAL_RATE;
import static dev.spillway.dataflow.routing.RouterFixture.PEAK_RATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.log.state.command.Member;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.StartTimeouts;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When workers are launched and retired. All times are virtual. */
class ScalerTest {
  private final RouterFixture fixture = new RouterFixture(CONFIG, 1);
  private final List<Long> launchMillis = fixture.launcher.launchMillis;

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void launchesNothingAtNormalLoadWithStallsAndAColdStart(int nodeCores) {
    RouterFixture node = new RouterFixture(RouterConfig.forNodeCores(nodeCores), nodeCores);
    double rate = nodeCores == 1 ? 5_000 : NORMAL_RATE;
    node.nanosPerRecord *= 3;
    node.runLoad(rate, 1_500);
    node.nanosPerRecord /= 3;
    for (int round = 0; round < 10; round++) {
      node.runLoad(rate, 30_000);
      node.runLoad(0, 400);
      node.runLoad(3 * rate, 200);
    }
    node.assertExactCoverage();
    assertThat(node.launcher.launchMillis).isEmpty();
  }

  @Test
  void launchesWhenRealInputCostsFarMoreThanTheWarmUp() {
    fixture.nanosPerRecord *= 50;
    fixture.runLoad(PEAK_RATE / 50.0, 3_000);
    assertThat(fixture.router.getStatus().demandCores()).isGreaterThan(4);
    assertThat(launchMillis).hasSizeGreaterThan(4);
    fixture.assertExactCoverage();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void absorbsARampAndCollapsesAtBoundedCost(long seed) {
    RouterFixture node = new RouterFixture(CONFIG, seed);
    node.runLoad(NORMAL_RATE, 10_000);
    long onsetMillis = node.time.getWallMillis();
    node.runRamp();
    node.runLoad(PEAK_RATE, 30_000);
    node.runLoad(NORMAL_RATE, 7_000);
    assertThat(node.launcher.getWorkerCount()).isZero();
    assertThat(node.router.getStatus().isReshaped()).isFalse();
    assertThat(node.launcher.launchMillis.getFirst() - onsetMillis).isBetween(0L, 250L);
    assertThat(node.launcher.launchMillis).hasSizeBetween(8, 13);
    assertThat(node.launcher.launchMillis.get(7) - onsetMillis).isLessThan(500);
    assertThat(node.getWorstDelayMillis()).isLessThan(60);
    assertThat(node.workerMillis * Nanos.MILLISECOND).isLessThan(2 * node.workerCpuNanos);
    node.assertExactCoverage();
  }

  @Test
  void launchesForAStepWithinSeventyMilliseconds() {
    fixture.runLoad(NORMAL_RATE, 10_500);
    fixture.runLoad(PEAK_RATE, 70);
    assertThat(launchMillis).hasSizeGreaterThanOrEqualTo(9);
    fixture.runLoad(PEAK_RATE, 5_000);
    assertThat(fixture.getWorstDelayMillis()).isLessThan(500);
    assertThat(fixture.peakWorkerCount).isLessThanOrEqualTo(14);
    fixture.assertExactCoverage();
  }

  @Test
  void hasWorkersReadyWhenItJoinsDuringABurst() {
    fixture.cluster.setRampStep(0);
    fixture.fixedPeerRate = PEAK_RATE * 8 / 7.0;
    fixture.runLoad(0, 2_000);
    assertThat(fixture.launcher.getWorkerCount()).isGreaterThanOrEqualTo(10);

    fixture.cluster.setRampStep(Member.WARM_STEP);
    fixture.fixedPeerRate = NORMAL_RATE;
    fixture.runLoad(NORMAL_RATE, 8_000);
    assertThat(fixture.launcher.getWorkerCount()).isZero();
  }

  @Test
  void launchesNothingWhileProducersMoveBetweenNodes() {
    fixture.runLoad(NORMAL_RATE, 6_000);
    for (int round = 0; round < 100; round++) {
      // Each of four producers picks a node every 400 ms.
      long producerCount =
          fixture.random.ints(4, 0, FakeCluster.NODE_COUNT).filter(node -> node == 0).count();
      fixture.fixedPeerRate = (4 - producerCount) * 2.0 * NORMAL_RATE / 7;
      fixture.runLoad(producerCount * 2.0 * NORMAL_RATE, 400);
    }
    assertThat(launchMillis).isEmpty();
  }

  @Test
  void ignoresAShortRiseThatOtherNodesDoNotSee() {
    fixture.nanosPerRecord = 22_000;
    fixture.fixedPeerRate = NORMAL_RATE;
    fixture.runLoad(NORMAL_RATE, 10_000);
    fixture.runLoad(1.8 * NORMAL_RATE, 200);
    fixture.runLoad(NORMAL_RATE, 1_000);
    assertThat(launchMillis).isEmpty();
  }

  @Test
  void absorbsARampThatOnlyThisNodeSees() {
    fixture.fixedPeerRate = NORMAL_RATE;
    fixture.runLoad(NORMAL_RATE, 10_000);
    fixture.runRamp();
    fixture.runLoad(PEAK_RATE, 3_000);
    assertThat(fixture.getWorstDelayMillis()).isLessThan(100);
  }

  @Test
  void detectsABurstSoonAfterAnotherAndCollapsesQuicklyAfterIt() {
    fixture.enterBurst();
    fixture.runLoad(NORMAL_RATE, 5_500);
    assertThat(fixture.launcher.getWorkerCount()).isZero();
    fixture.runRamp();
    fixture.runLoad(PEAK_RATE, 10_000);
    assertThat(fixture.getWorstDelayMillis()).isLessThan(60);
    fixture.runLoad(NORMAL_RATE, 4_000);
    assertThat(fixture.launcher.getWorkerCount()).isZero();
  }

  @Test
  void leavesTheNodesCoresFreeWhileWorkersDrainASurge() {
    fixture.enterBurst();
    fixture.residentCpuNanos = 0;
    fixture.runLoad(2 * PEAK_RATE, 500);
    fixture.runLoad(PEAK_RATE, 2_000);
    assertThat(fixture.residentCpuNanos).isLessThan(100 * Nanos.MILLISECOND);
    fixture.assertExactCoverage();
  }

  @Test
  void launchesOnlyWhatTheHostsCanRunAndUsesItsResidentsForTheRest() {
    fixture.launcher.coreCount = 7 * FakeCluster.NODE_COUNT;
    fixture.runLoad(NORMAL_RATE, 10_000);
    fixture.runLoad(PEAK_RATE, 1_000);
    fixture.residentCpuNanos = 0;
    fixture.runLoad(PEAK_RATE, 3_000);
    assertThat(fixture.peakWorkerCount).isBetween(7, 9);
    assertThat(fixture.residentCpuNanos).isGreaterThan(500 * Nanos.MILLISECOND);
    assertThat(fixture.delaysMillis.getLast()).isLessThan(60);
  }

  @Test
  void collapsesQuicklyAfterADemandThatVariesAroundTheLocalCapacity() {
    double capacityRate = CONFIG.getLocalCores() * 1e9 / fixture.nanosPerRecord;
    fixture.runLoad(NORMAL_RATE, 6_000);
    fixture.runLoad(millis -> capacityRate * (millis / 2_000 % 2 == 0 ? 1.2 : 0.9), 14_000);
    assertThat(fixture.getWorkers()).isNotEmpty();
    fixture.runLoad(NORMAL_RATE, 4_000);
    assertThat(fixture.getWorkers()).isEmpty();
  }

  @Test
  void launchesForAPeakThatStartsWithoutNormalLoad() {
    fixture.runLoad(PEAK_RATE, 5_000);
    assertThat(fixture.delaysMillis.getLast()).isLessThan(60);
    fixture.assertExactCoverage();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_500, 4_000, 8_000})
  void keepsItsWorkersBetweenRepeatedSubSecondBursts(int gapMillis) {
    fixture.runLoad(NORMAL_RATE, 6_000);
    for (int burst = 0; burst < 10; burst++) {
      fixture.runLoad(PEAK_RATE, 600);
      fixture.runLoad(NORMAL_RATE, gapMillis);
    }
    assertThat(launchMillis.size()).isLessThanOrEqualTo(3 * fixture.peakWorkerCount);
    fixture.runLoad(NORMAL_RATE, 15_000 - gapMillis);
    assertThat(fixture.launcher.getWorkerCount()).isZero();
    fixture.assertExactCoverage();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 24})
  void staysWithinItsShareOfMaxWorkers(int maxWorkers) {
    RouterFixture node = new RouterFixture(CONFIG.withMaxWorkers(maxWorkers), 1);
    node.enterBurst();
    assertThat(node.peakWorkerCount).isEqualTo(maxWorkers / FakeCluster.NODE_COUNT);
    assertThat(node.router.getStatus().backlogMillis()).isGreaterThan(1_000);
    node.assertExactCoverage();
  }

  @Test
  void launchesItsShareOnlyAfterOtherNodesHaveReleasedTheirExcess() {
    RouterFixture node = new RouterFixture(CONFIG.withMaxWorkers(16), 1);
    node.cluster.peerWorkerCount = 16;
    node.runLoad(PEAK_RATE, 2_000);
    assertThat(node.peakWorkerCount).isZero();
    node.cluster.peerWorkerCount = 15;
    node.runLoad(PEAK_RATE, 1_000);
    assertThat(node.peakWorkerCount).isEqualTo(1);
    node.cluster.peerWorkerCount = 2;
    node.runLoad(PEAK_RATE, 1_000);
    assertThat(node.peakWorkerCount).isEqualTo(2);
  }

  @Test
  void cancelsLaunchesBeyondItsShareWhenOtherNodesReturn() {
    RouterFixture node = new RouterFixture(CONFIG.withMaxWorkers(16), 1);
    node.cluster.setLiveNodeCount(1);
    node.launcher.extraDelayMillis = 5_000;
    node.runLoad(PEAK_RATE, 1_000);
    assertThat(node.launcher.getWorkerCount()).isGreaterThan(2);
    node.cluster.setLiveNodeCount(FakeCluster.NODE_COUNT);
    node.runLoad(PEAK_RATE, 40);
    assertThat(node.launcher.getWorkerCount()).isEqualTo(2);
  }

  @Test
  void forcesTheWorkerCountOnlyDuringABurst() {
    RouterFixture node = new RouterFixture(CONFIG.withForcedWorkers(400), 1);
    node.enterBurst();
    assertThat(node.getWorkers()).hasSize(400 / FakeCluster.NODE_COUNT);
    node.runLoad(NORMAL_RATE, 8_000);
    assertThat(node.getWorkers()).isEmpty();
  }

  @Test
  void keepsTheMinimumOfWorkersWarmInTheSteadyPlan() {
    RouterFixture node = new RouterFixture(CONFIG.withMinWorkers(3 * FakeCluster.NODE_COUNT), 1);
    node.runLoad(NORMAL_RATE, 2_000);
    assertThat(node.getWorkers()).hasSize(3);
    assertThat(node.workerCpuNanos).isPositive();
    assertThat(node.router.getStatus().isReshaped()).isFalse();
    node.enterBurst();
    assertThat(node.getWorkers()).hasSizeGreaterThan(3);
    assertThat(node.router.getStatus().isReshaped()).isTrue();
    node.runLoad(NORMAL_RATE, 8_000);
    assertThat(node.getWorkers()).hasSize(3);
    assertThat(node.router.getStatus().isReshaped()).isFalse();
  }

  @Test
  void waitsForASlowPlatformWithoutDuplicateLaunches() {
    fixture.launcher.extraDelayMillis = 9_000;
    fixture.launcher.startTimeouts = new StartTimeouts(15_000, 30_000);
    fixture.runLoad(NORMAL_RATE, 5_000);
    fixture.runLoad(PEAK_RATE, 2_000);
    int launchCount = launchMillis.size();
    fixture.runLoad(PEAK_RATE, 9_500);
    assertThat(launchMillis).hasSize(launchCount);
    assertThat(fixture.getWorkers()).hasSize(launchCount);
  }

  @Test
  void turnsToAnotherLauncherWhenOneDoesNotDeliver() {
    FakeLauncher silentLauncher = new FakeLauncher(fixture);
    silentLauncher.extraDelayMillis = 1_000_000;
    fixture.router.addLauncher(silentLauncher);
    fixture.enterBurst();
    fixture.runLoad(PEAK_RATE, 5_000);
    assertThat(silentLauncher.launchMillis).isNotEmpty();
    assertThat(silentLauncher.getWorkerCount()).isZero();
    assertThat(fixture.getWorstDelayMillis()).isLessThan(60);
  }

  @Test
  void catchesUpWhenAFullLauncherGetsFreeSlots() {
    fixture.launcher.slotCount = 0;
    fixture.enterBurst();
    assertThat(launchMillis).isEmpty();
    fixture.launcher.slotCount = 100;
    fixture.runLoad(PEAK_RATE, 10_000);
    assertThat(fixture.delaysMillis.getLast()).isLessThan(60);
    fixture.assertExactCoverage();
  }

  @Test
  void drainsALongBacklogAfterInputHasStopped() {
    fixture.launcher.slotCount = 0;
    fixture.runLoad(PEAK_RATE, 8_000);
    fixture.runLoad(0, 4_000);
    fixture.launcher.slotCount = 100;
    int drainMillis = 0;
    for (; fixture.router.getStatus().backlogMillis() > 0; drainMillis += 100) {
      fixture.runLoad(0, 100);
    }
    assertThat(drainMillis).isBetween(1_000, 3_500);
    fixture.assertExactCoverage();
  }

  @Test
  void doesNotLaunchForABacklogWhileItsWorkersAreMostlyWaiting() {
    fixture.enterBurst();
    int launchCount = launchMillis.size();
    for (int round = 0; round < 100; round++) {
      fixture.getExecutors().forEach(executor -> executor.slowdown = 12);
      fixture.runLoad(PEAK_RATE, 100);
    }
    assertThat(fixture.router.getStatus().backlogMillis()).isGreaterThan(1_000);
    assertThat(launchMillis.size() - launchCount).isLessThan(launchCount);
  }

  @Test
  void retiresAWorkerFromAnotherNodeThatItDoesNotNeed() {
    fixture.runLoad(NORMAL_RATE, 5_000);
    fixture.connectExecutor(-7, ExecutorRole.OWNED);
    fixture.runLoad(NORMAL_RATE, 1_000);
    assertThat(fixture.getWorkers()).hasSize(1);
    fixture.runLoad(NORMAL_RATE, 3_000);
    assertThat(fixture.getWorkers()).isEmpty();
  }
}
