package dev.spillway.simulator.log;

import static dev.spillway.simulator.log.ClusterIdentityTest.restartAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.Command;
import dev.spillway.simulator.environment.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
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
      value = "N301: a later list of members also protects against two old disks",
      withExceptions = AssertionError.class)
  void laterNodeWithoutAVoteDoesNotBlockARestartOfTwoRestoredNodes() {
    LogCluster cluster = restartCopyBesideLaterNodeWithoutAVote();

    cluster.waitUntil(() -> isAnyServing(cluster));
  }

  @Test
  void restoredNodesNameTheLaterNodeThatBlocksTheirRestart() {
    LogCluster cluster = restartCopyBesideLaterNodeWithoutAVote();
    cluster.runForMillis(5_000);

    assertThat(cluster.logs.get(0).getUnreadyReason().orElseThrow())
        .contains("node 3 lists the absent members [2]");
    cluster.kill(3);
    cluster.processes.values().forEach(process -> process.getHost().setSendDelayNanos(0));
    cluster.assertNothingLost();
  }

  private static LogCluster restartCopyBesideLaterNodeWithoutAVote() {
    LogCluster cluster = restoreCopy(2, 4, false);
    cluster.cutAllPower();
    cluster.start(3);
    cluster.runForMillis(2_000);
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      cluster.start(nodeId);
      // The two would resume after two rounds in which the reply of node 3 came last.
      cluster.processes.get(nodeId).getHost().setSendDelayNanos(TimeUnit.MILLISECONDS.toNanos(60));
    }
    return cluster;
  }

  @ParameterizedTest
  @CsvSource({"2, 3, 0", "2, 5, 1", "3, 5, 0", "3, 5, 3", "3, 7, 1", "4, 6, 0"})
  void laterNodesThatStartBeforeTheCopyDoNotUndoTheRestore(
      int copiedCount, int grownCount, int restartCount) {
    LogCluster cluster = restoreStoppedCopy(copiedCount, grownCount, restartCount);

    startLaterNodesFirst(cluster, grownCount, 2_000);

    assertThat(cluster.time.runUntil(() -> isAnyServing(cluster), TimeUnit.SECONDS.toNanos(30)))
        .as("a node serves")
        .isFalse();
    assertThat(cluster.logs.get(0).getUnreadyReason().orElseThrow())
        .contains("seem restored from a copy");
    IntStream.range(copiedCount, grownCount).forEach(cluster::kill);
    cluster.waitUntilReady();
    IntStream.range(copiedCount, grownCount).forEach(cluster::start);
    cluster.waitUntilReady();
    restartAll(cluster);
    assertEventCount(cluster, 0);
  }

  @Test
  void laterNodesThatStartWithTheCopyDoNotUndoTheRestore() {
    LogCluster cluster = restoreStoppedCopy(3, 5, 0);

    IntStream.range(0, 5).forEach(cluster::start);

    // The copy resumes at once if its nodes hear each other first.
    cluster.runForMillis(30_000);
    assertEventCount(cluster, 0);
    IntStream.range(3, 5).forEach(cluster::kill);
    cluster.waitUntilReady();
    assertEventCount(cluster, 0);
  }

  @Test
  void waitOutlastsTheStopOfRestoredNodes() {
    LogCluster cluster = restoreStoppedCopy(2, 5, 0);
    startLaterNodesFirst(cluster, 5, 2_000);
    cluster.runForMillis(15_000);

    cluster.kill(0);
    cluster.runForMillis(15_000);
    cluster.kill(1);
    cluster.runForMillis(5_000);
    cluster.start(0);
    cluster.runForMillis(5_000);
    cluster.start(1);
    cluster.runForMillis(15_000);

    assertThat(isAnyServing(cluster)).as("a node serves").isFalse();
    IntStream.range(2, 5).forEach(cluster::kill);
    cluster.waitUntilReady();
    assertEventCount(cluster, 0);
  }

  @Test
  void forcedRecoveryKeepsTheLaterHistoryBesideACopy() {
    LogCluster cluster = restoreStoppedCopy(2, 5, 0);
    startLaterNodesFirst(cluster, 5, 2_000);
    cluster.runForMillis(15_000);
    cluster.cutAllPower();

    cluster.start(4, true);
    IntStream.range(0, 4).forEach(cluster::start);

    cluster.assertNothingLost();
  }

  @Test
  void restoredNodesThatStartAfterAForcedRecoveryDoNotResumeTheCopy() {
    LogCluster cluster = restoreStoppedCopy(2, 5, 0);
    cluster.start(4, true);
    List.of(2, 3).forEach(cluster::start);
    cluster.waitUntil(() -> cluster.logs.get(4).isServing());
    for (int nodeId = 2; nodeId < 5; nodeId++) {
      cluster.processes.get(nodeId).getHost().setSendDelayNanos(TimeUnit.MILLISECONDS.toNanos(20));
    }

    List.of(0, 1).forEach(cluster::start);

    cluster.waitUntil(() -> cluster.logs.get(0).isServing());
    assertThat(cluster.logs.get(0).getState().getEventCount()).isEqualTo(5);
  }

  @Test
  void oneDiskFromBeforeTheGrowthCatchesUpWhileTheOtherEarlyNodeIsDown() {
    LogCluster cluster = restoreStoppedCopy(2, 5, 0);

    List.of(4, 3, 2, 0).forEach(cluster::start);

    cluster.waitUntil(() -> cluster.logs.get(0).isServing());
    assertThat(cluster.logs.get(0).getState().getEventCount()).isEqualTo(5);
  }

  @Test
  @ExpectedToFail(
      value = "N205: one restored disk is just an old one, which must catch up",
      withExceptions = AssertionError.class)
  void laterNodesThatMeetOneRestoredDiskDoNotUndoTheRestore() {
    LogCluster cluster = restoreStoppedCopy(2, 5, 0);

    startLaterNodesFirst(cluster, 5, 20_000);

    assertEventCount(cluster, 0);
  }

  private static boolean isAnyServing(LogCluster cluster) {
    return cluster.logs.values().stream().anyMatch(ReplicatedLog::isServing);
  }

  private static void assertEventCount(LogCluster cluster, long expectedCount) {
    assertThat(cluster.logs.values())
        .allSatisfy(log -> assertThat(log.getState().getEventCount()).isEqualTo(expectedCount));
  }

  private static void startLaterNodesFirst(LogCluster cluster, int nodeCount, long intervalMillis) {
    for (int nodeId = nodeCount - 1; nodeId >= 0; nodeId--) {
      cluster.start(nodeId);
      cluster.runForMillis(intervalMillis);
    }
  }

  /** The copy has no events, and the disks of the later nodes have five. */
  private static LogCluster restoreStoppedCopy(int copiedCount, int grownCount, int restartCount) {
    LogCluster cluster = new LogCluster(copiedCount, 5);
    Map<Integer, SimulatedDisk> copies = new TreeMap<>();
    cluster.disks.forEach((nodeId, disk) -> copies.put(nodeId, disk.copyDurableContent()));
    IntStream.range(copiedCount, grownCount).forEach(cluster::start);
    cluster.waitUntilReady();
    cluster.runForMillis(5_000);
    for (int nodeId = 0; nodeId < restartCount; nodeId++) {
      cluster.kill(nodeId);
      cluster.start(nodeId);
      cluster.waitUntilReady();
    }
    cluster.append(5);
    cluster.cutAllPower();
    cluster.disks.putAll(copies);
    cluster.hostDisks.clear();
    return cluster;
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
