package dev.spillway.simulator.log;

import static dev.spillway.simulator.log.ClusterIdentityTest.restartAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.simulator.environment.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy is restored, and the nodes that were added after it keep their disks. */
class RestoreTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 6})
  void restoredDisksFormAClusterWithTheStateAndANewId(int nodeCount) throws IOException {
    LogCluster cluster = new LogCluster(nodeCount, nodeCount);
    cluster.append(10);
    cluster.runForMillis(3_000);
    long previousId = cluster.getAnyLog().getState().getClusterId();
    cluster.cutAllPower();

    cluster.prepareRestore();
    cluster.seeds.keySet().forEach(cluster::start);

    cluster.append(10);
    cluster.assertNothingLost();
    assertThat(cluster.getAnyLog().getState().getClusterId()).isNotEqualTo(previousId);
  }

  @ParameterizedTest
  @CsvSource({
    "2, 3, 0",
    "2, 4, 2000",
    "2, 5, 20000",
    "3, 5, 0",
    "3, 5, 2000",
    "3, 7, 20000",
    "4, 6, 500"
  })
  void laterNodesThatStartFirstNeitherJoinNorBlockNorUndoTheRestore(
      int copiedCount, int grownCount, int intervalMillis) throws IOException {
    LogCluster cluster = restoreStoppedCopy(copiedCount, grownCount);

    for (int nodeId = grownCount - 1; nodeId >= 0; nodeId--) {
      cluster.start(nodeId);
      cluster.runForMillis(intervalMillis);
    }

    List<ReplicatedLog> laterLogs =
        IntStream.range(copiedCount, grownCount).mapToObj(cluster.logs::remove).toList();
    cluster.waitUntilReady();
    cluster.append(5);
    restartAll(cluster);
    cluster.runForMillis(5_000);
    cluster.assertNothingLost();
    assertThat(cluster.getAnyLog().getState().getMembership().getMembers()).hasSize(copiedCount);
    assertThat(laterLogs)
        .allSatisfy(
            log -> assertThat(log.getUnreadyReason().orElse("")).contains("belongs to cluster"));
  }

  @ParameterizedTest
  @CsvSource({"2, 4", "3, 5", "5, 7"})
  void laterNodesJoinWithEmptyDisks(int copiedCount, int grownCount) throws IOException {
    LogCluster cluster = restoreStoppedCopy(copiedCount, grownCount);
    cluster.disks.keySet().removeIf(nodeId -> nodeId >= copiedCount);

    IntStream.range(0, grownCount).forEach(cluster::start);

    cluster.waitUntilReady();
    cluster.append(5);
    restartAll(cluster);
    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneDiskFromBeforeTheGrowthCatchesUpWhileTheOtherEarlyNodeIsDown(int oldNodeId) {
    LogCluster cluster = new LogCluster(2, 5);
    SimulatedDisk oldDisk = cluster.disks.get(oldNodeId).copyDurableContent();
    ClusterIdentityTest.addNodes(cluster, 2, 3, 4);
    cluster.cutAllPower();
    cluster.disks.put(oldNodeId, oldDisk);

    List.of(4, 3, 2, oldNodeId).forEach(cluster::start);

    cluster.assertNothingLost();
  }

  /** The operator has put back plain copies, and then decides to keep the later history. */
  @Test
  void forcedRecoveryKeepsTheLaterHistoryBesideOldDisks() {
    LogCluster cluster = new LogCluster(2, 5);
    Map<Integer, SimulatedDisk> copies = copyDisks(cluster);
    ClusterIdentityTest.addNodes(cluster, 2, 3, 4);
    cluster.cutAllPower();
    cluster.disks.putAll(copies);

    IntStream.range(0, 5).forEach(nodeId -> cluster.start(nodeId, true));

    cluster.assertNothingLost();
  }

  private static Map<Integer, SimulatedDisk> copyDisks(LogCluster cluster) {
    Map<Integer, SimulatedDisk> copies = new TreeMap<>();
    cluster.disks.forEach((nodeId, disk) -> copies.put(nodeId, disk.copyDurableContent()));
    return copies;
  }

  /** The copy has no events. The later nodes have higher terms, and an event that it lacks. */
  private static LogCluster restoreStoppedCopy(int copiedCount, int grownCount) throws IOException {
    LogCluster cluster = new LogCluster(copiedCount, 5);
    cluster.runForMillis(500);
    Map<Integer, SimulatedDisk> copies = copyDisks(cluster);
    for (int round = 0; round < 3; round++) {
      restartAll(cluster);
    }
    IntStream.range(copiedCount, grownCount).forEach(cluster::start);
    cluster.waitUntilReady();
    cluster.append(1);
    cluster.runForMillis(5_000);
    cluster.cutAllPower();

    cluster.disks.putAll(copies);
    cluster.prepareRestore();
    return cluster;
  }
}
