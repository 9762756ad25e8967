package dev.spillway.sql.query;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.GroupKeyReference;
import dev.spillway.engine.plan.Expression.Variable;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.ViewShape.RowStream;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.Scope;
import dev.spillway.sql.function.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** The parts of the plan of a materialized view without an aggregate, a {@link RowStream}. */
final class RowStreams {
  private RowStreams() {}

  /**
   * Returns the windows in which the rows are published. A row waits for at most a second, also if
   * the query has a longer TUMBLE, which then only supplies the values of its bounds.
   */
  static Window selectWindow(SqlNode source, @Nullable Window declared) {
    if (declared != null && declared.kind() != Window.Kind.TUMBLE) {
      throw new SqlException(
          source,
          "an event is in several windows of %s, so a materialized view over them needs a GROUP BY; add one, or remove the window"
              .formatted(declared.kind()));
    }
    long sizeMillis = declared == null ? StageGraph.PANE_MILLIS : declared.sizeMillis();
    return Window.tumble(
        StageGraph.PANE_MILLIS % sizeMillis == 0 ? sizeMillis : StageGraph.PANE_MILLIS);
  }

  /** Returns the fields of {@code scope}, with each nested value as a result has it. */
  static List<NamedExpression> formatFields(SqlNode source, Scope scope) {
    return scope.listFields().stream()
        .map(field -> new NamedExpression(field.name(), formatValue(source, scope, field)))
        .toList();
  }

  private static Expression formatValue(SqlNode source, Scope scope, NamedExpression field) {
    Expression value = field.expression();
    if (value.type().kind().isJsonText()) {
      return Expressions.call(value.type(), ScalarFunction.FORMAT_NESTED, value);
    }
    // A deduplication refuses a column of the kind ROW when its view is built.
    if (value.type().kind() != TypeKind.ROW || !(value instanceof Expression.ColumnReference)) {
      return value;
    }
    List<DataType.Field> types = new ArrayList<>();
    List<Expression> values = new ArrayList<>();
    for (NamedExpression member : scope.getMembers(source, field)) {
      values.add(formatValue(source, scope, member));
      types.add(new DataType.Field(member.name(), values.getLast().type()));
    }
    return Expressions.selectIf(
        Expressions.isPresent(value),
        new Expression.Call(DataType.elementRow(types), ScalarFunction.CREATE_ROW, values));
  }

  /** Returns the group keys of a view whose columns are the record expressions {@code fields}. */
  static List<Expression> listKeys(List<NamedExpression> fields) {
    List<Expression> keys =
        new ArrayList<>(List.of(Variable.RECORD_PARTITION, Variable.RECORD_OFFSET));
    fields.forEach(field -> keys.add(field.expression()));
    return keys;
  }

  /** Returns the outputs that read the result of {@link #listKeys}. */
  static List<NamedExpression> listOutputs(List<NamedExpression> fields) {
    return IntStream.range(0, fields.size())
        .mapToObj(
            index ->
                new NamedExpression(
                    fields.get(index).name(),
                    new GroupKeyReference(
                        fields.get(index).expression().type(),
                        RowStream.FIRST_OUTPUT_KEY_INDEX + index)))
        .toList();
  }
}
