package dev.spillway.sql.query;

import static dev.spillway.sql.query.QueryBinder.removeAlias;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.ElementReference.Part;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.Unnest;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.ExpressionBinder;
import dev.spillway.sql.expression.Scope;
import dev.spillway.sql.function.BuiltinFunctions;
import dev.spillway.sql.function.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlUnnestOperator;

/** Binds {@code input CROSS JOIN UNNEST(collection)} and {@code LEFT JOIN UNNEST(...) ON TRUE}. */
final class UnnestBinder {
  private UnnestBinder() {}

  static boolean isUnnest(SqlJoin join) {
    return removeAlias(join.getRight()).getKind() == SqlKind.UNNEST;
  }

  static void checkSupported(SqlJoin join) {
    boolean isUnconditional =
        join.getCondition() == null
            || (join.getCondition() instanceof SqlLiteral literal
                && Objects.equals(literal.getValue(), true));
    Set<JoinType> types = Set.of(JoinType.CROSS, JoinType.COMMA, JoinType.INNER, JoinType.LEFT);
    if (!isUnconditional || join.isNatural() || !types.contains(join.getJoinType())) {
      throw new SqlException(
          join,
          "expected CROSS JOIN UNNEST(...) or LEFT JOIN UNNEST(...) ON TRUE; put a condition in WHERE");
    }
  }

  /** Adds the UNNEST to {@code view}, and returns {@code input} with the element's fields. */
  static Scope bind(SqlJoin join, ViewBuilder view, Scope input, ExpressionBinder binder) {
    SqlCall call = (SqlCall) removeAlias(join.getRight());
    BuiltinFunctions.checkArity(call, 1, 1);
    Expression collection = binder.bindCollection("UNNEST", call.operand(0));
    view.addUnnest(call, collection, join.getJoinType() == JoinType.LEFT);

    NamedExpression value =
        new NamedExpression(
            "value",
            new Expression.ElementReference(collection.type().getElementType(), Part.VALUE));
    List<NamedExpression> fields = new ArrayList<>();
    if (collection.type().kind() == TypeKind.MAP) {
      fields.add(
          new NamedExpression("key", new Expression.ElementReference(DataType.STRING, Part.KEY)));
      fields.add(value);
    } else if (value.expression().type().kind() == TypeKind.ELEMENT_ROW) {
      fields.addAll(input.getMembers(call, value));
    } else {
      fields.add(value);
    }
    if (((SqlUnnestOperator) call.getOperator()).withOrdinality) {
      fields.add(
          new NamedExpression(
              "ordinality", new Expression.ElementReference(DataType.INT, Part.ORDINAL)));
    }
    if (join.getRight().getKind() != SqlKind.AS) {
      return input.join("", fields);
    }
    List<SqlNode> names = ((SqlCall) join.getRight()).getOperandList();
    String alias = names.get(1).toString();
    if (names.size() == 2 && fields.equals(List.of(value))) {
      return input.join(alias, List.of(new NamedExpression(alias, value.expression())));
    }
    return input.join(alias, QueryBinder.renameFields(fields, names.subList(2, names.size())));
  }

  /** The leading {@code conditions} that read no element run once for each record. */
  static int countMovedConditions(List<Expression> conditions) {
    return (int) conditions.stream().takeWhile(UnnestBinder::readsNoElement).count();
  }

  /** Returns the filter of the records, given the {@code conditions} that follow the UNNEST. */
  static Expression createRecordFilter(
      Unnest unnest, List<Expression> conditions, PlanRules rules) {
    List<Expression> moved = conditions.subList(0, countMovedConditions(conditions));
    List<Expression> filters = new ArrayList<>(List.of(unnest.recordFilter()));
    // An inner UNNEST is itself a condition: a record without elements has no row.
    boolean needsElements = !unnest.isOuter() && moved.stream().anyMatch(rules::needsGuard);
    if (needsElements
        || (moved.size() < conditions.size()
            && rules.needsLookupGuard(List.of(unnest.recordFilter(), unnest.collection())))) {
      filters.addAll(Guards.copyConditions(conditions, UnnestBinder::readsNoElement));
    }
    if (needsElements) {
      Expression size =
          Expressions.call(DataType.INT, ScalarFunction.CARDINALITY, unnest.collection());
      filters.add(
          Guards.ignoreFailure(
              Expressions.callBoolean(
                  ScalarFunction.GREATER_THAN, size, new Expression.Literal(DataType.INT, 0L))));
    }
    filters.addAll(moved);
    return Guards.conjoin(filters);
  }

  private static boolean readsNoElement(Expression condition) {
    return !condition.containsMatch(Expression.ElementReference.class::isInstance);
  }
}
