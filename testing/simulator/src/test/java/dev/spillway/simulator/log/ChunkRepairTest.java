package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.ProducerKey;
import dev.spillway.simulator.environment.SimulatedDisk;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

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
