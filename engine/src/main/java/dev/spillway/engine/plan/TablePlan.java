package dev.spillway.engine.plan;

import dev.spillway.codec.Release;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/**
 * A table with the views that share its scan: everything that a worker needs.
 *
 * @param earlierColumns a record is a dead letter of the table only if it is invalid with each of
 *     these too. So all scans of a slice have all of them
 * @param featureLevel the level of the slice, by whose rules and formats every executor computes it
 */
public record TablePlan(
    TableDefinition table,
    List<ViewDefinition> views,
    List<EarlierColumns> earlierColumns,
    int featureLevel) {
  public TablePlan {
    views = List.copyOf(views);
    earlierColumns = List.copyOf(earlierColumns);
  }

  public TablePlan(
      TableDefinition table, List<ViewDefinition> views, List<EarlierColumns> earlierColumns) {
    this(table, views, earlierColumns, Release.CURRENT.minLevel());
  }

  public TablePlan(TableDefinition table, List<ViewDefinition> views) {
    this(table, views, List.of());
  }

  /** Returns the plan of a scan for some of the views. */
  public TablePlan withViews(List<ViewDefinition> selectedViews) {
    return new TablePlan(table, selectedViews, earlierColumns, featureLevel);
  }

  public TablePlan withFeatureLevel(int level) {
    return level == featureLevel ? this : new TablePlan(table, views, earlierColumns, level);
  }

  /** Returns how many of the table's columns are declared for {@code view}. */
  public int getColumnCount(ViewDefinition view) {
    for (EarlierColumns columns : earlierColumns) {
      if (columns.viewIds().contains(view.id())) {
        return columns.columnCount();
      }
    }
    return table.columns().size();
  }

  public boolean callsUdf() {
    for (ViewDefinition view : views) {
      if (view.callsUdf()) {
        return true;
      }
    }
    return false;
  }

  public void writeTo(WireWriter writer) {
    writer.writeByte(PlanEncoding.VERSION);
    table.writeTo(writer);
    writer.writeList(views, ViewDefinition::writeTo);
    writer.writeList(earlierColumns, EarlierColumns::writeTo).writeVarInt(featureLevel);
  }

  public static TablePlan readFrom(WireReader reader) {
    return PlanEncoding.readVersioned(reader, TablePlan::readFields);
  }

  private static TablePlan readFields(WireReader reader) {
    return new TablePlan(
        TableDefinition.readFrom(reader),
        reader.readList(ViewDefinition::readFrom),
        reader.getVersion() > 2 ? reader.readList(EarlierColumns::readFrom) : List.of(),
        reader.getVersion() > 3 ? reader.readVarInt() : Release.FIRST_LEVEL);
  }
}
