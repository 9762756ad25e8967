package dev.spillway.sql.function;

import static dev.spillway.sql.function.Expressions.callBigint;
import static dev.spillway.sql.function.Expressions.cast;
import static dev.spillway.sql.function.Expressions.createBigint;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Variable;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.vector.Timestamps;
import java.util.List;
import java.util.Map;

/** Date and timestamp functions, lowered to integer arithmetic on epoch milliseconds. */
public final class TimeFunctions {
  /** By unit of EXTRACT, the field of {@link ScalarFunction#EXTRACT}. */
  private static final Map<String, String> FIELDS =
      Map.ofEntries(
          Map.entry("YEAR", "YEAR"),
          Map.entry("ISOYEAR", "WEEK_BASED_YEAR"),
          Map.entry("QUARTER", "QUARTER_OF_YEAR"),
          Map.entry("MONTH", "MONTH_OF_YEAR"),
          Map.entry("WEEK", "WEEK_OF_WEEK_BASED_YEAR"),
          Map.entry("DAY", "DAY_OF_MONTH"),
          Map.entry("DOY", "DAY_OF_YEAR"),
          Map.entry("DOW", "DAY_OF_WEEK"),
          Map.entry("ISODOW", "DAY_OF_WEEK"),
          Map.entry("HOUR", "HOUR_OF_DAY"),
          Map.entry("MINUTE", "MINUTE_OF_HOUR"),
          Map.entry("SECOND", "SECOND_OF_MINUTE"),
          Map.entry("MILLISECOND", "MILLI_OF_SECOND"),
          Map.entry("EPOCH", "INSTANT_SECONDS"));

  /** Past the year 9999 in any unit down to milliseconds, and a BIGINT when multiplied by 1,000. */
  private static final long MAX_EPOCH_MAGNITUDE = 1_000_000_000_000_000L;

  private TimeFunctions() {}

  static void register(BuiltinFunctions functions) {
    functions.add("PROCTIME", 0, 0, arguments -> Variable.ARRIVAL_TIME);
    functions.add("TO_TIMESTAMP_LTZ", 1, 3, TimeFunctions::lowerToInstant);
    for (String unit : List.of("YEAR", "QUARTER", "MONTH", "WEEK", "HOUR", "MINUTE", "SECOND")) {
      functions.add(unit, 1, 1, arguments -> lowerExtract(unit, arguments));
    }
    functions.add("DAYOFYEAR", 1, 1, arguments -> lowerExtract("DOY", arguments));
    functions.add("DAYOFMONTH", 1, 1, arguments -> lowerExtract("DAY", arguments));
    functions.add("DAYOFWEEK", 1, 1, arguments -> lowerExtract("DOW", arguments));
  }

  public static Expression lowerExtract(String unit, Arguments arguments) {
    String field = FIELDS.get(unit);
    if (field == null) {
      throw arguments.createError(
          0,
          "EXTRACT does not support %s; use one of %s"
              .formatted(unit, FIELDS.keySet().stream().sorted().toList()));
    }
    Expression time = arguments.get(0, DataType.TIMESTAMP);
    return unit.equals("DOW") ? extractDayOfWeek(time) : extractField(field, time);
  }

  public static Expression extractField(String field, Expression time) {
    return callBigint(
        ScalarFunction.EXTRACT, Expressions.createString(field), cast(time, DataType.TIMESTAMP));
  }

  /** Counts from 1 on Sunday, as Flink does. */
  public static Expression extractDayOfWeek(Expression time) {
    Expression daysSinceSunday =
        callBigint(ScalarFunction.MODULO, extractField("DAY_OF_WEEK", time), createBigint(7));
    return callBigint(ScalarFunction.ADD, daysSinceSunday, createBigint(1));
  }

  /** A DATE stays one if {@code millis} is a number of days. */
  public static Expression addMillis(Expression time, long millis) {
    Expression sum =
        cast(
            callBigint(ScalarFunction.ADD, toMillis(time), createBigint(millis)),
            DataType.TIMESTAMP);
    return millis % Timestamps.DAY_MILLIS == 0 ? cast(sum, time.type()) : sum;
  }

  /** Rounds down to a multiple of {@code unitMillis}, a day at most, also before the epoch. */
  public static Expression floor(Expression time, long unitMillis) {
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

  public static Expression toMillis(Expression time) {
    return cast(cast(time, DataType.TIMESTAMP), DataType.BIGINT);
  }

  /** Lowers a call with the arguments (epoch [, precision]) or (text [, pattern [, zone]]). */
  private static Expression lowerToInstant(Arguments arguments) {
    if (arguments.size() == 3 || arguments.values().getFirst().type().equals(DataType.STRING)) {
      return TimeTextFunctions.lowerToTimestamp(arguments);
    }
    long precision = arguments.size() == 1 ? 3 : arguments.getIntegerLiteral(1, 0, 9);
    return convertEpoch(arguments.getBigint(0), precision);
  }

  /** Returns the TIMESTAMP of {@code epoch}, a BIGINT in units of 10^-precision seconds. */
  static Expression convertEpoch(Expression epoch, long precision) {
    Expression millis = epoch;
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
