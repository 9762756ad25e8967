package dev.spillway.dataflow;

import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.Unnest;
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
        view.window(),
        view.unnest().map(UdfRemover::rewrite),
        rewritePredicate(view.filter()),
        view.groupKeys().stream().map(UdfRemover::rewrite).toList(),
        aggregates,
        view.having(),
        view.topK(),
        view.outputs(),
        view.shape());
  }

  private static Unnest rewrite(Unnest unnest) {
    return new Unnest(
        rewritePredicate(unnest.recordFilter()), rewrite(unnest.collection()), unnest.isOuter());
  }

  private static Aggregate rewrite(Aggregate aggregate) {
    return new Aggregate(
        aggregate.function(),
        rewrite(aggregate.argument()),
        rewritePredicate(aggregate.filter()),
        aggregate.type(),
        aggregate.fractions());
  }

  private static Expression rewritePredicate(Expression predicate) {
    return callsUdf(predicate) ? Expression.Literal.TRUE : predicate;
  }

  private static Expression rewrite(Expression value) {
    return callsUdf(value) ? new Expression.Literal(value.type(), null) : value;
  }

  private static boolean callsUdf(Expression expression) {
    return expression.containsMatch(Expression.UdfCall.class::isInstance);
  }
}
