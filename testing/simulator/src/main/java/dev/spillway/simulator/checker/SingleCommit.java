package dev.spillway.simulator.checker;

import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.producer.AppendResult.Status;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.workload.Batch;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks that a batch commits once, every acknowledgement gives the same offset and time, and the
 * batches of a partition fill its offsets with no gap or overlap. The partitions of a keyed table
 * count as one.
 */
final class SingleCommit implements Checker {
  private final Map<Integer, AppendResult> firstAnswers = new HashMap<>();
  private final Set<Integer> committedIds = new HashSet<>();
  private final Map<Partition, TreeMap<Long, Batch>> batchesByPartition = new LinkedHashMap<>();

  private final Schema schema;

  private record Partition(int tableId, int index) {}

  SingleCommit(Schema schema) {
    this.schema = schema;
  }

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    switch (answer.status()) {
      case COMMITTED, DUPLICATE -> checkAcknowledgement(batch, answer);
      case REFUSED, SEQUENCE_GAP, OUT_OF_ORDER, UNAVAILABLE -> {}
      default -> {
        // Only an attempt that was delayed past many later batches can be too old to compare.
        if (answer.status() != Status.PAST_SEQUENCE || !firstAnswers.containsKey(batch.id())) {
          throw new InvariantViolation(
              SingleCommit.class, "%s of a correct producer got %s", batch, answer);
        }
      }
    }
  }

  @Override
  public void checkAtEnd() {
    for (TreeMap<Long, Batch> batches : batchesByPartition.values()) {
      long expectedOffset = 0;
      for (Map.Entry<Long, Batch> entry : batches.entrySet()) {
        if (entry.getKey() != expectedOffset) {
          throw new InvariantViolation(
              SingleCommit.class,
              "%s has offset %d, expected %d",
              entry.getValue(),
              entry.getKey(),
              expectedOffset);
        }
        expectedOffset += entry.getValue().events().size();
      }
    }
  }

  private void checkAcknowledgement(Batch batch, AppendResult answer) {
    if (answer.status() == Status.COMMITTED && !committedIds.add(batch.id())) {
      throw new InvariantViolation(SingleCommit.class, "%s committed twice", batch);
    }
    AppendResult first = firstAnswers.computeIfAbsent(batch.id(), _ -> answer);
    if (first.baseOffset() != answer.baseOffset()
        || first.arrivalMillis() != answer.arrivalMillis()) {
      throw new InvariantViolation(
          SingleCommit.class, "%s got %s and then %s", batch, first, answer);
    }
    Batch holder =
        batchesByPartition
            .computeIfAbsent(
                new Partition(
                    batch.getTableId(),
                    schema.isKeyed(batch.getTableId()) ? 0 : batch.request().partition()),
                _ -> new TreeMap<>())
            .computeIfAbsent(answer.baseOffset(), _ -> batch);
    if (holder.id() != batch.id()) {
      throw new InvariantViolation(
          SingleCommit.class, "%s and %s both got offset %d", holder, batch, answer.baseOffset());
    }
  }
}
