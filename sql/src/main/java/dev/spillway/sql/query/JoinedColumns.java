package dev.spillway.sql.query;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Narrows the row type of each join before the aggregate to the columns that its view reads, in the
 * order of their names. Executors then get only those, and the plan stays the same when the table
 * gets other columns.
 */
final class JoinedColumns {
  private final Map<Integer, SortedMap<String, DataType.Field>> fieldsByTableId = new HashMap<>();

  private JoinedColumns() {}

  static ViewDefinition narrowLookups(ViewDefinition view) {
    List<Expression> roots = view.listRecordExpressions();
    if (roots.stream().noneMatch(Lookup::occursIn)) {
      return view;
    }
    JoinedColumns columns = new JoinedColumns();
    roots.forEach(columns::addFields);
    return view.mapRecordExpressions(columns::narrowTypes);
  }

  private void addFields(Expression expression) {
    expression.arguments().forEach(this::addFields);
    if (Lookup.isColumn(expression)) {
      String name = String.valueOf(((Expression.Literal) expression.arguments().getLast()).value());
      getFields(expression.arguments().getFirst())
          .put(name, new DataType.Field(name, expression.type()));
    }
  }

  private SortedMap<String, DataType.Field> getFields(Expression lookup) {
    return fieldsByTableId.computeIfAbsent(Lookup.fromCall(lookup).tableId(), _ -> new TreeMap<>());
  }

  private Expression narrowTypes(Expression expression) {
    Expression mapped = expression.mapArguments(this::narrowTypes);
    return Lookup.isLookup(mapped)
        ? new Expression.Call(
            DataType.elementRow(List.copyOf(getFields(mapped).values())),
            ScalarFunction.LOOKUP,
            mapped.arguments())
        : mapped;
  }
}
