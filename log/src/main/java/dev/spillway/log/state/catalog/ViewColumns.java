package dev.spillway.log.state.catalog;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.ColumnBindings;
import dev.spillway.engine.plan.EarlierColumns;
import dev.spillway.engine.plan.PlanEncoding;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The views of one table whose columns differ for a while from those of its slices. */
public final class ViewColumns {
  /** By view id, the open windows that began before columns were added. */
  private final Map<Integer, OpenWindow> openWindows = new TreeMap<>();

  private final List<EarlyVersion> earlyVersions = new ArrayList<>();

  private record OpenWindow(long endMillis, int columnCount) {}

  /**
   * A version of a view that runs before the columns for which it was compiled take effect.
   *
   * @param columnByIndex the columns that it reads
   */
  private record EarlyVersion(
      int viewId, long startMillis, long endMillis, Map<Integer, Column> columnByIndex) {
    boolean contains(long timeMillis) {
      return startMillis <= timeMillis && timeMillis < endMillis;
    }

    EarlyVersion endBy(long maxEndMillis) {
      return new EarlyVersion(
          viewId, startMillis, Math.min(endMillis, maxEndMillis), columnByIndex);
    }
  }

  /** Lets the window of a view that ends at {@code endMillis} keep the columns that it has had. */
  void retainColumns(int viewId, long endMillis, int columnCount) {
    openWindows.merge(
        viewId,
        new OpenWindow(endMillis, columnCount),
        (earlier, later) -> earlier.endMillis == endMillis ? earlier : later);
  }

  /** Notes a version of {@code view} that starts before {@code table} takes effect. */
  public void addEarlyVersion(
      ViewDefinition view, TableDefinition table, long startMillis, long endMillis) {
    earlyVersions.add(
        new EarlyVersion(
            view.id(), startMillis, endMillis, ColumnBindings.getUsedColumns(view, table)));
  }

  /** Returns the columns that a view reads at {@code timeMillis}, if that version is early. */
  Optional<Map<Integer, Column>> findEarlyColumns(int viewId, long timeMillis) {
    return earlyVersions.stream()
        .filter(version -> version.viewId == viewId && version.contains(timeMillis))
        .map(EarlyVersion::columnByIndex)
        .findFirst();
  }

  /** Ends the early versions of a view at the start of its next version. */
  public void endEarlyVersions(int viewId, long endMillis) {
    earlyVersions.replaceAll(
        version -> version.viewId == viewId ? version.endBy(endMillis) : version);
    earlyVersions.removeIf(version -> version.startMillis >= version.endMillis);
  }

  void removeEnded(long timeMillis) {
    openWindows.values().removeIf(window -> window.endMillis <= timeMillis);
    earlyVersions.removeIf(version -> version.endMillis <= timeMillis);
  }

  /** Returns the plan of a slice, in which each of {@code views} refers to {@code table}. */
  public TablePlan createPlan(TableDefinition table, List<ViewDefinition> views, long timeMillis) {
    Map<Integer, List<Integer>> viewIdsByColumnCount = new TreeMap<>();
    for (ViewDefinition view : views) {
      OpenWindow window = openWindows.get(view.id());
      if (window != null && timeMillis < window.endMillis) {
        viewIdsByColumnCount
            .computeIfAbsent(window.columnCount, _ -> new ArrayList<>())
            .add(view.id());
      }
    }
    Map<Integer, EarlyVersion> earlyById = new HashMap<>();
    earlyVersions.stream()
        .filter(version -> version.contains(timeMillis))
        .forEach(version -> earlyById.put(version.viewId, version));
    return new TablePlan(
        table,
        views.stream()
            .map(
                view ->
                    Optional.ofNullable(earlyById.get(view.id()))
                        .map(
                            version ->
                                ColumnBindings.rebindScan(view, version.columnByIndex, table))
                        .orElse(view))
            .toList(),
        viewIdsByColumnCount.entrySet().stream()
            .map(entry -> new EarlierColumns(entry.getKey(), entry.getValue()))
            .toList());
  }

  void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      openWindows.put(
          reader.readVarInt(), new OpenWindow(reader.readVarLong(), reader.readVarInt()));
    }
    for (int count = reader.readCount(); count > 0; count--) {
      EarlyVersion version =
          new EarlyVersion(
              reader.readVarInt(), reader.readVarLong(), reader.readVarLong(), new TreeMap<>());
      for (int columnCount = reader.readCount(); columnCount > 0; columnCount--) {
        version.columnByIndex.put(
            reader.readVarInt(), PlanEncoding.readVersioned(reader, Column::readFrom));
      }
      earlyVersions.add(version);
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(openWindows.size());
    openWindows.forEach(
        (viewId, window) ->
            writer
                .writeVarInt(viewId)
                .writeVarLong(window.endMillis)
                .writeVarInt(window.columnCount));
    writer.writeVarInt(earlyVersions.size());
    for (EarlyVersion version : earlyVersions) {
      writer.writeVarInt(version.viewId).writeVarLong(version.startMillis);
      writer.writeVarLong(version.endMillis).writeVarInt(version.columnByIndex.size());
      version.columnByIndex.forEach(
          (index, column) ->
              column.writeTo(writer.writeVarInt(index).writeByte(PlanEncoding.VERSION)));
    }
  }
}
