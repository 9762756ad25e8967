package dev.spillway.sql.function;

import static dev.spillway.sql.function.Expressions.call;
import static dev.spillway.sql.function.Expressions.callBoolean;
import static dev.spillway.sql.function.Expressions.negateIf;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Call;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Comparisons, three-valued logic and conditional functions. */
public final class LogicFunctions {
  public static final Map<String, ScalarFunction> COMPARISONS =
      Map.of(
          "=", ScalarFunction.EQUAL,
          "<>", ScalarFunction.NOT_EQUAL,
          "<", ScalarFunction.LESS_THAN,
          "<=", ScalarFunction.LESS_THAN_OR_EQUAL,
          ">", ScalarFunction.GREATER_THAN,
          ">=", ScalarFunction.GREATER_THAN_OR_EQUAL);

  private LogicFunctions() {}

  static void register(BuiltinFunctions functions) {
    COMPARISONS.forEach(
        (symbol, function) ->
            functions.add(symbol, 2, 2, arguments -> compare(function, arguments)));
    functions.add("NOT", ScalarFunction.NOT, DataType.BOOLEAN, DataType.BOOLEAN);
    for (boolean isNegated : new boolean[] {false, true}) {
      String not = isNegated ? "NOT " : "";
      functions.add(
          "IS " + not + "TRUE",
          1,
          1,
          arguments -> negateIf(isNegated, isTrue(arguments.getBoolean(0))));
      functions.add(
          "IS " + not + "FALSE",
          1,
          1,
          arguments -> negateIf(isNegated, isTrue(negateIf(true, arguments.getBoolean(0)))));
      functions.add(
          "IS " + not + "DISTINCT FROM",
          2,
          2,
          arguments -> negateIf(!isNegated, isSame(arguments)));
      functions.add(
          not + "BETWEEN ASYMMETRIC", 3, 3, arguments -> negateIf(isNegated, isBetween(arguments)));
    }
    for (ScalarFunction function :
        List.of(ScalarFunction.COALESCE, ScalarFunction.GREATEST, ScalarFunction.LEAST)) {
      functions.add(
          function.name(),
          1,
          BuiltinFunctions.UNBOUNDED,
          arguments -> new Call(arguments.getCommonType(), function, arguments.getUnified()));
    }
    functions.add(
        "IFNULL",
        2,
        2,
        arguments ->
            new Call(arguments.getCommonType(), ScalarFunction.COALESCE, arguments.getUnified()));
    functions.add("NULLIF", 2, 2, LogicFunctions::lowerNullIf);
    functions.add(
        "IF",
        3,
        3,
        arguments -> lowerCase(List.of(arguments.getBoolean(0)), arguments.select(1, 2)));
  }

  /** {@code results} has one more element than {@code conditions}: the ELSE branch. */
  public static Expression lowerCase(List<Expression> conditions, Arguments results) {
    List<Expression> values = results.getUnified();
    List<Expression> operands = new ArrayList<>();
    for (int index = 0; index < conditions.size(); index++) {
      operands.add(conditions.get(index));
      operands.add(values.get(index));
    }
    operands.add(values.getLast());
    return new Call(values.getLast().type(), ScalarFunction.CASE, operands);
  }

  /** Lowers {@code value IN (candidates)}; the value is the first of {@code arguments}. */
  public static Expression lowerIn(Arguments arguments) {
    List<Expression> operands = arguments.getExactOperands();
    Expression value = operands.getFirst();
    List<Expression> membership = new ArrayList<>(List.of(value));
    List<Expression> terms = new ArrayList<>();
    for (Expression candidate : operands.subList(1, operands.size())) {
      if (candidate instanceof Literal literal && literal.value() != null) {
        membership.add(candidate);
      } else {
        terms.add(callBoolean(ScalarFunction.EQUAL, value, candidate));
      }
    }
    if (membership.size() > 1) {
      terms.addFirst(new Call(DataType.BOOLEAN, ScalarFunction.IN, membership));
    }
    return Expressions.disjoin(terms);
  }

  private static Expression compare(ScalarFunction function, Arguments arguments) {
    return new Call(DataType.BOOLEAN, function, arguments.getExactOperands());
  }

  private static Expression isTrue(Expression condition) {
    return callBoolean(ScalarFunction.COALESCE, condition, Expressions.FALSE);
  }

  private static Expression isSame(Arguments arguments) {
    return callBoolean(
        ScalarFunction.COALESCE,
        compare(ScalarFunction.EQUAL, arguments),
        callBoolean(
            ScalarFunction.AND,
            callBoolean(ScalarFunction.IS_NULL, arguments.getValue(0)),
            callBoolean(ScalarFunction.IS_NULL, arguments.getValue(1))));
  }

  private static Expression isBetween(Arguments arguments) {
    return callBoolean(
        ScalarFunction.AND,
        compare(ScalarFunction.GREATER_THAN_OR_EQUAL, arguments.select(0, 1)),
        compare(ScalarFunction.LESS_THAN_OR_EQUAL, arguments.select(0, 2)));
  }

  private static Expression lowerNullIf(Arguments arguments) {
    Expression value = arguments.getValue(0);
    return call(
        value.type(),
        ScalarFunction.CASE,
        compare(ScalarFunction.EQUAL, arguments),
        new Literal(value.type(), null),
        value);
  }
}
