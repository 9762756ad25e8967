package dev.spillway.engine;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.expression.Evaluator;
import dev.spillway.engine.expression.ExpressionCompiler;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.StepAssignment;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.vector.RowFailures;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.time.Instant;
import java.util.List;

/**
 * Decides for one {@link Collector} which records are in an open step, and counts them by step. The
 * decision depends only on the record, its arrival time and the watermark of its slice, so every
 * executor makes the same one. All ranges of a task are in one slice.
 */
final class StepAssigner {
  private final StepAssignment assignment;
  private final Window window;
  private final long maxLeadMillis;
  private final Evaluator time;
  private final Selection acceptedRows;

  /** The rows of the current vector that are dead letters of this collector. */
  private final RowFailures rejections;

  private EventTimes.Builder times = new EventTimes.Builder();
  private long watermarkMillis;

  /** The start of the first step that the watermark has not closed. */
  private long openMillis;

  /** The records of the task that count in their own step, or belong to another collector. */
  private long assignedCount;

  private long lateCount;
  private int batchIndex;
  private long batchGreatestMillis;

  StepAssigner(
      TableDefinition table, ViewDefinition collector, ExpressionCompiler compiler, int capacity) {
    assignment = Collector.getAssignment(collector);
    window = assignment.window();
    maxLeadMillis = table.getMaxLeadMillis();
    time = compiler.compile(assignment.getTime());
    acceptedRows = new Selection(capacity);
    rejections = new RowFailures(capacity);
  }

  void startTask(long sliceWatermarkMillis) {
    times = new EventTimes.Builder();
    watermarkMillis = sliceWatermarkMillis;
    openMillis = Math.max(assignment.startMillis(), window.getStepStart(watermarkMillis));
    assignedCount = 0;
    lateCount = 0;
    batchIndex = -1;
    batchGreatestMillis = -1;
  }

  /** Returns whether the records without a usable event time are this collector's dead letters. */
  boolean ownsInvalidRecords() {
    return assignment.contains(watermarkMillis);
  }

  /** Returns those of {@code rows} that are in an open step of this collector. */
  Selection selectRows(Selection rows, List<BatchRange> ranges, int[] rangeIndexByRow) {
    ValueVector values = time.evaluate(rows);
    rejections.clear();
    acceptedRows.count = 0;
    for (int index = 0; index < rows.count; index++) {
      int row = rows.rows[index];
      long timeMillis = values.values[row];
      long arrivalMillis = ranges.get(rangeIndexByRow[row]).arrivalMillis();
      if (values.isAbsent(row) || timeMillis > arrivalMillis + maxLeadMillis) {
        if (ownsInvalidRecords()) {
          rejections.add(row, describeInvalidTime(values, row, arrivalMillis));
        }
        continue;
      }
      if (rangeIndexByRow[row] != batchIndex) {
        endBatch();
        batchIndex = rangeIndexByRow[row];
      }
      batchGreatestMillis = Math.max(batchGreatestMillis, timeMillis);
      if (!assignment.contains(Math.max(timeMillis, watermarkMillis))) {
        assignedCount++;
      } else if (timeMillis < openMillis) {
        rejections.add(row, describeLateness(timeMillis));
        lateCount++;
      } else {
        acceptedRows.rows[acceptedRows.count++] = row;
      }
    }
    return acceptedRows;
  }

  /**
   * Counts the rows that {@link #selectRows} has returned, and returns all dead letters of the
   * vector.
   *
   * @param failures the selected rows that have failed in the view's expressions
   */
  RowFailures countRows(RowFailures failures) {
    long[] values = time.getResult().values;
    for (int index = 0; index < acceptedRows.count; ) {
      long startMillis = assignment.getStepStart(values[acceptedRows.rows[index]]);
      long endMillis = window.getStepEnd(startMillis);
      int firstIndex = index;
      int failedCount = 0;
      for (; index < acceptedRows.count; index++) {
        int row = acceptedRows.rows[index];
        if (values[row] < startMillis || values[row] >= endMillis) {
          break;
        }
        String reason = failures.getReason(row);
        if (reason != null) {
          rejections.add(row, reason);
          failedCount++;
        }
      }
      times.addStep(new EventTimes.StepCount(startMillis, index - firstIndex, failedCount));
    }
    assignedCount += acceptedRows.count;
    return rejections;
  }

  /** Ends a task of {@code recordCount} records. Those that have no step are dead letters. */
  EventTimes finishTask(long recordCount) {
    endBatch();
    long invalidCount = recordCount - assignedCount;
    if (invalidCount > 0 && ownsInvalidRecords()) {
      times.addStep(new EventTimes.StepCount(openMillis, invalidCount, invalidCount));
    }
    times.addLateRecords(lateCount);
    return times.build();
  }

  private void endBatch() {
    times.addTimes(
        batchGreatestMillis,
        batchGreatestMillis < watermarkMillis ? Long.MAX_VALUE : batchGreatestMillis);
    batchGreatestMillis = -1;
  }

  private String describeInvalidTime(ValueVector values, int row, long arrivalMillis) {
    if (values.states[row] == ValueVector.FAILED) {
      return "event time: " + values.getFailure(row);
    }
    return values.isAbsent(row)
        ? "event time: the value is NULL, so the event is in no window"
        : "event time: %s is far in the future, more than %d ms after its arrival at %s"
            .formatted(
                Instant.ofEpochMilli(values.values[row]),
                maxLeadMillis,
                Instant.ofEpochMilli(arrivalMillis));
  }

  private String describeLateness(long timeMillis) {
    return timeMillis >= 0 && window.getStepEnd(timeMillis) <= watermarkMillis
        ? "late event: "
            + Instant.ofEpochMilli(timeMillis)
            + " is in a step that has closed; the watermark is "
            + Instant.ofEpochMilli(watermarkMillis)
        : "late event: "
            + Instant.ofEpochMilli(timeMillis)
            + " is before the view's start at "
            + Instant.ofEpochMilli(assignment.startMillis());
  }
}
