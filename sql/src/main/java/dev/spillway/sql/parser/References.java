package dev.spillway.sql.parser;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;

/**
 * The definitions that a query names. They follow from its syntax alone, so they are also known
 * while a script has left the query invalid.
 *
 * @param sourceNames the tables and views that the query reads directly
 * @param functionNames the functions and operators that it calls, in lower case
 */
public record References(Set<String> sourceNames, Set<String> functionNames) {
  public static final References NONE = new References(Set.of(), Set.of());

  /** {@code withNames} are the WITH items that hide a table or view at {@code node}. */
  private record Visit(SqlNode node, boolean isSource, Set<String> withNames) {}

  /** It does not recurse, because generated SQL has very long chains of operators. */
  public static References collect(SqlNode query) {
    References references = new References(new HashSet<>(), new HashSet<>());
    Deque<Visit> pending = new ArrayDeque<>(List.of(new Visit(query, false, Set.of())));
    while (!pending.isEmpty()) {
      references.visit(pending.pop(), pending);
    }
    return references;
  }

  private void visit(Visit visit, Deque<Visit> pending) {
    switch (visit.node) {
      case SqlIdentifier name when visit.isSource && !visit.withNames.contains(name.toString()) ->
          sourceNames.add(name.toString());
      case SqlNodeList list ->
          list.forEach(item -> pending.push(new Visit(item, false, visit.withNames)));
      case SqlWith with -> {
        Set<String> withNames = new HashSet<>(visit.withNames);
        for (SqlNode item : with.withList) {
          pending.push(new Visit(((SqlWithItem) item).query, false, Set.copyOf(withNames)));
          withNames.add(((SqlWithItem) item).name.toString());
        }
        pending.push(new Visit(with.body, false, withNames));
      }
      case SqlCall call -> {
        functionNames.add(call.getOperator().getName().toLowerCase(Locale.ROOT));
        for (SqlNode operand : call.getOperandList()) {
          if (operand != null) {
            pending.push(
                new Visit(operand, isSource(call, operand, visit.isSource), visit.withNames));
          }
        }
      }
      default -> {}
    }
  }

  @SuppressWarnings("ReferenceEquality") // Equal names can occur in several roles of one call.
  private static boolean isSource(SqlCall call, SqlNode operand, boolean isCallSource) {
    return switch (call.getKind()) {
      case SELECT -> operand == ((SqlSelect) call).getFrom();
      case JOIN -> operand == ((SqlJoin) call).getLeft() || operand == ((SqlJoin) call).getRight();
      case EXPLICIT_TABLE -> true;
      case AS, TABLE_REF, SNAPSHOT, LATERAL -> isCallSource && operand == call.operand(0);
      default -> false;
    };
  }
}
