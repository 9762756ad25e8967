package dev.spillway.engine.expression;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.regex.ParsedRegex;
import dev.spillway.engine.regex.Regex;
import dev.spillway.engine.regex.RegexException;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;

/** The SQL functions on a {@link Regex}. */
final class RegexFunctions {
  private RegexFunctions() {}

  static RowFunction bind(
      Expression.Call call, ValueVector[] arguments, ValueVector result, PatternMemory memory) {
    ParsedRegex parsed = ParsedRegex.parse(arguments[1].getString(0));
    memory.addProgram(parsed.estimateBytes());
    RowFunction search = bindMatcher(call.function(), new Regex(parsed), arguments, result);
    RowFunction function =
        row -> {
          try {
            search.apply(row);
          } catch (RegexException e) {
            throw new DataException(e.getReason());
          }
        };
    boolean hasOneVariable = call.arguments().getLast() instanceof Expression.Literal;
    return hasOneVariable
        ? MemoizedFunction.wrap(function, arguments[0], result, memory)
        : function;
  }

  static int countInstructions(Expression.Call call) {
    return call.arguments().get(1) instanceof Expression.Literal(var _, String regex)
        ? ParsedRegex.parse(regex).countInstructions()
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
