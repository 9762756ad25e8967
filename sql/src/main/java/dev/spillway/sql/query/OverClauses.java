package dev.spillway.sql.query;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.ExpressionBinder;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.util.Litmus;
import org.jspecify.annotations.Nullable;

/**
 * Binds the OVER of one SELECT: a {@link Ranking} of groups, or a {@link RowDeduplication} of
 * events.
 */
final class OverClauses {
  private final ViewBuilder view;
  private final ExpressionBinder binder;
  private @Nullable RowDeduplication deduplication;

  OverClauses(ViewBuilder view, ExpressionBinder binder) {
    this.view = view;
    this.binder = binder;
  }

  /** The {@link ExpressionBinder.ClauseRule} of the SELECT list. */
  @Nullable Expression bindNode(SqlNode node) {
    if (node.getKind() != SqlKind.OVER) {
      return null;
    }
    // Another function than a rank gets this error, not one about the input of a rank.
    var _ = Ranking.bindFunction((SqlCall) node);
    if (view.hasAggregation()) {
      view.addRanking((SqlCall) node, binder);
      return Expression.Variable.ROW_NUMBER;
    }
    if (deduplication == null) {
      deduplication = view.bindDeduplication((SqlCall) node, binder);
    } else if (!deduplication.getSource().equalsDeep(node, Litmus.IGNORE)) {
      throw new SqlException(node, "a SELECT supports one ROW_NUMBER on events");
    }
    return RowDeduplication.RANK;
  }

  /** Binds a SELECT DISTINCT, which can take the place of an OVER on events. */
  RowDeduplication bindDistinct(SqlSelect select, List<NamedExpression> fields) {
    if (view.hasAggregation() || deduplication != null) {
      throw new SqlException(
          select,
          "SELECT DISTINCT is supported only before an aggregate or ROW_NUMBER; use GROUP BY in an outer query");
    }
    return RowDeduplication.bindDistinct(select, fields, binder);
  }

  /** If there is one, the SELECT's expressions are those of the records before it. */
  @Nullable RowDeduplication getDeduplication() {
    return deduplication;
  }
}
