package dev.spillway.sql.query;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.sql.function.Types;
import java.math.BigDecimal;
import java.util.List;

/**
 * Decides which expressions need {@link Guards}. The result is part of the plans of feature level
 * 2, and a needless guard changes the aggregate of a stored view.
 */
final class Failures {
  private Failures() {}

  /**
   * Returns whether a call in {@code expression} can fail for some valid arguments. A column of the
   * wrong type and the limits on the size of a row do not count.
   */
  static boolean canFail(Expression expression) {
    return !isIgnored(expression)
        && (expression instanceof Expression.UdfCall
            || (expression instanceof Expression.Call call && !isTotal(call))
            || expression.arguments().stream().anyMatch(Failures::canFail));
  }

  private static boolean isTotal(Expression.Call call) {
    return switch (call.function()) {
      case AND, OR, NOT, IS_NULL, CASE, COALESCE, GREATEST, LEAST, IN -> true;
      case EQUAL, NOT_EQUAL, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
          true;
      case CONCAT, CONCAT_WS, UPPER, LOWER, CHAR_LENGTH, SUBSTRING, LTRIM, RTRIM, REVERSE -> true;
      case POSITION, SPLIT_INDEX, STARTS_WITH, ENDS_WITH, REGEXP, REGEXP_EXTRACT -> true;
      case TRY_CAST, MD5, SHA256, EXTRACT, CARDINALITY, JSON_VALUE, LOOKUP -> true;
      case ADD, SUBTRACT, MULTIPLY, NEGATE, ABS -> isAlwaysInRange(call);
      case DIVIDE, MODULO ->
          hasDivisorFromOne(call)
              && (call.type().kind() != TypeKind.DECIMAL
                  || call.function() == ScalarFunction.MODULO
                  || isTotalCast(call.arguments().getFirst().type(), call.type()));
      case CAST -> isTotalCast(call.arguments().getFirst().type(), call.type());
      case ITEM ->
          Lookup.isColumn(call)
              || call.arguments().getFirst() instanceof Expression.AggregateReference;
      default -> false;
    };
  }

  private static boolean isTotalCast(DataType source, DataType target) {
    if (Types.isExact(source) && Types.isExact(target)) {
      return target.kind() == TypeKind.DECIMAL
          ? target.scale() >= source.scale()
              && countIntegerDigits(target) >= countIntegerDigits(source)
          : source.kind() == TypeKind.INT;
    }
    return target.kind() == TypeKind.STRING
        || (source.kind() != TypeKind.STRING && source.kind() != TypeKind.DOUBLE);
  }

  static boolean isIgnored(Expression condition) {
    return condition instanceof Expression.Call call
        && call.function() == ScalarFunction.IS_TRUE_OR_FAILED;
  }

  /** Returns whether exact arithmetic has a result in range for all values of its operands. */
  private static boolean isAlwaysInRange(Expression.Call call) {
    int limit =
        call.type().kind() == TypeKind.DECIMAL
            ? countIntegerDigits(call.type())
            : DataType.MAX_LONG_PRECISION;
    return Types.isExact(call.type()) && boundIntegerDigits(call) <= limit;
  }

  /** Returns the most integer digits of an exact number, before its range is checked. */
  private static int boundIntegerDigits(Expression number) {
    if (number instanceof Expression.Call call
        && Types.isExact(call.arguments().getFirst().type())) {
      List<Expression> operands = call.arguments();
      return switch (call.function()) {
        case ADD, SUBTRACT ->
            1 + operands.stream().mapToInt(Failures::boundIntegerDigits).max().orElseThrow();
        case MULTIPLY -> operands.stream().mapToInt(Failures::boundIntegerDigits).sum();
        case NEGATE, ABS -> boundIntegerDigits(operands.getFirst());
        case CAST ->
            isTotal(call)
                ? boundIntegerDigits(operands.getFirst())
                : countIntegerDigits(call.type());
        default -> countIntegerDigits(call.type());
      };
    }
    if (number instanceof Expression.Literal(var _, Number value)) {
      BigDecimal exact = new BigDecimal(value.toString());
      return Math.max(0, exact.precision() - exact.scale());
    }
    return countIntegerDigits(number.type());
  }

  private static int countIntegerDigits(DataType exactType) {
    DataType decimal = Types.toDecimal(exactType);
    return decimal.precision() - decimal.scale();
  }

  private static boolean hasDivisorFromOne(Expression.Call division) {
    return division.arguments().getLast() instanceof Expression.Literal(var _, Number divisor)
        && divisor.doubleValue() >= 1;
  }
}
