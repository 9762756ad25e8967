package dev.spillway.sql.query;

import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.AggregateReference;
import dev.spillway.engine.plan.Expression.GroupKeyReference;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.FanOut;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.function.Expressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A join of two inner views, as an aggregation of the rows of both. A group has at most one row of
 * each side, so the MAX of a column is its value. Unless the join keys also identify the rows of
 * the main side, the groups are those of a {@link FanOut}.
 */
final class JoinedGroups implements Grouping {
  private final InnerViews inputs;
  private final int mainSide;
  private final List<Expression> keys = new ArrayList<>();
  private final List<Aggregate> aggregates = new ArrayList<>();
  private final Set<Aggregate> partnerAggregates = new HashSet<>();
  private final List<Integer> impliedKeys = new ArrayList<>();

  /** For each side, the group expressions of the join by those of its inner view. */
  private final List<Map<Expression, Expression>> valuesBySide =
      List.of(new HashMap<>(), new HashMap<>());

  private final List<Expression> mainOperands = new ArrayList<>();
  private List<Expression> rowKeys = List.of();
  private Optional<Expression> nullMarker = Optional.empty();

  /** The sides of which each row of the join has a row. */
  private final List<Integer> requiredSides;

  JoinedGroups(InnerViews inputs, int mainSide, List<Integer> requiredSides) {
    this.requiredSides = requiredSides;
    this.inputs = inputs;
    this.mainSide = mainSide;
  }

  /** Returns the key whose values are those of group expressions of the two sides. */
  Expression addJoinKey(Expression mainValue, Expression partnerKey) {
    mainOperands.add(mainValue);
    return addKey("key", Map.of(mainSide, mainValue, 1 - mainSide, partnerKey));
  }

  /** Follows the last {@link #addJoinKey}. {@code mainKeys} identify the main side's rows. */
  void addMainKeys(List<Expression> mainKeys) {
    if (!mainOperands.containsAll(mainKeys)) {
      for (int index = 0; index < mainOperands.size(); index++) {
        Expression operand = mainOperands.get(index);
        if (!mainKeys.contains(operand) && isFunctionOf(operand, mainKeys)) {
          impliedKeys.add(index);
        }
      }
      impliedKeys.add(keys.size());
      keys.add(addMarker(mainSide));
      mainKeys.stream()
          .filter(key -> !mainOperands.contains(key))
          .forEach(key -> addKey("key", Map.of(mainSide, key)));
    }
    rowKeys = mainKeys.stream().map(valuesBySide.get(mainSide)::get).toList();
    nullMarker = inputs.getView(mainSide).findNullMarker().map(valuesBySide.get(mainSide)::get);
  }

  /** Adds the last join key of a FULL JOIN: see {@link #findNullMarker}. */
  void addNullMarker(Expression mainValue, Expression partnerValue) {
    nullMarker = Optional.of(addJoinKey(mainValue, partnerValue));
  }

  /**
   * Returns the row key that tells apart the rows of a FULL JOIN that have a NULL key, and so no
   * match. It is NULL in all other rows, and no query can name it.
   */
  Optional<Expression> findNullMarker() {
    return nullMarker;
  }

  /** Returns whether a key of this join, or of one that it reads, can fail. */
  boolean needsGuards() {
    return requiredSides.stream().anyMatch(this::needsGuards);
  }

  private boolean needsGuards(int side) {
    ViewBuilder view = inputs.getView(side);
    return (side == mainSide && mainOperands.stream().anyMatch(view.getRules()::needsGuard))
        || view.needsJoinGuards();
  }

  /** Lets the terms of {@code condition} that read one side exclude its rows before their keys. */
  void copyConditionToSides(Expression condition) {
    for (int side : requiredSides) {
      if (!needsGuards(side)) {
        continue;
      }
      Map<Expression, Expression> sideValues = new HashMap<>();
      valuesBySide.get(side).forEach((value, reference) -> sideValues.put(reference, value));
      Predicate<Expression> isForeign =
          node ->
              Lookup.isLookup(node)
                  || ((node instanceof GroupKeyReference || node instanceof AggregateReference)
                      && !sideValues.containsKey(node));
      for (Expression copy :
          Guards.copyConditions(
              Expressions.getConjuncts(condition), term -> !term.containsMatch(isForeign))) {
        inputs
            .getView(side)
            .addFilter(
                Expressions.replaceLeaves(copy, leaf -> sideValues.getOrDefault(leaf, leaf)));
      }
    }
  }

  /** Takes the place of {@link #addMainKeys} in a FULL JOIN, which has no main side. */
  void setRowKeysToJoinKeys() {
    rowKeys =
        IntStream.range(0, keys.size())
            .<Expression>mapToObj(index -> new GroupKeyReference(keys.get(index).type(), index))
            .toList();
  }

  /** Returns the group expressions that identify a row of the join. */
  List<Expression> listRowKeys() {
    return rowKeys;
  }

  /** Returns the condition that a group has a row of {@code side}. */
  Expression hasRow(int side) {
    return Expressions.isPresent(addAggregate(side, addMarker(side)));
  }

  /** Returns a field of {@code side} in a group that has a row of it. */
  Expression getValue(int side, NamedExpression field) {
    if (!InnerViews.dependsOnGroup(field.expression())) {
      return field.expression();
    }
    return valuesBySide
        .get(side)
        .computeIfAbsent(
            field.expression(),
            value -> addAggregate(side, inputs.addColumn(field.name(), Map.of(side, value))));
  }

  @Override
  public List<Expression> getKeys() {
    return keys;
  }

  @Override
  public List<Aggregate> getAggregates() {
    return aggregates;
  }

  /** Returns the fan-out of a view without {@link UnusedAggregates}, if it has one. */
  Optional<FanOut> findFanOut(ViewDefinition view) {
    List<Integer> partnerIndexes =
        IntStream.range(0, view.aggregates().size())
            .filter(index -> partnerAggregates.contains(view.aggregates().get(index)))
            .boxed()
            .toList();
    return keys.size() == mainOperands.size()
        ? Optional.empty()
        : Optional.of(new FanOut(mainOperands.size(), partnerIndexes, impliedKeys));
  }

  private static boolean isFunctionOf(Expression expression, List<Expression> inputKeys) {
    return expression instanceof Literal
        || inputKeys.contains(expression)
        || (expression instanceof Expression.Call
            && !Lookup.isLookup(expression)
            && expression.arguments().stream().allMatch(node -> isFunctionOf(node, inputKeys)));
  }

  private Expression addKey(String name, Map<Integer, Expression> values) {
    Expression column = inputs.addColumn(name, values);
    Expression key = new GroupKeyReference(column.type(), keys.size());
    keys.add(column);
    values.forEach((side, value) -> valuesBySide.get(side).putIfAbsent(value, key));
    return key;
  }

  /** Returns a column that is TRUE in the rows of {@code side}, and NULL in the others. */
  private Expression addMarker(int side) {
    return inputs.addColumn(side == 0 ? "is_left" : "is_right", Map.of(side, Literal.TRUE));
  }

  private Expression addAggregate(int side, Expression column) {
    Aggregate aggregate = new Aggregate(AggregateFunction.MAX, column, Literal.TRUE, column.type());
    if (!aggregates.contains(aggregate)) {
      aggregates.add(aggregate);
    }
    if (side != mainSide) {
      partnerAggregates.add(aggregate);
    }
    return new AggregateReference(column.type(), aggregates.indexOf(aggregate));
  }
}
