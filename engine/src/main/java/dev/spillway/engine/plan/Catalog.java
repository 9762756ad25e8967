package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * Every definition of a cluster, in order of creation. Table and view names are case-sensitive.
 *
 * @param nextId ids start at 1, are unique over tables and views, and are never reused
 */
public record Catalog(
    int nextId,
    List<TableDefinition> tables,
    List<ViewDefinition> views,
    List<FunctionDefinition> functions) {
  public static final Catalog EMPTY = new Catalog(1, List.of(), List.of(), List.of());

  public Catalog {
    tables = List.copyOf(tables);
    views = List.copyOf(views);
    functions = List.copyOf(functions);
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

  /** Function names are case-insensitive. */
  public Optional<FunctionDefinition> findFunction(String name) {
    return functions.stream().filter(entry -> entry.name().equalsIgnoreCase(name)).findFirst();
  }

  /** Returns the plan of {@code table} with all of its views. */
  public TablePlan getTablePlan(TableDefinition table) {
    return new TablePlan(
        table, views.stream().filter(view -> view.tableId() == table.id()).toList());
  }

  public void writeTo(WireWriter writer) {
    writer.writeByte(PlanEncoding.VERSION);
    writer.writeVarInt(nextId);
    writer.writeList(tables, TableDefinition::writeTo);
    writer.writeList(views, ViewDefinition::writeTo);
    writer.writeList(functions, FunctionDefinition::writeTo);
  }

  public static Catalog readFrom(WireReader reader) {
    return PlanEncoding.readVersioned(reader, Catalog::readFields);
  }

  private static Catalog readFields(WireReader reader) {
    return new Catalog(
        reader.readVarInt(),
        reader.readList(TableDefinition::readFrom),
        reader.readList(ViewDefinition::readFrom),
        reader.readList(FunctionDefinition::readFrom));
  }
}
