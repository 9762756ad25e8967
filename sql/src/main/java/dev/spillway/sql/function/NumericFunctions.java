package dev.spillway.sql.function;

import static dev.spillway.sql.function.Expressions.call;
import static dev.spillway.sql.function.Expressions.callBoolean;
import static dev.spillway.sql.function.Expressions.cast;
import static dev.spillway.sql.function.Expressions.createBigint;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Call;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import java.math.BigDecimal;
import java.util.List;

/** Arithmetic and numeric functions. Integer arithmetic is always done in BIGINT. */
final class NumericFunctions {
  private NumericFunctions() {}

  static void register(BuiltinFunctions functions) {
    functions.add(
        "+",
        1,
        2,
        arguments ->
            arguments.size() == 1
                ? arguments.getNumber(0)
                : lowerAdditive(ScalarFunction.ADD, arguments));
    functions.add(
        "-",
        1,
        2,
        arguments ->
            arguments.size() == 1
                ? lowerUnary(ScalarFunction.NEGATE, arguments)
                : lowerAdditive(ScalarFunction.SUBTRACT, arguments));
    functions.add("*", 2, 2, arguments -> lowerMultiplicative(ScalarFunction.MULTIPLY, arguments));
    functions.add("/", 2, 2, arguments -> lowerMultiplicative(ScalarFunction.DIVIDE, arguments));
    functions.add("%", 2, 2, arguments -> lowerAdditive(ScalarFunction.MODULO, arguments));
    functions.addAlias("MOD", "%");
    functions.add("ABS", 1, 1, arguments -> lowerUnary(ScalarFunction.ABS, arguments));
    functions.add("SIGN", 1, 1, NumericFunctions::lowerSign);
    for (ScalarFunction function : List.of(ScalarFunction.FLOOR, ScalarFunction.CEIL)) {
      functions.add(function.name(), 1, 1, arguments -> lowerToIntegral(function, arguments));
    }
    for (ScalarFunction function : List.of(ScalarFunction.ROUND, ScalarFunction.TRUNCATE)) {
      functions.add(function.name(), 1, 2, arguments -> lowerRounding(function, arguments));
    }
    for (ScalarFunction function :
        List.of(ScalarFunction.SQRT, ScalarFunction.EXP, ScalarFunction.LN, ScalarFunction.LOG10)) {
      functions.add(function.name(), function, DataType.DOUBLE, DataType.DOUBLE);
    }
    functions.add("POWER", ScalarFunction.POWER, DataType.DOUBLE, DataType.DOUBLE, DataType.DOUBLE);
    functions.addAlias("POW", "POWER");
    functions.add(
        "LOG",
        1,
        2,
        arguments ->
            arguments.size() == 1
                ? call(DataType.DOUBLE, ScalarFunction.LN, arguments.getDouble(0))
                : lowerLogarithm(arguments.getDouble(0), arguments.getDouble(1)));
    functions.add(
        "LOG2",
        1,
        1,
        arguments -> lowerLogarithm(new Literal(DataType.DOUBLE, 2.0), arguments.getDouble(0)));
    functions.add("PI", 0, 0, arguments -> new Literal(DataType.DOUBLE, Math.PI));
  }

  private static Expression getWidened(Arguments arguments) {
    Expression value = arguments.getNumber(0);
    return Types.isInteger(value.type()) ? cast(value, DataType.BIGINT) : value;
  }

  private static Expression lowerUnary(ScalarFunction function, Arguments arguments) {
    Expression value = getWidened(arguments);
    return call(value.type(), function, value);
  }

  private static Expression lowerAdditive(ScalarFunction function, Arguments arguments) {
    Expression left = arguments.getNumber(0);
    Expression right = arguments.getNumber(1);
    DataType type = DataType.BIGINT;
    if (!Types.isInteger(left.type()) || !Types.isInteger(right.type())) {
      type = arguments.getCommonType();
    }
    if (type.kind() == TypeKind.DECIMAL && function != ScalarFunction.MODULO) {
      type = Types.addCarryDigit(type);
    }
    List<Expression> operands = arguments.getWithoutNarrowing(type);
    DataType leftType = operands.getFirst().type();
    DataType rightType = operands.getLast().type();
    if (function == ScalarFunction.MODULO && !leftType.equals(rightType)) {
      type = Types.getRemainderType(leftType, rightType);
    }
    return new Call(type, function, operands);
  }

  private static Expression lowerMultiplicative(ScalarFunction function, Arguments arguments) {
    Expression left = arguments.getNumber(0);
    Expression right = arguments.getNumber(1);
    if (arguments.hasKind(TypeKind.DOUBLE)) {
      return new Call(DataType.DOUBLE, function, arguments.getAll(DataType.DOUBLE));
    }
    if (!arguments.hasKind(TypeKind.DECIMAL)) {
      return new Call(DataType.BIGINT, function, arguments.getAll(DataType.BIGINT));
    }
    DataType leftType = Types.toDecimal(left.type());
    DataType rightType = Types.toDecimal(right.type());
    DataType type =
        function == ScalarFunction.MULTIPLY
            ? Types.getProductType(leftType, rightType)
            : Types.getQuotientType(leftType, rightType);
    return call(type, function, cast(left, leftType), cast(right, rightType));
  }

  private static Expression lowerSign(Arguments arguments) {
    Expression value = getWidened(arguments);
    DataType type = value.type();
    DataType resultType = type.kind() == TypeKind.DECIMAL ? DataType.BIGINT : type;
    Expression zero =
        type.kind() == TypeKind.DECIMAL
            ? new Literal(type, BigDecimal.valueOf(0, type.scale()))
            : cast(createBigint(0), type);
    return call(
        resultType,
        ScalarFunction.CASE,
        callBoolean(ScalarFunction.GREATER_THAN, value, zero),
        cast(createBigint(1), resultType),
        callBoolean(ScalarFunction.LESS_THAN, value, zero),
        cast(createBigint(-1), resultType),
        callBoolean(ScalarFunction.EQUAL, value, zero),
        cast(createBigint(0), resultType),
        new Literal(resultType, null));
  }

  private static Expression lowerToIntegral(ScalarFunction function, Arguments arguments) {
    Expression value = arguments.getNumber(0);
    return Types.isInteger(value.type())
        ? value
        : call(getRoundedType(value.type(), 0), function, value);
  }

  private static Expression lowerRounding(ScalarFunction function, Arguments arguments) {
    Expression value = getWidened(arguments);
    long digits =
        arguments.size() == 1
            ? 0
            : arguments.getIntegerLiteral(1, -DataType.MAX_PRECISION, DataType.MAX_PRECISION);
    return call(getRoundedType(value.type(), digits), function, value, createBigint(digits));
  }

  private static DataType getRoundedType(DataType type, long digits) {
    return type.kind() == TypeKind.DECIMAL
        ? Types.createDecimal(Types.getIntegerDigits(type) + 1, Math.clamp(digits, 0, type.scale()))
        : type;
  }

  private static Expression lowerLogarithm(Expression base, Expression value) {
    return call(DataType.DOUBLE, ScalarFunction.LOG, base, value);
  }
}
