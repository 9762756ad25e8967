package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.Command;
import dev.spillway.simulator.environment.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No change of the voters costs the live majority, or the ability to resume after a restart. */
class VoterChangeTest {
  @ParameterizedTest
  @CsvSource({"3, 1, 0", "3, 1, 1", "4, 1, 1", "5, 1, 1", "5, 2, 0", "5, 2, 1", "6, 2, 2"})
  void servesWhileALiveNodeDrainsBesideDeadOnes(int nodeCount, int deadCount, int drainedId) {
    LogCluster cluster = new LogCluster(nodeCount, 1);
    cluster.append(5);
    IntStream.range(nodeCount - deadCount, nodeCount).forEach(cluster::kill);
    cluster.runForMillis(15_000);
    assertThat(cluster.await(cluster.getAnyLog().submit(new Command.Drain(drainedId)))).isTrue();
    cluster.runForMillis(15_000);
    ReplicatedLog remaining = cluster.logs.get(drainedId == 0 ? 1 : 0);
    assertThat(remaining.isServing()).isTrue();
    cluster.append(5);

    IntStream.range(nodeCount - deadCount, nodeCount).forEach(cluster::start);
    cluster.waitUntil(() -> !remaining.getVoterIds().contains(drainedId));
    cluster.waitUntil(() -> cluster.logs.get(drainedId).getRemoval().isDone());
    cluster.kill(drainedId);
    cluster.append(5);
    cluster.assertNothingLost();
  }

  @Test
  void fourOfFiveNodesResumeAfterTheirDisksWereFull() {
    LogCluster cluster = new LogCluster(5, 2);
    cluster.append(5);
    cluster.kill(4);
    for (int nodeId = 3; nodeId >= 0; nodeId--) {
      fillDisk(cluster, nodeId);
      cluster.runForMillis(2_000);
    }
    cluster.runForMillis(3_000);
    cluster
        .disks
        .values()
        .forEach(disk -> disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
    cluster.waitUntilReady();
    cluster.append(5);
    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void fourOfFiveNodesResumeAtEachStepOfARestartedNodesReturn(int changeCount) {
    // Frequent entries make the feed show every configuration.
    LogCluster cluster = new ProposingCluster(5, 3, false).cluster;
    cluster.append(5);
    cluster.kill(4);
    cluster.runForMillis(15_000);
    cluster.kill(3);
    cluster.start(3);
    List<Predicate<List<Integer>>> steps =
        List.of(ids -> ids.size() == 4, ids -> !ids.contains(3), ids -> ids.contains(3));
    for (Predicate<List<Integer>> step : steps.subList(0, changeCount)) {
      cluster.waitUntil(() -> step.test(cluster.getAnyLog().getVoterIds()));
    }
    cluster.cutAllPower();
    IntStream.range(0, 4).forEach(cluster::start);
    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void anyFourOfFiveNodesResumeAfterARestartBesideADeadNode(int missingId) {
    LogCluster cluster = new LogCluster(5, 4);
    cluster.kill(4);
    cluster.runForMillis(15_000);
    cluster.kill(3);
    cluster.start(3);
    cluster.waitUntilReady();
    cluster.append(5);
    cluster.cutAllPower();
    IntStream.range(0, 5).filter(nodeId -> nodeId != missingId).forEach(cluster::start);
    cluster.assertNothingLost();
  }

  @Test
  void anyFourOfFiveNodesResumeWhileARestartedNodeHasNoVote() {
    LogCluster cluster = new LogCluster(5, 4);
    cluster.append(5);
    cluster.kill(3);
    cluster.start(3);
    cluster.waitUntil(() -> !cluster.getAnyLog().getVoterIds().contains(3));
    cluster.cutAllPower();
    IntStream.range(0, 4).forEach(cluster::start);
    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void anyFourOfFiveNodesResumeAtAnyTimeAfterARestartEvenWithAnOldDisk(int missingId) {
    for (int delayMillis = 0; delayMillis < 300; delayMillis += 15) {
      LogCluster cluster = new LogCluster(5, delayMillis);
      cluster.append(5);
      int oldId = (missingId + 1 + cluster.random.nextInt(4)) % 5;
      SimulatedDisk oldDisk = cluster.disks.get(oldId).copyDurableContent();
      if (delayMillis % 2 == 1) {
        cluster.kill(4);
        cluster.runForMillis(4_000);
      }
      cluster.append(5);
      cluster.kill(3);
      cluster.start(3);
      cluster.runForMillis(delayMillis);
      cluster.cutAllPower();
      cluster.disks.put(oldId, oldDisk);

      IntStream.range(0, 5).filter(nodeId -> nodeId != missingId).forEach(cluster::start);
      if (delayMillis % 2 == 1 && missingId != 4 && oldId != 4) {
        // With node 4 behind too, a second old disk could hide commits. See journal/old-disks.md.
        cluster.runForMillis(10_000);
        if (cluster.logs.values().stream().noneMatch(ReplicatedLog::isServing)) {
          assertThat(cluster.getAnyLog().getUnreadyReason().orElseThrow())
              .contains("nodes [%d] may have commits that they all lack".formatted(missingId));
          cluster.start(missingId);
        }
      }

      cluster.assertNothingLost();
    }
  }

  @Test
  void nodeIsNotReadyWhileItsRaftHasStopped() {
    LogCluster cluster = new LogCluster(3, 7);
    fillDisk(cluster, 2);
    cluster.runForMillis(5_000);

    assertThat(cluster.logs.get(2).getUnreadyReason().orElse("")).contains("Raft log");
    cluster.disks.get(2).setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    cluster.waitUntilReady();
    cluster.kill(1);
    cluster.append(5);
  }

  @Test
  void nodeIsNotReadyWhileItsRaftIsBlocked() {
    LogCluster cluster = new LogCluster(3, 8);
    cluster.consensusLoops.get(2).stall(TimeUnit.SECONDS.toNanos(20));
    cluster.runForMillis(15_000);

    assertThat(cluster.logs.get(2).getUnreadyReason().orElse("")).contains("blocked");
    cluster.waitUntilReady();
  }

  @Test
  void restartedNodeBecomesReadyBesideAFullDisk() {
    LogCluster cluster = new LogCluster(5, 5);
    fillDisk(cluster, 4);
    cluster.runForMillis(5_000);
    cluster.kill(1);
    cluster.start(1);
    cluster.waitUntil(() -> cluster.logs.get(1).getUnreadyReason().isEmpty());
    cluster.kill(2);
    cluster.append(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void replacesAVoterWhoseDiskIsFull(int nodeCount) {
    LogCluster cluster = new LogCluster(nodeCount, 6);
    List<Integer> voterIds = cluster.getAnyLog().getVoterIds();
    fillDisk(cluster, voterIds.getLast());
    cluster.runForMillis(15_000);
    assertThat(cluster.getAnyLog().getVoterIds())
        .hasSameSizeAs(voterIds)
        .doesNotContain(voterIds.getLast());
  }

  /** Also uses up the space that the Raft file has preallocated. */
  private static void fillDisk(LogCluster cluster, int nodeId) {
    cluster.disks.get(nodeId).setCapacityBytes(0);
    var _ = cluster.getAnyLog().submit(new Command.PutValues(Map.of("k", "v".repeat(300_000))));
  }
}
