package dev.spillway.sql.migration;

import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.AggregateReference;
import dev.spillway.engine.plan.Expression.Call;
import dev.spillway.engine.plan.Expression.GroupKeyReference;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.Expression.UdfCall;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.SortKey;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.expression.AggregateBinder;
import dev.spillway.sql.function.Arguments;
import dev.spillway.sql.function.BuiltinFunctions;
import dev.spillway.sql.function.Expressions;
import dev.spillway.sql.function.LogicFunctions;
import dev.spillway.sql.function.TimeFunctions;
import dev.spillway.sql.function.Types;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlNodeList;

/**
 * Corrects the plans that releases before 0.3.0 stored. Their DECIMAL types gave up integer digits
 * instead of scale, and three functions converted an argument with a CAST that they do not need.
 *
 * <p>It rewrites the plans and does not compile their statements again, because a statement can
 * mean something else today, as DECIMAL without a scale does. Applying it twice changes no result.
 */
public final class PlanUpgrade {
  /** The upgraded group keys and aggregates of the view, which give the types of references. */
  private final List<Expression> keys = new ArrayList<>();

  private final List<Aggregate> aggregates = new ArrayList<>();

  private PlanUpgrade() {}

  /** Returns {@code catalog} with the corrected plans. Unaffected definitions stay equal. */
  public static Catalog upgradeCatalog(Catalog catalog) {
    return new Catalog(
        catalog.nextId(),
        catalog.tables().stream().map(table -> new PlanUpgrade().upgradeTable(table)).toList(),
        catalog.views().stream().map(view -> new PlanUpgrade().upgradeView(view)).toList(),
        catalog.functions(),
        catalog.queries());
  }

  private TableDefinition upgradeTable(TableDefinition table) {
    return table.withComputedColumns(upgradeColumns(table.computedColumns()));
  }

  private ViewDefinition upgradeView(ViewDefinition stored) {
    ViewDefinition view = stored.mapRecordExpressions(this::upgradeExpression);
    keys.addAll(view.groupKeys());
    for (Aggregate aggregate : view.aggregates()) {
      aggregates.add(
          AggregateBinder.createAggregate(
              aggregate.function(), aggregate.argument(), aggregate.filter()));
    }
    return new ViewDefinition(
        view.id(),
        view.name(),
        view.sql(),
        view.tableId(),
        view.window(),
        view.unnest(),
        view.filter(),
        keys,
        aggregates,
        upgradeExpression(view.having()),
        view.topK().map(this::upgradeTopK),
        upgradeColumns(view.outputs()));
  }

  private TopK upgradeTopK(TopK topK) {
    List<SortKey> sortKeys =
        topK.sortKeys().stream()
            .map(
                key ->
                    new SortKey(
                        upgradeExpression(key.expression()), key.descending(), key.nullsFirst()))
            .toList();
    return new TopK(topK.partitionKeys(), sortKeys, topK.limit(), upgradeExpression(topK.filter()));
  }

  private List<NamedExpression> upgradeColumns(List<NamedExpression> columns) {
    return columns.stream()
        .map(column -> new NamedExpression(column.name(), upgradeExpression(column.expression())))
        .toList();
  }

  private Expression upgradeExpression(Expression stored) {
    List<Expression> operands = stored.arguments().stream().map(this::upgradeExpression).toList();
    return switch (stored) {
      case GroupKeyReference key ->
          new GroupKeyReference(keys.get(key.index()).type(), key.index());
      case AggregateReference aggregate ->
          new AggregateReference(aggregates.get(aggregate.index()).type(), aggregate.index());
      case UdfCall call -> new UdfCall(call.type(), call.function(), operands);
      case Call call -> {
        boolean needsTypes =
            lacksIntegerDigits(call.type())
                || call.arguments().stream().anyMatch(PlanUpgrade::isOverflowingCast)
                || !listTypes(operands).equals(listTypes(call.arguments()));
        Call upgraded = new Call(call.type(), call.function(), operands);
        yield needsTypes && call.function() != ScalarFunction.ARRAY_CONTAINS
            ? deriveTypes(upgraded, hasExplicitScale(call.arguments()))
            : replaceCast(upgraded);
      }
      default -> stored;
    };
  }

  private static List<DataType> listTypes(List<Expression> expressions) {
    return expressions.stream().map(Expression::type).toList();
  }

  private static boolean lacksIntegerDigits(DataType type) {
    return type.precision() == DataType.MAX_PRECISION && type.scale() > Types.MIN_REDUCED_SCALE;
  }

  private static boolean isOverflowingCast(Expression operand) {
    return operand.type().precision() == DataType.MAX_PRECISION
        && Types.isNarrowing(removeConversion(operand).type(), operand.type());
  }

  /** An implicit conversion takes its scale from another operand, so any larger one is explicit. */
  private static boolean hasExplicitScale(List<Expression> storedOperands) {
    return getMaxScale(storedOperands) > getMaxScale(removeConversions(storedOperands));
  }

  private static int getMaxScale(List<Expression> operands) {
    return operands.stream().mapToInt(operand -> operand.type().scale()).max().orElse(0);
  }

  private static List<Expression> removeConversions(List<Expression> operands) {
    return operands.stream().map(PlanUpgrade::removeConversion).toList();
  }

  private Expression deriveTypes(Call call, boolean hasExplicitScale) {
    List<Expression> operands = call.arguments();
    List<Expression> unconverted = hasExplicitScale ? operands : removeConversions(operands);
    String name = call.function().name();
    return switch (call.function()) {
      case EQUAL,
          NOT_EQUAL,
          LESS_THAN,
          LESS_THAN_OR_EQUAL,
          GREATER_THAN,
          GREATER_THAN_OR_EQUAL,
          IN ->
          new Call(
              call.type(),
              call.function(),
              createArguments(removeConversions(operands)).getExactOperands());
      case ADD -> lowerCall("+", unconverted);
      case SUBTRACT -> lowerCall("-", unconverted);
      case MODULO -> lowerCall("%", unconverted);
      case COALESCE, GREATEST, LEAST -> lowerCall(name, unconverted);
      case MULTIPLY -> lowerCall("*", operands);
      case DIVIDE ->
          isAverage(operands)
              ? new Call(
                  Types.getAverageType(operands.getFirst().type()), call.function(), operands)
              : lowerCall("/", operands);
      case NEGATE -> lowerCall("-", operands);
      case ABS, FLOOR, CEIL, ROUND, TRUNCATE -> lowerCall(name, operands);
      case CASE -> {
        Map<Boolean, List<Expression>> byIsCondition =
            unconverted.stream()
                .collect(
                    Collectors.partitioningBy(operand -> operand.type().equals(DataType.BOOLEAN)));
        yield LogicFunctions.lowerCase(
            byIsCondition.getOrDefault(true, List.of()),
            createArguments(byIsCondition.getOrDefault(false, List.of())));
      }
      default -> call;
    };
  }

  private boolean isAverage(List<Expression> operands) {
    return isAggregate(operands.getFirst(), AggregateFunction.SUM)
        && isAggregate(removeCast(operands.getLast()), AggregateFunction.COUNT);
  }

  private boolean isAggregate(Expression value, AggregateFunction function) {
    return value instanceof AggregateReference reference
        && aggregates.get(reference.index()).function() == function;
  }

  /** Undoes the conversion to a common DECIMAL type. The result is a DECIMAL too. */
  private static Expression removeConversion(Expression operand) {
    if (operand.type().kind() != TypeKind.DECIMAL) {
      return operand;
    }
    if (operand instanceof Literal literal) {
      if (!(literal.value() instanceof BigDecimal number)) {
        return new Literal(DataType.decimal(1, 0), null);
      }
      BigDecimal value = number.setScale(Math.max(0, number.stripTrailingZeros().scale()));
      return new Literal(
          DataType.decimal(Math.max(value.precision(), value.scale()), value.scale()), value);
    }
    Expression source = removeExactCast(operand);
    return Expressions.cast(source, Types.toDecimal(source.type()));
  }

  /** Removes a CAST between exact numbers, unless it rounds, which no implicit one did. */
  private static Expression removeExactCast(Expression value) {
    Expression source = removeCast(value);
    return Types.isExact(value.type())
            && Types.isExact(source.type())
            && source.type().scale() <= value.type().scale()
        ? source
        : value;
  }

  private static Expression removeCast(Expression value) {
    return value instanceof Call call && call.function() == ScalarFunction.CAST
        ? call.arguments().getFirst()
        : value;
  }

  /** Corrects ARRAY_CONTAINS, DATE_FORMAT and TO_TIMESTAMP_LTZ. */
  private static Expression replaceCast(Call call) {
    Expression first = call.arguments().getFirst();
    Expression last = call.arguments().getLast();
    if (call.function() == ScalarFunction.ARRAY_CONTAINS) {
      return Expressions.callBoolean(call.function(), first, removeExactCast(last));
    } else if (call.function() == ScalarFunction.DATE_FORMAT) {
      if (removeCast(first).type().equals(DataType.STRING)) {
        return Expressions.callString(
            call.function(), TimeFunctions.tryCastToTimestamp(removeCast(first)), last);
      }
    } else if (call.function() == ScalarFunction.CAST
        && call.type().equals(DataType.TIMESTAMP)
        && first.type().equals(DataType.BIGINT)
        && !isTimestampArithmetic(first)) {
      return TimeFunctions.tryCastToTimestamp(first);
    }
    return call;
  }

  private static boolean isTimestampArithmetic(Expression millis) {
    return millis.arguments().stream()
        .anyMatch(operand -> removeCast(operand).type().equals(DataType.TIMESTAMP));
  }

  private static Expression lowerCall(String name, List<Expression> operands) {
    return Objects.requireNonNull(BuiltinFunctions.find(name))
        .lowering()
        .apply(createArguments(operands));
  }

  private static Arguments createArguments(List<Expression> operands) {
    return new Arguments(
        "a stored call", Collections.nCopies(operands.size(), SqlNodeList.EMPTY), operands);
  }
}
