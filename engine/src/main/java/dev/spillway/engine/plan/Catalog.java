package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * Every definition of a cluster, in order of creation. Table and view names are case-sensitive.
 *
 * @param nextId ids start at 1, are unique over tables, views and queries, and are never reused
 * @param views the views that publish rows
 * @param queries the views that only other views read
 */
public record Catalog(
    int nextId,
    List<TableDefinition> tables,
    List<ViewDefinition> views,
    List<FunctionDefinition> functions,
    List<NamedQuery> queries) {
  public static final Catalog EMPTY = new Catalog(1, List.of(), List.of(), List.of());

  public Catalog {
    tables = List.copyOf(tables);
    views = List.copyOf(views);
    functions = List.copyOf(functions);
    queries = List.copyOf(queries);
  }

  /** Creates a catalog without named queries. */
  public Catalog(
      int nextId,
      List<TableDefinition> tables,
      List<ViewDefinition> views,
      List<FunctionDefinition> functions) {
    this(nextId, tables, views, functions, List.of());
  }

  public Optional<TableDefinition> findTable(String name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst();
  }

  public Optional<TableDefinition> findTable(int id) {
    for (TableDefinition table : tables) {
      if (table.id() == id) {
        return Optional.of(table);
      }
    }
    return Optional.empty();
  }

  public Optional<ViewDefinition> findView(String name) {
    return views.stream().filter(view -> view.name().equals(name)).findFirst();
  }

  public Optional<ViewDefinition> findView(int id) {
    return views.stream().filter(view -> view.id() == id).findFirst();
  }

  public Optional<NamedQuery> findQuery(String name) {
    return queries.stream().filter(query -> query.name().equals(name)).findFirst();
  }

  /** Returns the CREATE VIEW statement of a view or a named query. */
  public Optional<String> findViewSql(String name) {
    return findView(name).map(ViewDefinition::sql).or(() -> findQuery(name).map(NamedQuery::sql));
  }

  /** Function names are case-insensitive. */
  public Optional<FunctionDefinition> findFunction(String name) {
    return functions.stream().filter(entry -> entry.name().equalsIgnoreCase(name)).findFirst();
  }

  /** Returns the plan of {@code table} with all of its views. */
  public TablePlan getTablePlan(TableDefinition table) {
    if (table.isKeyed()) {
      return new TablePlan(table, List.of(RowView.create(table)));
    }
    return new TablePlan(
        table, listScans().stream().filter(view -> view.tableId() == table.id()).toList());
  }

  /** Returns the views, or their inner views, that read a table. */
  public List<ViewDefinition> listScans() {
    return views.stream().flatMap(view -> view.listScans().stream()).toList();
  }

  public Optional<ViewDefinition> findScan(int id) {
    return listScans().stream().filter(scan -> scan.id() == id).findFirst();
  }

  /** Returns the scans of the view that {@code scan} reads, which have the same aggregate. */
  public List<ViewDefinition> listUpstreamScans(ViewDefinition scan) {
    return scan.findUpstreamName().flatMap(this::findView).stream()
        .flatMap(upstream -> upstream.listScans().stream())
        .filter(upstream -> PlanComparison.hasSameAggregate(upstream, scan))
        .toList();
  }

  /** Finds a view by its id, or by that of one of its inner views. */
  public Optional<ViewDefinition> findEnclosingView(int id) {
    return views.stream()
        .filter(view -> view.listMembers().stream().anyMatch(member -> member.id() == id))
        .findFirst();
  }

  public void writeTo(WireWriter writer) {
    writer.writeByte(PlanEncoding.VERSION);
    writer.writeVarInt(nextId);
    writer.writeList(tables, TableDefinition::writeTo);
    writer.writeList(views, ViewDefinition::writeTo);
    writer.writeList(functions, FunctionDefinition::writeTo);
    writer.writeList(queries, NamedQuery::writeTo);
  }

  public static Catalog readFrom(WireReader reader) {
    return PlanEncoding.readVersioned(reader, Catalog::readFields);
  }

  private static Catalog readFields(WireReader reader) {
    return new Catalog(
        reader.readVarInt(),
        reader.readList(TableDefinition::readFrom),
        reader.readList(ViewDefinition::readFrom),
        reader.readList(FunctionDefinition::readFrom),
        reader.getVersion() > 3 ? reader.readList(NamedQuery::readFrom) : List.of());
  }
}
