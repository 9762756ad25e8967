package dev.spillway.engine;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.expression.Evaluator;
import dev.spillway.engine.expression.ExpressionCompiler;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.List;

/**
 * Finds the greatest event time of a task, whatever views the table has. A view that is created
 * later starts after it.
 */
final class EventTimeBound {
  /** A speculative task has a slightly earlier arrival time than its records get. */
  private static final long ARRIVAL_SLACK_MILLIS = 1000;

  private final Evaluator time;
  private final long maxLeadMillis;
  private long greatestMillis;

  EventTimeBound(TableDefinition table, ExpressionCompiler compiler) {
    time = compiler.compile(table.watermark().orElseThrow().time());
    maxLeadMillis = table.getMaxLeadMillis() + ARRIVAL_SLACK_MILLIS;
  }

  void startTask() {
    greatestMillis = 0;
  }

  void addRows(Selection rows, List<BatchRange> ranges, int[] rangeIndexByRow) {
    ValueVector values = time.evaluate(rows);
    for (int index = 0; index < rows.count; index++) {
      int row = rows.rows[index];
      long timeMillis = values.values[row];
      if (timeMillis > greatestMillis
          && !values.isAbsent(row)
          && timeMillis <= ranges.get(rangeIndexByRow[row]).arrivalMillis() + maxLeadMillis) {
        greatestMillis = timeMillis;
      }
    }
  }

  EventTimes finishTask() {
    return new EventTimes(greatestMillis, Long.MAX_VALUE, 0, List.of());
  }
}
