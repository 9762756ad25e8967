package dev.spillway.sql.query;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.function.Expressions;
import dev.spillway.sql.function.TimeFunctions;
import java.util.List;
import org.apache.calcite.sql.SqlNode;

/**
 * The parts of the plan of an <em>updating view</em>: a materialized view that aggregates or
 * deduplicates without a window. Each step publishes the groups that got input in it, and each row
 * replaces the earlier one of its key.
 *
 * <p>No row can be retracted. So nothing may follow the aggregate that could remove a group's row,
 * or that would take an update for a further row.
 */
final class UpdatingViews {
  static final Window WINDOW = Window.unbounded(StageGraph.PANE_MILLIS);

  private UpdatingViews() {}

  /** Returns the group condition that {@code arrivalTime} is in the window's last step. */
  static Expression isInLastStep(Expression arrivalTime) {
    return Expressions.callBoolean(
        ScalarFunction.GREATER_THAN_OR_EQUAL,
        arrivalTime,
        TimeFunctions.floor(WindowBinder.getWindowTime(), WINDOW.stepMillis()));
  }

  /** {@code operation} is what the query applies to the rows of an updating view. */
  static SqlException createUnsupportedError(SqlNode source, String operation) {
    return new SqlException(
        source,
        "an aggregation or deduplication without a window publishes updates and cannot retract them, so %s cannot follow it; give it the windows of TUMBLE or CUMULATE"
            .formatted(operation));
  }

  /** {@code groupFilters} are the query's own conditions after the aggregate. */
  static void checkView(SqlNode source, ViewDefinition view, List<Expression> groupFilters) {
    if (Expressions.conjoin(groupFilters)
        .containsMatch(Expression.AggregateReference.class::isInstance)) {
      throw createUnsupportedError(source, "a condition on other columns than its keys");
    }
    if (view.listKeyOutputs().size() < view.groupKeys().size()) {
      throw new SqlException(
          source,
          "without a window, a row replaces the earlier one of its key, so select each key of the GROUP BY or PARTITION BY unchanged");
    }
  }
}
