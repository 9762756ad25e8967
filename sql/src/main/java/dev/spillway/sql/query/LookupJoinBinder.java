package dev.spillway.sql.query;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.ExpressionBinder;
import dev.spillway.sql.expression.Scope;
import dev.spillway.sql.function.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSnapshot;
import org.jspecify.annotations.Nullable;

/** Binds {@code input [LEFT] JOIN table FOR SYSTEM_TIME AS OF time ON ...} to a {@link Lookup}. */
final class LookupJoinBinder {
  static final String SYNTAX = "JOIN table FOR SYSTEM_TIME AS OF time AS alias ON ...";

  private final SqlJoin join;
  private final JoinCondition joinCondition;
  private final SqlSnapshot snapshot;
  private final TableDefinition table;
  private final Scope input;
  private final Function<Scope, ExpressionBinder> binders;
  private final DataType rowType;

  LookupJoinBinder(
      SqlJoin join, Catalog catalog, Scope input, Function<Scope, ExpressionBinder> binders) {
    this.join = join;
    joinCondition = new JoinCondition(join);
    this.input = input;
    this.binders = binders;
    snapshot = findSnapshot(join.getRight()).orElseThrow();
    table = resolveTable(snapshot.getTableRef(), catalog);
    rowType = createRowType(List.of());
  }

  static Optional<SqlSnapshot> findSnapshot(SqlNode node) {
    return switch (node.getKind()) {
      case SNAPSHOT -> Optional.of((SqlSnapshot) node);
      case AS, LATERAL -> findSnapshot(((SqlCall) node).operand(0));
      default -> Optional.empty();
    };
  }

  private static TableDefinition resolveTable(SqlNode reference, Catalog catalog) {
    // A TABLE_REF is a name with hints.
    SqlNode name =
        reference.getKind() == SqlKind.TABLE_REF ? ((SqlCall) reference).operand(0) : reference;
    List<String> keyedNames =
        catalog.tables().stream()
            .filter(TableDefinition::isKeyed)
            .map(TableDefinition::name)
            .toList();
    return catalog
        .findTable(name.toString())
        .filter(TableDefinition::isKeyed)
        .orElseThrow(
            () ->
                new SqlException(
                        name,
                        "%s is no table with a PRIMARY KEY; those are %s"
                            .formatted(name, keyedNames))
                    .withUnknownName(name.toString()));
  }

  /** Adds the filter of an inner join to {@code view}, and returns the scope of both sides. */
  Scope bind(ViewBuilder view) {
    checkForm(view);
    List<SqlNode> conditions = joinCondition.listTerms();
    List<Expression> keys =
        table.listKeyColumns().stream().map(column -> bindKey(column, conditions)).toList();
    Expression row = new Lookup(table.id(), table.name(), table.epochUnit(), keys).toCall(rowType);
    ExpressionBinder binder = binders.apply(createScope(row));
    List<Expression> terms = new ArrayList<>(List.of(Expressions.isPresent(row)));
    conditions.forEach(condition -> terms.add(binder.bindCondition("ON", condition)));
    if (join.getJoinType() == JoinType.INNER) {
      view.addFilter(Expressions.conjoin(terms));
    }
    boolean mayRejectRow = join.getJoinType() == JoinType.LEFT && !conditions.isEmpty();
    return joinCondition.createResultScope(
        input,
        createTableScope(row, mayRejectRow ? Expressions.conjoin(terms) : null),
        (left, _) -> left);
  }

  private void checkForm(ViewBuilder view) {
    view.checkNotUpdating(join, "a JOIN");
    if ((join.getJoinType() != JoinType.INNER && join.getJoinType() != JoinType.LEFT)
        || !JoinCondition.isPresent(join)) {
      throw new SqlException(join, "expected [LEFT] " + SYNTAX);
    }
    if (view.hasAggregation() && view.hasEventTimeWindow()) {
      throw new SqlException(
          snapshot.getPeriod(),
          "window_time is an event time here, and a join cannot be AS OF an event time; join before the aggregate, AS OF a column declared AS PROCTIME()");
    }
    Expression time = binders.apply(input).bindValue(snapshot.getPeriod());
    if (!view.hasAggregation() && time != Expression.Variable.ARRIVAL_TIME) {
      throw new SqlException(
          snapshot.getPeriod(),
          view.readsInnerViews()
              ? InnerViews.LATE_LOOKUP_REASON
              : "a join before the aggregate is AS OF the arrival time; name a column that is declared AS PROCTIME()");
    }
    if (view.hasAggregation() && !time.equals(WindowBinder.getWindowTime())) {
      throw new SqlException(
          snapshot.getPeriod(),
          "a join after the aggregate is AS OF window_time; add that to the GROUP BY and the SELECT of its input");
    }
  }

  /** Returns the value of a key column. Removes its equality if the lookup alone ensures that. */
  private Expression bindKey(Column column, List<SqlNode> conditions) {
    // No real lookup lacks keys, so this one marks the columns of the table.
    Expression marker =
        new Lookup(table.id(), table.name(), table.epochUnit(), List.of()).toCall(rowType);
    ExpressionBinder binder = binders.apply(createScope(marker));
    for (SqlNode condition : conditions) {
      for (int side = 0; side < 2 && condition.getKind() == SqlKind.EQUALS; side++) {
        SqlNode operand = ((SqlCall) condition).operand(side);
        SqlNode other = ((SqlCall) condition).operand(1 - side);
        if (operand instanceof SqlIdentifier
            && binder.bindValue(operand).equals(getColumn(marker, column.path()))
            && !binder.bindValue(other).containsMatch(marker::equals)) {
          var _ = binder.bindCondition("ON", condition);
          List<SqlNode> earlier = conditions.subList(0, conditions.indexOf(condition));
          Expression value =
              addGuard(checkKey(other, binder.bindValue(other)), earlier, binder, marker);
          if (!value.type().equals(column.type())) {
            // The equality stays, because the conversion can round.
            return Expressions.call(column.type(), ScalarFunction.TRY_CAST, value);
          }
          conditions.remove(condition);
          return value;
        }
      }
    }
    throw new SqlException(
        joinCondition.getSource(),
        "the join needs an equality for each column of the PRIMARY KEY of %s, and has none for %s"
            .formatted(table.name(), column.getName()));
  }

  /** As in any AND, a key is computed, and can fail, only if the terms before it are true. */
  private static Expression addGuard(
      Expression key, List<SqlNode> earlierConditions, ExpressionBinder binder, Expression marker) {
    List<Expression> guards =
        earlierConditions.stream()
            .map(condition -> binder.bindCondition("ON", condition))
            .filter(term -> !term.containsMatch(marker::equals))
            .filter(term -> !term.containsMatch(Expression.Variable.ROW_NUMBER::equals))
            .toList();
    return key.arguments().isEmpty() ? key : Guards.guardValue(guards, key);
  }

  private static Expression checkKey(SqlNode source, Expression value) {
    if (value.type().kind() == TypeKind.DOUBLE) {
      throw new SqlException(source, "a DOUBLE cannot name a row; CAST it to the type of the key");
    }
    if (value.containsMatch(Expression.Variable.ROW_NUMBER::equals)) {
      throw new SqlException(
          source, "the key of a join cannot depend on the rank; use group keys and aggregates");
    }
    return value;
  }

  private Scope createScope(Expression row) {
    return joinCondition.joinSides(input, createTableScope(row, null));
  }

  /**
   * Returns the columns of {@code row}. With a {@code condition}, they are NULL unless that is
   * true.
   */
  private Scope createTableScope(Expression row, @Nullable Expression condition) {
    List<NamedExpression> fields = new ArrayList<>();
    for (DataType.Field field : rowType.fields()) {
      Expression value = getColumn(row, List.of(field.name()));
      fields.add(
          new NamedExpression(
              field.name(), condition == null ? value : Expressions.selectIf(condition, value)));
    }
    for (NamedExpression computed : table.computedColumns()) {
      Expression value =
          Expressions.replaceLeaves(
              computed.expression(),
              leaf ->
                  leaf instanceof Expression.ColumnReference column
                      ? getColumn(row, table.columns().get(column.index()).path())
                      : leaf);
      fields.add(
          new NamedExpression(
              computed.name(),
              Expressions.selectIf(
                  condition == null ? Expressions.isPresent(row) : condition, value)));
    }
    if (join.getRight().getKind() != SqlKind.AS) {
      return input.withFields(table.name(), fields);
    }
    List<SqlNode> names = ((SqlCall) join.getRight()).getOperandList();
    return input.withFields(
        names.get(1).toString(), QueryBinder.renameFields(fields, names.subList(2, names.size())));
  }

  private static Expression getColumn(Expression row, List<String> path) {
    Expression value = row;
    for (String name : path) {
      DataType type =
          value.type().fields().stream()
              .filter(field -> field.name().equals(name))
              .findFirst()
              .orElseThrow()
              .type();
      value = Expressions.call(type, ScalarFunction.ITEM, value, Expressions.createString(name));
    }
    return value;
  }

  private DataType createRowType(List<String> parent) {
    List<DataType.Field> fields = new ArrayList<>();
    for (Column column : table.columns()) {
      List<String> path = column.path();
      if (path.subList(0, path.size() - 1).equals(parent)) {
        fields.add(
            new DataType.Field(
                path.getLast(),
                column.type().kind() == TypeKind.ROW ? createRowType(path) : column.type()));
      }
    }
    return DataType.elementRow(fields);
  }
}
