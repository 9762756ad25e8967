package dev.spillway.engine.expression;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the consumer of an expression distinguishes in its result. A condition treats NULL like
 * FALSE, so there a NULL operand decides an AND, and the later operands are not evaluated.
 */
enum Demand {
  VALUE,
  /** FALSE and NULL are interchangeable. */
  IS_TRUE,
  /** TRUE and NULL are interchangeable. */
  IS_FALSE;

  /** Returns the demand on the argument at {@code index}, given this demand on {@code call}. */
  Demand getArgumentDemand(Expression.Call call, int index) {
    List<Expression> arguments = call.arguments();
    boolean isLast = index == arguments.size() - 1;
    return switch (call.function()) {
      case AND, OR -> this;
      case NOT -> negateIf(true);
      case IS_TRUE_OR_FAILED -> IS_TRUE;
      case CASE -> index % 2 == 0 && !isLast ? IS_TRUE : this;
      case COALESCE -> {
        if (isLast) {
          yield this;
        }
        yield getConstant(arguments.get(index + 1)) instanceof Boolean fallback
            ? IS_TRUE.negateIf(fallback)
            : VALUE;
      }
      case EQUAL, NOT_EQUAL ->
          getConstant(arguments.get(1 - index)) instanceof Boolean other
              ? negateIf(other != (call.function() == ScalarFunction.EQUAL))
              : VALUE;
      default -> VALUE;
    };
  }

  /** Returns VALUE if {@code call} is evaluated alike under any demand, so that it is shared. */
  Demand normalizeFor(Expression call) {
    return call instanceof Expression.Call
            && call.arguments().getLast().type().kind() == TypeKind.BOOLEAN
        ? this
        : VALUE;
  }

  private Demand negateIf(boolean isNegated) {
    if (!isNegated || this == VALUE) {
      return this;
    }
    return this == IS_TRUE ? IS_FALSE : IS_TRUE;
  }

  private static @Nullable Object getConstant(Expression expression) {
    return expression instanceof Expression.Literal literal ? literal.value() : null;
  }
}
