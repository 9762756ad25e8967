package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ReplicatedLog;
import java.io.IOException;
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
  void survivorWithLaterCommitsJoinsAndKeepsACopyOfItsLog(long skewMillis) throws IOException {
    cluster.kill(0);
    cluster.append(20);
    cluster.cutAllPower();

    cluster.start(0, true);
    cluster.clocks.get(0).setSkewMillis(skewMillis);
    cluster.start(1);
    cluster.waitUntilReady();

    assertThat(cluster.logs.get(1).getState().getEventCount()).isZero();
    assertThat(cluster.disks.get(1).mount(cluster.processes.get(1), "raft").listFiles())
        .anyMatch(name -> name.matches("abandoned-.*-raft-.*"));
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
