package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.UnavailableData;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.simulator.environment.SimulatedDisk;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.transport.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The repair of replicas after nodes are lost or added. */
class ChunkRepairTest {
  private static final int CHUNK_BYTES = 50_000;
  private static final long RESERVED_BYTES = 400_000;

  @Test
  void repairLeavesDiskSpaceForRaftAndContinuesWhenSpaceReturns() {
    LogCluster cluster = new LogCluster(4, 1, RESERVED_BYTES);
    appendChunks(cluster, 100);
    cluster.disks.values().forEach(disk -> setFreeBytes(disk, RESERVED_BYTES + CHUNK_BYTES));
    long usedBytes = cluster.disks.get(0).getUsedBytes();

    cluster.kill(3);
    cluster.runForMillis(30_000);

    assertThat(cluster.disks.get(0).getUsedBytes() - usedBytes).isLessThan(RESERVED_BYTES / 2);
    assertThat(cluster.await(cluster.getAnyLog().submit(new Command.Drain(3)))).isTrue();
    cluster.disks.values().forEach(disk -> setFreeBytes(disk, 100 * RESERVED_BYTES));
    cluster.waitUntil(() -> cluster.getAnyLog().getState().getNodes().isDrained(3));
  }

  @Test
  void replicasOfALostNodeAvoidAFullDisk() {
    LogCluster cluster = new LogCluster(5, 1, RESERVED_BYTES);
    appendChunks(cluster, 100);
    setFreeBytes(cluster.disks.get(4), RESERVED_BYTES / 4);

    cluster.kill(3);
    cluster.runForMillis(2_000);

    assertThat(cluster.await(cluster.getAnyLog().submit(new Command.Drain(3)))).isTrue();
    cluster.waitUntil(() -> cluster.getAnyLog().getState().getNodes().isDrained(3));
  }

  @Test
  void fullDiskGetsNoOptionalCopyOfAResult() {
    LogCluster cluster = new LogCluster(3, 1, RESERVED_BYTES);
    setFreeBytes(cluster.disks.get(2), RESERVED_BYTES / 2);
    cluster.runForMillis(2_000);
    ReplicatedLog log = cluster.getAnyLog();

    cluster.await(
        log.commitChunk(
            ByteBuffer.allocate(CHUNK_BYTES),
            chunk -> new Command.StoreJarChunk("hash", 0, 1, chunk)));
    cluster.runForMillis(3_000);

    assertThat(log.getState().getChunks().stream())
        .hasSize(1)
        .noneMatch(chunk -> cluster.logs.get(2).storesChunk(chunk.chunkId()));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void replacedDiskThatIsTooSmallGivesUpReplicasAndBecomesReady(int nodeCount) {
    LogCluster cluster = new LogCluster(nodeCount, 1, RESERVED_BYTES);
    appendChunks(cluster, 40);
    SimulatedDisk small = new SimulatedDisk(cluster.random.split());
    setFreeBytes(small, 2 * RESERVED_BYTES);

    cluster.kill(2);
    cluster.disks.put(2, small);
    cluster.start(2);
    cluster.waitUntilReady();

    for (ChunkDescriptor chunk : cluster.getAnyLog().getState().getChunks().stream().toList()) {
      assertThat(cluster.logs.values())
          .filteredOn(log -> log.storesChunk(chunk.chunkId()))
          .hasSizeGreaterThanOrEqualTo(nodeCount - 1);
    }
  }

  @Test
  void replacedDiskThatIsFullIsReadyOnlyWhenTwoNodesStoreEachChunk() {
    LogCluster cluster = new LogCluster(3, 1, RESERVED_BYTES);
    ProducerBatch batch =
        new ProducerBatch(
            1, 0, ProducerKey.forKafka(7, 0, 0), 1, 0, ByteBuffer.allocate(2 * CHUNK_BYTES));
    cluster.await(cluster.logs.get(0).append(batch));
    ChunkDescriptor chunk = cluster.logs.get(0).getState().getChunks().stream().toList().getFirst();
    int replacedId = chunk.replicas().get(1);
    SimulatedDisk full = new SimulatedDisk(cluster.random.split());
    setFreeBytes(full, RESERVED_BYTES / 2);

    cluster.kill(replacedId);
    cluster.disks.put(replacedId, full);
    cluster.start(replacedId);
    cluster.waitUntilReady();

    assertThat(cluster.logs.values())
        .filteredOn(log -> log.storesChunk(chunk.chunkId()))
        .hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  void addedNodesAreReadyOnlyWhenTheyHoldTheirReplicas() {
    LogCluster cluster = new LogCluster(1, 1, RESERVED_BYTES);
    cluster.append(100);
    cluster.allowGrowth();
    for (int nodeId : List.of(1, 2)) {
      // A lack of space makes the copying slower than the joining, as gigabytes of results do.
      SimulatedDisk disk = new SimulatedDisk(cluster.random.split());
      setFreeBytes(disk, RESERVED_BYTES / 2);
      cluster.time.schedule(
          TimeUnit.SECONDS.toNanos(10), () -> setFreeBytes(disk, 100 * RESERVED_BYTES));
      cluster.disks.put(nodeId, disk);
      cluster.start(nodeId);
    }

    cluster.waitUntilReady();

    for (ReplicatedLog log : cluster.logs.values()) {
      assertThat(log.getState().getChunks().stream())
          .hasSize(100)
          .allMatch(chunk -> log.storesChunk(chunk.chunkId()));
    }
  }

  @Test
  void everyNodeReportsChunksThatNoReplicaCanReadUntilOneCan() {
    LogCluster cluster = createClusterWithUnreadableChunks(20);

    cluster.waitUntil(() -> hasUnavailableCount(cluster, 20));
    cluster.disks.values().forEach(disk -> disk.setUnreadablePaths(_ -> false));

    cluster.waitUntil(() -> hasUnavailableCount(cluster, 0));
    cluster.assertNothingLost();
  }

  @Test
  void droppingTheTableReleasesLostInputWhoseReplicasAreLive() {
    LogCluster cluster = createClusterWithUnreadableChunks(20);
    ReplicatedLog log = cluster.getAnyLog();

    assertThat(cluster.await(log.submit(new Command.UpdateCatalog(1, Catalog.EMPTY)))).isTrue();
    cluster.runForMillis(20_000);
    assertThat(log.getState().getChunks().stream()).hasSize(20);

    cluster.waitUntilReady();
    assertThat(log.findUnavailableData()).isEmpty();
  }

  @Test
  void nodesWithoutACopyOfALostChunkCanBeDrained() throws IOException {
    LogCluster cluster = createClusterWithDeletedChunks(20);
    ReplicatedLog log = cluster.logs.get(3);

    for (int nodeId : List.of(0, 1, 2)) {
      assertThat(cluster.await(log.submit(new Command.Drain(nodeId)))).isTrue();
      cluster.waitUntil(() -> log.getState().getNodes().isDrained(nodeId));
    }

    assertThat(log.getState().getChunks().stream())
        .hasSize(20)
        .allSatisfy(chunk -> assertThat(chunk.replicas()).containsExactly(3));
    assertThat(log.findUnavailableData().orElseThrow().chunkCount()).isEqualTo(20);
  }

  @Test
  void drainKeepsAChunkWhoseReadErrorPasses() {
    LogCluster cluster = createClusterWithUnreadableChunks(20);
    ReplicatedLog log = cluster.logs.get(3);
    assertThat(cluster.await(log.submit(new Command.Drain(0)))).isTrue();
    cluster.runForMillis(60_000);
    assertThat(log.getState().getNodes().isDrained(0)).isFalse();

    cluster.disks.get(0).setUnreadablePaths(_ -> false);
    cluster.runForMillis(60_000);

    cluster.waitUntil(() -> log.getState().getNodes().isDrained(0));
    assertThat(
            log.getState().getChunks().stream().filter(chunk -> log.storesChunk(chunk.chunkId())))
        .isNotEmpty();
  }

  @Test
  void drainOfAFailedNodeWaitsForItsLastCopy() throws IOException {
    LogCluster cluster = createClusterWithDeletedChunks(20);
    ReplicatedLog log = cluster.logs.get(3);
    cluster.kill(0);
    cluster.runForMillis(2_000);

    assertThat(cluster.await(log.submit(new Command.Drain(0)))).isTrue();
    cluster.runForMillis(60_000);

    assertThat(log.getState().getNodes().isDrained(0)).isFalse();
    cluster.disks.remove(0);
    cluster.start(0);
    cluster.waitUntil(() -> log.getState().getNodes().isDrained(0));
  }

  @Test
  void lostChunksDoNotStarveTheRepairOfOthers() {
    LogCluster cluster = createClusterWithUnreadableChunks(200);
    ReplicatedLog log = cluster.getAnyLog();
    cluster.append(1);
    cluster.runForMillis(1_000);
    ChunkDescriptor intact = log.getState().getChunks().stream().toList().getLast();
    int replacedId = intact.replicas().getFirst();

    cluster.kill(replacedId);
    cluster.disks.remove(replacedId);
    cluster.start(replacedId);

    cluster.waitUntil(() -> cluster.logs.get(replacedId).storesChunk(intact.chunkId()));
  }

  private static LogCluster createClusterWithUnreadableChunks(int chunkCount) {
    LogCluster cluster = new LogCluster(4, 1);
    cluster.append(chunkCount);
    cluster.cutAllPower();
    cluster.disks.forEach(
        (nodeId, disk) -> {
          List<String> paths = disk.listPaths();
          disk.setUnreadablePaths(path -> path.startsWith("chunks/") && paths.contains(path));
          cluster.start(nodeId);
        });
    cluster.waitUntil(() -> cluster.logs.values().stream().allMatch(ReplicatedLog::isServing));
    return cluster;
  }

  private static LogCluster createClusterWithDeletedChunks(int chunkCount) throws IOException {
    LogCluster cluster = new LogCluster(4, 1);
    cluster.append(chunkCount);
    cluster.cutAllPower();
    for (int nodeId : cluster.disks.keySet()) {
      Disk disk =
          cluster
              .disks
              .get(nodeId)
              .mount(
                  new SimulatedProcess("operator", cluster.time, new SplittableRandom(0)),
                  "chunks");
      for (String name : disk.listFiles()) {
        disk.delete(name);
      }
      cluster.start(nodeId);
    }
    cluster.waitUntil(() -> hasUnavailableCount(cluster, chunkCount));
    // The next failure must not meet a group that is still replacing a voter.
    cluster.waitUntil(
        () -> cluster.logs.values().stream().allMatch(ChunkRepairTest::lacksOnlyReplicas));
    return cluster;
  }

  private static boolean lacksOnlyReplicas(ReplicatedLog log) {
    return log.getUnreadyReason().map(reason -> reason.contains("missing replicas")).orElse(true);
  }

  private static boolean hasUnavailableCount(LogCluster cluster, int chunkCount) {
    return cluster.logs.values().stream()
        .map(log -> log.findUnavailableData().map(UnavailableData::chunkCount).orElse(0))
        .allMatch(count -> count == chunkCount);
  }

  private static void setFreeBytes(SimulatedDisk disk, long byteCount) {
    disk.setCapacityBytes(disk.getUsedBytes() + byteCount);
  }

  private static void appendChunks(LogCluster cluster, int chunkCount) {
    for (int index = 0; index < chunkCount; index++) {
      ReplicatedLog log = cluster.logs.get(index % cluster.logs.size());
      ProducerBatch batch =
          new ProducerBatch(
              1, 0, ProducerKey.forKafka(7, 0, index), 1, index, ByteBuffer.allocate(CHUNK_BYTES));
      assertThat(cluster.await(log.append(batch)).isAcknowledged()).isTrue();
    }
  }
}
