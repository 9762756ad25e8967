package dev.spillway.server.catalog;

import dev.spillway.dataflow.routing.task.UdfPool;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.NamedQuery;
import dev.spillway.engine.plan.PatternSize;
import dev.spillway.engine.plan.PlanSize;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.diagnostic.SqlException;
import java.util.List;

/**
 * Refuses a catalog whose copies would take more than a third of a heap of {@code heapBytes}, whose
 * patterns would not fit an executor, or that needs more than {@code maxUdfPoolCount} pools.
 */
public record CatalogBudget(long heapBytes, long maxUdfPoolCount) {
  /** The node's state, its Raft replica's, and the snapshot encoder's. */
  private static final int STATE_COPY_COUNT = 3;

  /** The previous snapshot, and the next one in its growing buffer and on its way to the disk. */
  private static final int SNAPSHOT_COPY_COUNT = 5;

  /** A snapshot holds a view in the catalog, in its output and in the plan of its slices. */
  private static final int VIEW_ENCODING_COUNT = 3;

  private static final int NODE_BYTES = 100;

  /** An executor compiles all views of a table together. */
  private static final int MAX_TABLE_PATTERN_BYTES = 192 << 20;

  /** A change that does not enlarge the catalog is accepted, even if that is above the limit. */
  void checkChange(Catalog current, Catalog next) {
    long limitBytes = heapBytes / 3;
    long byteCount = estimateBytes(next);
    if (byteCount > limitBytes && byteCount > estimateBytes(current)) {
      throw new SqlException(
          ("the catalog would need %d MiB on each node, and may use %d MiB, a third of the heap;"
                  + " drop or simplify definitions, or give all nodes a larger heap")
              .formatted(Math.ceilDiv(byteCount, 1 << 20), limitBytes >> 20));
    }
    for (TableDefinition table : next.tables()) {
      checkPatterns(table, listViews(current, table), listViews(next, table));
    }
    int poolCount = UdfPool.groupViews(next.listScans()).size();
    if (poolCount > maxUdfPoolCount && poolCount > UdfPool.groupViews(current.listScans()).size()) {
      throw new SqlException(
          ("the views would need %d executor pools on each node, one for each table and set of UDF"
                  + " jars, and limits.max-udf-pools is %d; replace a table's functions together,"
                  + " drop views, or raise that limit")
              .formatted(poolCount, maxUdfPoolCount));
    }
  }

  private static List<ViewDefinition> listViews(Catalog catalog, TableDefinition table) {
    return catalog.listScans().stream().filter(view -> view.tableId() == table.id()).toList();
  }

  private static void checkPatterns(
      TableDefinition table, List<ViewDefinition> current, List<ViewDefinition> next) {
    long byteCount = next.equals(current) ? 0 : PatternSize.estimateBytes(next);
    if (byteCount > MAX_TABLE_PATTERN_BYTES && byteCount > PatternSize.estimateBytes(current)) {
      throw new SqlException(
          ("the regular expressions of the views of table %s would need %d MiB, and may use %d MiB;"
                  + " use shorter patterns with fewer distinct character classes, or drop views")
              .formatted(
                  table.name(), Math.ceilDiv(byteCount, 1 << 20), MAX_TABLE_PATTERN_BYTES >> 20));
    }
  }

  private static long estimateBytes(Catalog catalog) {
    long byteCount = 0;
    for (TableDefinition table : catalog.tables()) {
      byteCount +=
          estimateBytes(PlanSize.countNodes(table), PlanSize.measureEncoding(table::writeTo), 1);
    }
    for (ViewDefinition view : catalog.views()) {
      byteCount +=
          estimateBytes(
              PlanSize.countNodes(view),
              PlanSize.measureEncoding(view::writeTo),
              VIEW_ENCODING_COUNT);
    }
    for (NamedQuery query : catalog.queries()) {
      byteCount +=
          estimateBytes(query.columns().size(), PlanSize.measureEncoding(query::writeTo), 1);
    }
    return byteCount;
  }

  private static long estimateBytes(long nodeCount, long encodedBytes, int encodingCount) {
    return STATE_COPY_COUNT * (encodedBytes + NODE_BYTES * nodeCount)
        + encodedBytes * SNAPSHOT_COPY_COUNT * encodingCount;
  }
}
