package dev.spillway.sql.query;

import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.AggregateReference;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.expression.ExpressionPrinter;
import dev.spillway.sql.function.Expressions;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Sorts the aggregates of a view by their text, and the fractions of each percentile by value.
 *
 * <p>A replacement keeps the running state only if the aggregates are equal, in order. The binder
 * numbers them by their first use, which a new HAVING or another order of the columns changes.
 */
final class AggregateOrder {
  private final List<Aggregate> unsorted;
  private final List<Aggregate> sorted;

  private AggregateOrder(TableDefinition table, ViewDefinition view) {
    unsorted = view.aggregates();
    // The text names the columns, so the order also survives a change of their indexes.
    ExpressionPrinter printer = new ExpressionPrinter(table, view);
    Map<Aggregate, String> texts =
        unsorted.stream()
            .map(AggregateOrder::sortFractions)
            .distinct()
            .collect(
                Collectors.toMap(entry -> entry, entry -> printer.print(entry) + entry.type()));
    sorted =
        unsorted.stream()
            .map(AggregateOrder::sortFractions)
            .sorted(Comparator.comparing(entry -> Objects.requireNonNull(texts.get(entry))))
            .toList();
  }

  static ViewDefinition sortAggregates(TableDefinition table, ViewDefinition view) {
    AggregateOrder order = new AggregateOrder(table, view);
    return view.withAggregates(order.sorted, order::renumber);
  }

  private static Aggregate sortFractions(Aggregate aggregate) {
    return new Aggregate(
        aggregate.function(),
        aggregate.argument(),
        aggregate.filter(),
        aggregate.type(),
        aggregate.fractions().stream().sorted().toList());
  }

  private Expression renumber(Expression expression) {
    if (expression instanceof AggregateReference reference) {
      Aggregate aggregate = sortFractions(unsorted.get(reference.index()));
      return new AggregateReference(reference.type(), sorted.indexOf(aggregate));
    }
    if (expression instanceof Expression.Call call
        && call.function() == ScalarFunction.ITEM
        && call.arguments().getFirst() instanceof AggregateReference percentiles
        && call.arguments().getLast() instanceof Literal(var _, Long position)) {
      Aggregate aggregate = unsorted.get(percentiles.index());
      double fraction = aggregate.fractions().get(position.intValue() - 1);
      return Expressions.call(
          call.type(),
          ScalarFunction.ITEM,
          renumber(percentiles),
          Expressions.createBigint(sortFractions(aggregate).fractions().indexOf(fraction) + 1L));
    }
    return expression.mapArguments(this::renumber);
  }
}
