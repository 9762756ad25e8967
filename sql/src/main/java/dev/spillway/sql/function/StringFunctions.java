package dev.spillway.sql.function;

import static dev.spillway.engine.plan.DataType.BIGINT;
import static dev.spillway.engine.plan.DataType.BOOLEAN;
import static dev.spillway.engine.plan.DataType.INT;
import static dev.spillway.engine.plan.DataType.STRING;
import static dev.spillway.sql.function.Expressions.call;
import static dev.spillway.sql.function.Expressions.callBigint;
import static dev.spillway.sql.function.Expressions.callBoolean;
import static dev.spillway.sql.function.Expressions.callString;
import static dev.spillway.sql.function.Expressions.createBigint;
import static dev.spillway.sql.function.Expressions.createString;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Call;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.regex.ParsedRegex;
import dev.spillway.engine.regex.RegexException;
import dev.spillway.engine.regex.RegexReplacement;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.sql.fun.SqlTrimFunction;

/** String and regular expression functions. */
public final class StringFunctions {
  private StringFunctions() {}

  static void register(BuiltinFunctions functions) {
    registerDirect(functions);
    registerLowered(functions);
    registerPatterns(functions);
    functions.addAlias("||", "CONCAT");
    functions.addAlias("CHARACTER_LENGTH", "CHAR_LENGTH");
    functions.addAlias("LENGTH", "CHAR_LENGTH");
    functions.addAlias("SUBSTR", "SUBSTRING");
    functions.addAlias("LOCATE", "POSITION");
    functions.addAlias("STARTSWITH", "STARTS_WITH");
    functions.addAlias("ENDSWITH", "ENDS_WITH");
    functions.addAlias("RLIKE", "REGEXP");
  }

  /** Lowers {@code TRIM(side characters FROM text)}; the arguments are (characters, text). */
  public static Expression lowerTrim(SqlTrimFunction.Flag side, Arguments arguments) {
    Expression text = arguments.getString(1);
    if (side != SqlTrimFunction.Flag.TRAILING) {
      text = callString(ScalarFunction.LTRIM, text, arguments.getString(0));
    }
    if (side != SqlTrimFunction.Flag.LEADING) {
      text = callString(ScalarFunction.RTRIM, text, arguments.getString(0));
    }
    return text;
  }

  private static void registerDirect(BuiltinFunctions functions) {
    functions.add("UPPER", ScalarFunction.UPPER, STRING, STRING);
    functions.add("LOWER", ScalarFunction.LOWER, STRING, STRING);
    functions.add("REVERSE", ScalarFunction.REVERSE, STRING, STRING);
    functions.add("MD5", ScalarFunction.MD5, STRING, STRING);
    functions.add("SHA256", ScalarFunction.SHA256, STRING, STRING);
    functions.add("CHAR_LENGTH", ScalarFunction.CHAR_LENGTH, INT, STRING);
    functions.add("POSITION", ScalarFunction.POSITION, INT, STRING, STRING);
    functions.add("REPLACE", ScalarFunction.REPLACE, STRING, STRING, STRING, STRING);
    functions.add("LPAD", ScalarFunction.LPAD, STRING, STRING, BIGINT, STRING);
    functions.add("RPAD", ScalarFunction.RPAD, STRING, STRING, BIGINT, STRING);
    functions.add("SPLIT_INDEX", ScalarFunction.SPLIT_INDEX, STRING, STRING, STRING, BIGINT);
    functions.add("STARTS_WITH", ScalarFunction.STARTS_WITH, BOOLEAN, STRING, STRING);
    functions.add("ENDS_WITH", ScalarFunction.ENDS_WITH, BOOLEAN, STRING, STRING);
    for (ScalarFunction function : List.of(ScalarFunction.CONCAT, ScalarFunction.CONCAT_WS)) {
      functions.add(
          function.name(),
          1,
          BuiltinFunctions.UNBOUNDED,
          arguments -> new Call(STRING, function, arguments.getAll(STRING)));
    }
  }

  private static void registerLowered(BuiltinFunctions functions) {
    for (ScalarFunction function : List.of(ScalarFunction.LTRIM, ScalarFunction.RTRIM)) {
      functions.add(
          function.name(),
          1,
          2,
          arguments ->
              callString(
                  function,
                  arguments.getString(0),
                  arguments.size() == 1 ? createString(" ") : arguments.getString(1)));
    }
    functions.add(
        "SUBSTRING",
        2,
        3,
        arguments ->
            callString(
                ScalarFunction.SUBSTRING,
                arguments.getString(0),
                arguments.getBigint(1),
                arguments.size() == 2 ? createBigint(Integer.MAX_VALUE) : arguments.getBigint(2)));
    functions.add("LEFT", 2, 2, arguments -> lowerAffix(arguments, createBigint(1)));
    functions.add("RIGHT", 2, 2, StringFunctions::lowerRight);
    functions.add(
        "INSTR",
        2,
        2,
        arguments ->
            call(INT, ScalarFunction.POSITION, arguments.getString(1), arguments.getString(0)));
  }

  private static void registerPatterns(BuiltinFunctions functions) {
    functions.add("LIKE", 2, 3, arguments -> LikePattern.lower(arguments, false));
    functions.add("ILIKE", 2, 3, arguments -> LikePattern.lower(arguments, true));
    functions.add(
        "REGEXP",
        2,
        2,
        arguments ->
            callBoolean(
                ScalarFunction.REGEXP,
                arguments.getString(0),
                createString(parsePattern(arguments).getText())));
    functions.add("REGEXP_EXTRACT", 2, 3, StringFunctions::lowerRegexpExtract);
    functions.add("REGEXP_REPLACE", 3, 3, StringFunctions::lowerRegexpReplace);
  }

  private static Expression lowerRegexpReplace(Arguments arguments) {
    ParsedRegex pattern = parsePattern(arguments);
    Expression replacement = arguments.getString(2);
    // A computed replacement can name any group.
    List<Integer> groups = IntStream.rangeClosed(1, pattern.getGroupCount()).boxed().toList();
    if (replacement instanceof Expression.Literal literal
        && literal.value() instanceof String text) {
      try {
        groups = new RegexReplacement(text, pattern).getGroups();
      } catch (RegexException e) {
        throw arguments.createError(2, e.getReason() + "; write \\$ for a dollar sign");
      }
    }
    groups.forEach(group -> Patterns.checkGroup(arguments, pattern, group));
    return callString(
        ScalarFunction.REGEXP_REPLACE,
        arguments.getString(0),
        createString(pattern.getText()),
        replacement);
  }

  private static Expression lowerRight(Arguments arguments) {
    Expression length =
        Expressions.cast(call(INT, ScalarFunction.CHAR_LENGTH, arguments.getString(0)), BIGINT);
    Expression count = callBigint(ScalarFunction.LEAST, length, getCount(arguments));
    return lowerAffix(arguments, callBigint(ScalarFunction.NEGATE, count));
  }

  private static Expression lowerAffix(Arguments arguments, Expression start) {
    return callString(ScalarFunction.SUBSTRING, arguments.getString(0), start, getCount(arguments));
  }

  private static Expression getCount(Arguments arguments) {
    return callBigint(ScalarFunction.GREATEST, arguments.getBigint(1), createBigint(0));
  }

  private static Expression lowerRegexpExtract(Arguments arguments) {
    ParsedRegex pattern = parsePattern(arguments);
    long group =
        arguments.size() == 2 ? 0 : arguments.getIntegerLiteral(2, 0, pattern.getGroupCount());
    Patterns.checkGroup(arguments, pattern, (int) group);
    return callString(
        ScalarFunction.REGEXP_EXTRACT,
        arguments.getString(0),
        createString(pattern.getText()),
        createBigint(group));
  }

  private static ParsedRegex parsePattern(Arguments arguments) {
    return Patterns.parse(arguments, arguments.getStringLiteral(1));
  }
}
