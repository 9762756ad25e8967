package dev.spillway.sql.expression;

import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.AggregateReference;
import dev.spillway.engine.plan.Expression.ElementReference;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.Expression.Variable;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.function.Arguments;
import dev.spillway.sql.function.BuiltinFunctions;
import dev.spillway.sql.function.Expressions;
import dev.spillway.sql.function.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;

/**
 * Binds the calls of aggregate functions in one view, and collects the aggregates that they need.
 */
public final class AggregateBinder {
  private static final Set<String> FUNCTION_NAMES =
      Set.of(
          "COUNT",
          "SUM",
          "MIN",
          "MAX",
          "AVG",
          "APPROX_COUNT_DISTINCT",
          "PERCENTILE",
          "APPROX_PERCENTILE",
          "STDDEV",
          "STDDEV_POP",
          "STDDEV_SAMP",
          "VARIANCE",
          "VAR_POP",
          "VAR_SAMP",
          "FIRST_VALUE",
          "LAST_VALUE");

  /** The functions whose result DISTINCT does not change. */
  private static final Set<String> IDEMPOTENT_NAMES = Set.of("MIN", "MAX", "APPROX_COUNT_DISTINCT");

  private static final Set<SqlKind> MODIFIER_KINDS =
      Set.of(SqlKind.FILTER, SqlKind.IGNORE_NULLS, SqlKind.RESPECT_NULLS);

  private final ExpressionBinder recordBinder;
  private final Expression time;
  private final boolean hasUnnest;
  private final List<Aggregate> aggregates = new ArrayList<>();

  /** {@code time} is the window's time column. */
  public AggregateBinder(ExpressionBinder recordBinder, Expression time, boolean hasUnnest) {
    this.time = time;
    this.recordBinder = recordBinder;
    this.hasUnnest = hasUnnest;
  }

  public static boolean isAggregateName(String name) {
    return FUNCTION_NAMES.contains(name);
  }

  static boolean isAggregateCall(SqlCall call) {
    return call.isA(MODIFIER_KINDS) || isAggregateName(BuiltinFunctions.getName(call));
  }

  public List<Aggregate> getAggregates() {
    return aggregates;
  }

  /** Returns the group expression of a {@code node} that satisfies {@link #isAggregateCall}. */
  public Expression bindAggregate(SqlCall node) {
    boolean hasFilter = node.getKind() == SqlKind.FILTER;
    Expression filter =
        hasFilter ? recordBinder.bindCondition("FILTER", node.operand(1)) : Literal.TRUE;
    SqlCall call = hasFilter ? node.operand(0) : node;
    if (call.getKind() == SqlKind.RESPECT_NULLS) {
      throw new SqlException(
          call, "RESPECT NULLS is not supported; replace NULL in the argument with COALESCE");
    }
    call = call.getKind() == SqlKind.IGNORE_NULLS ? call.operand(0) : call;
    String name = BuiltinFunctions.getName(call);
    if (!isAggregateName(name)) {
      throw new SqlException(
          call, node.getOperator().getName() + " needs an aggregate, but follows " + name);
    }
    SqlLiteral quantifier = call.getFunctionQuantifier();
    boolean isDistinct = quantifier != null && quantifier.toString().equals("DISTINCT");
    if (isDistinct && name.equals("COUNT")) {
      return bindDistinctCount(AggregateFunction.COUNT_DISTINCT, call, filter);
    }
    if (isDistinct && (name.equals("SUM") || name.equals("AVG"))) {
      return bindDistinctSum(name, call, filter);
    }
    if (isDistinct && !IDEMPOTENT_NAMES.contains(name)) {
      throw new SqlException(
          call,
          name
              + "(DISTINCT ...) is not supported; only COUNT, SUM, AVG, MIN and MAX take DISTINCT");
    }
    return switch (name) {
      case "APPROX_COUNT_DISTINCT" ->
          bindDistinctCount(AggregateFunction.APPROX_COUNT_DISTINCT, call, filter);
      case "PERCENTILE", "APPROX_PERCENTILE" ->
          bindPercentile(AggregateFunction.valueOf(name), call, filter);
      default -> bindUnaryAggregate(name, call, filter);
    };
  }

  private Expression bindUnaryAggregate(String name, SqlCall call, Expression filter) {
    BuiltinFunctions.checkArity(call, 1, 1);
    if (name.equals("COUNT") && isStar(call.operand(0))) {
      return addAggregate(AggregateFunction.COUNT, Literal.TRUE, filter);
    }
    Arguments arguments = recordBinder.bindArguments(name, call.getOperandList());
    return switch (name) {
      case "AVG" ->
          computeAverage(
              addAggregate(AggregateFunction.SUM, arguments.getNumber(0), filter),
              addAggregate(AggregateFunction.COUNT, arguments.getNumber(0), filter));
      case "SUM" -> addAggregate(AggregateFunction.SUM, arguments.getNumber(0), filter);
      case "VAR_POP", "STDDEV_POP", "VAR_SAMP", "STDDEV_SAMP", "VARIANCE", "STDDEV" ->
          bindVariance(name, arguments.getNumber(0), filter);
      case "FIRST_VALUE", "LAST_VALUE" ->
          addOrderedValue(AggregateFunction.valueOf(name), arguments.getValue(0), filter);
      default -> addAggregate(AggregateFunction.valueOf(name), arguments.getValue(0), filter);
    };
  }

  private static boolean isStar(SqlNode node) {
    return node instanceof SqlIdentifier star && star.names.equals(List.of(""));
  }

  /** A tuple is NULL if any of its values is, so such a row is not counted. */
  private Expression bindDistinctCount(
      AggregateFunction function, SqlCall call, Expression filter) {
    BuiltinFunctions.checkArity(call, 1, BuiltinFunctions.UNBOUNDED);
    Arguments arguments =
        recordBinder.bindArguments(BuiltinFunctions.getName(call), call.getOperandList());
    List<Expression> values =
        IntStream.range(0, arguments.size()).mapToObj(arguments::getValue).toList();
    return addAggregate(
        function, values.size() == 1 ? values.getFirst() : createTuple(values), filter);
  }

  private Expression bindDistinctSum(String name, SqlCall call, Expression filter) {
    BuiltinFunctions.checkArity(call, 1, 1);
    Expression value =
        limitSummandScale(recordBinder.bindArguments(name, call.getOperandList()).getNumber(0));
    Expression sum = addAggregate(AggregateFunction.SUM_DISTINCT, value, filter);
    return name.equals("SUM")
        ? sum
        : computeAverage(sum, addAggregate(AggregateFunction.COUNT_DISTINCT, value, filter));
  }

  private Expression bindPercentile(AggregateFunction function, SqlCall call, Expression filter) {
    BuiltinFunctions.checkArity(call, 2, 2);
    if (call.operand(1).getKind() == SqlKind.ARRAY_VALUE_CONSTRUCTOR) {
      throw new SqlException(
          call.operand(1), function + " does not take an ARRAY; call it once for each percentage");
    }
    Arguments arguments = recordBinder.bindArguments(function.name(), call.getOperandList());
    Expression value = arguments.getNumber(0);
    if (function == AggregateFunction.APPROX_PERCENTILE || value.type().canBeWide()) {
      value = Expressions.cast(value, DataType.DOUBLE);
    }
    if (arguments.getDouble(1) instanceof Literal literal
        && literal.value() instanceof Double fraction
        && fraction >= 0
        && fraction <= 1) {
      return addPercentile(function, value, filter, fraction);
    }
    throw arguments.createError(
        1, "argument 2 of " + function + " must be a literal from 0 to 1, such as 0.95");
  }

  /** All percentiles of one value are elements of one aggregate, so that they share its state. */
  private Expression addPercentile(
      AggregateFunction function, Expression value, Expression filter, double fraction) {
    List<Double> fractions = new ArrayList<>();
    int index = 0;
    for (; index < aggregates.size(); index++) {
      Aggregate other = aggregates.get(index);
      if (other.function() == function
          && other.argument().equals(value)
          && other.filter().equals(filter)) {
        fractions.addAll(aggregates.remove(index).fractions());
        break;
      }
    }
    if (!fractions.contains(fraction)) {
      fractions.add(fraction);
    }
    DataType type = DataType.collection(TypeKind.ARRAY, DataType.DOUBLE);
    aggregates.add(index, new Aggregate(function, value, filter, type, fractions));
    return Expressions.call(
        DataType.DOUBLE,
        ScalarFunction.ITEM,
        new AggregateReference(type, index),
        Expressions.createBigint(fractions.indexOf(fraction) + 1L));
  }

  private Expression bindVariance(String name, Expression argument, Expression filter) {
    AggregateFunction function =
        name.endsWith("_POP") ? AggregateFunction.VAR_POP : AggregateFunction.VAR_SAMP;
    Expression variance = addAggregate(function, argument, filter);
    return name.startsWith("STDDEV")
        ? Expressions.call(DataType.DOUBLE, ScalarFunction.SQRT, variance)
        : variance;
  }

  /** {@code function} is FIRST_VALUE or LAST_VALUE. */
  public Expression addOrderedValue(
      AggregateFunction function, Expression value, Expression filter) {
    return addAggregate(function, addPosition(value), filter);
  }

  /** Returns a tuple that ends with {@code value}, and whose order is that of the view's rows. */
  private Expression addPosition(Expression value) {
    List<Expression> fields =
        new ArrayList<>(List.of(time, Variable.RECORD_PARTITION, Variable.RECORD_OFFSET));
    if (hasUnnest) {
      // The one row of a record without elements has no ordinal.
      fields.add(
          Expressions.call(
              DataType.INT,
              ScalarFunction.COALESCE,
              new ElementReference(DataType.INT, ElementReference.Part.ORDINAL),
              new Literal(DataType.INT, 0L)));
    }
    fields.add(value);
    return createTuple(fields);
  }

  private static Expression createTuple(List<Expression> fields) {
    return new Expression.Call(DataType.STRING, ScalarFunction.TUPLE, fields);
  }

  /** The scale that a division or multiplication derives can leave a sum no integer digits. */
  private static Expression limitSummandScale(Expression summand) {
    return hasDerivedScale(summand)
        ? Expressions.cast(summand, Types.getSummandType(summand.type()))
        : summand;
  }

  private static boolean hasDerivedScale(Expression value) {
    return value instanceof Expression.Call call
        && call.type().kind() == TypeKind.DECIMAL
        && call.function() != ScalarFunction.CAST
        && call.function() != ScalarFunction.TRY_CAST
        && call.function() != ScalarFunction.ITEM;
  }

  /** The sum is NULL exactly when the count is 0, so the division cannot fail. */
  private static Expression computeAverage(Expression sum, Expression count) {
    DataType type = Types.getAverageType(sum.type());
    DataType countType = type.kind() == TypeKind.DOUBLE ? type : Types.toDecimal(count.type());
    return Expressions.call(
        type,
        ScalarFunction.DIVIDE,
        Expressions.cast(sum, Types.toDecimal(sum.type())),
        Expressions.cast(count, countType));
  }

  public Expression addAggregate(
      AggregateFunction function, Expression argument, Expression filter) {
    Aggregate aggregate = createAggregate(function, argument, filter);
    if (!aggregates.contains(aggregate)) {
      aggregates.add(aggregate);
    }
    return new AggregateReference(aggregate.type(), aggregates.indexOf(aggregate));
  }

  /** Derives the result type of an aggregate that is no percentile. */
  public static Aggregate createAggregate(
      AggregateFunction function, Expression argument, Expression filter) {
    Expression input = function == AggregateFunction.SUM ? limitSummandScale(argument) : argument;
    DataType type =
        switch (function) {
          case COUNT, COUNT_DISTINCT, APPROX_COUNT_DISTINCT -> DataType.BIGINT;
          case SUM, SUM_DISTINCT -> Types.getSumType(input.type());
          case VAR_POP, VAR_SAMP -> DataType.DOUBLE;
          case FIRST_VALUE, LAST_VALUE -> input.arguments().getLast().type();
          default -> input.type();
        };
    return new Aggregate(function, input, filter, type);
  }
}
