package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.Admission;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.producer.AppendResult.Status;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A producer's later batches reach a partition's new leader before an earlier one commits. */
class PartitionMoveTest {
  private static final int OLD_LEADER_ID = 1;
  private static final int NEW_LEADER_ID = 2;

  private final LogCluster cluster = new LogCluster(3, 1);

  @Test
  void commitsOvertakingBatchesInOrderWithoutARetryByTheProducer() {
    List<CompletableFuture<AppendResult>> results = new ArrayList<>();
    for (int sequence = 1; sequence < 100; sequence++) {
      results.add(appendBatch(NEW_LEADER_ID, sequence));
      if (sequence == 3) {
        results.addFirst(appendBatch(OLD_LEADER_ID, 0));
      }
      cluster.runForMillis(10);
    }

    for (int sequence = 0; sequence < results.size(); sequence++) {
      AppendResult result = cluster.await(results.get(sequence));
      assertThat(result.status()).isEqualTo(Status.COMMITTED);
      assertThat(result.baseOffset()).isEqualTo(sequence);
    }
    assertThat(cluster.logs.get(NEW_LEADER_ID).getQueuedRecordCount())
        .as("records that the new leader replicated, with repetitions")
        .isBetween(100L, 103L);
  }

  @Test
  void retryOfAStoredBatchIsAcknowledgedWithoutStoringItAgain() {
    AppendResult first = cluster.await(appendBatch(OLD_LEADER_ID, 0));
    cluster.runForMillis(10);

    assertThat(cluster.await(appendBatch(NEW_LEADER_ID, 0)))
        .isEqualTo(new AppendResult(Status.DUPLICATE, 0, first.arrivalMillis(), ""));
    assertThat(cluster.logs.get(NEW_LEADER_ID).getQueuedRecordCount()).isZero();
  }

  @Test
  void reportsTheGapIfThePredecessorNeverArrives() {
    var first = appendBatch(NEW_LEADER_ID, 1);
    cluster.runForMillis(800);
    var second = appendBatch(NEW_LEADER_ID, 2);
    assertThat(first).isNotDone();

    cluster.runForMillis(200);

    assertStatus(first, Status.SEQUENCE_GAP);
    assertThat(second).isNotDone();
    cluster.runForMillis(800);
    assertStatus(second, Status.SEQUENCE_GAP);
    cluster.append(3);
    cluster.assertNothingLost();
  }

  @Test
  void doesNotHoldABatchWhosePredecessorWasRefused() {
    cluster
        .logs
        .get(NEW_LEADER_ID)
        .setAdmission(
            (_, _) ->
                new Admission.Decision.Rejected(
                    AppendResult.reject(AppendResult.Status.REFUSED, "overloaded")));
    assertThat(cluster.await(appendBatch(NEW_LEADER_ID, 0)).status()).isEqualTo(Status.REFUSED);
    cluster.logs.get(NEW_LEADER_ID).setAdmission((_, _) -> Admission.Decision.ADMITTED);

    var result = appendBatch(NEW_LEADER_ID, 1);
    cluster.runForMillis(100);

    assertStatus(result, Status.SEQUENCE_GAP);
  }

  @Test
  void reportsTheGapAtOnceWhenTheOldLeaderIsFenced() {
    var result = appendBatch(NEW_LEADER_ID, 1);
    cluster.runForMillis(100);
    assertThat(result).isNotDone();

    cluster.kill(OLD_LEADER_ID);
    cluster.runForMillis(200);

    assertStatus(result, Status.SEQUENCE_GAP);
  }

  @Test
  void batchInFlightOnASilentNodeCommitsOnceAndInOrder() {
    var stalled = appendBatch(OLD_LEADER_ID, 0);
    cluster.processes.get(OLD_LEADER_ID).pause();
    var overtaking = appendBatch(NEW_LEADER_ID, 1);
    cluster.runForMillis(450);
    assertStatus(overtaking, Status.SEQUENCE_GAP);
    AppendResult retry = cluster.await(appendBatch(NEW_LEADER_ID, 0));
    assertThat(cluster.await(appendBatch(NEW_LEADER_ID, 1)).baseOffset()).isOne();

    cluster.processes.get(OLD_LEADER_ID).resume();

    AppendResult late = cluster.await(stalled);
    assertThat(late.isAcknowledged()).isTrue();
    assertThat(late.baseOffset()).isEqualTo(retry.baseOffset()).isZero();
    assertThat(cluster.logs.get(OLD_LEADER_ID).getState().getEventCount()).isEqualTo(2);
  }

  @Test
  void answersAHeldBatchAfterItsNodeIsFenced() {
    var result = appendBatch(NEW_LEADER_ID, 1);
    cluster.runForMillis(100);

    int incarnation = cluster.logs.get(NEW_LEADER_ID).getIncarnation();
    cluster.await(cluster.logs.get(OLD_LEADER_ID).submit(new Command.Fence(incarnation)));
    cluster.runForMillis(200);

    assertThat(result).isCompletedWithValueMatching(answer -> !answer.isAcknowledged());
  }

  private CompletableFuture<AppendResult> appendBatch(int nodeId, int sequence) {
    ProducerKey key = ProducerKey.forKafka(7, 0, sequence);
    return cluster
        .logs
        .get(nodeId)
        .append(new ProducerBatch(1, 0, key, 1, sequence, ByteBuffer.allocate(300)));
  }

  private static void assertStatus(CompletableFuture<AppendResult> result, Status expected) {
    assertThat(result).isCompletedWithValueMatching(outcome -> outcome.status() == expected);
  }
}
