package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.config.SoleNodePolicy;
import dev.spillway.log.state.command.Command;
import dev.spillway.simulator.environment.SimulatedDisk;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import dev.spillway.transport.PeerChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Empty, foreign, old and copied disks, wrong seeds, and nodes that move. */
class ClusterIdentityTest {
  private static final int OTHER_HOST_ID = 100;

  @ParameterizedTest
  @ValueSource(ints = {0, 1_500, 15_000})
  void onlySeedRejoinsWithAnEmptyDisk(int downMillis) {
    LogCluster cluster = new LogCluster(1, downMillis);
    addNodes(cluster, 1, 2);
    cluster.cutPower(0);
    cluster.disks.remove(0);
    cluster.runForMillis(downMillis);

    cluster.start(0);

    cluster.assertNothingLost();
  }

  @Test
  void onlySeedAtANewAddressWaitsForALiveAddress() {
    LogCluster cluster = new LogCluster(1, 1);
    addNodes(cluster, 1, 2);
    replaceMachine(cluster, 0);
    cluster.runForMillis(15_000);
    assertThat(cluster.logs.get(0).getUnreadyReason().orElse("")).contains("creates none");

    cluster.kill(0);
    cluster.seeds.put(0, cluster.getAddress(2));
    cluster.start(0);

    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void emptySeedsCreateNoClusterWhileTheOtherNodesAreDown(int seedCount) {
    LogCluster cluster = new LogCluster(seedCount, 2);
    addNodes(cluster, 3, 4);
    cluster.cutAllPower();
    cluster.disks.keySet().removeAll(cluster.seeds.keySet());
    cluster.runForMillis(1_000);

    cluster.seeds.keySet().forEach(cluster::start);
    cluster.runForMillis(30_000);

    assertRefused(cluster, List.of("spillway init"));
    if (seedCount == 1) {
      cluster.start(3);
      cluster.start(4);
      cluster.assertNothingLost();
    }
  }

  @Test
  void clusterOfAMistakenInitStopsServingWhenTheFirstReturns() {
    LogCluster cluster = new LogCluster(1, 2);
    addNodes(cluster, 1, 2);
    String firstName = getClusterName(cluster);
    cluster.cutAllPower();
    cluster.disks.remove(0);
    cluster.runForMillis(1_000);
    cluster.start(0);
    assertThat(cluster.requestInit(0)).isEmpty();
    cluster.waitUntilReady();

    cluster.start(1);
    cluster.start(2);
    cluster.runForMillis(10_000);
    assertThat(cluster.logs.get(0).getUnreadyReason().orElse("")).contains(firstName);
    assertThat(cluster.logs.values()).noneMatch(ReplicatedLog::isServing);

    cluster.kill(0);
    cluster.disks.remove(0);
    cluster.start(0);
    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskFromBeforeTheGrowthCatchesUp(boolean doAllRestart) {
    LogCluster cluster = new LogCluster(1, 3);
    for (int round = 0; round < 5; round++) {
      restartAll(cluster);
    }
    SimulatedDisk oldDisk = cluster.disks.get(0).copyDurableContent();
    addNodes(cluster, 1, 2);
    cluster.cutPower(0);
    cluster.disks.put(0, oldDisk);
    cluster.start(0);

    if (doAllRestart) {
      restartAll(cluster);
    }

    cluster.assertNothingLost();
  }

  /** The other nodes are running behind a partition, or stopped. The old disk has higher terms. */
  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "5, false", "5, true"})
  void diskFromBeforeTheGrowthThatResumesAloneDoesNotRollTheClusterBack(
      int nodeCount, boolean areOthersStopped) {
    LogCluster cluster = new LogCluster(1, 3);
    SimulatedDisk oldDisk = cluster.disks.get(0).copyDurableContent();
    int[] addedIds = IntStream.range(1, nodeCount).toArray();
    addNodes(cluster, addedIds);
    for (int nodeId : addedIds) {
      cluster.network.blockLink(0, nodeId);
      cluster.network.blockLink(nodeId, 0);
    }
    if (areOthersStopped) {
      IntStream.of(addedIds).forEach(cluster::cutPower);
    }
    cluster.cutPower(0);
    cluster.disks.put(0, oldDisk);
    for (int round = 0; round < 8; round++) {
      cluster.start(0);
      cluster.waitUntil(cluster.logs.get(0)::isServing);
      if (round < 7) {
        cluster.kill(0);
      }
    }

    cluster.network.healPartitions();
    if (areOthersStopped) {
      IntStream.of(addedIds).forEach(cluster::start);
    }
    cluster.runForMillis(10_000);

    assertThat(cluster.logs.get(0).isServing()).isFalse();
    assertThat(cluster.logs.get(0).getUnreadyReason().orElse("")).contains("resumed alone");
    cluster.kill(0);
    cluster.start(0);
    cluster.assertNothingLost();
    restartAll(cluster);
    cluster.assertNothingLost();
  }

  @Test
  void diskFromBeforeTheGrowthWaitsForSeedsThatWereAddedSince() {
    LogCluster cluster = new LogCluster(1, 18);
    SimulatedDisk oldDisk = cluster.disks.get(0).copyDurableContent();
    addNodes(cluster, 1, 2);
    cluster.seeds.put(1, cluster.getAddress(1));
    cluster.cutAllPower();
    cluster.runForMillis(1_000);
    cluster.disks.put(0, oldDisk);

    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.start(nodeId);
      cluster.runForMillis(8_000);
    }

    cluster.assertNothingLost();
  }

  @Test
  void diskOfAnEarlierReleaseWaitsForSeedsThatWereAddedSince() throws IOException {
    LogCluster cluster = new LogCluster(1, 20);
    cluster.runForMillis(1_000);
    SimulatedDisk oldDisk = cluster.disks.get(0).copyDurableContent();
    addNodes(cluster, 1, 2);
    cluster.seeds.put(1, cluster.getAddress(1));
    cluster.cutAllPower();
    cluster.runForMillis(1_000);
    cluster.disks.put(0, oldDisk);
    LegacyClusterFile.downgradeFile(cluster, 0);

    cluster.start(0);
    cluster.runForMillis(10_000);

    assertRefused(cluster, List.of("may be outdated"));
    cluster.start(1);
    cluster.start(2);
    cluster.assertNothingLost();
  }

  @Test
  void soleNodeOfAnEarlierReleaseResumesWithoutItsDrainedSeed() throws IOException {
    LogCluster cluster = new LogCluster(2, 21);
    drainSecondNode(cluster);
    cluster.append(5);
    cluster.kill(0);
    LegacyClusterFile.downgradeFile(cluster, 0);

    cluster.start(0);

    cluster.assertNothingLost();
  }

  @Test
  void soleNodeWaitsForANewSeedThatItHasDrainedBecauseThatMayHaveRejoined() {
    LogCluster cluster = new LogCluster(1, 22);
    cluster.allowGrowth();
    cluster.start(1);
    cluster.waitUntilReady();
    drainSecondNode(cluster);
    cluster.kill(0);
    cluster.seeds.put(1, cluster.getAddress(1));

    cluster.start(0);
    cluster.runForMillis(10_000);

    assertRefused(cluster, List.of("may be outdated", "or remove them"));
    cluster.seeds.remove(1);
    restartAll(cluster);
  }

  @Test
  void nodeThatWasDrainedWhileItWasDownDoesNotStopTheSoleNode() {
    LogCluster cluster = new LogCluster(3, 27);
    cluster.kill(2);
    assertThat(cluster.await(cluster.logs.get(0).submit(new Command.Drain(2)))).isTrue();
    cluster.waitUntil(() -> cluster.logs.get(0).getState().getNodes().isDrained(2));
    drainSecondNode(cluster);

    cluster.start(2);
    cluster.await(cluster.logs.get(2).getRemoval());

    cluster.runForMillis(1_000);
    assertThat(cluster.logs.get(0).isServing()).isTrue();
  }

  @Test
  void soleNodeResumesWithFewerSeedsThanBefore() {
    LogCluster cluster = new LogCluster(3, 25);
    drainSecondNode(cluster);
    assertThat(cluster.await(cluster.logs.get(0).submit(new Command.Drain(2)))).isTrue();
    cluster.await(cluster.logs.get(2).getRemoval());
    cluster.kill(2);
    cluster.seeds.remove(2);

    restartAll(cluster);

    cluster.assertNothingLost();
  }

  @Test
  void emptyNodeJoinsAfterItHasOnlyHeardADrainingNode() {
    LogCluster cluster = new LogCluster(2, 26);
    cluster.soleNodePolicy = SoleNodePolicy.RESUME_ALONE;
    restartAll(cluster);
    // Node 1 stays in the cluster for its input, which no dataflow consumes here.
    cluster.append(4);
    assertThat(cluster.await(cluster.logs.get(0).submit(new Command.Drain(1)))).isTrue();
    cluster.runForMillis(2_000);
    cluster.kill(1);
    cluster.network.blockLink(0, 2);
    cluster.start(2);
    cluster.runForMillis(500);
    cluster.cutAllPower();
    cluster.runForMillis(1_000);
    cluster.network.healPartitions();

    IntStream.range(0, 3).forEach(cluster::start);
    cluster.runForMillis(1_500);
    cluster.kill(1);

    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void nodeThatJoinsWhileTheDrainingSeedLeadsDoesNotSplitTheCluster(int seed) {
    LogCluster cluster = new LogCluster(1, seed);
    cluster.allowGrowth();
    // Node 0 stays in the cluster for its input, which no dataflow consumes here.
    cluster.append(4);
    cluster.start(1);
    cluster.waitUntil(() -> cluster.logs.get(1).isServing());
    assertThat(cluster.await(cluster.logs.get(1).submit(new Command.Drain(0)))).isTrue();
    // Node 0 then hears of node 2 before any announcement of node 1.
    cluster.network.setChannelDelayNanos(1, PeerChannel.CONSENSUS, 1_500_000_000);
    cluster.seeds.put(1, cluster.getAddress(1));

    cluster.start(2);
    cluster.runForMillis(5_000);

    cluster.network.setChannelDelayNanos(1, PeerChannel.CONSENSUS, 0);
    cluster.assertNothingLost();
  }

  static void drainSecondNode(LogCluster cluster) {
    assertThat(cluster.await(cluster.logs.get(0).submit(new Command.Drain(1)))).isTrue();
    cluster.await(cluster.logs.get(1).getRemoval());
    cluster.kill(1);
  }

  @Test
  void addedNodeIsReadyOnlyOnceItVotes() {
    for (int seed = 0; seed < 20; seed++) {
      LogCluster cluster = new LogCluster(1, seed);
      cluster.allowGrowth();

      cluster.start(1);
      cluster.waitUntilReady();

      assertThat(cluster.logs.get(1).getVoterIds()).as("seed %d", seed).contains(1);
    }
  }

  @Test
  void diskFromAfterADrainToOneNodeDoesNotRollTheRegrownClusterBack() {
    LogCluster cluster = new LogCluster(2, 14);
    drainSecondNode(cluster);
    restartAll(cluster);
    SimulatedDisk oldDisk = cluster.disks.get(0).copyDurableContent();
    addNodes(cluster, 2, 3);
    cluster.cutAllPower();
    cluster.runForMillis(1_000);
    SimulatedDisk currentDisk = cluster.disks.put(0, oldDisk);

    for (int nodeId : List.of(0, 2, 3)) {
      cluster.start(nodeId);
      cluster.runForMillis(8_000);
    }

    assertThat(cluster.logs.values()).noneMatch(ReplicatedLog::isServing);
    cluster.disks.put(0, currentDisk);
    restartAll(cluster);
    cluster.assertNothingLost();
  }

  @Test
  void nodesThatMoveWithDifferentSeedsStayOneCluster() {
    LogCluster cluster = new LogCluster(3, 15);
    cluster.append(5);
    cluster.cutAllPower();
    IntStream.range(0, 3).forEach(nodeId -> cluster.hostIds.put(nodeId, OTHER_HOST_ID + nodeId));
    cluster.seeds.clear();

    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.seeds.put(0, cluster.getAddress((nodeId + 1) % 3));
      cluster.start(nodeId);
    }

    cluster.assertNothingLost();
  }

  @Test
  void onlySeedMovesWithItsDisk() {
    LogCluster cluster = new LogCluster(1, 16);
    addNodes(cluster, 1, 2, 3, 4);
    cluster.hostIds.put(0, OTHER_HOST_ID);
    cluster.seeds.put(0, cluster.getAddress(0));

    restartAll(cluster);

    cluster.assertNothingLost();
  }

  @Test
  void addedNodesResumeWhileALinkIsDown() {
    LogCluster cluster = new LogCluster(1, 17);
    addNodes(cluster, 1, 2);
    cluster.network.blockLink(0, 1);
    cluster.network.blockLink(1, 0);

    restartAll(cluster);

    cluster.assertNothingLost();
  }

  @Test
  void drainedNodeKeepsTheLogOfAnOldDisk() throws IOException {
    LogCluster cluster = createClusterWithoutSeeds();

    cluster.start(0);
    cluster.await(cluster.logs.get(0).getRemoval());
    cluster.runForMillis(1_000);

    assertThat(cluster.disks.get(0).mount(cluster.processes.get(0), "raft").listFiles())
        .anyMatch(name -> name.startsWith("raft-"));
  }

  @Test
  void emptyNodesWithTheIdsOfAllDrainedSeedsJoin() {
    LogCluster cluster = createClusterWithoutSeeds();
    for (int seedId : cluster.seeds.keySet()) {
      assertThat(cluster.await(cluster.logs.get(3).submit(new Command.Readmit(seedId)))).isTrue();
      cluster.disks.remove(seedId);
    }

    cluster.seeds.keySet().forEach(cluster::start);

    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void foreignDiskAtARestartChangesNoDisk(int foreignNodeCount) throws IOException {
    LogCluster foreign = new LogCluster(foreignNodeCount, 4);
    for (int round = 0; round < 3; round++) {
      restartAll(foreign);
    }
    LogCluster cluster = new LogCluster(3, 5);
    cluster.append(10);
    List<String> names = List.of(getClusterName(foreign), getClusterName(cluster));
    foreign.cutAllPower();
    cluster.cutAllPower();
    SimulatedDisk ownDisk = cluster.disks.put(0, foreign.disks.get(0).copyDurableContent());
    Map<String, ByteBuffer> files = readFiles(cluster);

    cluster.seeds.keySet().forEach(cluster::start);
    cluster.runForMillis(15_000);

    assertRefused(cluster, names);
    assertThat(readFiles(cluster)).isEqualTo(files);
    cluster.kill(0);
    cluster.disks.put(0, ownDisk);
    cluster.start(0);
    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void seedsOfAnotherClusterDisturbNeither(int nodeCount) {
    LogCluster other = new LogCluster(3, 6);
    LogCluster cluster = new LogCluster(other, OTHER_HOST_ID);
    cluster.create(nodeCount);
    cluster.append(10);
    other.append(20);
    List<Object> roles = listRoles(other);
    cluster.cutAllPower();

    cluster.seeds.putAll(other.seeds);
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      cluster.start(nodeId);
      cluster.runForMillis(5_000);
    }

    cluster.assertNothingLost();
    other.assertNothingLost();
    assertThat(listRoles(other)).isEqualTo(roles);
  }

  @Test
  void emptyNodeDoesNotTakeTheIdOfARunningOne() {
    LogCluster cluster = new LogCluster(4, 7);
    List<Object> roles = listRoles(cluster);
    LogCluster duplicates = new LogCluster(cluster, OTHER_HOST_ID);
    duplicates.seeds.putAll(cluster.seeds);

    cluster.seeds.keySet().forEach(duplicates::start);
    cluster.runForMillis(15_000);

    assertRefused(duplicates, List.of("node.id"));
    assertThat(listRoles(cluster)).isEqualTo(roles);
    cluster.kill(1);
    cluster.runForMillis(5_000);
    cluster.start(1);
    cluster.waitUntilReady();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOnOtherAddressesRunsBesideItsOriginalOnlyAfterARestore(boolean isRestored)
      throws IOException {
    LogCluster original = new LogCluster(5, 8);
    original.append(10);
    original.runForMillis(2_000);
    original.cutAllPower();
    LogCluster copy = new LogCluster(original, OTHER_HOST_ID);
    original.disks.forEach((nodeId, disk) -> copy.disks.put(nodeId, disk.copyDurableContent()));
    original.seeds.keySet().forEach(nodeId -> copy.seeds.put(nodeId, copy.getAddress(nodeId)));
    if (isRestored) {
      copy.prepareRestore();
    }
    IntStream.range(0, 5).forEach(original::start);
    original.waitUntilReady();
    List<Object> roles = listRoles(original);

    for (int nodeId = 0; nodeId < 5; nodeId++) {
      copy.start(nodeId);
      original.runForMillis(4_000);
      original.append(5);
    }

    if (isRestored) {
      copy.assertNothingLost();
    } else {
      assertRefused(copy, List.of("spillway restore"));
    }
    original.assertNothingLost();
    assertThat(listRoles(original)).isEqualTo(roles);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void copyThatStartsAtOnceDoesNotResumeBesideItsOriginal(int nodeCount) {
    LogCluster original = new LogCluster(nodeCount, 28);
    LogCluster copy = new LogCluster(original, OTHER_HOST_ID);
    original.disks.forEach((nodeId, disk) -> copy.disks.put(nodeId, disk.copyDurableContent()));
    original.seeds.keySet().forEach(nodeId -> copy.seeds.put(nodeId, copy.getAddress(nodeId)));

    copy.seeds.keySet().forEach(copy::start);
    original.runForMillis(20_000);

    assertRefused(copy, List.of("spillway restore"));
    original.append(5);
    restartAll(original);
    original.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredOrEmptyDiskIssuesNoProducerIdAgain(boolean isEmpty) {
    LogCluster cluster = new LogCluster(1, 13);
    cluster.isAutoInitEnabled = true;
    SimulatedDisk backup =
        isEmpty ? new SimulatedDisk(cluster.random) : cluster.disks.get(0).copyDurableContent();
    List<Long> producerIds = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      cluster.disks.put(0, backup.copyDurableContent());
      restartAll(cluster);
      IntStream.range(0, 100)
          .forEach(_ -> producerIds.add(cluster.getAnyLog().allocateProducerId().orElseThrow()));
    }

    assertThat(producerIds).doesNotHaveDuplicates();
  }

  @Test
  void restoredCopyStartsOnTheAddressOfANodeThatWasDrainedSince() throws IOException {
    LogCluster original = new LogCluster(3, 19);
    LogCluster copy = new LogCluster(original, OTHER_HOST_ID);
    original.disks.forEach((nodeId, disk) -> copy.disks.put(nodeId, disk.copyDurableContent()));
    assertThat(original.await(original.logs.get(1).submit(new Command.Drain(0)))).isTrue();
    original.await(original.logs.get(0).getRemoval());
    original.kill(0);
    copy.hostIds.put(0, 0);
    original.seeds.keySet().forEach(nodeId -> copy.seeds.put(nodeId, copy.getAddress(nodeId)));

    copy.prepareRestore();
    copy.seeds.keySet().forEach(copy::start);
    copy.runForMillis(20_000);

    assertThat(copy.logs.values()).as("nodes of the copy").allMatch(ReplicatedLog::isServing);
  }

  @Test
  void nodeThatKeepsItsAddressFollowsSeedsThatMoveWithTheirDisks() {
    LogCluster cluster = new LogCluster(2, 9);
    addNodes(cluster, 2);
    for (int seedId = 0; seedId < 2; seedId++) {
      cluster.hostIds.put(seedId, OTHER_HOST_ID + seedId);
      cluster.seeds.put(seedId, cluster.getAddress(seedId));
    }

    restartAll(cluster);
    restartAll(cluster);

    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartsAfterTwoSeedsHaveMoved(boolean losesDisk) {
    LogCluster cluster = new LogCluster(3, 10);
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      cluster.append(5);
      replaceMachine(cluster, nodeId);
      cluster.waitUntilReady();
    }
    if (losesDisk) {
      cluster.disks.remove(0);
    }

    restartAll(cluster);

    cluster.assertNothingLost();
  }

  @Test
  void nodeJoinsThroughAnyLiveAddress() {
    LogCluster cluster = createClusterWithoutSeeds();
    cluster.seeds.put(0, cluster.getAddress(4));

    addNodes(cluster, 6);

    cluster.assertNothingLost();
  }

  @Test
  void nodeWithoutItsClusterFilesRejoinsTheClusterOfItsLog() throws IOException {
    LogCluster cluster = new LogCluster(1, 11);
    addNodes(cluster, 1, 2);
    Disk disk = cluster.disks.get(0).mount(cluster.processes.get(0), "raft");
    disk.delete("cluster");
    disk.delete("cluster-copy");
    cluster.kill(0);

    cluster.start(0);

    cluster.assertNothingLost();
  }

  private static LogCluster createClusterWithoutSeeds() {
    LogCluster cluster = new LogCluster(3, 12);
    addNodes(cluster, 3, 4, 5);
    for (int seedId : cluster.seeds.keySet()) {
      // A live node would stay for its input, which no dataflow consumes here.
      cluster.kill(seedId);
      cluster.runForMillis(5_000);
      assertThat(cluster.await(cluster.logs.get(3).submit(new Command.Drain(seedId)))).isTrue();
      cluster.waitUntil(() -> cluster.logs.get(3).getState().getNodes().isDrained(seedId));
    }
    return cluster;
  }

  static void addNodes(LogCluster cluster, int... nodeIds) {
    cluster.allowGrowth();
    IntStream.of(nodeIds).forEach(cluster::start);
    cluster.waitUntilReady();
    cluster.append(10);
    cluster.runForMillis(2_000);
  }

  private static void replaceMachine(LogCluster cluster, int nodeId) {
    cluster.cutPower(nodeId);
    cluster.disks.remove(nodeId);
    cluster.hostIds.put(nodeId, OTHER_HOST_ID + nodeId);
    cluster.start(nodeId);
  }

  static void restartAll(LogCluster cluster) {
    List<Integer> nodeIds = List.copyOf(cluster.logs.keySet());
    cluster.cutAllPower();
    nodeIds.forEach(cluster::start);
    cluster.waitUntilReady();
  }

  private static String getClusterName(LogCluster cluster) {
    return "%016x".formatted(cluster.getAnyLog().getState().getClusterId());
  }

  /** Returns what changes if a node is fenced or a leader is replaced. */
  private static List<Object> listRoles(LogCluster cluster) {
    return cluster.logs.values().stream()
        .<Object>map(log -> List.of(log.getIncarnation(), log.getLeadership()))
        .toList();
  }

  static void assertRefused(LogCluster cluster, List<String> expectedTexts) {
    assertThat(cluster.logs.values())
        .allSatisfy(log -> assertThat(log.getUnreadyReason().orElse("")).contains(expectedTexts));
  }

  private static Map<String, ByteBuffer> readFiles(LogCluster cluster) throws IOException {
    SimulatedProcess reader = new SimulatedProcess("reader", cluster.time, cluster.random.split());
    Map<String, ByteBuffer> contentByPath = new TreeMap<>();
    for (int nodeId : cluster.disks.keySet()) {
      for (String directory : List.of("raft", "chunks")) {
        Disk disk = cluster.disks.get(nodeId).copyDurableContent().mount(reader, directory);
        for (String name : disk.listFiles()) {
          try (DiskFile file = disk.open(name)) {
            contentByPath.put(
                nodeId + "/" + directory + "/" + name, file.read(0, (int) file.getSize()));
          }
        }
      }
    }
    // A starting node preallocates files.
    contentByPath
        .values()
        .removeIf(content -> content.equals(ByteBuffer.allocate(content.remaining())));
    return contentByPath;
  }
}
