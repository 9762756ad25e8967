package dev.spillway.engine.expression;

import com.google.re2j.Pattern;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;

/** The SQL functions on a {@link Regex}. */
public final class RegexFunctions {
  private RegexFunctions() {}

  static RowFunction bind(
      Expression.Call call, ValueVector[] arguments, ValueVector result, PatternMemory memory) {
    Regex regex = new Regex(arguments[1].getString(0), /* mayBacktrack= */ true);
    memory.addProgram(regex.estimateBytes());
    RowFunction function = bindMatcher(call.function(), regex, arguments, result);
    boolean hasOneVariable = call.arguments().getLast() instanceof Expression.Literal;
    return hasOneVariable
        ? MemoizedFunction.wrap(function, arguments[0], result, memory)
        : function;
  }

  /**
   * Throws {@link DataException} if {@code replacement} names a group that {@code pattern} lacks.
   */
  public static void validateReplacement(String pattern, String replacement) {
    // The added alternative matches the empty input, and has no group.
    new Regex("|" + pattern, /* mayBacktrack= */ false).replaceAll("", replacement);
  }

  static int countInstructions(Expression.Call call) {
    return call.arguments().get(1) instanceof Expression.Literal(var _, String regex)
        ? Pattern.compile(regex).programSize()
        : 0;
  }

  private static RowFunction bindMatcher(
      ScalarFunction function, Regex regex, ValueVector[] arguments, ValueVector result) {
    ValueVector input = arguments[0];
    return switch (function) {
      case REGEXP -> row -> result.setBoolean(row, regex.hasMatch(input.getString(row)));
      case REGEXP_EXTRACT ->
          row ->
              result.setString(
                  row, regex.extractGroup(input.getString(row), arguments[2].values[row]));
      default ->
          row ->
              result.setString(
                  row, regex.replaceAll(input.getString(row), arguments[2].getString(row)));
    };
  }
}
