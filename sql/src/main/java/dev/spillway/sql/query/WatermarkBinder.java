package dev.spillway.sql.query;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.ExpressionBinder;
import dev.spillway.sql.function.BuiltinFunctions;
import dev.spillway.sql.function.IntervalUnit;
import dev.spillway.sql.function.Literals;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.flink.sql.parser.ddl.SqlTableOption;
import org.apache.flink.sql.parser.ddl.SqlWatermark;

/** Binds the WATERMARK clause of a table, and its idle timeout. */
public final class WatermarkBinder {
  /** In {@code ScriptErrors}, the name of a table's WATERMARK. */
  public static final String DEFINITION_NAME = "WATERMARK";

  private static final long MAX_DELAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long MIN_IDLE_TIMEOUT_MILLIS = 100;
  private static final long MAX_IDLE_TIMEOUT_MILLIS = Duration.ofDays(365).toMillis();
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9}) *([a-z]*)");

  private WatermarkBinder() {}

  /** {@code binder} has the scope of the table, with its computed columns. */
  public static WatermarkDefinition bindWatermark(SqlWatermark clause, ExpressionBinder binder) {
    SqlIdentifier column = clause.getEventTimeColumnName();
    Expression time = binder.bindValue(column);
    if (!time.type().equals(DataType.TIMESTAMP)) {
      throw new SqlException(
          column,
          "the WATERMARK column %s is %s, expected TIMESTAMP; declare a column such as event_time AS TO_TIMESTAMP_LTZ(%1$s, 3)"
              .formatted(column, time.type()));
    }
    if (time == Expression.Variable.ARRIVAL_TIME) {
      throw new SqlException(
          column, "a column AS PROCTIME() needs no WATERMARK; remove the clause");
    }
    if (time.containsMatch(Expression.UdfCall.class::isInstance)) {
      throw new SqlException(
          column,
          "the WATERMARK column cannot call a user-defined function, because all views depend on it; use built-in functions");
    }
    SqlNode strategy = clause.getWatermarkStrategy();
    long delayMillis =
        bindDelay(strategy, time, binder)
            .orElseThrow(
                () ->
                    new SqlException(
                        strategy,
                        "expected WATERMARK FOR %1$s AS %1$s - INTERVAL '2' SECOND, with any constant interval"
                            .formatted(column)));
    if (delayMillis < 0 || delayMillis > MAX_DELAY_MILLIS) {
      throw new SqlException(
          strategy,
          "the watermark is %d ms behind %s; it must be from 0 to 1 day"
              .formatted(delayMillis, column));
    }
    return new WatermarkDefinition(
        column.toString(), time, delayMillis, WatermarkDefinition.DEFAULT_IDLE_TIMEOUT_MILLIS);
  }

  /** Returns how far {@code node} is behind {@code time}, if that is constant. */
  private static Optional<Long> bindDelay(SqlNode node, Expression time, ExpressionBinder binder) {
    if (node instanceof SqlCall call && call.getKind() == SqlKind.MINUS) {
      return bindDelay(call.operand(0), time, binder)
          .map(millis -> millis + Literals.getIntervalMillis(call.operand(1)));
    }
    if (node instanceof SqlCall call && call.getKind() == SqlKind.PLUS) {
      return bindDelay(call.operand(0), time, binder)
          .map(millis -> millis - Literals.getIntervalMillis(call.operand(1)));
    }
    if (node instanceof SqlCall call
        && BuiltinFunctions.getName(call).equals("TIMESTAMPADD")
        && call.operandCount() == 3
        && !IntervalUnit.of(call.operand(0)).isInMonths()
        && binder.bindValue(call.operand(1))
            instanceof Expression.Literal(DataType type, Long count)
        && type.equals(DataType.INT)) {
      return bindDelay(call.operand(2), time, binder)
          .map(millis -> millis - count * IntervalUnit.of(call.operand(0)).length);
    }
    return node instanceof SqlIdentifier && binder.bindValue(node).equals(time)
        ? Optional.of(0L)
        : Optional.empty();
  }

  /** Parses a duration as Flink's options spell it. A number without a unit is milliseconds. */
  public static long bindIdleTimeout(SqlTableOption option) {
    Matcher match = DURATION.matcher(option.getValueString().strip().toLowerCase(Locale.ROOT));
    long millis =
        match.matches() ? Long.parseLong(match.group(1)) * getUnitMillis(match.group(2)) : 0;
    if (millis < MIN_IDLE_TIMEOUT_MILLIS || millis > MAX_IDLE_TIMEOUT_MILLIS) {
      throw new SqlException(
          option.getValue(),
          "option '%s' is '%s', expected a duration from 100 ms to 365 days, such as '10s' or '5 min'"
              .formatted(WatermarkDefinition.IDLE_TIMEOUT_OPTION, option.getValueString()));
    }
    return millis;
  }

  /** Returns 0 for an unknown unit. */
  private static long getUnitMillis(String unit) {
    return switch (unit) {
      case "", "ms", "milli", "millis", "millisecond", "milliseconds" -> 1;
      case "s", "sec", "secs", "second", "seconds" -> TimeUnit.SECONDS.toMillis(1);
      case "m", "min", "minute", "minutes" -> TimeUnit.MINUTES.toMillis(1);
      case "h", "hour", "hours" -> TimeUnit.HOURS.toMillis(1);
      case "d", "day", "days" -> TimeUnit.DAYS.toMillis(1);
      default -> 0;
    };
  }
}
