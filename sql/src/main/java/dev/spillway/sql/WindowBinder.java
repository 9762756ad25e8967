package dev.spillway.sql;

import dev.spillway.engine.plan.Expression.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** Checks the two spellings of a tumbling window and returns its size. */
final class WindowBinder {
  static final long MIN_WINDOW_MILLIS = 100;
  static final long MAX_WINDOW_MILLIS = 60_000;

  static final String SYNTAX =
      "TABLE(TUMBLE(TABLE name, DESCRIPTOR(time_column), INTERVAL '1' SECOND))";

  private static final List<String> PARAMETERS = List.of("DATA", "TIMECOL", "SIZE", "OFFSET");

  /** The operands of the table function TUMBLE. */
  record Tumble(SqlNode input, SqlNode timeColumn, SqlNode size) {}

  private WindowBinder() {}

  /** Orders the positional or named operands of a table function, which must be TUMBLE. */
  static Tumble parseTableFunction(SqlCall call) {
    String name = ExpressionBinder.getName(call);
    if (!name.equals("TUMBLE")) {
      throw new SqlException(call, "table function " + name + " is not supported; use TUMBLE");
    }
    BuiltinFunctions.checkArity(call, 3, PARAMETERS.size());
    Map<String, SqlNode> operands = new HashMap<>();
    for (int index = 0; index < call.operandCount(); index++) {
      SqlNode operand = call.operand(index);
      if (operand instanceof SqlCall named && named.getKind() == SqlKind.ARGUMENT_ASSIGNMENT) {
        operands.put(named.operand(1).toString().toUpperCase(Locale.ROOT), named.operand(0));
      } else {
        operands.put(PARAMETERS.get(index), operand);
      }
    }
    if (call.operandCount() > 3) {
      throw createOffsetError(operands.getOrDefault("OFFSET", call));
    }
    SqlNode input = operands.get("DATA");
    SqlNode size = operands.get("SIZE");
    if (input != null
        && size != null
        && operands.get("TIMECOL") instanceof SqlCall descriptor
        && ExpressionBinder.getName(descriptor).equals("DESCRIPTOR")
        && descriptor.operandCount() == 1) {
      return new Tumble(input, descriptor.operand(0), size);
    }
    throw new SqlException(call, "expected " + SYNTAX);
  }

  /** Binds the operands of {@code GROUP BY TUMBLE(time, size)}, TUMBLE_START or TUMBLE_END. */
  static long bindGroupWindow(SqlCall call, ExpressionBinder binder) {
    BuiltinFunctions.checkArity(call, 2, 3);
    if (call.operandCount() == 3) {
      throw createOffsetError(call.operand(2));
    }
    return bindSize(call.operand(0), call.operand(1), binder);
  }

  /** Returns the window size in milliseconds. */
  static long bindSize(SqlNode timeColumn, SqlNode size, ExpressionBinder binder) {
    if (binder.bindValue(timeColumn) != Variable.ARRIVAL_TIME) {
      throw new SqlException(
          timeColumn,
          "windows use the arrival time, so %s must be a column declared AS PROCTIME()"
              .formatted(timeColumn));
    }
    long millis = Literals.getIntervalMillis(size);
    if (millis < MIN_WINDOW_MILLIS || millis > MAX_WINDOW_MILLIS) {
      throw new SqlException(
          size, "the window size is " + millis + " ms; it must be from 100 ms to 1 minute");
    }
    return millis;
  }

  private static SqlException createOffsetError(SqlNode offset) {
    return new SqlException(
        offset, "a window offset is not supported: windows are aligned to the epoch in UTC");
  }
}
