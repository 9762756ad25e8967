package dev.spillway.sql.query;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.AggregateReference;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.function.Expressions;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * A join and a deduplication have an aggregate for each field of their input, also for unread ones.
 */
final class UnusedAggregates {
  private UnusedAggregates() {}

  /** Returns {@code view} with only the aggregates that it or {@code otherRoots} read. */
  static ViewDefinition removeFrom(ViewDefinition view, List<Expression> otherRoots) {
    SortedSet<Integer> usedIndexes = new TreeSet<>();
    view.listGroupExpressions().forEach(root -> collectAggregates(root, usedIndexes));
    otherRoots.forEach(root -> collectAggregates(root, usedIndexes));
    return view.withAggregates(
        usedIndexes.stream().map(view.aggregates()::get).toList(),
        root ->
            Expressions.replaceLeaves(
                root,
                leaf ->
                    leaf instanceof AggregateReference(var type, int index)
                        ? new AggregateReference(type, usedIndexes.headSet(index).size())
                        : leaf));
  }

  private static void collectAggregates(Expression expression, Set<Integer> indexes) {
    if (expression instanceof AggregateReference reference) {
      indexes.add(reference.index());
    }
    expression.arguments().forEach(argument -> collectAggregates(argument, indexes));
  }
}
