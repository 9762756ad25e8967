package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.TableChanges;
import java.util.HashMap;
import java.util.Map;

/** The keyed tables of sellers.sql, as one second joins them. One that is not added is empty. */
public final class JoinedTables {
  private final Map<String, TableRows> rowsByName = new HashMap<>();

  /** {@code arrivalMillisByIndex} has the acknowledged time of each change that was sent. */
  public void addTable(TableChanges changes, long[] arrivalMillisByIndex) {
    rowsByName.put(changes.getTableName(), new TableRows(changes, arrivalMillisByIndex));
  }

  /** Selects the version of the second from {@code secondStart}, which must not decrease. */
  public void advanceTo(long secondStart) {
    rowsByName.values().forEach(rows -> rows.advanceTo(secondStart));
  }

  /** Returns {@link TableChanges#DELETED} for a key without a row. */
  long getRevision(String tableName, long key) {
    TableRows rows = rowsByName.get(tableName);
    return rows == null ? TableChanges.DELETED : rows.getRevision(key);
  }
}
