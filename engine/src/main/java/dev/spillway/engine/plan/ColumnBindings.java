package dev.spillway.engine.plan;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** A plan refers to columns by index. These methods move it to another definition of its table. */
public final class ColumnBindings {
  private ColumnBindings() {}

  /** Returns the columns of {@code table} that {@code scan} reads, by index. */
  public static Map<Integer, Column> getUsedColumns(ViewDefinition scan, TableDefinition table) {
    Map<Integer, Column> columns = new TreeMap<>();
    scan.streamColumnIndexes().forEach(index -> columns.put(index, table.columns().get(index)));
    return columns;
  }

  /**
   * Returns {@code view}, which is compiled for {@code current}, for the tables of {@code next}. It
   * is empty if one of them lacks a column that the view reads.
   */
  public static Optional<ViewDefinition> tryRebindView(
      ViewDefinition view, Catalog current, Catalog next) {
    return tryRebindView(
        view, scan -> getUsedColumns(scan, current.findTable(scan.tableId()).orElseThrow()), next);
  }

  /** As the other overload. {@code getColumns} returns the columns that a scan reads, by index. */
  public static Optional<ViewDefinition> tryRebindView(
      ViewDefinition view,
      Function<ViewDefinition, Map<Integer, Column>> getColumns,
      Catalog next) {
    for (ViewDefinition scan : view.listScans()) {
      if (next.findTable(scan.tableId())
          .filter(table -> table.columns().containsAll(getColumns.apply(scan).values()))
          .isEmpty()) {
        return Optional.empty();
      }
    }
    return Optional.of(
        view.mapScans(
            scan ->
                rebindScan(
                    scan, getColumns.apply(scan), next.findTable(scan.tableId()).orElseThrow())));
  }

  /** Makes {@code scan}, which reads {@code columnByIndex}, read those columns of {@code table}. */
  public static ViewDefinition rebindScan(
      ViewDefinition scan, Map<Integer, Column> columnByIndex, TableDefinition table) {
    Map<Integer, Integer> indexes = new HashMap<>();
    columnByIndex.forEach((index, column) -> indexes.put(index, table.columns().indexOf(column)));
    if (indexes.entrySet().stream().allMatch(entry -> entry.getKey().equals(entry.getValue()))) {
      return scan;
    }
    return scan.mapRecordExpressions(expression -> rebindColumns(expression, indexes));
  }

  private static Expression rebindColumns(Expression root, Map<Integer, Integer> indexes) {
    return root instanceof Expression.ColumnReference(var type, int index)
        ? new Expression.ColumnReference(type, Objects.requireNonNull(indexes.get(index)))
        : root.mapArguments(argument -> rebindColumns(argument, indexes));
  }
}
