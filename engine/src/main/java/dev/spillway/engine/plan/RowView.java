package dev.spillway.engine.plan;

import java.util.List;
import java.util.Optional;

/**
 * The hidden view that finds the last change of each key of a keyed table, in each short window. It
 * has the table's id and name, publishes nothing, and does not depend on the table's columns.
 *
 * <p>The offsets of a keyed table ascend over all its partitions together, so the change with the
 * highest offset is the last one that has committed.
 */
public final class RowView {
  /** A read of a row waits for the window of the latest change. It divides a second. */
  public static final long WINDOW_MILLIS = 250;

  private RowView() {}

  /** {@code table} must have a primary key. */
  public static ViewDefinition create(TableDefinition table) {
    Expression change =
        new Expression.Call(
            DataType.STRING,
            ScalarFunction.TUPLE,
            List.of(Expression.Variable.RECORD_OFFSET, Expression.Variable.ROW_TEXT));
    return new ViewDefinition(
        table.id(),
        table.name(),
        "",
        table.id(),
        WINDOW_MILLIS,
        Optional.empty(),
        Expression.Literal.TRUE,
        List.of(Expression.Variable.ROW_KEY),
        List.of(
            new Aggregate(
                AggregateFunction.LAST_VALUE, change, Expression.Literal.TRUE, DataType.STRING)),
        Expression.Literal.TRUE,
        Optional.empty(),
        List.of());
  }

  public static boolean isRowView(ViewDefinition view) {
    return view.groupKeys().contains(Expression.Variable.ROW_KEY);
  }
}
