package dev.spillway.sql;

import dev.spillway.engine.plan.Expression;
import java.util.List;
import org.apache.calcite.sql.SqlNode;

/**
 * Bounds the expressions of a plan, which every process evaluates and decodes recursively. Inlining
 * can make a plan exponentially larger than its SQL text, so the text's length is no bound.
 */
final class SizeLimit {
  static final int MAX_DEPTH = 200;
  static final int MAX_NODE_COUNT = 50_000;

  private final SqlNode source;
  private int nodeCount;

  private SizeLimit(SqlNode source) {
    this.source = source;
  }

  /** Refuses {@code source} if {@code roots} together exceed a limit. */
  static void check(SqlNode source, List<Expression> roots) {
    new SizeLimit(source).visit(roots, 1);
  }

  static void checkDepth(SqlNode source, int depth) {
    if (depth > MAX_DEPTH) {
      throw new SqlException(source, "the expression is nested more than " + MAX_DEPTH + " deep");
    }
  }

  private void visit(List<Expression> expressions, int depth) {
    for (Expression expression : expressions) {
      checkDepth(source, depth);
      if (++nodeCount > MAX_NODE_COUNT) {
        throw new SqlException(
            source, "the expressions expand to more than " + MAX_NODE_COUNT + " terms");
      }
      visit(expression.arguments(), depth + 1);
    }
  }
}
