package dev.spillway.sql.function;

import static dev.spillway.sql.function.Expressions.callBigint;
import static dev.spillway.sql.function.Expressions.createBigint;
import static dev.spillway.sql.function.Expressions.createString;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.TimeZones;
import java.text.SimpleDateFormat;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.function.BiFunction;

/** The functions that convert between times and text, with Flink's patterns and defaults. */
final class TimeTextFunctions {
  private static final int MAX_PATTERN_LENGTH = 256;
  private static final Expression DEFAULT_PATTERN = createString("yyyy-MM-dd HH:mm:ss");
  private static final Expression UTC = createString("UTC");

  private TimeTextFunctions() {}

  static void register(BuiltinFunctions functions) {
    functions.add("TO_TIMESTAMP", 1, 2, TimeTextFunctions::lowerToTimestamp);
    functions.add("TO_DATE", 1, 2, TimeTextFunctions::lowerToDate);
    functions.add("DATE_FORMAT", 2, 2, TimeTextFunctions::lowerFormat);
    functions.add("FROM_UNIXTIME", 1, 2, TimeTextFunctions::lowerFromUnixTime);
    functions.add("UNIX_TIMESTAMP", 1, 2, TimeTextFunctions::lowerUnixTimestamp);
    functions.add("CONVERT_TZ", 3, 3, TimeTextFunctions::lowerConvertZone);
  }

  /** Lowers a call with the arguments (text [, pattern [, zone]]). */
  static Expression lowerToTimestamp(Arguments arguments) {
    if (arguments.size() == 1) {
      return TimeFunctions.tryCastToTimestamp(arguments.getString(0));
    }
    return Expressions.call(
        DataType.TIMESTAMP,
        ScalarFunction.PARSE_TIMESTAMP,
        arguments.getString(0),
        getPattern(arguments, DateTimeFormatter::ofPattern),
        arguments.size() == 3 ? getZone(arguments, 2) : UTC);
  }

  private static Expression lowerToDate(Arguments arguments) {
    Expression text = arguments.getString(0);
    return arguments.size() == 1
        ? Expressions.call(DataType.DATE, ScalarFunction.TRY_CAST, text)
        : Expressions.cast(parseSimple(text, getSimplePattern(arguments), UTC), DataType.DATE);
  }

  private static Expression lowerFormat(Arguments arguments) {
    Expression pattern = getPattern(arguments, DateTimeFormatter::ofPattern);
    Expression value = arguments.getValue(0);
    return Expressions.callString(
        ScalarFunction.DATE_FORMAT,
        value.type().equals(DataType.STRING)
            ? TimeFunctions.tryCastToTimestamp(value)
            : arguments.get(0, DataType.TIMESTAMP),
        pattern);
  }

  private static Expression lowerFromUnixTime(Arguments arguments) {
    Expression seconds = Expressions.cast(arguments.getNumber(0), DataType.BIGINT);
    return Expressions.callString(
        ScalarFunction.SIMPLE_DATE_FORMAT,
        TimeFunctions.convertEpoch(seconds, 0),
        getSimplePattern(arguments),
        UTC);
  }

  /** As in Flink, text that is no timestamp yields the smallest BIGINT, and only NULL is NULL. */
  private static Expression lowerUnixTimestamp(Arguments arguments) {
    if (arguments.getValue(0).type().kind().isTime()) {
      throw arguments.createError(
          0, "UNIX_TIMESTAMP reads text; for a TIMESTAMP, write EXTRACT(EPOCH FROM ...)");
    }
    Expression text = arguments.getString(0);
    Expression millis = TimeFunctions.toMillis(parseSimple(text, getSimplePattern(arguments), UTC));
    return callBigint(
        ScalarFunction.CASE,
        Expressions.callBoolean(ScalarFunction.IS_NULL, text),
        new Expression.Literal(DataType.BIGINT, null),
        callBigint(
            ScalarFunction.COALESCE,
            callBigint(ScalarFunction.DIVIDE, millis, createBigint(1000)),
            createBigint(Long.MIN_VALUE)));
  }

  private static Expression lowerConvertZone(Arguments arguments) {
    if (arguments.getValue(0).type().kind().isTime()) {
      throw arguments.createError(
          0, "CONVERT_TZ reads text; for a TIMESTAMP, write CONVERT_TZ(CAST(... AS STRING), ...)");
    }
    return Expressions.callString(
        ScalarFunction.SIMPLE_DATE_FORMAT,
        parseSimple(arguments.getString(0), DEFAULT_PATTERN, getZone(arguments, 1)),
        DEFAULT_PATTERN,
        getZone(arguments, 2));
  }

  private static Expression parseSimple(Expression text, Expression pattern, Expression zone) {
    return Expressions.call(
        DataType.TIMESTAMP, ScalarFunction.SIMPLE_DATE_PARSE, text, pattern, zone);
  }

  private static Expression getSimplePattern(Arguments arguments) {
    return arguments.size() == 1 ? DEFAULT_PATTERN : getPattern(arguments, SimpleDateFormat::new);
  }

  /** Returns the second argument, after {@code compiler} has accepted it. */
  private static Expression getPattern(
      Arguments arguments, BiFunction<String, Locale, Object> compiler) {
    String pattern = arguments.getStringLiteral(1);
    // MySQL's '%Y-%m-%d' is also a valid Java pattern, with another meaning.
    if (pattern.length() > MAX_PATTERN_LENGTH || pattern.contains("%")) {
      throw arguments.createError(
          1,
          "expected a Java pattern such as 'yyyy-MM-dd HH:mm', without %%, of at most %d characters"
              .formatted(MAX_PATTERN_LENGTH));
    }
    try {
      var _ = compiler.apply(pattern, Locale.US);
    } catch (IllegalArgumentException | IllegalStateException | ClassCastException e) {
      // The JDK throws the last one for a padded number before another, as in 'ppHmm'.
      throw arguments.createError(1, "invalid pattern '" + pattern + "': " + e.getMessage());
    }
    return createString(pattern);
  }

  private static Expression getZone(Arguments arguments, int index) {
    Expression zone = arguments.getString(index);
    if (zone instanceof Expression.Literal literal && literal.value() instanceof String name) {
      try {
        var _ = TimeZones.parse(name);
      } catch (DataException e) {
        throw arguments.createError(index, e.getReason());
      }
    }
    return zone;
  }
}
