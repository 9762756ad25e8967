package dev.spillway.sql;

import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.Expression.ColumnReference;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/**
 * The names that an expression can refer to.
 *
 * @param alias the qualifier of the fields; empty for an unnamed subquery
 * @param fields each field's defining expression, which references inline
 * @param columns the table's flattened columns, for the members of ROW fields
 */
record Scope(String alias, List<NamedExpression> fields, List<Column> columns) {
  static Scope of(String tableName, List<Column> columns, List<NamedExpression> computedColumns) {
    List<NamedExpression> fields = new ArrayList<>(listMembers(columns, List.of()));
    fields.addAll(computedColumns);
    return new Scope(tableName, fields, columns);
  }

  Scope withFields(String newAlias, List<NamedExpression> newFields) {
    return new Scope(newAlias, newFields, columns);
  }

  /** Resolves {@code [alias.]field[.member...]}. */
  NamedExpression resolve(SqlIdentifier identifier) {
    List<String> names = identifier.names;
    int first = isQualified(identifier) ? 1 : 0;
    NamedExpression field = find(identifier, fields, names.get(first));
    for (String member : names.subList(first + 1, names.size())) {
      field = find(identifier, getMembers(identifier, field), member);
    }
    return field;
  }

  /** Expands {@code *}, {@code alias.*} or {@code row.*}. */
  List<NamedExpression> expandStar(SqlIdentifier star) {
    if (star.names.size() == 1 || (star.names.size() == 2 && isQualified(star))) {
      return fields;
    }
    return getMembers(star, resolve(star.skipLast(1)));
  }

  private boolean isQualified(SqlIdentifier identifier) {
    return identifier.names.size() > 1 && identifier.names.getFirst().equals(alias);
  }

  private List<NamedExpression> getMembers(SqlNode source, NamedExpression field) {
    if (field.expression() instanceof ColumnReference row && row.type().kind() == TypeKind.ROW) {
      return listMembers(columns, columns.get(row.index()).path());
    }
    throw new SqlException(
        source,
        "column %s is %s and has no members".formatted(field.name(), field.expression().type()));
  }

  private static List<NamedExpression> listMembers(List<Column> columns, List<String> parent) {
    List<NamedExpression> members = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      List<String> path = columns.get(index).path();
      if (path.subList(0, path.size() - 1).equals(parent)) {
        members.add(
            new NamedExpression(
                path.getLast(), new ColumnReference(columns.get(index).type(), index)));
      }
    }
    return members;
  }

  /** An exact match wins; otherwise a name that differs only in case is accepted. */
  private static NamedExpression find(
      SqlIdentifier source, List<NamedExpression> candidates, String name) {
    List<NamedExpression> matches =
        candidates.stream().filter(field -> field.name().equals(name)).toList();
    if (matches.isEmpty()) {
      matches = candidates.stream().filter(field -> field.name().equalsIgnoreCase(name)).toList();
    }
    if (matches.size() > 1) {
      throw new SqlException(source, "column " + name + " is ambiguous");
    }
    if (matches.isEmpty()) {
      BuiltinFunctions.checkDeterministic(source, name.toUpperCase(Locale.ROOT));
      throw new SqlException(
          source,
          "unknown column %s; the columns are %s"
              .formatted(name, candidates.stream().map(NamedExpression::name).toList()));
    }
    return matches.getFirst();
  }
}
