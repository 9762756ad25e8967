package dev.spillway.sql.query;

import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.ExpressionBinder;
import dev.spillway.sql.expression.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;

/**
 * The names that a SELECT list gives with AS, for its GROUP BY and HAVING. A column of the same
 * name has priority wherever it is valid.
 */
final class SelectAliases {
  private final Scope input;
  private final Map<String, List<SqlNode>> definitionsByName =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  SelectAliases(SqlSelect select, Scope input) {
    this.input = input;
    for (SqlNode item : select.getSelectList()) {
      if (item instanceof SqlCall call && call.getKind() == SqlKind.AS) {
        definitionsByName
            .computeIfAbsent(call.operand(1).toString(), _ -> new ArrayList<>())
            .add(call.operand(0));
      }
    }
  }

  /** Returns a binder for GROUP BY, from one for the input's records. */
  ExpressionBinder createKeyBinder(ExpressionBinder recordBinder) {
    return recordBinder.withRule(
        node -> isOnlyAlias(node) ? recordBinder.bindValue(getDefinition(node)) : null);
  }

  /** Returns a binder for HAVING. Aliases are not visible inside an aggregate. */
  ExpressionBinder createHavingBinder(ExpressionBinder recordBinder, Aggregation aggregation) {
    ExpressionBinder groupBinder = recordBinder.withRule(aggregation::bindGroupNode);
    return recordBinder.withRule(
        node ->
            isAlias(node)
                    && (isOnlyAlias(node)
                        || !aggregation.isGrouped(recordBinder.bindValueOrRow(node)))
                ? groupBinder.bindValue(getDefinition(node))
                : aggregation.bindGroupNode(node, this::isOnlyAlias));
  }

  private boolean isAlias(SqlNode node) {
    return node instanceof SqlIdentifier name
        && name.isSimple()
        && definitionsByName.containsKey(name.getSimple());
  }

  private boolean isOnlyAlias(SqlNode node) {
    return isAlias(node) && !input.hasField(((SqlIdentifier) node).getSimple());
  }

  private SqlNode getDefinition(SqlNode alias) {
    List<SqlNode> definitions =
        definitionsByName.getOrDefault(((SqlIdentifier) alias).getSimple(), List.of());
    if (definitions.size() != 1) {
      throw new SqlException(alias, "alias " + alias + " is ambiguous");
    }
    return definitions.getFirst();
  }
}
