package dev.spillway.sql.query;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.ColumnReference;
import dev.spillway.engine.plan.Expression.Variable;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.Window;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.ExpressionBinder;
import dev.spillway.sql.expression.Scope;
import dev.spillway.sql.function.Expressions;
import dev.spillway.sql.query.QueryBinder.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/**
 * Binds a join of two aggregations of the same windows. The equalities of ON must select at most
 * one row of one side, the <em>partner</em>, for each row of the other, the <em>main</em> side.
 */
final class AggregateJoinBinder {
  /** An equality of ON. Each operand is a group expression of the side with its index. */
  private record Equality(SqlNode source, List<Expression> operands) {}

  private final SqlJoin join;
  private final List<Relation> sides;
  private final Function<Scope, ExpressionBinder> binders;

  /** The fields of both sides. While ON is analyzed, a column refers to one by its index. */
  private final List<NamedExpression> fields = new ArrayList<>();

  private final List<Equality> equalities = new ArrayList<>();

  /** The terms of ON that the windows and the join keys do not ensure. */
  private final List<SqlNode> conditions = new ArrayList<>();

  AggregateJoinBinder(
      SqlJoin join, Relation left, Relation right, Function<Scope, ExpressionBinder> binders) {
    this.join = join;
    this.binders = binders;
    sides = List.of(left, right);
  }

  Relation bind() {
    checkForm();
    analyzeCondition();
    List<Integer> partnerSides =
        switch (join.getJoinType()) {
          case LEFT -> List.of(1);
          case RIGHT -> List.of(0);
          default -> List.of(1, 0);
        };
    for (int partnerSide : partnerSides) {
      Optional<List<Equality>> keyEqualities = findKeyEqualities(partnerSide);
      if (keyEqualities.isPresent()) {
        return bindSides(partnerSide, keyEqualities.get());
      }
    }
    throw new SqlException(
        getCondition(),
        "a row could match several rows of the other side; ON needs an equality for each GROUP BY key of %s"
            .formatted(
                switch (join.getJoinType()) {
                  case LEFT -> "the right side";
                  case RIGHT -> "the left side";
                  default -> "one side";
                }));
  }

  private void checkForm() {
    if (sides.stream().anyMatch(side -> !side.view().hasAggregation())) {
      throw new SqlException(
          join,
          "a JOIN of streams is not supported; aggregate each side in the same windows, and join them on window_start, window_end and their keys. For a keyed table, write "
              + LookupJoinBinder.SYNTAX);
    }
    if (join.getJoinType() == JoinType.FULL) {
      throw new SqlException(
          join,
          "FULL JOIN is not supported; use a LEFT JOIN in each direction, or one aggregation with FILTER");
    }
    if (!List.of(JoinType.INNER, JoinType.LEFT, JoinType.RIGHT).contains(join.getJoinType())
        || join.getConditionType() != JoinConditionType.ON) {
      throw new SqlException(
          join,
          "expected [LEFT] JOIN ... ON a.window_start = b.window_start AND a.window_end = b.window_end, and an equality for each key");
    }
    if (sides.getFirst().view().hasEventTimeWindow()
        != sides.getLast().view().hasEventTimeWindow()) {
      throw new SqlException(
          join,
          "one side of the JOIN has windows of event time, and the other of arrival time; use the same on both");
    }
    Window left = sides.getFirst().view().getWindow();
    Window right = sides.getLast().view().getWindow();
    if (!left.toInherited().equals(right.toInherited())) {
      throw new SqlException(
          join,
          "both sides of a JOIN need the same windows, but have %s and %s"
              .formatted(WindowBinder.describeWindow(left), WindowBinder.describeWindow(right)));
    }
  }

  private void analyzeCondition() {
    ExpressionBinder binder =
        binders.apply(
            createScope(
                (_, field) -> {
                  fields.add(field);
                  return new ColumnReference(field.expression().type(), fields.size() - 1);
                }));
    var _ = binder.bindCondition("ON", getCondition());
    List<Expression> bounds = new ArrayList<>();
    for (SqlNode term : LookupJoinBinder.listConjuncts(getCondition())) {
      Optional<Equality> equality = findEquality(term, binder);
      Optional<Expression> bound = equality.flatMap(AggregateJoinBinder::findEqualBound);
      bound.ifPresentOrElse(bounds::add, () -> conditions.add(term));
      equality.ifPresent(equalities::add);
    }
    WindowBinder.checkBounds(getCondition(), "ON", sides.getFirst().view().getWindow(), bounds);
  }

  private Optional<Equality> findEquality(SqlNode term, ExpressionBinder binder) {
    if (term.getKind() == SqlKind.EQUALS || term.getKind() == SqlKind.IS_NOT_DISTINCT_FROM) {
      List<Expression> operands =
          ((SqlCall) term).getOperandList().stream().map(binder::bindValue).toList();
      for (List<Expression> ordered : List.of(operands, operands.reversed())) {
        if (!readsSide(ordered.getFirst(), 1) && !readsSide(ordered.getLast(), 0)) {
          return Optional.of(new Equality(term, ordered.stream().map(this::inlineFields).toList()));
        }
      }
    }
    return Optional.empty();
  }

  private static Optional<Expression> findEqualBound(Equality equality) {
    Expression value = equality.operands.getFirst();
    Expression bound = value.equals(WindowBinder.getWindowTime()) ? Variable.WINDOW_END : value;
    return value.equals(equality.operands.getLast())
            && (bound == Variable.WINDOW_START || bound == Variable.WINDOW_END)
        ? Optional.of(bound)
        : Optional.empty();
  }

  private boolean readsSide(Expression expression, int side) {
    int leftCount = sides.getFirst().scope().listFields().size();
    return expression.containsMatch(
        leaf ->
            leaf instanceof ColumnReference column && (column.index() < leftCount) == (side == 0));
  }

  private Expression inlineFields(Expression expression) {
    return Expressions.replaceLeaves(
        expression,
        leaf ->
            leaf instanceof ColumnReference column
                ? fields.get(column.index()).expression()
                : leaf);
  }

  /** Returns an equality for each key of the rows of {@code partnerSide}, if all have one. */
  private Optional<List<Equality>> findKeyEqualities(int partnerSide) {
    List<Equality> selected = new ArrayList<>();
    for (Expression key : sides.get(partnerSide).view().listRowKeys()) {
      Optional<Equality> equality =
          equalities.stream()
              .filter(other -> other.operands.get(partnerSide).equals(key))
              .filter(other -> canConvertToKey(other, other.operands.get(1 - partnerSide), key))
              .findFirst();
      if (equality.isEmpty()) {
        return Optional.empty();
      }
      selected.add(equality.get());
    }
    return Optional.of(selected);
  }

  /** Several exact keys can equal one DOUBLE, and a failed conversion must not match NULL. */
  private static boolean canConvertToKey(Equality equality, Expression value, Expression key) {
    return value.type().equals(key.type())
        || (value.type().kind() != TypeKind.DOUBLE && equality.source.getKind() == SqlKind.EQUALS);
  }

  private Relation bindSides(int partnerSide, List<Equality> keyEqualities) {
    int mainSide = 1 - partnerSide;
    InnerViews inputs = new InnerViews(join, sides.stream().map(Relation::view).toList());
    JoinedGroups groups = new JoinedGroups(inputs, mainSide);
    List<Expression> terms = new ArrayList<>();
    for (Equality equality : keyEqualities) {
      Expression key = equality.operands.get(partnerSide);
      Expression value = equality.operands.get(mainSide);
      DataType type = key.type();
      if (value.type().equals(type)) {
        conditions.remove(equality.source);
      } else {
        // The equality stays, because the conversion can round.
        value = Expressions.call(type, ScalarFunction.TRY_CAST, value);
      }
      Expression joinKey = groups.addJoinKey(value, key);
      if (equality.source.getKind() == SqlKind.EQUALS) {
        terms.add(Expressions.isPresent(joinKey));
      }
    }
    groups.addMainKeys(sides.get(mainSide).view().listRowKeys());

    Scope matched = createScope(groups::getValue);
    terms.addFirst(groups.hasRow(partnerSide));
    conditions.forEach(term -> terms.add(binders.apply(matched).bindCondition("ON", term)));
    Expression isMatch = Expressions.conjoin(terms);
    ViewBuilder view = ViewBuilder.forJoin(inputs, groups);
    view.addFilter(groups.hasRow(mainSide));
    if (join.getJoinType() == JoinType.INNER) {
      view.addFilter(isMatch);
      return new Relation(view, matched);
    }
    return new Relation(
        view,
        createScope(
            (side, field) ->
                side == mainSide
                    ? groups.getValue(side, field)
                    : Expressions.selectIf(isMatch, groups.getValue(side, field))));
  }

  private interface FieldMapper {
    Expression mapField(int side, NamedExpression field);
  }

  private Scope createScope(FieldMapper mapper) {
    Scope left = sides.getFirst().scope().mapFields(field -> mapper.mapField(0, field));
    return left.join(sides.getLast().scope().mapFields(field -> mapper.mapField(1, field)));
  }

  private SqlNode getCondition() {
    return Objects.requireNonNull(join.getCondition());
  }
}
