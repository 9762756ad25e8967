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
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/**
 * Binds a join of two aggregations of the same windows. The equalities of ON must select at most
 * one row of one side, the <em>partner</em>, for each row of the other, the <em>main</em> side. A
 * FULL JOIN needs that in both directions.
 */
final class AggregateJoinBinder {
  /** An equality of ON. Each operand is a group expression of the side with its index. */
  private record Equality(SqlNode source, int termIndex, List<Expression> operands) {
    boolean isStrict() {
      return source.getKind() == SqlKind.EQUALS;
    }
  }

  private final SqlJoin join;
  private final JoinCondition joinCondition;
  private final List<Relation> sides;
  private final Function<Scope, ExpressionBinder> binders;

  /** The fields of both sides. While ON is analyzed, a column refers to one by its index. */
  private final List<NamedExpression> fields = new ArrayList<>();

  /** The indexes of the right side's {@link #fields}. */
  private final BitSet rightIndexes = new BitSet();

  /** The terms of ON, in order. Their columns refer to {@link #fields}. */
  private final List<Expression> boundTerms = new ArrayList<>();

  private final List<Equality> equalities = new ArrayList<>();

  /** The terms of ON that the windows and the join keys do not ensure. */
  private final List<SqlNode> conditions = new ArrayList<>();

  AggregateJoinBinder(
      SqlJoin join, Relation left, Relation right, Function<Scope, ExpressionBinder> binders) {
    this.join = join;
    joinCondition = new JoinCondition(join);
    this.binders = binders;
    sides = List.of(left, right);
  }

  Relation bind() {
    checkForm();
    analyzeCondition();
    List<Integer> partnerSides =
        switch (join.getJoinType()) {
          case LEFT, FULL -> List.of(1);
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
        joinCondition.getSource(),
        "a row could match several rows of the other side; ON needs an equality for each GROUP BY key of %s"
                .formatted(
                    switch (join.getJoinType()) {
                      case LEFT -> "the right side";
                      case RIGHT -> "the left side";
                      case FULL -> "both sides";
                      default -> "one side";
                    })
            + describeUpgrade());
  }

  private void checkForm() {
    if (sides.stream().anyMatch(side -> !side.view().hasAggregation())) {
      throw new SqlException(
          join,
          "a JOIN of streams is not supported; aggregate each side in the same windows, and join them on window_start, window_end and their keys. For a keyed table, write "
              + LookupJoinBinder.SYNTAX);
    }
    sides.forEach(side -> side.view().checkNotUpdating(join, "a JOIN"));
    if (!List.of(JoinType.INNER, JoinType.LEFT, JoinType.RIGHT, JoinType.FULL)
            .contains(join.getJoinType())
        || !JoinCondition.isPresent(join)) {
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
                (side, field) -> {
                  rightIndexes.set(fields.size(), side == 1);
                  fields.add(field);
                  return new ColumnReference(field.expression().type(), fields.size() - 1);
                }));

    List<Expression> bounds = new ArrayList<>();
    for (SqlNode term : joinCondition.listTerms()) {
      boundTerms.add(binder.bindCondition("ON", term));
      Optional<Equality> equality = findEquality(term, binder);
      Optional<Expression> bound = equality.flatMap(AggregateJoinBinder::findEqualBound);
      bound.ifPresentOrElse(bounds::add, () -> conditions.add(term));
      equality.ifPresent(equalities::add);
    }
    WindowBinder.checkBounds(
        joinCondition.getSource(),
        join.getConditionType().name(),
        sides.getFirst().view().getWindow(),
        bounds);
  }

  private Optional<Equality> findEquality(SqlNode term, ExpressionBinder binder) {
    if (term.getKind() == SqlKind.EQUALS || term.getKind() == SqlKind.IS_NOT_DISTINCT_FROM) {
      List<Expression> operands =
          ((SqlCall) term).getOperandList().stream().map(binder::bindValue).toList();
      for (List<Expression> ordered : List.of(operands, operands.reversed())) {
        if (!readsSide(ordered.getFirst(), 1) && !readsSide(ordered.getLast(), 0)) {
          return Optional.of(
              new Equality(
                  term, boundTerms.size() - 1, ordered.stream().map(this::inlineFields).toList()));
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

    return expression.containsMatch(
        leaf ->
            leaf instanceof ColumnReference column
                && rightIndexes.get(column.index()) == (side == 1));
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
    for (Expression key : listComparedKeys(partnerSide)) {
      Optional<Equality> equality =
          equalities.stream()
              .filter(other -> other.isStrict() || !hasNullMarker(partnerSide))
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

  /** A NULL key matches nothing in a strict equality, so its marker needs no equality. */
  private List<Expression> listComparedKeys(int side) {
    ViewBuilder view = sides.get(side).view();
    List<Expression> keys = new ArrayList<>(view.listRowKeys());
    if (!view.getRules().isFirstLevel()) {
      view.findNullMarker().ifPresent(keys::remove);
    }
    return keys;
  }

  private boolean hasNullMarker(int side) {
    return sides.get(side).view().findNullMarker().isPresent();
  }

  /** Returns the remedy for a refusal that the next feature level may not have, or no text. */
  private String describeUpgrade() {
    return sides.getFirst().view().getRules().isFirstLevel()
            && (hasNullMarker(0) || hasNullMarker(1))
        ? ". This join of a FULL JOIN needs feature level 2; run 'spillway upgrade'"
        : "";
  }

  /** As in any AND, a key is computed, and can fail, only if the terms before it are true. */
  private Expression guardKey(Equality equality, int mainSide) {
    Expression key = equality.operands.get(mainSide);
    if (!sides.get(mainSide).view().getRules().needsGuard(key)) {
      return key;
    }
    return Guards.guardValue(
        boundTerms.subList(0, equality.termIndex).stream()
            .filter(term -> !readsSide(term, 1 - mainSide))
            .map(this::inlineFields)
            .toList(),
        key);
  }

  /** Several exact keys can equal one DOUBLE, and a failed conversion must not match NULL. */
  private static boolean canConvertToKey(Equality equality, Expression value, Expression key) {
    return value.type().equals(key.type())
        || (value.type().kind() != TypeKind.DOUBLE && equality.isStrict());
  }

  private Relation bindSides(int partnerSide, List<Equality> keyEqualities) {
    int mainSide = 1 - partnerSide;
    InnerViews inputs = new InnerViews(join, sides.stream().map(Relation::view).toList());
    JoinedGroups groups =
        new JoinedGroups(
            inputs,
            mainSide,
            switch (join.getJoinType()) {
              case INNER -> List.of(0, 1);
              case FULL -> List.of();
              default -> List.of(mainSide);
            });
    List<Expression> terms = new ArrayList<>();
    for (Equality equality : keyEqualities) {
      Expression key = equality.operands.get(partnerSide);
      Expression value = guardKey(equality, mainSide);
      DataType type = key.type();
      if (value.type().equals(type)) {
        conditions.remove(equality.source);
      } else {
        // The equality stays, because the conversion can round.
        value = Expressions.call(type, ScalarFunction.TRY_CAST, value);
      }
      Expression joinKey = groups.addJoinKey(value, key);
      if (equality.isStrict()) {
        terms.add(Expressions.isPresent(joinKey));
      }
    }
    if (join.getJoinType() == JoinType.FULL) {
      return bindFullJoin(inputs, groups, keyEqualities);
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
      return new Relation(view, createResultScope(groups::getValue, (left, _) -> left));
    }
    return new Relation(
        view,
        createResultScope(
            (side, field) ->
                side == mainSide
                    ? groups.getValue(side, field)
                    : Expressions.selectIf(isMatch, groups.getValue(side, field)),
            (left, right) -> mainSide == 0 ? left : right));
  }

  /**
   * A group is one row of the result, so two rows may share it only if they match. Those with a
   * NULL key match nothing, and get their side as a further key.
   */
  private Relation bindFullJoin(
      InnerViews inputs, JoinedGroups groups, List<Equality> keyEqualities) {
    List<Equality> strictEqualities = keyEqualities.stream().filter(Equality::isStrict).toList();
    if (!conditions.isEmpty()
        || (hasNullMarker(0) && strictEqualities.size() < keyEqualities.size())
        || !keyEqualities.stream()
            .map(equality -> equality.operands.getFirst())
            .toList()
            .containsAll(listComparedKeys(0))) {
      throw new SqlException(
          joinCondition.getSource(),
          "a FULL JOIN needs the same GROUP BY keys with the same types on both sides, an equality for each, and no other condition; filter the sides with HAVING"
              + describeUpgrade());
    }
    if (!strictEqualities.isEmpty()) {
      groups.addNullMarker(markNullKeys(strictEqualities, 0), markNullKeys(strictEqualities, 1));
    }
    groups.setRowKeysToJoinKeys();
    // Without its check for a row, the right value of a column of USING is a join key or a bound.
    return new Relation(
        ViewBuilder.forJoin(inputs, groups),
        createResultScope(
            (side, field) ->
                Expressions.selectIf(groups.hasRow(side), groups.getValue(side, field)),
            (_, right) -> right.arguments().get(1)));
  }

  /** Returns a number that no other row has for a row with a NULL operand, and otherwise NULL. */
  private Expression markNullKeys(List<Equality> keyEqualities, int side) {
    List<Expression> nullChecks =
        keyEqualities.stream()
            .map(
                equality ->
                    Expressions.callBoolean(ScalarFunction.IS_NULL, equality.operands.get(side)))
            .toList();
    Expression number = Expressions.createBigint(side);
    // A side with a marker of its own has several such rows with equal keys.
    Expression marker =
        sides
            .get(side)
            .view()
            .findNullMarker()
            .map(own -> Expressions.callBigint(ScalarFunction.ADD, own, own))
            .map(doubled -> Expressions.callBigint(ScalarFunction.ADD, doubled, number))
            .orElse(number);
    return Expressions.selectIf(Expressions.disjoin(nullChecks), marker);
  }

  private interface FieldMapper {
    Expression mapField(int side, NamedExpression field);
  }

  private Scope createScope(FieldMapper mapper) {
    return joinCondition.joinSides(mapSide(0, mapper), mapSide(1, mapper));
  }

  private Scope createResultScope(FieldMapper mapper, BinaryOperator<Expression> mergeValues) {
    return joinCondition.createResultScope(mapSide(0, mapper), mapSide(1, mapper), mergeValues);
  }

  private Scope mapSide(int side, FieldMapper mapper) {
    return sides.get(side).scope().mapFields(field -> mapper.mapField(side, field));
  }
}
