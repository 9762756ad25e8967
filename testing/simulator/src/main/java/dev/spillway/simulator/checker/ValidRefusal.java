package dev.spillway.simulator.checker;

import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.producer.AppendResult.Status;
import dev.spillway.simulator.workload.Batch;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that a refusal names its cause, a refused attempt is never counted, and a retry of a
 * committed batch is never refused.
 */
final class ValidRefusal implements Checker {
  private final Map<Integer, Integer> eventCountByAcknowledgedBatch = new HashMap<>();
  private long countedEventCount;

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    if (answer.isAcknowledged()) {
      eventCountByAcknowledgedBatch.put(batch.id(), batch.events().size());
    } else if (answer.status() == Status.REFUSED && isRetryOfCommitted) {
      throw new InvariantViolation(
          ValidRefusal.class, "a retry of committed %s got %s", batch, answer);
    } else if (answer.message().isBlank()) {
      throw new InvariantViolation(
          ValidRefusal.class, "%s got %s without a cause", batch, answer.status());
    }
  }

  @Override
  public void onEntryApplied(int nodeId, SequencerState state, boolean isServing) {
    countedEventCount = Math.max(countedEventCount, state.getEventCount());
  }

  /** The batches that producers abandoned after a refusal must be missing from the count. */
  @Override
  public void checkAtEnd() {
    long acknowledgedCount =
        eventCountByAcknowledgedBatch.values().stream().mapToLong(Integer::longValue).sum();
    if (countedEventCount != acknowledgedCount) {
      throw new InvariantViolation(
          ValidRefusal.class,
          "%d events were counted, but %d acknowledged",
          countedEventCount,
          acknowledgedCount);
    }
  }
}
