package dev.spillway.sql.query;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Variable;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.ExpressionBinder;
import dev.spillway.sql.function.BuiltinFunctions;
import dev.spillway.sql.function.Expressions;
import dev.spillway.sql.function.Literals;
import dev.spillway.sql.function.TimeFunctions;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserUtil;
import org.apache.calcite.sql.type.SqlTypeName;
import org.jspecify.annotations.Nullable;

/** Binds the two spellings of a window: as a table function, and as a function in GROUP BY. */
public final class WindowBinder {
  static final String SYNTAX =
      "TABLE(TUMBLE(TABLE name, DESCRIPTOR(time_column), INTERVAL '1' SECOND))";

  private static final long MIN_STEP_MILLIS = 100;
  private static final long MAX_SIZE_MILLIS = Duration.ofDays(7).toMillis();

  /** The operands of a window function. The step of a TUMBLE is its size. */
  record Operands(
      Window.Kind kind, SqlNode timeColumn, SqlNode step, SqlNode size, @Nullable SqlNode offset) {}

  record TableFunction(SqlNode input, Operands operands) {}

  private WindowBinder() {}

  /** Orders the positional or named operands of TUMBLE, HOP or CUMULATE. */
  static TableFunction parseTableFunction(SqlCall call) {
    Window.Kind kind = getKind(call, BuiltinFunctions.getName(call));
    String stepName = getStepName(kind).toUpperCase(Locale.ROOT);
    List<String> parameters =
        List.of("DATA", "TIMECOL", stepName, "SIZE", "OFFSET").stream().distinct().toList();
    BuiltinFunctions.checkArity(call, parameters.size() - 1, parameters.size());
    Map<String, SqlNode> operands = new HashMap<>();
    for (int index = 0; index < call.operandCount(); index++) {
      SqlNode operand = call.operand(index);
      String name = parameters.get(index);
      if (operand instanceof SqlCall named && named.getKind() == SqlKind.ARGUMENT_ASSIGNMENT) {
        name = named.operand(1).toString().toUpperCase(Locale.ROOT);
        if (!parameters.contains(name)) {
          throw new SqlException(
              named.operand(1),
              "%s has no parameter %s; its parameters are %s".formatted(kind, name, parameters));
        }
        operand = named.operand(0);
      }
      if (operands.put(name, operand) != null) {
        throw new SqlException(operand, "the parameter " + name + " has two arguments");
      }
    }
    SqlNode input = operands.get("DATA");
    SqlNode step = operands.get(stepName);
    SqlNode size = operands.get("SIZE");
    if (input != null
        && step != null
        && size != null
        && operands.get("TIMECOL") instanceof SqlCall descriptor
        && BuiltinFunctions.getName(descriptor).equals("DESCRIPTOR")
        && descriptor.operandCount() == 1) {
      return new TableFunction(
          input, new Operands(kind, descriptor.operand(0), step, size, operands.get("OFFSET")));
    }
    throw new SqlException(
        call,
        "expected TABLE(%s(TABLE name, DESCRIPTOR(time_column), %ssize)), with intervals such as INTERVAL '1' SECOND"
            .formatted(kind, kind == Window.Kind.TUMBLE ? "" : getStepName(kind) + ", "));
  }

  /** Returns whether an item of GROUP BY is a window function. */
  static boolean isGroupWindow(SqlNode item) {
    return item instanceof SqlCall call
        && List.of("TUMBLE", "HOP", "CUMULATE", "SESSION").contains(getFunctionName(call));
  }

  /** Returns the value of a call such as HOP_END, or null for any other {@code node}. */
  static @Nullable Expression findWindowProperty(SqlNode node) {
    return switch (node instanceof SqlCall call ? BuiltinFunctions.getName(call) : "") {
      case "TUMBLE_START", "HOP_START" -> Variable.WINDOW_START;
      case "TUMBLE_END", "HOP_END" -> Variable.WINDOW_END;
      case "TUMBLE_PROCTIME", "HOP_PROCTIME", "TUMBLE_ROWTIME", "HOP_ROWTIME" -> getWindowTime();
      default -> null;
    };
  }

  /** Returns the last millisecond of the window. */
  static Expression getWindowTime() {
    return TimeFunctions.addMillis(Variable.WINDOW_END, -1);
  }

  /** Binds {@code GROUP BY TUMBLE(time, size)}, {@code HOP(time, slide, size)} or a property. */
  static Window bindGroupWindow(SqlCall call, TableDefinition table, ExpressionBinder binder) {
    Window.Kind kind = getKind(call, getFunctionName(call).replaceFirst("_.*", ""));
    if (kind == Window.Kind.CUMULATE) {
      throw new SqlException(
          call,
          "CUMULATE is a table function: select FROM TABLE(CUMULATE(TABLE name, DESCRIPTOR(time_column), step, size))");
    }
    int sizeIndex = kind == Window.Kind.TUMBLE ? 1 : 2;
    BuiltinFunctions.checkArity(call, sizeIndex + 1, sizeIndex + 2);
    SqlNode offset = call.operandCount() > sizeIndex + 1 ? call.operand(sizeIndex + 1) : null;
    return bindWindow(
        new Operands(kind, call.operand(0), call.operand(1), call.operand(sizeIndex), offset),
        table,
        binder);
  }

  static Window bindWindow(Operands operands, TableDefinition table, ExpressionBinder binder) {
    Optional<Expression> eventTime = bindEventTime(operands.timeColumn(), table, binder);
    String stepName = getStepName(operands.kind());
    long stepMillis = bindLength(operands.step(), stepName);
    long sizeMillis = bindLength(operands.size(), "size");
    if (sizeMillis % stepMillis != 0) {
      throw new SqlException(
          operands.size(),
          "the window size of %d ms must be a multiple of the %s of %d ms%s"
              .formatted(
                  sizeMillis,
                  stepName,
                  stepMillis,
                  sizeMillis < stepMillis ? "; the " + stepName + " comes before the size" : ""));
    }
    long offsetMillis =
        operands.offset() == null ? 0 : bindOffset(operands.offset(), PlanRules.of(binder));
    return new Window(operands.kind(), sizeMillis, stepMillis, offsetMillis)
        .withEventTime(eventTime);
  }

  /** Returns nothing for the arrival time. */
  private static Optional<Expression> bindEventTime(
      SqlNode column, TableDefinition table, ExpressionBinder binder) {
    Expression time = binder.bindValue(column);
    if (time == Variable.ARRIVAL_TIME) {
      return Optional.empty();
    }
    if (table.watermark().map(WatermarkDefinition::time).equals(Optional.of(time))) {
      return Optional.of(time);
    }
    throw new SqlException(
            column,
            "%s must be a column declared AS PROCTIME(), or the table's event time; %s"
                .formatted(
                    column,
                    table
                        .watermark()
                        .map(watermark -> "that is " + watermark.columnName())
                        .orElse(
                            "declare that with WATERMARK FOR %1$s AS %1$s - INTERVAL '2' SECOND"
                                .formatted(column))))
        .withUnknownName(WatermarkBinder.DEFINITION_NAME);
  }

  /** Returns the record expression of the time that {@code window} divides. */
  static Expression getTime(Window window) {
    return window.eventTime().orElse(Variable.ARRIVAL_TIME);
  }

  /** Throws unless the {@code expressions} of a GROUP BY or PARTITION BY separate the windows. */
  static void checkBounds(
      SqlNode source, String clause, Window window, Collection<Expression> expressions) {
    boolean isStartUnique = window.kind() != Window.Kind.CUMULATE;
    if (!expressions.contains(Variable.WINDOW_END)
        && !(isStartUnique && expressions.contains(Variable.WINDOW_START))) {
      throw new SqlException(source, clause + " must include window_start and window_end");
    }
  }

  /**
   * Replaces the window bounds in a record expression with functions of the window's time.
   *
   * @param canStartLate whether a window starts no earlier than the state of its view
   */
  static Expression inlineBounds(
      SqlNode source, Window window, boolean canStartLate, Expression expression) {
    return Expressions.replaceLeaves(
        expression,
        leaf -> {
          if (leaf != Variable.WINDOW_START && leaf != Variable.WINDOW_END) {
            return leaf;
          }
          if (window.kind() == Window.Kind.HOP
              || (window.kind() == Window.Kind.CUMULATE && leaf == Variable.WINDOW_END)) {
            throw new SqlException(
                source,
                "an event is in several windows of %s, so WHERE, group keys and aggregates cannot read %s; use it in SELECT or HAVING"
                    .formatted(window.kind(), leaf.toString().toLowerCase(Locale.ROOT)));
          }
          Expression start =
              shiftTime(
                  TimeFunctions.floor(
                      shiftTime(getTime(window), -window.offsetMillis()), window.sizeMillis()),
                  window.offsetMillis());
          if (leaf == Variable.WINDOW_END) {
            return shiftTime(start, window.sizeMillis());
          }
          return canStartLate
              ? Expressions.call(start.type(), ScalarFunction.GREATEST, start, Variable.STATE_START)
              : start;
        });
  }

  /** Returns the text that {@code explain} shows. */
  public static String describeWindow(Window window) {
    String lengths =
        switch (window.kind()) {
          case TUMBLE -> "tumbling windows of %d ms";
          case HOP -> "hopping windows of %d ms that slide by %d ms";
          case CUMULATE -> "cumulating windows of up to %d ms that grow by %d ms";
          case UNBOUNDED -> "all input so far, with the changed groups every %d ms";
        };
    return lengths.formatted(window.sizeMillis(), window.stepMillis())
        + (window.offsetMillis() == 0 ? "" : " at an offset of " + window.offsetMillis() + " ms");
  }

  private static Expression shiftTime(Expression time, long millis) {
    return millis == 0 ? time : TimeFunctions.addMillis(time, millis);
  }

  private static long bindLength(SqlNode interval, String name) {
    long millis = Literals.getIntervalMillis(interval);
    if (millis < MIN_STEP_MILLIS || millis > MAX_SIZE_MILLIS) {
      throw new SqlException(
          interval,
          "the window %s is %d ms; it must be from 100 ms to 7 days".formatted(name, millis));
    }
    return millis;
  }

  /** An offset is often that of a time zone: negative, or in hours and minutes. */
  private static long bindOffset(SqlNode offset, PlanRules rules) {
    if (offset.getKind() == SqlKind.MINUS_PREFIX) {
      return -bindOffset(((SqlCall) offset).operand(0), rules);
    }
    if (offset instanceof SqlIntervalLiteral literal
        && literal.getTypeName() == SqlTypeName.INTERVAL_HOUR_MINUTE) {
      try {
        var interval = literal.getValueAs(SqlIntervalLiteral.IntervalValue.class);
        // The conversion reads only the quoted text, and a sign may precede that.
        return SqlParserUtil.intervalToMillis(interval)
            * (rules.isFirstLevel() ? 1 : interval.getSign());
      } catch (RuntimeException e) {
        throw new SqlException(offset, "expected an offset such as INTERVAL '5:30' HOUR TO MINUTE");
      }
    }
    return Literals.getIntervalMillis(offset);
  }

  /** The parser puts a dollar sign before the name of some window functions in GROUP BY. */
  private static String getFunctionName(SqlCall call) {
    return BuiltinFunctions.getName(call).replace("$", "");
  }

  private static Window.Kind getKind(SqlCall call, String name) {
    return Stream.of(Window.Kind.TUMBLE, Window.Kind.HOP, Window.Kind.CUMULATE)
        .filter(kind -> kind.name().equals(name))
        .findAny()
        .orElseThrow(
            () -> new SqlException(call, name + " is not supported; use TUMBLE, HOP or CUMULATE"));
  }

  private static String getStepName(Window.Kind kind) {
    return switch (kind) {
      case TUMBLE -> "size";
      case HOP -> "slide";
      case CUMULATE, UNBOUNDED -> "step";
    };
  }
}
