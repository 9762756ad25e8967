package dev.spillway.dataflow;

import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.SortKey;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.List;

/**
 * Derives a plan with the same keys and aggregates but without the user's code, which may hang or
 * exit on synthetic input and so must not run in a node's warm-up.
 */
final class UdfRemover {
  private UdfRemover() {}

  static TablePlan removeCalls(TablePlan plan) {
    return new TablePlan(plan.table(), plan.views().stream().map(UdfRemover::rewrite).toList());
  }

  private static ViewDefinition rewrite(ViewDefinition view) {
    List<Aggregate> aggregates = view.aggregates().stream().map(UdfRemover::rewrite).toList();
    return new ViewDefinition(
        view.id(),
        view.name(),
        view.sql(),
        view.tableId(),
        view.windowMillis(),
        rewritePredicate(view.filter()),
        view.groupKeys().stream().map(UdfRemover::rewrite).toList(),
        aggregates,
        rewritePredicate(view.having()),
        view.topK().map(UdfRemover::rewrite),
        view.outputs().stream()
            .map(output -> new NamedExpression(output.name(), rewrite(output.expression())))
            .toList());
  }

  private static TopK rewrite(TopK topK) {
    List<SortKey> sortKeys =
        topK.sortKeys().stream().filter(key -> !callsUdf(key.expression())).toList();
    return new TopK(topK.partitionKeys(), sortKeys, topK.limit(), rewritePredicate(topK.filter()));
  }

  private static Aggregate rewrite(Aggregate aggregate) {
    return new Aggregate(
        aggregate.function(),
        rewrite(aggregate.argument()),
        rewritePredicate(aggregate.filter()),
        aggregate.type());
  }

  private static Expression rewritePredicate(Expression predicate) {
    return callsUdf(predicate) ? Expression.Literal.TRUE : predicate;
  }

  private static Expression rewrite(Expression value) {
    return callsUdf(value) ? new Expression.Literal(value.type(), null) : value;
  }

  private static boolean callsUdf(Expression expression) {
    return expression instanceof Expression.UdfCall
        || expression.arguments().stream().anyMatch(UdfRemover::callsUdf);
  }
}
