package dev.spillway.sql.expression;

import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.AggregateReference;
import dev.spillway.engine.plan.Expression.Call;
import dev.spillway.engine.plan.Expression.ColumnReference;
import dev.spillway.engine.plan.Expression.GroupKeyReference;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.Expression.UdfCall;
import dev.spillway.engine.plan.Expression.Variable;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.vector.Timestamps;
import dev.spillway.sql.diagnostic.PlanningBudget;
import dev.spillway.sql.function.LogicFunctions;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** Prints the expressions of one view in a notation close to SQL. */
public record ExpressionPrinter(TableDefinition table, ViewDefinition view) {
  private static final int MAX_LENGTH = 10_000;
  private static final Map<ScalarFunction, String> INFIX_OPERATORS = createInfixOperators();

  public String print(Expression expression) {
    PlanningBudget.checkTime();
    String text =
        switch (expression) {
          case Literal literal -> printLiteral(literal);
          case ColumnReference column -> table.columns().get(column.index()).getName();
          case GroupKeyReference key -> print(view.groupKeys().get(key.index()));
          case AggregateReference aggregate -> print(view.aggregates().get(aggregate.index()));
          case Expression.ElementReference element ->
              "element_" + element.part().name().toLowerCase(Locale.ROOT);
          case Variable variable -> variable.name().toLowerCase(Locale.ROOT);
          case UdfCall call -> call.function().name() + "(" + printAll(call.arguments()) + ")";
          case Call call -> printCall(call);
        };
    return abbreviate(text);
  }

  public String print(Aggregate aggregate) {
    List<Expression> values =
        aggregate.argument() instanceof Call tuple && tuple.function() == ScalarFunction.TUPLE
            ? tuple.arguments()
            : List.of(aggregate.argument());
    AggregateFunction function = aggregate.function();
    String call =
        switch (function) {
          case COUNT_DISTINCT -> "COUNT(DISTINCT " + printAll(values) + ")";
          case SUM_DISTINCT -> "SUM(DISTINCT " + printAll(values) + ")";
          case PERCENTILE, APPROX_PERCENTILE ->
              function + "(" + printAll(values) + ", ARRAY" + aggregate.fractions() + ")";
          case FIRST_VALUE, LAST_VALUE -> function + "(" + print(values.getLast()) + ")";
          default ->
              function == AggregateFunction.COUNT && values.equals(List.of(Literal.TRUE))
                  ? "COUNT(*)"
                  : function + "(" + printAll(values) + ")";
        };
    return aggregate.filter().equals(Literal.TRUE)
        ? call
        : call + " FILTER (WHERE " + print(aggregate.filter()) + ")";
  }

  public String printAll(List<Expression> expressions) {
    return join(expressions, this::print, ", ");
  }

  /**
   * A reference prints its whole key or aggregate, so the full text can be quadratic in the plan.
   */
  public static <T> String join(List<T> items, Function<T, String> printItem, String separator) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < items.size() && text.length() <= MAX_LENGTH; index++) {
      text.append(index == 0 ? "" : separator).append(printItem.apply(items.get(index)));
    }
    return abbreviate(text.toString());
  }

  private static String abbreviate(String text) {
    return text.length() <= MAX_LENGTH ? text : text.substring(0, MAX_LENGTH) + "...";
  }

  private String printCall(Call call) {
    if (Lookup.isLookup(call)) {
      Lookup lookup = Lookup.fromCall(call);
      return lookup.tableName() + "[" + printAll(lookup.keys()) + "]";
    }
    if (Lookup.isColumn(call)) {
      return print(call.arguments().getFirst())
          + "."
          + ((Literal) call.arguments().getLast()).value();
    }
    if (call.function() == ScalarFunction.ITEM
        && call.arguments().getFirst() instanceof AggregateReference percentiles) {
      return print(percentiles) + "[" + print(call.arguments().getLast()) + "]";
    }
    String operator = INFIX_OPERATORS.get(call.function());
    if (operator != null) {
      return join(call.arguments(), this::printOperand, " " + operator + " ");
    }
    boolean isCast =
        call.function() == ScalarFunction.CAST || call.function() == ScalarFunction.TRY_CAST;
    return call.function()
        + "("
        + printAll(call.arguments())
        + (isCast ? " AS " + call.type() : "")
        + ")";
  }

  private String printOperand(Expression operand) {
    if (operand instanceof GroupKeyReference key) {
      return printOperand(view.groupKeys().get(key.index()));
    }
    boolean isInfix = operand instanceof Call call && INFIX_OPERATORS.containsKey(call.function());
    return isInfix ? "(" + print(operand) + ")" : print(operand);
  }

  private static String printLiteral(Literal literal) {
    return switch (literal.value()) {
      case null -> "NULL";
      case String text -> "'" + text.replace("'", "''") + "'";
      case BigDecimal number -> number.toPlainString();
      case Long millis when literal.type().kind() == TypeKind.TIMESTAMP ->
          "TIMESTAMP '" + Instant.ofEpochMilli(millis) + "'";
      case Long millis when literal.type().kind() == TypeKind.DATE ->
          "DATE '" + Timestamps.toLocalDate(millis) + "'";
      case Object value -> value.toString().toUpperCase(Locale.ROOT);
    };
  }

  private static Map<ScalarFunction, String> createInfixOperators() {
    Map<ScalarFunction, String> operators =
        new HashMap<>(
            Map.of(
                ScalarFunction.AND, "AND",
                ScalarFunction.OR, "OR",
                ScalarFunction.ADD, "+",
                ScalarFunction.SUBTRACT, "-",
                ScalarFunction.MULTIPLY, "*",
                ScalarFunction.DIVIDE, "/",
                ScalarFunction.MODULO, "%"));
    LogicFunctions.COMPARISONS.forEach((symbol, function) -> operators.put(function, symbol));
    return Map.copyOf(operators);
  }
}
