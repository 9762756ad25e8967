package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.simulator.environment.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forced recoveries that are needed, needless, repeated or left in a node's options. */
class ForcedRecoveryTest {
  private final LogCluster cluster = new LogCluster(3, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leftoverOptionRollsNothingBack(boolean areOthersDown) {
    cluster.cutAllPower();
    cluster.disks.keySet().retainAll(List.of(0));
    IntStream.range(0, 3).forEach(nodeId -> cluster.start(nodeId, nodeId == 0));
    cluster.waitUntilReady();
    cluster.kill(0);
    cluster.append(20);
    if (areOthersDown) {
      cluster.cutAllPower();
    }

    cluster.start(0, true);
    cluster.runForMillis(15_000);
    if (areOthersDown) {
      cluster.start(1);
      cluster.start(2);
    }

    cluster.append(1);
    cluster.assertNothingLost();
  }

  @Test
  void soleSurvivorRefusesInputUntilALostNodeIsReplaced() {
    cluster.cutAllPower();
    cluster.start(0, true);
    cluster.waitUntil(() -> cluster.getAnyLog().isServing());

    AppendResult result =
        cluster.await(
            cluster
                .getAnyLog()
                .append(
                    new ProducerBatch(1, 0, ProducerKey.ANONYMOUS, 1, 0, ByteBuffer.allocate(10))));

    assertThat(result.status()).isEqualTo(AppendResult.Status.REFUSED);
    assertThat(result.message()).contains("fewer nodes are running than input needs copies");
    cluster.loseDisks(1);
    cluster.start(1);
    cluster.append(1);
  }

  @Test
  void optionHasNoEffectOnAHealthyCluster() {
    cluster.kill(0);
    cluster.append(20);

    cluster.start(0, true);
    cluster.runForMillis(15_000);

    cluster.append(1);
    cluster.assertNothingLost();
  }

  @Test
  void onlyTheBestLogIsUsedIfSeveralSurvivorsHaveTheOption() {
    cluster.kill(0);
    cluster.append(20);
    cluster.cutAllPower();

    cluster.start(0, true);
    cluster.start(1, true);

    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -3_600_000})
  void survivorWithLaterCommitsJoinsOnlyWithTheOptionAndKeepsACopyOfItsLog(long skewMillis)
      throws IOException {
    long previousId = cluster.getAnyLog().getState().getClusterId();
    cluster.kill(0);
    cluster.append(20);
    cluster.cutAllPower();
    cluster.start(0, true);
    cluster.clocks.get(0).setSkewMillis(skewMillis);
    cluster.start(1);
    cluster.waitUntil(cluster.logs.get(0)::isServing);
    cluster.runForMillis(10_000);
    assertThat(cluster.logs.get(1).getUnreadyReason().orElse("")).contains("--force-recovery");

    cluster.kill(1);
    cluster.start(1, true);
    cluster.waitUntilReady();

    assertThat(cluster.logs.get(1).getState().getEventCount()).isZero();
    assertThat(cluster.logs.get(1).getState().getClusterId()).isNotEqualTo(previousId);
    assertThat(cluster.disks.get(1).mount(cluster.processes.get(1), "raft").listFiles())
        .anyMatch(name -> name.matches("abandoned-.*-raft-.*"));
  }

  @Test
  void survivorsWithoutAVoteBringTheirChunks() {
    LogCluster large = new LogCluster(8, 3);
    large.append(30);
    large.runForMillis(3_000);
    List<Integer> voterIds = large.getAnyLog().getVoterIds();
    large.cutAllPower();
    // Three voters have lost their logs, and no chunk has lost all its copies.
    List<Integer> lostIds = voterIds.subList(0, 2);
    lostIds.forEach(large::loseDisks);
    SimulatedDisk damaged = large.disks.get(voterIds.get(2));
    damaged.listPaths().stream()
        .filter(path -> path.matches("raft/(raft|snapshot)-.*"))
        .forEach(path -> damaged.flipBit(path, 30));

    IntStream.range(0, 8).forEach(nodeId -> large.start(nodeId, !lostIds.contains(nodeId)));

    large.assertNothingLost();
    ClusterIdentityTest.restartAll(large);
    large.assertNothingLost();
  }

  @Test
  void lateSurvivorJoinsARecoveredClusterThatIsWaitingForItsMembers() {
    cluster.append(10);
    cluster.runForMillis(2_000);
    cluster.cutAllPower();
    cluster.loseDisks(2);
    cluster.start(0, true);
    cluster.start(2);
    cluster.waitUntil(() -> cluster.logs.get(0).getVoterIds().size() == 2);
    cluster.runForMillis(1_000);
    cluster.cutAllPower();
    cluster.runForMillis(1_000);

    IntStream.range(0, 3).forEach(nodeId -> cluster.start(nodeId, nodeId == 1));

    cluster.assertNothingLost();
  }

  @Test
  void oldMajorityThatHearsTheRecoveredClusterDoesNotResume() {
    cluster.cutAllPower();
    cluster.start(0, true);
    cluster.waitUntil(cluster.logs.get(0)::isServing);
    LogCluster other = new LogCluster(cluster, 0);
    other.seeds.putAll(cluster.seeds);
    other.disks.putAll(cluster.disks);

    List.of(1, 2).forEach(other::start);
    cluster.runForMillis(20_000);

    ClusterIdentityTest.assertRefused(other, List.of("forced recovery"));
    assertThat(cluster.logs.get(0).isServing()).isTrue();
  }

  @Test
  void powerLossDuringTheRecoveryLosesNothing() {
    for (int delayMillis = 4_990; delayMillis < 5_400; delayMillis += 30) {
      LogCluster run = new LogCluster(3, delayMillis);
      run.append(10);
      run.runForMillis(2_000);
      run.cutAllPower();
      run.loseDisks(2);
      List.of(0, 1).forEach(nodeId -> run.start(nodeId, true));
      run.runForMillis(delayMillis);
      run.cutAllPower();

      IntStream.range(0, 3).forEach(nodeId -> run.start(nodeId, nodeId < 2));

      run.assertNothingLost();
    }
  }

  /** Returns node 0, which has forced a recovery during a partition that healed 5 s ago. */
  private ReplicatedLog recoverDuringPartition() {
    cluster.kill(0);
    for (int nodeId : List.of(1, 2)) {
      cluster.network.blockLink(0, nodeId);
      cluster.network.blockLink(nodeId, 0);
    }
    cluster.start(0, true);
    ReplicatedLog recovered = cluster.logs.remove(0);
    cluster.waitUntil(recovered::isServing);
    cluster.network.healPartitions();
    cluster.runForMillis(5_000);
    return recovered;
  }

  @Test
  void recoveryDuringAPartitionDoesNotDisturbTheOriginal() {
    var _ = recoverDuringPartition();
    cluster.append(20);

    cluster.cutAllPower();
    cluster.start(1);
    cluster.start(2);
    cluster.runForMillis(15_000);
    cluster.kill(0);
    cluster.disks.remove(0);
    cluster.start(0);

    cluster.assertNothingLost();
  }

  @Test
  void recoveredNodeServesOnlyWhileItHearsNoLeaderOfTheOriginal() {
    ReplicatedLog recovered = recoverDuringPartition();

    assertThat(recovered.isServing()).isFalse();
    assertThat(recovered.getUnreadyReason().orElse("")).contains("forced recovery");
    cluster.cutAllPower();
    cluster.waitUntil(recovered::isServing);
  }

  @Test
  void optionWorksAgainAfterAStartWithoutIt() {
    for (int round = 0; round < 2; round++) {
      cluster.append(5);
      cluster.runForMillis(100);
      cluster.cutAllPower();
      cluster.disks.keySet().retainAll(List.of(0));
      cluster.start(0);
      cluster.kill(0);

      IntStream.range(0, 3).forEach(nodeId -> cluster.start(nodeId, nodeId == 0));

      cluster.assertNothingLost();
    }
  }

  @Test
  void optionOfAnEarlierReleaseWorksAgainOnlyAfterAStartWithoutIt() throws IOException {
    cluster.cutAllPower();
    cluster.disks.keySet().retainAll(List.of(0));
    IntStream.range(0, 3).forEach(nodeId -> cluster.start(nodeId, nodeId == 0));
    cluster.waitUntilReady();
    cluster.append(5);
    cluster.runForMillis(2_000);
    cluster.cutAllPower();
    cluster.disks.keySet().retainAll(List.of(0));
    LegacyClusterFile.downgradeFile(cluster, 0);

    cluster.start(0, true);
    cluster.runForMillis(15_000);
    assertThat(cluster.logs.get(0).isServing()).isFalse();

    cluster.kill(0);
    cluster.start(0);
    cluster.kill(0);
    IntStream.range(0, 3).forEach(nodeId -> cluster.start(nodeId, nodeId == 0));
    cluster.assertNothingLost();
  }

  @Test
  void incarnationsAndEpochsOfLostCommitsAreNotUsedAgain() {
    LogCluster large = new LogCluster(5, 2);
    large.kill(0);
    large.runForMillis(1_000);
    large.kill(1);
    large.start(1);
    large.waitUntil(large.logs.get(1)::isServing);
    int lostIncarnation = large.logs.get(1).getIncarnation();
    int lostEpoch = large.logs.get(1).getState().getMembership().getEpoch();
    large.cutAllPower();

    large.start(0, true);
    ReplicatedLog recovered = large.logs.get(0);
    large.waitUntil(recovered::isServing);

    assertThat(recovered.getIncarnation()).isGreaterThan(lostIncarnation);
    assertThat(recovered.getState().getMembership().getEpoch()).isGreaterThan(lostEpoch);
  }
}
