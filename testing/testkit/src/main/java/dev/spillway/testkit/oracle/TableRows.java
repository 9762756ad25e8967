package dev.spillway.testkit.oracle;

import com.carrotsearch.hppc.LongLongHashMap;
import dev.spillway.testkit.workload.TableChanges;
import dev.spillway.testkit.workload.View;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * The rows of a keyed table that the events of one second join, computed from the acknowledgements
 * of its changes. Several threads may read it between two calls of {@link #advanceTo}.
 */
final class TableRows {
  private final TableChanges changes;
  private final long[] arrivalMillisByIndex;

  /** The changes of one key arrive in the order of their indexes, which breaks ties. */
  private final int[] indexesByArrival;

  private final LongLongHashMap revisionsByKey = new LongLongHashMap();
  private int appliedCount;

  TableRows(TableChanges changes, long[] arrivalMillisByIndex) {
    this.changes = changes;
    this.arrivalMillisByIndex = arrivalMillisByIndex;
    indexesByArrival =
        IntStream.range(0, arrivalMillisByIndex.length)
            .boxed()
            .sorted(Comparator.comparingLong(index -> arrivalMillisByIndex[index]))
            .mapToInt(index -> index)
            .toArray();
  }

  /** Applies the changes that arrived over a second before {@code secondStart}, which ascends. */
  void advanceTo(long secondStart) {
    while (appliedCount < indexesByArrival.length
        && arrivalMillisByIndex[indexesByArrival[appliedCount]]
            < secondStart - View.WINDOW_MILLIS) {
      TableChanges.Change change = changes.generateChange(indexesByArrival[appliedCount++]);
      revisionsByKey.put(change.key(), change.revision());
    }
  }

  /** Returns {@link TableChanges#DELETED} for a key without a row. */
  long getRevision(long key) {
    return revisionsByKey.getOrDefault(key, TableChanges.DELETED);
  }
}
