package dev.spillway.sql;

import static dev.spillway.sql.Expressions.callBigint;
import static dev.spillway.sql.Expressions.cast;
import static dev.spillway.sql.Expressions.createBigint;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Variable;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.vector.Timestamps;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Date and timestamp functions, lowered to integer arithmetic on epoch milliseconds. */
public final class TimeFunctions {
  private static final Map<String, ChronoField> FIELDS =
      Map.of(
          "YEAR", ChronoField.YEAR,
          "MONTH", ChronoField.MONTH_OF_YEAR,
          "DAY", ChronoField.DAY_OF_MONTH,
          "DOY", ChronoField.DAY_OF_YEAR,
          "ISODOW", ChronoField.DAY_OF_WEEK,
          "HOUR", ChronoField.HOUR_OF_DAY,
          "MINUTE", ChronoField.MINUTE_OF_HOUR,
          "SECOND", ChronoField.SECOND_OF_MINUTE,
          "EPOCH", ChronoField.INSTANT_SECONDS);

  private static final int MAX_PATTERN_LENGTH = 256;

  /** Past the year 9999 in any unit down to milliseconds, and a BIGINT when multiplied by 1,000. */
  private static final long MAX_EPOCH_MAGNITUDE = 1_000_000_000_000_000L;

  private TimeFunctions() {}

  static void register(BuiltinFunctions functions) {
    functions.add("PROCTIME", 0, 0, arguments -> Variable.ARRIVAL_TIME);
    functions.add("TO_TIMESTAMP_LTZ", 1, 2, TimeFunctions::lowerFromEpoch);
    functions.add("TO_TIMESTAMP", 1, 1, arguments -> tryCastToTimestamp(arguments.getString(0)));
    functions.add(
        "TO_DATE",
        1,
        1,
        arguments ->
            Expressions.call(DataType.DATE, ScalarFunction.TRY_CAST, arguments.getString(0)));
    functions.add("DATE_FORMAT", 2, 2, TimeFunctions::lowerFormat);
    for (String unit : List.of("YEAR", "MONTH", "DAY", "HOUR", "MINUTE", "SECOND")) {
      functions.add(
          unit.equals("DAY") ? "DAYOFMONTH" : unit,
          1,
          1,
          arguments -> lowerExtract(unit, arguments));
    }
  }

  static Expression lowerExtract(String unit, Arguments timestamp) {
    ChronoField field = FIELDS.get(unit.toUpperCase(Locale.ROOT));
    if (field == null) {
      throw timestamp.createError(
          0,
          "EXTRACT does not support %s; use one of %s"
              .formatted(unit, FIELDS.keySet().stream().sorted().toList()));
    }
    return callBigint(
        ScalarFunction.EXTRACT,
        Expressions.createString(field.name()),
        timestamp.get(0, DataType.TIMESTAMP));
  }

  /** A DATE stays one if {@code millis} is a number of days. */
  static Expression addMillis(Expression time, long millis) {
    Expression sum =
        cast(
            callBigint(ScalarFunction.ADD, toMillis(time), createBigint(millis)),
            DataType.TIMESTAMP);
    return millis % Timestamps.DAY_MILLIS == 0 ? cast(sum, time.type()) : sum;
  }

  /** Rounds down to a multiple of {@code unitMillis}, a day at most, also before the epoch. */
  static Expression floor(Expression time, long unitMillis) {
    return time.type().equals(DataType.DATE)
        ? time
        : cast(floorToMultiple(toMillis(time), unitMillis), DataType.TIMESTAMP);
  }

  private static Expression floorToMultiple(Expression number, long divisor) {
    Expression unit = createBigint(divisor);
    Expression signedRemainder = callBigint(ScalarFunction.MODULO, number, unit);
    Expression remainder =
        callBigint(
            ScalarFunction.MODULO, callBigint(ScalarFunction.ADD, signedRemainder, unit), unit);
    return callBigint(ScalarFunction.SUBTRACT, number, remainder);
  }

  /** Lowers {@code TIMESTAMPDIFF(unit, start, end)}; the arguments are (start, end). */
  static Expression lowerDifference(long unitMillis, Arguments arguments) {
    Expression difference =
        callBigint(
            ScalarFunction.SUBTRACT,
            toMillis(arguments.get(1, DataType.TIMESTAMP)),
            toMillis(arguments.get(0, DataType.TIMESTAMP)));
    return callBigint(ScalarFunction.DIVIDE, difference, createBigint(unitMillis));
  }

  private static Expression toMillis(Expression time) {
    return cast(cast(time, DataType.TIMESTAMP), DataType.BIGINT);
  }

  private static Expression lowerFormat(Arguments arguments) {
    String pattern = arguments.getStringLiteral(1);
    // MySQL's '%Y-%m-%d' is also a valid Java pattern, with another meaning.
    if (pattern.length() > MAX_PATTERN_LENGTH || pattern.contains("%")) {
      throw arguments.createError(
          1,
          "expected a Java pattern such as 'yyyy-MM-dd HH:mm', without %%, of at most %d characters"
              .formatted(MAX_PATTERN_LENGTH));
    }
    try {
      var _ = DateTimeFormatter.ofPattern(pattern, Locale.US);
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw arguments.createError(1, "invalid pattern '" + pattern + "': " + e.getMessage());
    }
    Expression value = arguments.getValue(0);
    return Expressions.callString(
        ScalarFunction.DATE_FORMAT,
        value.type().equals(DataType.STRING)
            ? tryCastToTimestamp(value)
            : arguments.get(0, DataType.TIMESTAMP),
        Expressions.createString(pattern));
  }

  private static Expression lowerFromEpoch(Arguments arguments) {
    long precision = arguments.size() == 1 ? 3 : arguments.getIntegerLiteral(1, 0, 9);
    Expression millis = arguments.getBigint(0);
    if (precision > 3) {
      long unitCount = Math.powExact(10L, (int) precision - 3);
      millis =
          callBigint(
              ScalarFunction.DIVIDE, floorToMultiple(millis, unitCount), createBigint(unitCount));
    } else if (precision < 3) {
      millis =
          callBigint(
              ScalarFunction.MULTIPLY,
              clampEpoch(millis),
              createBigint(Math.powExact(10L, 3 - (int) precision)));
    }
    return tryCastToTimestamp(millis);
  }

  private static Expression clampEpoch(Expression epoch) {
    return callBigint(
        ScalarFunction.GREATEST,
        callBigint(ScalarFunction.LEAST, epoch, createBigint(MAX_EPOCH_MAGNITUDE)),
        createBigint(-MAX_EPOCH_MAGNITUDE));
  }

  /** Undoes {@link #clampEpoch}, and returns any other expression unchanged. */
  public static Expression removeClamp(Expression value) {
    return value.arguments().stream()
        .limit(1)
        .flatMap(inner -> inner.arguments().stream().limit(1))
        .filter(epoch -> clampEpoch(epoch).equals(value))
        .findAny()
        .orElse(value);
  }

  public static Expression tryCastToTimestamp(Expression value) {
    return Expressions.call(DataType.TIMESTAMP, ScalarFunction.TRY_CAST, value);
  }
}
