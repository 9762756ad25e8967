package dev.spillway.engine;

import dev.spillway.codec.FormatException;
import dev.spillway.engine.aggregate.GroupTables;
import dev.spillway.engine.plan.TablePlan;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Checks a worker's partial in one pass, without hashing its keys. A partial that passes can be
 * combined, merged and finalized without an exception; its values may still be false.
 */
public final class PartialValidator {
  private final TablePlan plan;
  private final GroupTables emptyTables;

  public PartialValidator(TablePlan plan) {
    this.plan = plan;
    emptyTables = new GroupTables(plan.views());
  }

  /** Throws {@link FormatException} unless it is well-formed and covers {@code recordCount}. */
  public void validate(ByteBuffer partial, long recordCount) {
    long actualCount = Partials.readRecordCount(partial);
    if (actualCount != recordCount) {
      throw new FormatException("partial has " + actualCount + " records, expected " + recordCount);
    }
    List<Contribution> contributions = Partials.readContributions(partial);
    int viewCount = plan.views().size();
    if (contributions.size() != viewCount + 1) {
      throw new FormatException(
          "partial has " + contributions.size() + " outputs, expected " + (viewCount + 1));
    }
    for (int index = 0; index < viewCount; index++) {
      validateHeader(contributions.get(index), plan.views().get(index).id(), recordCount);
    }
    emptyTables.validateSections(contributions.stream().map(Contribution::state).toList());
    Contribution deadLetters = contributions.getLast();
    validateHeader(deadLetters, -plan.table().id(), recordCount * Math.max(1, viewCount));
    long rowCount = DeadLetterBlocks.validate(deadLetters.state());
    if (rowCount > deadLetters.deadLetterCount()) {
      throw new FormatException(
          "partial has %d rows for %d dead letters"
              .formatted(rowCount, deadLetters.deadLetterCount()));
    }
  }

  private static void validateHeader(
      Contribution contribution, int outputId, long maxDeadLetterCount) {
    if (contribution.outputId() != outputId) {
      throw new FormatException(
          "partial has output " + contribution.outputId() + ", expected " + outputId);
    }
    if (contribution.deadLetterCount() < 0 || contribution.deadLetterCount() > maxDeadLetterCount) {
      throw new FormatException(
          "output %d has %d dead letters, expected at most %d"
              .formatted(outputId, contribution.deadLetterCount(), maxDeadLetterCount));
    }
  }
}
