package dev.spillway.sql.expression;

import static dev.spillway.sql.function.Expressions.callBigint;
import static dev.spillway.sql.function.Expressions.cast;
import static dev.spillway.sql.function.Expressions.createBigint;
import static dev.spillway.sql.function.TimeFunctions.toMillis;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.Timestamps;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.function.Arguments;
import dev.spillway.sql.function.BuiltinFunctions;
import dev.spillway.sql.function.Expressions;
import dev.spillway.sql.function.IntervalUnit;
import dev.spillway.sql.function.Literals;
import dev.spillway.sql.function.TimeFunctions;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Binds the calls that have an interval or a time unit as an operand. */
record TimeUnitBinder(ExpressionBinder binder) {
  /** Returns null for any other call. */
  @Nullable Expression tryBindCall(SqlCall call) {
    String name = BuiltinFunctions.getName(call);
    List<SqlNode> operands = call.getOperandList();
    if (name.equals("TIMESTAMPDIFF") && operands.size() == 3) {
      return subtractTimes(
          IntervalUnit.of(operands.getFirst()), binder.bindArguments(name, operands.subList(1, 3)));
    }
    if (name.equals("TIMESTAMPADD") && operands.size() == 3) {
      Expression count = binder.bindArguments(name, operands.subList(1, 2)).getBigint(0);
      return addUnits(bindTime(name, operands.get(2)), count, IntervalUnit.of(operands.getFirst()));
    }
    if (operands.size() != 2) {
      return null;
    }
    SqlNode first = operands.getFirst();
    SqlNode second = operands.getLast();
    return switch (name) {
      case "EXTRACT" ->
          first instanceof SqlIntervalQualifier unit
              ? TimeFunctions.lowerExtract(
                  IntervalUnit.getName(unit), binder.bindArguments(name, List.of(second)))
              : null;
      case "FLOOR" ->
          second instanceof SqlIntervalQualifier
              ? floor(bindTime(name, first), IntervalUnit.of(second))
              : null;
      case "CEIL" -> second instanceof SqlIntervalQualifier ? bindCeiling(first, second) : null;
      case "+", "-" -> {
        if (Literals.isInterval(second)) {
          yield addInterval(bindTime(name, first), second, name.equals("+") ? 1 : -1);
        }
        yield name.equals("+") && Literals.isInterval(first)
            ? addInterval(bindTime(name, second), first, 1)
            : null;
      }
      default -> null;
    };
  }

  /** Binds a DATE or a TIMESTAMP. */
  private Expression bindTime(String name, SqlNode node) {
    Arguments time = binder.bindArguments(name, List.of(node));
    return time.get(0, time.hasKind(TypeKind.DATE) ? DataType.DATE : DataType.TIMESTAMP);
  }

  private Expression bindCeiling(SqlNode timeNode, SqlNode unitNode) {
    Expression time = bindTime("CEIL", timeNode);
    IntervalUnit unit = IntervalUnit.of(unitNode);
    if (time.type().equals(DataType.DATE) || unit.compareTo(IntervalUnit.DAY) > 0) {
      throw new SqlException(
          unitNode, "CEIL rounds a TIMESTAMP to a DAY at most; use FLOOR, and add an interval");
    }
    return TimeFunctions.floor(TimeFunctions.addMillis(time, unit.length - 1), unit.length);
  }

  private static Expression addInterval(Expression time, SqlNode interval, int sign) {
    long length = Literals.getIntervalLength(interval);
    return Literals.getIntervalUnit(interval).isInMonths()
        ? addUnits(time, createBigint(sign * length), IntervalUnit.MONTH)
        : TimeFunctions.addMillis(time, sign * length);
  }

  /** A DATE stays one if {@code unit} is a day or longer. */
  private static Expression addUnits(Expression time, Expression count, IntervalUnit unit) {
    Expression length = callBigint(ScalarFunction.MULTIPLY, count, createBigint(unit.length));
    Expression sum =
        unit.isInMonths()
            ? Expressions.call(
                DataType.TIMESTAMP,
                ScalarFunction.ADD_MONTHS,
                cast(time, DataType.TIMESTAMP),
                length)
            : cast(callBigint(ScalarFunction.ADD, toMillis(time), length), DataType.TIMESTAMP);
    return unit.compareTo(IntervalUnit.DAY) >= 0 ? cast(sum, time.type()) : sum;
  }

  /** Returns the whole units from the first argument to the second. */
  private static Expression subtractTimes(IntervalUnit unit, Arguments arguments) {
    Expression start = arguments.get(0, DataType.TIMESTAMP);
    Expression end = arguments.get(1, DataType.TIMESTAMP);
    Expression difference =
        unit.isInMonths()
            ? callBigint(ScalarFunction.MONTH_DIFFERENCE, start, end)
            : callBigint(ScalarFunction.SUBTRACT, toMillis(end), toMillis(start));
    return callBigint(ScalarFunction.DIVIDE, difference, createBigint(unit.length));
  }

  /** A week starts on Sunday, as in Flink. */
  private static Expression floor(Expression time, IntervalUnit unit) {
    if (unit.compareTo(IntervalUnit.DAY) <= 0) {
      return TimeFunctions.floor(time, unit.length);
    }
    Expression dayNumber =
        switch (unit) {
          case WEEK -> TimeFunctions.extractDayOfWeek(time);
          case MONTH -> TimeFunctions.extractField("DAY_OF_MONTH", time);
          case QUARTER -> TimeFunctions.extractField("DAY_OF_QUARTER", time);
          default -> TimeFunctions.extractField("DAY_OF_YEAR", time);
        };
    return addUnits(
        TimeFunctions.floor(time, Timestamps.DAY_MILLIS),
        callBigint(ScalarFunction.SUBTRACT, createBigint(1), dayNumber),
        IntervalUnit.DAY);
  }
}
