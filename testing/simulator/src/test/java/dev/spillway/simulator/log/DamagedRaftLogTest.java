package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.simulator.environment.SimulatedDisk;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node starts with a flipped bit in the middle of its Raft log. */
class DamagedRaftLogTest {
  @Test
  void onlyNodeDoesNotServeAShorterHistory() {
    LogCluster cluster = createDamagedCluster(1);
    long usedBytes = cluster.disks.get(0).getUsedBytes();

    cluster.start(0);
    cluster.runForMillis(10_000);

    assertThat(cluster.getAnyLog().isServing()).isFalse();
    assertThat(cluster.disks.get(0).getUsedBytes()).isEqualTo(usedBytes);
  }

  @Test
  void onlyNodeCanBeForcedToContinueFromTheIntactPrefix() {
    LogCluster cluster = createDamagedCluster(1);

    cluster.start(0, true);
    cluster.waitUntilReady();

    assertThat(cluster.getAnyLog().getState().getCatalogVersion()).isOne();
  }

  @Test
  void otherVotersReplaceTheLog() {
    LogCluster cluster = createDamagedCluster(3);

    IntStream.range(0, 3).forEach(cluster::start);

    cluster.append(1);
    cluster.assertNothingLost();
  }

  private static LogCluster createDamagedCluster(int nodeCount) {
    LogCluster cluster = new LogCluster(nodeCount, 1);
    cluster.append(20);
    IntStream.range(0, nodeCount).forEach(cluster::kill);
    SimulatedDisk disk = cluster.disks.get(0);
    disk.listPaths().stream()
        .filter(path -> path.startsWith("raft/raft-"))
        .forEach(path -> disk.flipBit(path, 1_000));
    return cluster;
  }
}
