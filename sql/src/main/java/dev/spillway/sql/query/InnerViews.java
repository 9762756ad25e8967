package dev.spillway.sql.query;

import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.ColumnReference;
import dev.spillway.engine.plan.Expression.Variable;
import dev.spillway.engine.plan.FanOut;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.ViewShape;
import dev.spillway.engine.plan.Window;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.Scope;
import dev.spillway.sql.function.Expressions;
import dev.spillway.sql.function.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.calcite.sql.SqlNode;

/**
 * The aggregations whose rows a {@link ViewShape.Derived} view reads, while that view is bound. It
 * offers their fields as columns. Only those that the finished view reads become outputs.
 */
final class InnerViews {
  static final String LATE_LOOKUP_REASON =
      "a keyed table is joined before the first aggregate, or directly after one; move the join into the subquery, AS OF its window_time";

  /** Each one stores and commits results of its own. Inlining can double them with each view. */
  private static final int MAX_AGGREGATION_COUNT = 16;

  private static final String ERROR_COLUMN = "_error";

  /** {@code values} has a group expression of each inner view whose rows have it, by index. */
  private record InputColumn(String name, DataType type, Map<Integer, Expression> values) {}

  private final List<ViewBuilder> views;
  private final List<InputColumn> columns = new ArrayList<>();

  InnerViews(SqlNode source, List<ViewBuilder> views) {
    this.views = views;
    columns.add(new InputColumn(ERROR_COLUMN, DataType.STRING, Map.of()));
    if (countAggregations() >= MAX_AGGREGATION_COUNT) {
      throw new SqlException(
          source,
          "a view has at most %d aggregations and joins of them, including those of the views that it reads"
              .formatted(MAX_AGGREGATION_COUNT));
    }
  }

  /** Returns whether a group expression can differ between two rows of one window. */
  static boolean dependsOnGroup(Expression expression) {
    return expression.containsMatch(
        node ->
            node instanceof Expression.GroupKeyReference
                || node instanceof Expression.AggregateReference
                || node == Variable.ROW_NUMBER
                || Lookup.isLookup(node));
  }

  ViewBuilder getFirst() {
    return views.getFirst();
  }

  ViewBuilder getView(int index) {
    return views.get(index);
  }

  void setUpstreamName(String name) {
    views.forEach(view -> view.setUpstreamName(name));
  }

  int countAggregations() {
    return views.stream().mapToInt(ViewBuilder::countAggregations).sum();
  }

  /** Returns the condition that makes a row with a failure a dead letter, instead of NULLs. */
  Expression getErrorCheck() {
    return Expressions.callBoolean(
        ScalarFunction.IS_NULL,
        Expressions.callBoolean(ScalarFunction.RAISE, new ColumnReference(DataType.STRING, 0)));
  }

  /** Returns a column that has {@code values}, by inner view, and is NULL in other views' rows. */
  ColumnReference addColumn(String name, Map<Integer, Expression> values) {
    int index = 1;
    while (index < columns.size() && !columns.get(index).values.equals(values)) {
      index++;
    }
    if (index == columns.size()) {
      columns.add(new InputColumn(name, values.values().iterator().next().type(), values));
    }
    return new ColumnReference(columns.get(index).type, index);
  }

  /** Returns the fields of the one inner view for an aggregation in the same windows. */
  Scope exposeInSameWindows(Scope scope) {
    return scope.mapFields(
        field -> dependsOnGroup(field.expression()) ? addField(field) : field.expression());
  }

  /** As {@link #exposeInSameWindows}, for windows of their {@code window_time}. */
  Scope exposeAsEvents(Scope scope) {
    return scope.mapFields(
        field ->
            field.expression().equals(WindowBinder.getWindowTime())
                ? Variable.ARRIVAL_TIME
                : addField(field));
  }

  private Expression addField(NamedExpression field) {
    return addColumn(field.name(), Map.of(0, field.expression()));
  }

  /** Replaces the bounds of the inner views' windows in a record expression with columns. */
  Expression inlineBounds(Expression expression) {
    return Expressions.replaceLeaves(
        expression,
        leaf ->
            leaf == Variable.WINDOW_START || leaf == Variable.WINDOW_END
                ? addColumn("window_bound", Map.of(0, leaf))
                : leaf);
  }

  /** Each window must consist of whole steps of the inner view. */
  void checkLongerWindow(SqlNode source, Window window) {
    Window inner = getFirst().getWindow();
    if (window.stepMillis() % inner.stepMillis() != 0
        || !inner.isStepBoundary(window.offsetMillis())) {
      throw new SqlException(
          source,
          "the input has a window every %d ms at an offset of %d ms, so the step and the offset of windows over it must end with those"
              .formatted(inner.stepMillis(), inner.offsetMillis() % inner.stepMillis()));
    }
  }

  /** Returns {@code outer}, whose record expressions read these columns, with its inner views. */
  ViewDefinition attachTo(SqlNode source, ViewDefinition outer, Optional<FanOut> fanOut) {
    checkRecordExpressions(source, outer);
    List<Integer> usedIndexes = outer.streamColumnIndexes().sorted().toList();
    List<Column> tableColumns = new ArrayList<>();
    List<List<NamedExpression>> outputsByView =
        views.stream().<List<NamedExpression>>map(_ -> new ArrayList<>()).toList();
    for (int index : usedIndexes) {
      InputColumn column = columns.get(index);
      if (!Types.isScalar(column.type)) {
        throw new SqlException(
            source,
            "column %s is %s, but only scalars can pass from one aggregation to the next; select its values in the subquery"
                .formatted(column.name, column.type));
      }
      // The number makes the name unique, and unlike any member of an envelope.
      String name = index == 0 ? column.name : column.name + "#" + tableColumns.size();
      tableColumns.add(new Column(List.of(name), column.type));
      column.values.forEach(
          (viewIndex, value) -> outputsByView.get(viewIndex).add(new NamedExpression(name, value)));
    }
    List<ViewDefinition> inputs = new ArrayList<>();
    for (ViewBuilder view : views) {
      ViewDefinition input =
          view.build(source, 0, outer.name(), "", outputsByView.get(inputs.size()));
      inputs.add(InnerConditions.reportFailuresByRow(source, input, view.getRules()));
    }
    return outer
        .mapRecordExpressions(
            root -> Expressions.replaceLeaves(root, leaf -> resolveLeaf(leaf, usedIndexes)))
        .withShape(new ViewShape.Derived(inputs, tableColumns, fanOut));
  }

  /**
   * The position of an inner row depends on the key groups, so FIRST_VALUE and LAST_VALUE order the
   * rows of one window by their value instead.
   */
  private static Expression resolveLeaf(Expression leaf, List<Integer> usedIndexes) {
    if (leaf instanceof ColumnReference(DataType type, int index)) {
      return new ColumnReference(type, usedIndexes.indexOf(index));
    }
    return leaf == Variable.RECORD_PARTITION || leaf == Variable.RECORD_OFFSET
        ? Expressions.createBigint(0)
        : leaf;
  }

  private static void checkRecordExpressions(SqlNode source, ViewDefinition outer) {
    if (outer.callsUdf()) {
      throw new SqlException(source, ViewBuilder.LATE_UDF_REASON);
    }
    if (outer.listRecordExpressions().stream().anyMatch(Lookup::occursIn)) {
      throw new SqlException(source, LATE_LOOKUP_REASON);
    }
  }
}
