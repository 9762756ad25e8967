package dev.spillway.engine.aggregate;

import dev.spillway.engine.expression.Evaluator;
import dev.spillway.engine.expression.ExpressionCompiler;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.ViewShape;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.RowFailures;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Filters rows, evaluates their keys and aggregate arguments, and adds them to their groups. */
public final class ViewAggregator implements RecordAggregator {
  /**
   * The strings that the MIN and MAX of one group can hold together. A group is never divided, so
   * it must fit any node's heap, although each of its strings can come from another record.
   */
  private static final int MAX_GROUP_STRING_BYTES = 64 << 20;

  /**
   * With up to this many such aggregates, the limit of one record's groups already ensures that.
   */
  private static final int MAX_UNCHECKED_STRING_COUNT = 2;

  /** The strings of one row of a row stream. Their JSON text can be six times as long. */
  private static final int MAX_ROW_STRING_BYTES = 16 << 20;

  private final @Nullable RowSink rowSink;

  /** What the reason of a failure calls each key. */
  private final String[] keyClauses;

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
  private final List<Aggregate> aggregates;
  private final long stringAggregateCount;

  /**
   * If so, a row that fails only in an aggregate still adds its key, which other views may need.
   */
  private final boolean canShareKeys;

  /** A row stream passes its rows to {@code rowSink}, which is null for another view. */
  public ViewAggregator(
      ViewDefinition view, ExpressionCompiler compiler, int capacity, @Nullable RowSink rowSink) {
    this.rowSink = rowSink;
    List<Expression> keyExpressions = new ArrayList<>(view.groupKeys());
    if (Collector.isCollector(view)) {
      keyExpressions.add(Collector.getAssignment(view).getTime());
    }
    keyClauses = new String[keyExpressions.size()];
    Arrays.fill(keyClauses, "GROUP BY");
    for (int index = 0; rowSink != null && index < view.outputs().size(); index++) {
      keyClauses[ViewShape.RowStream.FIRST_OUTPUT_KEY_INDEX + index] =
          "column ".concat(view.outputs().get(index).name());
    }
    filter = compileFilter(view.filter(), compiler);
    passingRows = new Selection(capacity);
    keys = new Evaluator[keyExpressions.size()];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = compiler.compileStored(keyExpressions.get(index));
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
    aggregates = view.aggregates();
    stringAggregateCount = aggregates.stream().filter(Aggregate::returnsString).count();
    canShareKeys = GroupTables.canShareKeys(view);
  }

  @Override
  public RowFailures aggregate(Selection rows, GroupTables tables, int viewIndex) {
    evaluateRows(rows);
    addRows(tables, viewIndex);
    return failures;
  }

  /** Adds only the keys of {@code rows}, for the other views of its key index. */
  public void addEmptyGroups(Selection rows, GroupTables tables, int viewIndex) {
    evaluateKeys(rows);
    int[] groups = tables.addKeys(viewIndex, keyVectors, passingRows, groupByRow);
    passingRows.selectAll(0);
    tables.getTable(viewIndex).trackGroups(passingRows, groups, true);
    tables.getTable(viewIndex).growAccumulators();
  }

  private void evaluateKeys(Selection rows) {
    failures.clear();
    if (filter == null) {
      passingRows.copyFrom(rows);
    } else {
      passingRows.selectTrue(rows, evaluate(filter, rows, "WHERE"));
    }
    for (int index = 0; index < keys.length; index++) {
      keyVectors[index] = evaluate(keys[index], passingRows, keyClauses[index]);
    }
    if (rowSink != null) {
      checkRowLengths();
    }
    failures.removeFailedRows(passingRows);
  }

  private void checkRowLengths() {
    for (int index = 0; index < passingRows.count; index++) {
      int row = passingRows.rows[index];
      long byteCount = 0;
      for (ValueVector key : keyVectors) {
        byteCount += key.isText() && !key.isAbsent(row) ? ByteArena.getLength(key.values[row]) : 0;
      }
      if (byteCount > MAX_ROW_STRING_BYTES) {
        failures.add(
            row,
            "SELECT: the row has %d bytes of strings; the limit is %d"
                .formatted(byteCount, MAX_ROW_STRING_BYTES));
      }
    }
  }

  /** Returns the rows that fail. The caller may add to them before {@link #addRows}. */
  RowFailures evaluateRows(Selection rows) {
    evaluateKeys(rows);
    for (int index = 0; index < aggregateRows.length; index++) {
      Evaluator condition = aggregateFilters[index];
      if (condition != null) {
        aggregateRows[index].selectTrue(passingRows, evaluate(condition, passingRows, "FILTER"));
      }
      evaluate(aggregateArguments[index], aggregateRows[index], "aggregate argument");
      if (stringAggregateCount > MAX_UNCHECKED_STRING_COUNT
          && aggregates.get(index).returnsString()) {
        checkStringLengths(aggregateArguments[index].getResult(), aggregateRows[index]);
      }
    }
    return failures;
  }

  private void checkStringLengths(ValueVector strings, Selection selection) {
    long maxBytes = MAX_GROUP_STRING_BYTES / stringAggregateCount;
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      if (!strings.isAbsent(row) && ByteArena.getLength(strings.values[row]) > maxBytes) {
        failures.add(
            row,
            "aggregate argument: the string exceeds %d bytes, the limit for each of %d MIN and MAX"
                .formatted(maxBytes, stringAggregateCount));
      }
    }
  }

  /**
   * Adds the length of each evaluated row's stored strings to its element of {@code bytesByRow}.
   */
  void countStoredBytes(long[] bytesByRow) {
    for (ValueVector key : keyVectors) {
      countStringBytes(key, passingRows, bytesByRow);
    }
    for (int index = 0; index < aggregateRows.length; index++) {
      if (aggregates.get(index).storesString()) {
        countStringBytes(aggregateArguments[index].getResult(), aggregateRows[index], bytesByRow);
      }
    }
  }

  private static void countStringBytes(ValueVector vector, Selection selection, long[] bytesByRow) {
    for (int index = 0; vector.isText() && index < selection.count; index++) {
      int row = selection.rows[index];
      bytesByRow[row] += vector.isAbsent(row) ? 0 : ByteArena.getLength(vector.values[row]);
    }
  }

  /** Adds the evaluated rows that have not failed. */
  void addRows(GroupTables tables, int viewIndex) {
    if (!canShareKeys) {
      failures.removeFailedRows(passingRows);
    }

    if (rowSink != null) {
      rowSink.addRows(keyVectors, passingRows);
      return;
    }
    int[] groups = tables.addKeys(viewIndex, keyVectors, passingRows, groupByRow);
    GroupTable table = tables.getTable(viewIndex);
    failures.removeFailedRows(passingRows);
    table.trackGroups(passingRows, groups, canShareKeys && !failures.isEmpty());
    for (int index = 0; index < aggregateRows.length; index++) {
      failures.removeFailedRows(aggregateRows[index]);
      table.addValues(index, aggregateArguments[index].getResult(), aggregateRows[index], groups);
    }
  }

  private static @Nullable Evaluator compileFilter(Expression filter, ExpressionCompiler compiler) {
    boolean isAlwaysTrue =
        filter instanceof Expression.Literal literal
            && literal.value() instanceof Boolean value
            && value;
    return isAlwaysTrue ? null : compiler.compileCondition(filter);
  }

  private ValueVector evaluate(Evaluator evaluator, Selection selection, String clause) {
    ValueVector result = evaluator.evaluate(selection);
    failures.collect(result, selection, clause);
    return result;
  }
}
