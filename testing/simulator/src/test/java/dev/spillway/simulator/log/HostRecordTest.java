package dev.spillway.simulator.log;

import static dev.spillway.simulator.log.ClusterIdentityTest.addNodes;
import static dev.spillway.simulator.log.ClusterIdentityTest.assertRefused;
import static dev.spillway.simulator.log.ClusterIdentityTest.drainSecondNode;
import static dev.spillway.simulator.log.ClusterIdentityTest.restartAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.simulator.environment.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of the record of the members, which node 0 keeps beside its data directory. */
class HostRecordTest {
  private static final int OTHER_HOST_ID = 100;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptySeedCreatesNoClusterIfItsRecordIsUnreadable(boolean isDamaged) {
    LogCluster cluster = createStoppedGrownCluster();
    cluster.disks.remove(0);
    SimulatedDisk hostDisk = getHostDisk(cluster);
    if (isDamaged) {
      hostDisk.listPaths().forEach(path -> hostDisk.flipBit(path, 30));
    } else {
      hostDisk.setUnreadablePaths(_ -> true);
    }

    assertSeedIsRefused(cluster, "cannot read the record of the members");

    hostDisk.setUnreadablePaths(_ -> false);
    assertSeedRejoins(cluster);
    cluster.runForMillis(2_000);
    cluster.cutAllPower();
    cluster.runForMillis(1_000);
    cluster.disks.remove(0);
    assertSeedIsRefused(cluster, "empty or outdated");
  }

  @Test
  void emptySeedCreatesNoClusterAfterItsAddressHasChanged() {
    LogCluster cluster = createStoppedGrownCluster();
    cluster.disks.remove(0);
    SimulatedDisk hostDisk = getHostDisk(cluster);
    cluster.hostIds.put(0, OTHER_HOST_ID);
    cluster.hostDisks.put(cluster.getAddress(0), hostDisk);
    cluster.seeds.put(0, cluster.getAddress(0));

    assertSeedIsRefused(cluster, "empty or outdated");

    cluster.kill(0);
    cluster.seeds.put(1, cluster.getAddress(1));
    cluster.start(0);
    assertSeedRejoins(cluster);
  }

  @Test
  void seedDoesNotServeTheDirectoryOfAnotherSoleNode() {
    LogCluster cluster = createStoppedGrownCluster();
    cluster.disks.put(0, new LogCluster(1, 2).disks.get(0).copyDurableContent());

    assertSeedIsRefused(cluster, "empty or outdated");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soleNodeAdmitsNoOtherUntilItsRecordIsWritable(int firstNodeCount) {
    LogCluster cluster = new LogCluster(1, 3);
    if (firstNodeCount == 2) {
      cluster.start(1);
      cluster.waitUntilReady();
      drainSecondNode(cluster);
    }
    getHostDisk(cluster).setCapacityBytes(0);

    cluster.start(2);
    cluster.runForMillis(10_000);

    assertThat(cluster.logs.get(2).getUnreadyReason().orElse("")).contains("admits no second");
    assertThat(cluster.logs.get(0).getUnreadyReason()).isEmpty();
    getHostDisk(cluster).setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    cluster.assertNothingLost();
  }

  @Test
  void onlySeedOfAGrownClusterIsNotReadyUntilItHasARecord() {
    LogCluster cluster = createStoppedGrownCluster();
    SimulatedDisk hostDisk = new SimulatedDisk(cluster.random.split());
    hostDisk.setCapacityBytes(0);
    cluster.hostDisks.put(cluster.getAddress(0), hostDisk);

    IntStream.range(0, 3).forEach(cluster::start);
    cluster.runForMillis(10_000);

    assertThat(cluster.logs.get(0).getUnreadyReason().orElse("")).contains("cannot keep");
    hostDisk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    cluster.waitUntilReady();
    cluster.cutAllPower();
    cluster.runForMillis(1_000);
    cluster.disks.remove(0);
    assertSeedIsRefused(cluster, "empty or outdated");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void copyOfAllDirectoriesIsRestoredBesideANewerRecord(int nodeCount) {
    LogCluster cluster = new LogCluster(1, 4);
    addNodes(cluster, IntStream.range(1, nodeCount).toArray());
    Map<Integer, SimulatedDisk> backups = new TreeMap<>();
    cluster.disks.forEach((nodeId, disk) -> backups.put(nodeId, disk.copyDurableContent()));
    cluster.start(3);
    cluster.start(4);
    cluster.waitUntilReady();
    cluster.cutAllPower();
    cluster.runForMillis(1_000);

    cluster.disks.putAll(backups);
    backups.keySet().forEach(cluster::start);

    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "3, false", "3, true", "7, false", "7, true"})
  void nodesRestartWithANewSeedThatIsNotRunning(int nodeCount, boolean isFullStop) {
    LogCluster cluster = new LogCluster(1, 5);
    addNodes(cluster, IntStream.range(1, nodeCount).toArray());
    cluster.seeds.put(1, cluster.getAddress(OTHER_HOST_ID));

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

  private static LogCluster createStoppedGrownCluster() {
    LogCluster cluster = new LogCluster(1, 1);
    addNodes(cluster, 1, 2);
    cluster.cutAllPower();
    cluster.runForMillis(1_000);
    return cluster;
  }

  private static SimulatedDisk getHostDisk(LogCluster cluster) {
    return cluster.hostDisks.get(cluster.getAddress(0));
  }

  private static void assertSeedIsRefused(LogCluster cluster, String expectedReason) {
    cluster.start(0);
    cluster.runForMillis(10_000);
    assertRefused(cluster, List.of(expectedReason));
  }

  private static void assertSeedRejoins(LogCluster cluster) {
    cluster.start(1);
    cluster.start(2);
    cluster.assertNothingLost();
  }
}
