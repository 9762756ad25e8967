package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.simulator.environment.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first holders of a large chunk fail together, immediately after its commit. */
class SimultaneousLossTest {
  private static final int CHUNK_BYTES = 100_000;

  @ParameterizedTest
  @CsvSource({"3, 1", "4, 1", "5, 2", "6, 2", "8, 2"})
  void acknowledgedInputSurvivesLostNodes(int nodeCount, int lostCount) {
    LogCluster cluster = new LogCluster(nodeCount, nodeCount);
    appendLargeBatch(cluster, 0, 0);
    List<ChunkDescriptor> chunks = cluster.getAnyLog().getState().getChunks().stream().toList();

    IntStream.range(0, lostCount).forEach(cluster::cutPower);

    assertReadable(cluster, nodeCount - 1, chunks);
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "4, 1", "5, 2", "6, 2", "8, 2"})
  void committedResultChunkIsReadableDuringAPartition(int nodeCount, int isolatedCount) {
    LogCluster cluster = new LogCluster(nodeCount, nodeCount);
    ReplicatedLog origin = cluster.getAnyLog();
    cluster.await(
        origin.commitChunk(
            ByteBuffer.allocate(CHUNK_BYTES),
            chunk -> new Command.StoreJarChunk("hash", 0, 1, chunk)));
    List<ChunkDescriptor> chunks = origin.getState().getChunks().stream().toList();

    for (int isolatedId = 0; isolatedId < isolatedCount; isolatedId++) {
      for (int otherId = isolatedCount; otherId < nodeCount; otherId++) {
        cluster.network.blockLink(isolatedId, otherId);
        cluster.network.blockLink(otherId, isolatedId);
      }
    }

    assertReadable(cluster, nodeCount - 1, chunks);
  }

  @Test
  void largeChunkOnFourNodesGetsItsThirdCopyOnlyWhenItLivesLong() {
    LogCluster cluster = new LogCluster(4, 1);
    appendLargeBatch(cluster, 0, 0);
    long commitMillis = cluster.getAnyLog().getState().getTimeMillis();
    ChunkDescriptor chunk = cluster.getAnyLog().getState().getChunks().stream().toList().getFirst();
    ReplicatedLog third = cluster.logs.get(chunk.replicas().get(2));
    cluster.runForMillis(100);
    assertThat(third.storesChunk(chunk.chunkId())).isFalse();

    cluster.waitUntil(() -> third.getReplicatedUntilMillis() > commitMillis);

    assertThat(third.storesChunk(chunk.chunkId())).isTrue();
    assertThat(third.getClusterTimeMillis() - commitMillis).isLessThan(4_000);
  }

  @Test
  void thirdCopiesOfManyLargeChunksAreReadableAfterThreeSeconds() {
    LogCluster cluster = new LogCluster(4, 1);
    int originId = (cluster.getAnyLog().getLeaderId() + 1) % 4;
    for (int producerId = 0; producerId < 50; producerId++) {
      appendLargeBatch(cluster, originId, producerId);
    }
    cluster.runForMillis(20);
    ChunkDescriptor chunk =
        cluster.logs.get(originId).getState().getChunks().stream().toList().getLast();
    SimulatedDisk thirdDisk = cluster.disks.get(chunk.replicas().getLast());
    long appendedBytes = 50L * CHUNK_BYTES;
    assertThat(thirdDisk.getUsedBytes()).isLessThan(appendedBytes / 2);

    cluster.runForMillis(3_000);
    ReplicatedLog reader = cluster.logs.get((originId + 3) % 4);
    cluster.network.blockLink(chunk.replicas().get(0), reader.getNodeId());
    cluster.network.blockLink(chunk.replicas().get(1), reader.getNodeId());

    assertThat(thirdDisk.getUsedBytes()).isGreaterThan(appendedBytes);
    assertThat(cluster.await(reader.readChunk(chunk.chunkId())).remaining()).isEqualTo(CHUNK_BYTES);
  }

  private static void assertReadable(
      LogCluster cluster, int survivorId, List<ChunkDescriptor> chunks) {
    // The acknowledgement also shows that the survivor has applied all earlier entries.
    appendLargeBatch(cluster, survivorId, 1);
    assertThat(chunks).hasSize(1);
    ByteBuffer content =
        cluster.await(cluster.logs.get(survivorId).readChunk(chunks.getFirst().chunkId()));
    assertThat(content.remaining()).isEqualTo(CHUNK_BYTES);
  }

  private static void appendLargeBatch(LogCluster cluster, int nodeId, int producerId) {
    ProducerBatch batch =
        new ProducerBatch(
            1, 0, ProducerKey.forKafka(producerId, 0, 0), 1, 0, ByteBuffer.allocate(CHUNK_BYTES));
    assertThat(cluster.await(cluster.logs.get(nodeId).append(batch)).isAcknowledged()).isTrue();
  }
}
