package dev.spillway.simulator.log;

import static dev.spillway.simulator.log.ClusterIdentityTest.assertRefused;
import static dev.spillway.simulator.log.ClusterIdentityTest.restartAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.InitRefusal;
import dev.spillway.log.state.command.Command;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The creation of a cluster, by {@code spillway init} and by seeds on loopback. */
class ClusterInitTest {
  private final LogCluster cluster = new LogCluster(new LogCluster(1, 1), 100);

  private void startSeeds(int seedCount, int runningCount) {
    IntStream.range(0, seedCount).forEach(id -> cluster.seeds.put(id, cluster.getAddress(id)));
    IntStream.range(0, runningCount).forEach(cluster::start);
    cluster.runForMillis(5_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void anySeedCreatesTheClusterOnce(int nodeId) {
    startSeeds(3, 3);
    assertRefused(cluster, List.of("spillway init"));

    assertThat(cluster.requestInit(nodeId)).isEmpty();
    cluster.waitUntilReady();

    assertThat(cluster.requestInit(1).orElseThrow())
        .returns(false, InitRefusal::isRetriable)
        .satisfies(refusal -> assertThat(refusal.reason()).contains("already belongs"));
  }

  @Test
  void requestsToAllSeedsCreateOneCluster() {
    startSeeds(5, 5);

    cluster.logs.values().forEach(log -> assertThat(log.requestInit()).isNotNull());
    cluster.waitUntilReady();

    assertThat(cluster.logs.values().stream().map(log -> log.getState().getClusterId()).distinct())
        .hasSize(1);
  }

  @Test
  void requestThatNamesAnAbsentSeedHasNoLaterEffect() {
    startSeeds(3, 2);

    InitRefusal refusal = cluster.requestInit(0).orElseThrow();
    cluster.start(2);
    cluster.runForMillis(20_000);

    assertThat(refusal.isRetriable()).isTrue();
    assertThat(refusal.reason()).contains(cluster.getAddress(2).toString());
    assertRefused(cluster, List.of("spillway init"));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void requestIsRefusedIfOneNodeHasACluster(int usedNodeId) {
    cluster.create(3);
    ClusterIdentityTest.addNodes(cluster, 3);
    cluster.cutAllPower();
    cluster.disks.keySet().retainAll(List.of(usedNodeId));
    IntStream.range(0, 4).forEach(cluster::start);
    cluster.runForMillis(2_000);

    InitRefusal refusal = cluster.requestInit(0).orElseThrow();

    assertThat(refusal.isRetriable()).isFalse();
    assertThat(refusal.reason()).contains("already belongs");
  }

  @Test
  void seedsOnLoopbackCreateAClusterThatGrows() {
    cluster.isAutoInitEnabled = true;
    cluster.create(2);

    ClusterIdentityTest.addNodes(cluster, 2);

    cluster.assertNothingLost();
  }

  @Test
  void lastNodeThatIsNoSeedAdmitsAnotherOnLoopback() {
    cluster.create(1);
    cluster.allowGrowth();
    cluster.isAutoInitEnabled = true;
    cluster.start(1);
    cluster.waitUntilReady();
    assertThat(cluster.await(cluster.logs.get(1).submit(new Command.Drain(0)))).isTrue();
    cluster.await(cluster.logs.get(0).getRemoval());
    cluster.kill(0);
    cluster.seeds.put(0, cluster.getAddress(1));

    ClusterIdentityTest.addNodes(cluster, 2);

    cluster.assertNothingLost();
  }

  @Test
  void onlySeedOnLoopbackAdmitsANodeOnlyWithASecondSeed() {
    cluster.isAutoInitEnabled = true;
    cluster.create(1);
    cluster.append(5);

    cluster.start(1);
    cluster.runForMillis(10_000);

    assertThat(cluster.logs.get(1).getUnreadyReason().orElse("")).contains("cluster.seeds");
    assertThat(cluster.logs.get(0).getState().getMembership().getMembers()).hasSize(1);
    cluster.seeds.put(1, cluster.getAddress(1));
    restartAll(cluster);
    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "3, false", "3, true", "7, false", "7, true"})
  void nodesRestartWithANewSeedThatIsNotRunning(int nodeCount, boolean isFullStop) {
    cluster.create(1);
    ClusterIdentityTest.addNodes(cluster, IntStream.range(1, nodeCount).toArray());
    cluster.seeds.put(1, cluster.getAddress(99));

    if (isFullStop) {
      restartAll(cluster);
    } else {
      for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
        cluster.kill(nodeId);
        cluster.start(nodeId);
        cluster.waitUntilReady();
        cluster.append(1);
      }
    }

    cluster.assertNothingLost();
  }
}
