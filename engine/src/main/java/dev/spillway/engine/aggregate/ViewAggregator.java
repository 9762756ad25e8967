package dev.spillway.engine.aggregate;

import dev.spillway.engine.expression.Evaluator;
import dev.spillway.engine.expression.ExpressionCompiler;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.vector.RowFailures;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import org.jspecify.annotations.Nullable;

/** The part of a view before the cut: filter, keys, aggregate arguments and partial aggregation. */
public final class ViewAggregator {
  private final @Nullable Evaluator filter;
  private final Evaluator[] keys;
  private final ValueVector[] keyVectors;

  /** Null for an aggregate without FILTER, whose rows are {@link #passingRows} itself. */
  private final @Nullable Evaluator[] aggregateFilters;

  private final Evaluator[] aggregateArguments;
  private final Selection[] aggregateRows;
  private final Selection passingRows;
  private final RowFailures failures;
  private final int[] groupByRow;

  public ViewAggregator(ViewDefinition view, ExpressionCompiler compiler, int capacity) {
    filter = compileFilter(view.filter(), compiler);
    passingRows = new Selection(capacity);
    keys = new Evaluator[view.groupKeys().size()];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = compiler.compileStored(view.groupKeys().get(index));
    }
    keyVectors = new ValueVector[keys.length];
    int aggregateCount = view.aggregates().size();
    aggregateFilters = new Evaluator[aggregateCount];
    aggregateArguments = new Evaluator[aggregateCount];
    aggregateRows = new Selection[aggregateCount];
    for (int index = 0; index < aggregateCount; index++) {
      Aggregate aggregate = view.aggregates().get(index);
      aggregateFilters[index] = compileFilter(aggregate.filter(), compiler);
      aggregateArguments[index] =
          aggregate.storesString()
              ? compiler.compileStored(aggregate.argument())
              : compiler.compile(aggregate.argument());
      aggregateRows[index] =
          aggregateFilters[index] == null ? passingRows : new Selection(capacity);
    }
    failures = new RowFailures(capacity);
    groupByRow = new int[capacity];
  }

  /**
   * Adds {@code rows} to this view's table. A row for which any expression fails changes no group.
   *
   * @return those rows, valid until the next call
   */
  public RowFailures aggregate(Selection rows, GroupTables tables, int viewIndex) {
    failures.clear();
    if (filter == null) {
      passingRows.copyFrom(rows);
    } else {
      passingRows.selectTrue(rows, evaluate(filter, rows, "WHERE"));
    }
    for (int index = 0; index < keys.length; index++) {
      keyVectors[index] = evaluate(keys[index], passingRows, "GROUP BY");
    }
    for (int index = 0; index < aggregateRows.length; index++) {
      Evaluator condition = aggregateFilters[index];
      if (condition != null) {
        aggregateRows[index].selectTrue(passingRows, evaluate(condition, passingRows, "FILTER"));
      }
      evaluate(aggregateArguments[index], aggregateRows[index], "aggregate argument");
    }
    failures.removeFailedRows(passingRows);
    int[] groups = tables.addKeys(viewIndex, keyVectors, passingRows, groupByRow);
    GroupTable table = tables.getTable(viewIndex);
    for (int index = 0; index < aggregateRows.length; index++) {
      failures.removeFailedRows(aggregateRows[index]);
      table.addValues(index, aggregateArguments[index].getResult(), aggregateRows[index], groups);
    }
    return failures;
  }

  private static @Nullable Evaluator compileFilter(Expression filter, ExpressionCompiler compiler) {
    boolean isAlwaysTrue =
        filter instanceof Expression.Literal literal
            && literal.value() instanceof Boolean value
            && value;
    return isAlwaysTrue ? null : compiler.compile(filter);
  }

  private ValueVector evaluate(Evaluator evaluator, Selection selection, String clause) {
    ValueVector result = evaluator.evaluate(selection);
    failures.collect(result, selection, clause);
    return result;
  }
}
