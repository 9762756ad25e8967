package dev.spillway.sql.diagnostic;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import java.util.List;
import org.apache.calcite.sql.SqlNode;

/**
 * Bounds the expressions of a plan, which every process evaluates and decodes recursively. Inlining
 * can make a plan exponentially larger than its SQL text, so the text's length is no bound.
 */
public final class SizeLimit {
  public static final int MAX_DEPTH = 200;
  static final int MAX_NODE_COUNT = 50_000;

  /** Inlining copies a long string wherever it is used, so it counts as several nodes. */
  public static final int CHARACTERS_PER_NODE = 32;

  private int nodeCount;

  /** Refuses {@code source} if {@code roots} together exceed a limit. */
  public static void check(SqlNode source, List<Expression> roots) {
    new SizeLimit().add(source, roots);
  }

  /** As {@link #check}, for the expressions of a finished definition. */
  public static void checkDefinition(SqlNode source, List<Expression> roots) {
    SizeLimit limit = new SizeLimit();
    limit.add(source, roots);
    PlanningBudget.retainNodes(limit.nodeCount);
  }

  public static void checkDepth(SqlNode source, int depth) {
    if (depth > MAX_DEPTH) {
      throw new SqlException(source, "the expression is nested more than " + MAX_DEPTH + " deep");
    }
  }

  /** As {@link #check}, together with the roots that were added before. */
  public void add(SqlNode source, List<Expression> roots) {
    PlanningBudget.checkTime();
    visit(source, roots, 1);
  }

  private void visit(SqlNode source, List<Expression> expressions, int depth) {
    for (Expression expression : expressions) {
      checkDepth(source, depth);
      nodeCount += 1 + countFieldNodes(expression.type());
      if (expression instanceof Expression.Literal literal
          && literal.value() instanceof String text) {
        nodeCount += text.length() / CHARACTERS_PER_NODE;
      }
      if (nodeCount > MAX_NODE_COUNT) {
        throw new SqlException(
            source, "the expressions expand to more than " + MAX_NODE_COUNT + " terms");
      }
      visit(source, expression.arguments(), depth + 1);
    }
  }

  private static int countFieldNodes(DataType type) {
    int count = 0;
    for (DataType.Field field : type.fields()) {
      count += 1 + field.name().length() / CHARACTERS_PER_NODE + countFieldNodes(field.type());
    }
    return count;
  }
}
