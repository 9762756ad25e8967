package dev.spillway.sql.function;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.Decimals;
import dev.spillway.engine.vector.Timestamps;
import dev.spillway.sql.diagnostic.SqlException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUnknownLiteral;

/** Converts literals of the syntax tree to values. */
public final class Literals {
  private Literals() {}

  public static Literal bind(SqlLiteral literal) {
    if (literal instanceof SqlNumericLiteral number) {
      return bindNumber(number);
    }
    if (literal instanceof SqlCharStringLiteral) {
      return Expressions.createString(literal.getValueAs(String.class));
    }
    if (literal instanceof SqlUnknownLiteral typed
        && (typed.tag.equalsIgnoreCase("TIMESTAMP") || typed.tag.equalsIgnoreCase("DATE"))) {
      return parseTime(
          literal,
          typed.getValue(),
          typed.tag.equalsIgnoreCase("DATE") ? DataType.DATE : DataType.TIMESTAMP);
    }
    return switch (literal.getTypeName()) {
      case NULL -> Expressions.UNTYPED_NULL;
      case BOOLEAN -> new Literal(DataType.BOOLEAN, literal.getValue());
      default ->
          throw new SqlException(
              literal,
              isInterval(literal)
                  ? "an interval can only be added to or subtracted from a time; for a computed one, use TIMESTAMPADD(unit, count, time)"
                  : "literal " + literal + " is not supported here");
    };
  }

  /** {@code type} is TIMESTAMP or DATE. */
  static Literal parseTime(SqlNode source, String text, DataType type) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    try {
      return new Literal(type, Timestamps.parse(bytes, 0, bytes.length, type.kind()));
    } catch (DataException e) {
      throw new SqlException(source, e.getReason());
    }
  }

  public static boolean isInterval(SqlNode node) {
    return node instanceof SqlIntervalLiteral || node.getKind() == SqlKind.INTERVAL;
  }

  /** Returns the length of {@code INTERVAL 'n' unit} or {@code INTERVAL n unit}. */
  public static long getIntervalMillis(SqlNode node) {
    if (getIntervalUnit(node).isInMonths()) {
      throw new SqlException(node, "months and years have no fixed length; use DAY");
    }
    return getIntervalLength(node);
  }

  public static IntervalUnit getIntervalUnit(SqlNode node) {
    if (node instanceof SqlIntervalLiteral literal) {
      return IntervalUnit.of(
          literal.getValueAs(SqlIntervalLiteral.IntervalValue.class).getIntervalQualifier());
    }
    if (node instanceof SqlCall call
        && isInterval(call)
        && call.operand(0) instanceof SqlNumericLiteral) {
      return IntervalUnit.of(call.operand(1));
    }
    throw new SqlException(node, "expected a constant interval, such as INTERVAL '1' SECOND");
  }

  /**
   * Returns the length in months if its unit is measured in them, and otherwise in milliseconds.
   */
  public static long getIntervalLength(SqlNode node) {
    IntervalUnit unit = getIntervalUnit(node);
    try {
      return getIntervalCount(node).multiply(BigDecimal.valueOf(unit.length)).longValueExact();
    } catch (DataException | ArithmeticException e) {
      throw new SqlException(
          node,
          "the interval must be a whole number of "
              + (unit.isInMonths() ? "months" : "milliseconds"));
    }
  }

  private static BigDecimal getIntervalCount(SqlNode node) {
    if (node instanceof SqlIntervalLiteral literal) {
      var interval = literal.getValueAs(SqlIntervalLiteral.IntervalValue.class);
      return Decimals.parse(interval.getIntervalLiteral().strip())
          .multiply(BigDecimal.valueOf(interval.getSign()));
    }
    return ((SqlCall) node).<SqlLiteral>operand(0).getValueAs(BigDecimal.class);
  }

  private static Literal bindNumber(SqlNumericLiteral literal) {
    BigDecimal value = literal.getValueAs(BigDecimal.class);
    if (!literal.isExact()) {
      if (!Double.isFinite(value.doubleValue())) {
        throw new SqlException(literal, value + " is outside the range of DOUBLE");
      }
      return new Literal(DataType.DOUBLE, value.doubleValue());
    }
    int precision = Math.max(value.precision(), value.scale());
    if (precision > DataType.MAX_PRECISION) {
      throw new SqlException(literal, "the number has " + precision + " digits; the limit is 38");
    }
    int bitLength = value.unscaledValue().bitLength();
    if (value.scale() == 0 && bitLength < Long.SIZE) {
      return new Literal(
          bitLength < Integer.SIZE ? DataType.INT : DataType.BIGINT, value.longValueExact());
    }
    return new Literal(DataType.decimal(precision, value.scale()), value);
  }
}
