package dev.spillway.engine.expression;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import org.jspecify.annotations.Nullable;

/** Regular expressions on RE2/J, whose matching time is linear in the input. */
public final class RegexFunctions {
  private RegexFunctions() {}

  static RowFunction bind(Expression.Call call, ValueVector[] arguments, ValueVector result) {
    RowFunction function = bindMatcher(call.function(), arguments, result);
    boolean hasOneVariable = call.arguments().getLast() instanceof Expression.Literal;
    return hasOneVariable ? new MemoizedFunction(function, arguments[0], result) : function;
  }

  /**
   * Throws {@link DataException} if {@code replacement} names a group that {@code pattern} lacks.
   */
  public static void validateReplacement(String pattern, String replacement) {
    // The added alternative matches the empty input, and has no group.
    replaceAll(Pattern.compile("|" + pattern).matcher(""), "", replacement);
  }

  private static RowFunction bindMatcher(
      ScalarFunction function, ValueVector[] arguments, ValueVector result) {
    ValueVector input = arguments[0];
    Matcher matcher = Pattern.compile(arguments[1].getString(0)).matcher("");
    return switch (function) {
      case REGEXP -> row -> result.setBoolean(row, setInput(matcher, input.getString(row)).find());
      case REGEXP_EXTRACT ->
          row ->
              result.setString(
                  row,
                  extractGroup(setInput(matcher, input.getString(row)), arguments[2].values[row]));
      default ->
          row ->
              result.setString(
                  row, replaceAll(matcher, input.getString(row), arguments[2].getString(row)));
    };
  }

  private static Matcher setInput(Matcher matcher, String input) {
    return matcher.reset(MeteredText.wrap(input, matcher.pattern().programSize()));
  }

  private static @Nullable String extractGroup(Matcher matcher, long group) {
    return group >= 0 && group <= matcher.groupCount() && matcher.find()
        ? matcher.group((int) group)
        : null;
  }

  private static String replaceAll(Matcher matcher, String input, String replacement) {
    StringBuilder output = new StringBuilder();
    // A backslash escapes only a dollar sign.
    String template = replacement.replace("\\", "\\\\").replace("\\\\$", "\\$");
    long referenceCount = replacement.chars().filter(character -> character == '$').count();
    setInput(matcher, input);
    try {
      while (matcher.find()) {
        // One replacement can repeat the match many times, so check before it is built.
        StringFunctions.checkResultLength((referenceCount - 1) * (matcher.end() - matcher.start()));
        matcher.appendReplacement(output, template);
        StringFunctions.checkResultLength(output.length() - input.length());
      }
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new DataException("invalid replacement '" + replacement + "': " + e.getMessage());
    }
    return matcher.appendTail(output).toString();
  }
}
