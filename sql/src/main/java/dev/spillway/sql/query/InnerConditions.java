package dev.spillway.sql.query;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.diagnostic.SizeLimit;
import dev.spillway.sql.function.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.sql.SqlNode;

/**
 * Makes each row on which the last condition of an inner view fails a dead letter of the outer one.
 * A view omits such rows and reports them together, which the outer view would count once. So the
 * condition passes them, and fails again as a column. The outer view reads only its {@code _error}.
 */
final class InnerConditions {
  private InnerConditions() {}

  static ViewDefinition reportFailuresByRow(SqlNode source, ViewDefinition view, PlanRules rules) {
    Expression condition = view.topK().map(TopK::filter).orElse(view.having());
    if (!rules.needsGuard(condition)) {
      return view;
    }
    // The terms before a lookup stay apart, so that only the rows that they pass are looked up.
    Expression filter =
        Expressions.conjoin(
            List.of(Lookup.getLeadingCondition(condition), condition).stream()
                .distinct()
                .map(Guards::ignoreFailure)
                .toList());
    Optional<TopK> topK = view.topK().map(ranking -> ranking.withFilter(filter));
    ViewDefinition changed =
        view.withSelection(
            topK.isPresent() ? view.having() : filter, topK, listOutputs(view, condition));
    SizeLimit.check(source, changed.listGroupExpressions());
    return changed;
  }

  /** The added keys identify a failed row in its dead letter, and are NULL in the other rows. */
  private static List<NamedExpression> listOutputs(ViewDefinition view, Expression condition) {
    Expression result = Expressions.selectIf(condition, Literal.TRUE);
    List<NamedExpression> outputs = new ArrayList<>(view.outputs());
    outputs.addFirst(new NamedExpression("condition", result));
    Expression hasFailed = Guards.ignoreFailure(Expressions.negateIf(true, result));
    for (int index = 0; index < view.groupKeys().size(); index++) {
      Expression key = new Expression.GroupKeyReference(view.groupKeys().get(index).type(), index);
      outputs.add(
          new NamedExpression("group_key" + (index + 1), Expressions.selectIf(hasFailed, key)));
    }
    return outputs;
  }
}
