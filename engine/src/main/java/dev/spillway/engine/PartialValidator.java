package dev.spillway.engine;

import dev.spillway.codec.FormatException;
import dev.spillway.engine.aggregate.GroupTables;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.plan.OutputId;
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
    emptyTables = new GroupTables(plan);
  }

  /** Throws {@link FormatException} unless it is well-formed and covers {@code recordCount}. */
  public void validate(ByteBuffer partial, long recordCount) {
    long actualCount = Partials.readRecordCount(partial);
    if (actualCount != recordCount) {
      throw new FormatException("partial has " + actualCount + " records, expected " + recordCount);
    }
    List<EncodedState> sections = Partials.readSections(partial);
    Partials.checkOutputIds(plan, sections);
    emptyTables.validateSections(sections.stream().map(EncodedState::state).toList());
    for (int index = 0; index < plan.views().size(); index++) {
      if (plan.views().get(index).isRowStream()) {
        var _ = RowBlocks.validate(sections.get(index).state());
      }
    }
    sections.forEach(section -> validateDeadLetters(section, recordCount));
    sections.forEach(
        section -> section.eventTimes().steps().forEach(step -> validateStep(step, recordCount)));
  }

  private static void validateStep(EventTimes.StepCount step, long recordCount) {
    if (step.startMillis() < 0
        || step.deadLetterCount() < 0
        || step.deadLetterCount() > step.recordCount()
        || step.recordCount() > recordCount) {
      throw new FormatException("a partial of %d records has %s".formatted(recordCount, step));
    }
  }

  private static void validateDeadLetters(EncodedState section, long recordCount) {
    if (section.deadLetterCount() < 0 || section.deadLetterCount() > recordCount) {
      throw new FormatException(
          "output %d has %d dead letters, expected at most %d"
              .formatted(section.outputId(), section.deadLetterCount(), recordCount));
    }
    long rowCount =
        OutputId.isDeadLetters(section.outputId()) ? RowBlocks.validate(section.state()) : 0;
    if (rowCount > section.deadLetterCount()) {
      throw new FormatException(
          "partial has %d rows for %d dead letters".formatted(rowCount, section.deadLetterCount()));
    }
  }
}
