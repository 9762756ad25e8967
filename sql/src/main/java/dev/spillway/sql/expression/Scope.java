package dev.spillway.sql.expression;

import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.ColumnReference;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.function.BuiltinFunctions;
import dev.spillway.sql.function.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * The names that an expression can refer to.
 *
 * @param alias the qualifier of the fields; empty for an unnamed subquery
 * @param fields each field's defining expression, which references inline
 * @param columns the table's flattened columns, for the members of ROW fields
 * @param joined the scope of the next UNNEST or joined table, or null
 * @param needsAlias whether only a qualified name finds the fields, as on a side of a USING join
 */
public record Scope(
    String alias,
    List<NamedExpression> fields,
    List<Column> columns,
    @Nullable Scope joined,
    boolean needsAlias) {

  public static Scope of(
      String tableName, List<Column> columns, List<NamedExpression> computedColumns) {
    List<NamedExpression> fields = new ArrayList<>(listMembers(columns, List.of()));
    fields.addAll(computedColumns);
    return new Scope(tableName, fields, columns, null, false);
  }

  public Scope withFields(String newAlias, List<NamedExpression> newFields) {
    return new Scope(newAlias, newFields, columns, null, false);
  }

  public Scope join(String joinedAlias, List<NamedExpression> joinedFields) {
    return join(withFields(joinedAlias, joinedFields));
  }

  /** Returns this scope followed by all sides of {@code other}. */
  public Scope join(Scope other) {
    return new Scope(
        alias, fields, columns, joined == null ? other : joined.join(other), needsAlias);
  }

  /**
   * Returns a scope of {@code merged}, in which the present sides are found only by their alias.
   */
  public Scope mergeSides(List<NamedExpression> merged) {
    return withFields("", merged).join(requireAliases());
  }

  private Scope requireAliases() {
    return new Scope(alias, fields, columns, joined == null ? null : joined.requireAliases(), true);
  }

  /** Returns the same names with other values. */
  public Scope mapFields(Function<NamedExpression, Expression> mapper) {
    List<NamedExpression> mapped =
        fields.stream()
            .map(field -> new NamedExpression(field.name(), mapper.apply(field)))
            .toList();
    return new Scope(
        alias, mapped, List.of(), joined == null ? null : joined.mapFields(mapper), needsAlias);
  }

  /** Returns the fields of both sides of a join. */
  public List<NamedExpression> listFields() {
    List<NamedExpression> own = needsAlias ? List.of() : fields;
    return joined == null
        ? own
        : Stream.concat(own.stream(), joined.listFields().stream()).toList();
  }

  public boolean hasField(String name) {
    return listFields().stream().anyMatch(field -> field.name().equalsIgnoreCase(name));
  }

  /** Resolves {@code [alias.]field[.member...]}. */
  public NamedExpression resolve(SqlIdentifier identifier) {
    List<String> names = identifier.names;
    Scope qualified = findQualified(identifier);
    int first = qualified == null ? 0 : 1;
    NamedExpression field =
        find(identifier, qualified == null ? listFields() : qualified.fields, names.get(first));
    for (String member : names.subList(first + 1, names.size())) {
      field = resolveMember(identifier, field, member);
    }
    return field;
  }

  NamedExpression resolveMember(SqlIdentifier source, NamedExpression row, String name) {
    return find(source, getMembers(source, row), name);
  }

  /** Expands {@code *}, {@code alias.*} or {@code row.*}. */
  public List<NamedExpression> expandStar(SqlIdentifier star) {
    if (star.names.size() == 1) {
      return listFields();
    }
    Scope qualified = findQualified(star);
    if (star.names.size() == 2 && qualified != null) {
      return qualified.fields;
    }
    return getMembers(star, resolve(star.skipLast(1)));
  }

  /** Returns the side whose alias starts {@code identifier}, or null. */
  private @Nullable Scope findQualified(SqlIdentifier identifier) {
    if (identifier.names.size() > 1 && identifier.names.getFirst().equals(alias)) {
      return this;
    }
    return joined == null ? null : joined.findQualified(identifier);
  }

  public List<NamedExpression> getMembers(SqlNode source, NamedExpression field) {
    if (field.expression().type().kind() == TypeKind.ELEMENT_ROW) {
      return field.expression().type().fields().stream()
          .map(
              member ->
                  new NamedExpression(
                      member.name(),
                      Expressions.call(
                          member.type(),
                          ScalarFunction.ITEM,
                          field.expression(),
                          Expressions.createString(member.name()))))
          .toList();
    }
    if (field.expression() instanceof ColumnReference row && row.type().kind() == TypeKind.ROW) {
      return listMembers(columns, columns.get(row.index()).path());
    }
    if (field.expression().type().kind() == TypeKind.ROW) {
      throw new SqlException(
          source, "select the members of %s before the deduplication".formatted(field.name()));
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
                  .formatted(name, candidates.stream().map(NamedExpression::name).toList()))
          .withUnknownName(name);
    }
    return matches.getFirst();
  }
}
