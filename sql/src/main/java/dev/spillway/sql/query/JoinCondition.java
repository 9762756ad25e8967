package dev.spillway.sql.query;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;

/** The ON or USING of a join, and the scopes in which it and the join's result are read. */
final class JoinCondition {
  /** The aliases under which the equalities of USING find each side. No SQL text has them. */
  private static final List<String> SIDE_ALIASES = List.of("\0left", "\0right");

  private final SqlJoin join;

  /** The columns of USING; empty for ON. */
  private final List<SqlIdentifier> names = new ArrayList<>();

  JoinCondition(SqlJoin join) {
    this.join = join;
    if (join.getConditionType() == JoinConditionType.USING) {
      ((SqlNodeList) getSource()).forEach(name -> names.add((SqlIdentifier) name));
    }
  }

  static boolean isPresent(SqlJoin join) {
    return join.getConditionType() != JoinConditionType.NONE;
  }

  SqlNode getSource() {
    return Objects.requireNonNull(join.getCondition());
  }

  /** Returns the terms of the conjunction, as a new list. They are bound in {@link #joinSides}. */
  List<SqlNode> listTerms() {
    List<SqlNode> terms = new ArrayList<>();
    for (SqlIdentifier name : names) {
      terms.add(
          SqlStdOperatorTable.EQUALS.createCall(
              name.getParserPosition(), qualifyName(0, name), qualifyName(1, name)));
    }
    Deque<SqlNode> pending = new ArrayDeque<>(names.isEmpty() ? List.of(getSource()) : List.of());
    while (!pending.isEmpty()) {
      SqlNode node = pending.pop();
      if (node.getKind() == SqlKind.AND) {
        ((SqlCall) node).getOperandList().reversed().forEach(pending::push);
      } else {
        terms.add(node);
      }
    }
    return terms;
  }

  private static SqlIdentifier qualifyName(int side, SqlIdentifier name) {
    return new SqlIdentifier(
        List.of(SIDE_ALIASES.get(side), name.names.getLast()), name.getParserPosition());
  }

  /** Returns the scope of the terms. */
  Scope joinSides(Scope left, Scope right) {
    return names.isEmpty()
        ? left.join(right)
        : left.withFields(SIDE_ALIASES.getFirst(), left.listFields())
            .join(SIDE_ALIASES.getLast(), right.listFields());
  }

  /**
   * Returns the scope after the join. As in standard SQL, it starts with one field for each column
   * of USING, whose value {@code mergeValues} derives from those of both sides.
   */
  Scope createResultScope(Scope left, Scope right, BinaryOperator<Expression> mergeValues) {
    if (names.isEmpty()) {
      return left.join(right);
    }
    List<NamedExpression> fields = new ArrayList<>();
    List<NamedExpression> leftRest = new ArrayList<>(left.listFields());
    List<NamedExpression> rightRest = new ArrayList<>(right.listFields());
    for (SqlIdentifier name : names) {
      NamedExpression leftField = left.resolve(name);
      NamedExpression rightField = right.resolve(name);
      if (!leftRest.remove(leftField) || !rightRest.remove(rightField)) {
        throw new SqlException(name, "USING takes each column once, and without a qualifier");
      }
      fields.add(
          new NamedExpression(
              leftField.name(),
              mergeValues.apply(leftField.expression(), rightField.expression())));
    }
    fields.addAll(leftRest);
    fields.addAll(rightRest);
    return left.join(right).mergeSides(fields);
  }
}
