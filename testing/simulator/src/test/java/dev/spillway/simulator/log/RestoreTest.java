package dev.spillway.simulator.log;

import static dev.spillway.simulator.log.ClusterIdentityTest.restartAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.Command;
import dev.spillway.simulator.environment.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A copy is restored, and the nodes that were added after it keep their disks. */
class RestoreTest {
  @ParameterizedTest
  @CsvSource({"2, 3, false", "3, 5, false", "3, 5, true", "5, 7, true"})
  void laterNodesJoinTheRunningCopy(int copiedCount, int grownCount, boolean isRolling) {
    LogCluster cluster = restoreCopy(copiedCount, grownCount, isRolling);

    IntStream.range(copiedCount, grownCount).forEach(cluster::start);

    cluster.waitUntilReady();
    cluster.append(5);
    restartAll(cluster);
    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @CsvSource({"2, 3, false", "3, 5, false", "3, 5, true", "4, 6, false"})
  void laterNodesFirstStartAtARestartOfTheCopy(int copiedCount, int grownCount, boolean isRolling) {
    LogCluster cluster = restoreCopy(copiedCount, grownCount, isRolling);
    cluster.cutAllPower();

    for (int nodeId = grownCount - 1; nodeId >= 0; nodeId--) {
      cluster.start(nodeId);
      cluster.runForMillis(1_000);
    }

    cluster.assertNothingLost();
  }

  @Test
  void laterNodeWithoutAVoteForgetsTheAbandonedMembers() {
    LogCluster cluster = restoreCopy(3, 4, false);
    cluster.start(3);
    cluster.waitUntilReady();
    for (int nodeId : List.of(2, 1)) {
      // A live node would stay for its input, which no dataflow consumes here.
      cluster.kill(nodeId);
      cluster.runForMillis(1_000);
      assertThat(cluster.await(cluster.logs.get(0).submit(new Command.Drain(nodeId)))).isTrue();
      cluster.waitUntil(() -> cluster.logs.get(0).getState().getNodes().isDrained(nodeId));
    }

    restartAll(cluster);

    cluster.assertNothingLost();
  }

  @Test
  @ExpectedToFail(
      value = "N205: before a copy has served, its disks are just old ones",
      withExceptions = AssertionError.class)
  void laterNodesThatStartWithTheCopyDoNotUndoTheRestore() {
    LogCluster cluster = new LogCluster(3, 5);
    Map<Integer, SimulatedDisk> copies = new TreeMap<>();
    cluster.disks.forEach((nodeId, disk) -> copies.put(nodeId, disk.copyDurableContent()));
    IntStream.range(3, 5).forEach(cluster::start);
    cluster.waitUntilReady();
    cluster.runForMillis(5_000);
    cluster.append(5);
    cluster.cutAllPower();
    cluster.disks.putAll(copies);

    IntStream.range(0, 5).forEach(cluster::start);

    cluster.waitUntilReady();
    assertThat(cluster.getAnyLog().getState().getEventCount()).as("events of the copy").isZero();
  }

  /** Returns the running copy, which has acknowledged batches. Its term is the lower one. */
  private static LogCluster restoreCopy(int copiedCount, int grownCount, boolean isRolling) {
    LogCluster cluster = new LogCluster(copiedCount, grownCount);
    Map<Integer, SimulatedDisk> copies = new TreeMap<>();
    cluster.disks.forEach((nodeId, disk) -> copies.put(nodeId, disk.copyDurableContent()));
    for (int round = 0; round < 8; round++) {
      restartAll(cluster);
    }
    for (int nodeId = 0; isRolling && nodeId < copiedCount; nodeId++) {
      cluster.kill(nodeId);
      cluster.start(nodeId);
      cluster.waitUntilReady();
    }
    IntStream.range(copiedCount, grownCount).forEach(cluster::start);
    cluster.waitUntilReady();
    if (isRolling) {
      // An added node replaces this voter, if there are already five.
      cluster.kill(0);
      cluster.runForMillis(5_000);
    }
    cluster.cutAllPower();
    cluster.runForMillis(1_000);

    cluster.disks.putAll(copies);
    copies.keySet().forEach(cluster::start);
    cluster.waitUntilReady();
    cluster.append(10);
    return cluster;
  }
}
