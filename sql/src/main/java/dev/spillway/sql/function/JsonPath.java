package dev.spillway.sql.function;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.sql.diagnostic.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Lowers JSON_VALUE, whose path is a literal that selects one value. */
public final class JsonPath {
  private static final Pattern ROOT = Pattern.compile("\\s*(?:(?i:lax|strict)\\s+)?\\$");
  private static final Pattern STEP =
      Pattern.compile(
          """
          \\. ( [^\\s.\\[\\]*?()'"]+ ) | \\. "( [^"\\\\]* )"
          | \\[ \\s* (?: '( [^'\\\\]* )' | "( [^"\\\\]* )" | (?<index> \\d{1,9} ) ) \\s* ]
          """,
          Pattern.COMMENTS);

  private JsonPath() {}

  /** The arguments are (text, path). */
  public static Expression lower(Arguments arguments) {
    String path = arguments.getStringLiteral(1).stripTrailing();
    List<Expression> operands = new ArrayList<>(List.of(arguments.getString(0)));
    Matcher matcher = ROOT.matcher(path);
    boolean isValid = matcher.lookingAt();
    while (isValid && matcher.end() < path.length()) {
      int position = matcher.end();
      isValid = matcher.usePattern(STEP).region(position, path.length()).lookingAt();
      if (isValid) {
        operands.add(createStep(matcher));
      }
    }
    if (!isValid) {
      throw arguments.createError(
          1,
          "expected a path such as '$.items[0].sku' or '$[\"a name\"]', without wildcards or filters");
    }
    return new Expression.Call(DataType.STRING, ScalarFunction.JSON_VALUE, operands);
  }

  /**
   * Returns the type after RETURNING, or null. Of the other clauses, only the defaults are valid.
   */
  public static @Nullable SqlDataTypeSpec findResultType(SqlCall call) {
    SqlDataTypeSpec resultType = null;
    for (SqlNode clause : call.getOperandList().subList(2, call.operandCount())) {
      if (clause instanceof SqlDataTypeSpec type) {
        resultType = type;
      } else if (!Set.of("RETURNING", "NULL", "ON EMPTY", "ON ERROR").contains(clause.toString())) {
        throw new SqlException(
            call,
            "JSON_VALUE supports only NULL ON EMPTY and NULL ON ERROR; use COALESCE for a default");
      }
    }
    return resultType;
  }

  private static Expression createStep(Matcher step) {
    if (step.group("index") != null) {
      return Expressions.createBigint(Long.parseLong(step.group("index")));
    }
    int group = 1;
    while (step.group(group) == null) {
      group++;
    }
    return Expressions.createString(step.group(group));
  }
}
