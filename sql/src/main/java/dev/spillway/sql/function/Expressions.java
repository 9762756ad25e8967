package dev.spillway.sql.function;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Call;
import dev.spillway.engine.plan.Expression.ColumnReference;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.Expression.UdfCall;
import dev.spillway.engine.plan.Expression.Variable;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.ViewDefinition;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Constructors and traversals of plan expressions. */
public final class Expressions {
  /** The keyword NULL before its context gives it a type. No other literal has the kind ROW. */
  static final Literal UNTYPED_NULL = new Literal(DataType.ROW, null);

  static final Literal FALSE = new Literal(DataType.BOOLEAN, false);

  private Expressions() {}

  public static Literal createBigint(long value) {
    return new Literal(DataType.BIGINT, value);
  }

  public static Literal createString(String value) {
    return new Literal(DataType.STRING, value);
  }

  public static Expression call(DataType type, ScalarFunction function, Expression... arguments) {
    return new Call(type, function, List.of(arguments));
  }

  public static Expression callBoolean(ScalarFunction function, Expression... arguments) {
    return call(DataType.BOOLEAN, function, arguments);
  }

  public static Expression callBigint(ScalarFunction function, Expression... arguments) {
    return call(DataType.BIGINT, function, arguments);
  }

  public static Expression callString(ScalarFunction function, Expression... arguments) {
    return call(DataType.STRING, function, arguments);
  }

  public static Expression negateIf(boolean isNegated, Expression condition) {
    return isNegated ? callBoolean(ScalarFunction.NOT, condition) : condition;
  }

  public static Expression isPresent(Expression value) {
    return negateIf(true, callBoolean(ScalarFunction.IS_NULL, value));
  }

  /** Returns {@code value} if {@code condition} is true, and otherwise NULL. */
  public static Expression selectIf(Expression condition, Expression value) {
    return call(
        value.type(), ScalarFunction.CASE, condition, value, new Literal(value.type(), null));
  }

  /** Converts {@code value}; a numeric or DATE literal is converted now if that loses nothing. */
  public static Expression cast(Expression value, DataType type) {
    if (value.type().equals(type)) {
      return value;
    }
    if (value instanceof Literal literal) {
      Object constant = literal.value();
      if (constant == null) {
        return new Literal(type, null);
      }
      if (value.type().kind() == TypeKind.DATE && type.kind() == TypeKind.TIMESTAMP) {
        return new Literal(type, constant);
      }
      if (Types.isNumeric(value.type()) && !(constant instanceof Double)) {
        BigDecimal number = new BigDecimal(constant.toString());
        if (type.kind() == TypeKind.DOUBLE) {
          return new Literal(type, number.doubleValue());
        }
        if (type.kind() == TypeKind.BIGINT && constant instanceof Long) {
          return new Literal(type, constant);
        }
        if (type.kind() == TypeKind.DECIMAL
            && number.scale() <= type.scale()
            && number.setScale(type.scale()).precision() <= type.precision()) {
          return new Literal(type, number.setScale(type.scale()));
        }
      }
    }
    return call(type, ScalarFunction.CAST, value);
  }

  /** Returns the conjunction of {@code conditions}, flattened; TRUE if there are none. */
  public static Expression conjoin(List<Expression> conditions) {
    List<Expression> terms =
        conditions.stream().flatMap(term -> getConjuncts(term).stream()).toList();
    return switch (terms.size()) {
      case 0 -> Literal.TRUE;
      case 1 -> terms.getFirst();
      default -> new Call(DataType.BOOLEAN, ScalarFunction.AND, terms);
    };
  }

  public static Expression disjoin(List<Expression> conditions) {
    return conditions.size() == 1
        ? conditions.getFirst()
        : new Call(DataType.BOOLEAN, ScalarFunction.OR, conditions);
  }

  public static List<Expression> getConjuncts(Expression condition) {
    if (condition instanceof Call call && call.function() == ScalarFunction.AND) {
      return call.arguments();
    }
    return condition.equals(Literal.TRUE) ? List.of() : List.of(condition);
  }

  /** Returns whether {@code root} or any of its descendants satisfies {@code predicate}. */
  public static boolean contains(Expression root, Predicate<Expression> predicate) {
    return predicate.test(root)
        || root.arguments().stream().anyMatch(argument -> contains(argument, predicate));
  }

  /** Returns whether {@code expression} reads a column, an element or the arrival time. */
  public static boolean dependsOnRecord(Expression expression) {
    return contains(
        expression,
        node ->
            node instanceof ColumnReference
                || node instanceof Expression.ElementReference
                || node == Variable.ARRIVAL_TIME);
  }

  public static Expression replaceLeaves(Expression root, UnaryOperator<Expression> replacement) {
    return root instanceof Call || root instanceof UdfCall
        ? root.mapArguments(argument -> replaceLeaves(argument, replacement))
        : replacement.apply(root);
  }

  /** Returns the root of every expression in {@code view}. */
  public static List<Expression> listRoots(ViewDefinition view) {
    List<Expression> roots = new ArrayList<>(view.listRecordExpressions());
    roots.addAll(view.listGroupExpressions());
    return roots;
  }
}
