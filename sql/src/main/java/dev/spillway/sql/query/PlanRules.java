package dev.spillway.sql.query;

import dev.spillway.codec.Release;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.sql.expression.ExpressionBinder;
import dev.spillway.sql.function.Expressions;
import java.util.List;

/**
 * The decisions in which feature levels differ. Level 1 compiles each query to the plan of release
 * 0.7.0, so that the text of a stored view still gives its running plan.
 */
record PlanRules(int featureLevel) {
  static PlanRules of(ExpressionBinder binder) {
    return new PlanRules(binder.getFeatureLevel());
  }

  boolean isFirstLevel() {
    return featureLevel == Release.FIRST_LEVEL;
  }

  /** Returns whether {@link Guards} must protect {@code expression}. */
  boolean needsGuard(Expression expression) {
    return !isFirstLevel() && Failures.canFail(expression);
  }

  /** Returns whether the key of a lookup in {@code roots} {@link #needsGuard needs a guard}. */
  boolean needsLookupGuard(List<Expression> roots) {
    return Lookup.collect(roots).stream()
        .flatMap(lookup -> lookup.keys().stream())
        .anyMatch(this::needsGuard);
  }

  /**
   * Returns whether a record expression can differ between two records of one window. A lookup
   * reads the table as of the record's arrival, so it can even if its key is constant.
   */
  boolean dependsOnRecord(Expression expression) {
    return Expressions.dependsOnRecord(expression)
        || (!isFirstLevel() && Lookup.occursIn(expression));
  }
}
