package dev.spillway.sql.expression;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.LengthBound;
import dev.spillway.engine.plan.PatternSize;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.regex.ParsedRegex;
import dev.spillway.sql.diagnostic.PlanningBudget;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.function.Patterns;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;

/**
 * Bounds the memory and time of a view's expressions for one row. Nodes evaluate all of them: group
 * expressions for results, and record expressions to warm up.
 */
public final class EvaluationLimit {
  private static final int MAX_COMPUTED_MEBIBYTES = 256;

  // The assumed length of each string input. A stored one is long only if admission allowed it.
  private static final int RECORD_INPUT_BYTES = 1 << 10;
  private static final int GROUP_INPUT_BYTES = 64 << 10;

  private static final int MAX_RECORD_INSTRUCTION_COUNT = 40 * Patterns.MAX_INSTRUCTION_COUNT;

  private EvaluationLimit() {}

  public static void check(SqlNode source, ViewDefinition view) {
    check(
        source,
        "before",
        view.listRecordExpressions(),
        RECORD_INPUT_BYTES,
        MAX_RECORD_INSTRUCTION_COUNT);
    check(
        source,
        "after",
        view.listGroupExpressions(),
        GROUP_INPUT_BYTES,
        Patterns.MAX_INSTRUCTION_COUNT);
  }

  private static void check(
      SqlNode source,
      String stage,
      List<Expression> roots,
      int inputBytes,
      int maxInstructionCount) {
    Set<Expression> calls = new HashSet<>();
    roots.forEach(root -> collectCalls(root, calls));
    double byteCount = 0;
    long instructionCount = 0;
    for (Expression call : calls) {
      PlanningBudget.checkTime();
      byteCount += LengthBound.computeBytes(call, inputBytes, true);
      instructionCount += countInstructions(call);
    }
    if (byteCount > MAX_COMPUTED_MEBIBYTES << 20) {
      throw new SqlException(
          source,
          "the string functions %s the aggregate could compute more than %d MiB for one row; shorten their arguments with LEFT"
              .formatted(stage, MAX_COMPUTED_MEBIBYTES));
    }
    if (instructionCount > maxInstructionCount) {
      throw new SqlException(
          source,
          "the regular expressions %s the aggregate compile to %d instructions; the limit is %d"
              .formatted(stage, instructionCount, maxInstructionCount));
    }
  }

  /** Equal calls are evaluated once. */
  private static void collectCalls(Expression expression, Set<Expression> calls) {
    if (!expression.arguments().isEmpty() && calls.add(expression)) {
      expression.arguments().forEach(argument -> collectCalls(argument, calls));
    }
  }

  private static int countInstructions(Expression expression) {
    String regex = PatternSize.findRegex(expression);
    return regex == null ? 0 : ParsedRegex.parse(regex).countInstructions();
  }
}
