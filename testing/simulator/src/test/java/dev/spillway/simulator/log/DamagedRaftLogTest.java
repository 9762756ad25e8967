package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.simulator.environment.SimulatedDisk;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node starts with a damaged Raft log. */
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

  @Test
  void onlyNodeDoesNotTakeADamagedEndForATornWriteAfterAPowerLoss() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      LogCluster cluster = new LogCluster(1, seed);
      cluster.append(20);
      cluster.cutAllPower();
      truncateLog(cluster, length -> length * 3 / 4);

      cluster.start(0);
      cluster.runForMillis(5_000);

      assertThat(cluster.getAnyLog().isServing()).as("seed %d", seed).isFalse();
    }
  }

  @Test
  void recoveryKeepsTheEntriesBeforeATruncationInsideTheCheckpoint() throws IOException {
    LogCluster cluster = new LogCluster(1, 1);
    cluster.append(30);
    cluster.kill(0);
    cluster.start(0);
    cluster.waitUntilReady();
    cluster.kill(0);
    truncateLog(cluster, length -> length / 2);

    assertThat(recoverEventCount(cluster)).isBetween(5L, 29L);
  }

  @Test
  void recoveryKeepsTheSnapshotOfALogThatIsTruncatedToNothing() throws IOException {
    LogCluster cluster = new LogCluster(1, 1);
    cluster.append(150);
    cluster.kill(0);
    truncateLog(cluster, _ -> 0);

    long eventCount = recoverEventCount(cluster);

    assertThat(eventCount).isBetween(64L, 150L);
    cluster.cutAllPower();
    cluster.start(0);
    cluster.waitUntilReady();
    cluster.allowGrowth();
    cluster.start(1);
    cluster.waitUntilReady();
    assertThat(cluster.logs.get(1).getState().getEventCount()).isEqualTo(eventCount);
  }

  private static long recoverEventCount(LogCluster cluster) {
    cluster.start(0, true);
    cluster.waitUntilReady();
    return cluster.getAnyLog().getState().getEventCount();
  }

  /** {@code newLength} is given the log's length without the preallocated zeros. */
  private static void truncateLog(LogCluster cluster, IntUnaryOperator newLength)
      throws IOException {
    SimulatedProcess editor = new SimulatedProcess("editor", cluster.time, cluster.random.split());
    Disk disk = cluster.disks.get(0).mount(editor, "raft");
    String name =
        disk.listFiles().stream().filter(file -> file.startsWith("raft-")).toList().getLast();
    DiskFile file = disk.open(name);
    ByteBuffer content = file.read(0, (int) file.getSize());
    int length = content.limit();
    while (content.get(length - 1) == 0) {
      length--;
    }
    disk.delete(name);
    disk.open(name).write(0, content.limit(newLength.applyAsInt(length)));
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
