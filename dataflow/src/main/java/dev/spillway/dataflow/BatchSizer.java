package dev.spillway.dataflow;

import dev.spillway.engine.StateBound;
import dev.spillway.engine.batch.DecompressedSize;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.InputBatch;
import java.util.HashMap;
import java.util.Map;

/** Bounds the window state that a batch can add to one node. Main loop only. */
final class BatchSizer {
  /** Top-k candidates up to this share of the memory limit need no reservation of their own. */
  private static final double MAX_CANDIDATE_SHARE = 0.125;

  private final DecompressedSize sizes = new DecompressedSize();
  private final Map<Integer, StateBound> boundByTable = new HashMap<>();
  private final double maxCandidateBytes;
  private Catalog catalog = Catalog.EMPTY;

  BatchSizer(long maxMemoryBytes) {
    maxCandidateBytes = MAX_CANDIDATE_SHARE * maxMemoryBytes;
  }

  /**
   * Each node admits input by itself. If an owner can receive the state of several nodes, a batch
   * therefore counts that many times.
   */
  StateBound.Size computeSize(
      ProducerBatch batch, Catalog currentCatalog, int nodeCount, int keyGroupCount) {
    includeCatalog(currentCatalog);
    StateBound bound = boundByTable.get(batch.tableId());
    if (bound == null) {
      return new StateBound.Size(0, 0);
    }
    int recordCount =
        InputBatch.getPlausibleRecordCount(batch.recordCount(), batch.batch().remaining());
    StateBound.Size size = bound.computeSize(batch.batch(), recordCount, sizes);
    double groupBytes = (double) size.largestOutputBytes() / recordCount;
    double ownerShare =
        groupBytes * bound.getCandidateLimit() * keyGroupCount > maxCandidateBytes
            ? 1
            : (double) Math.ceilDiv(keyGroupCount, nodeCount) / keyGroupCount;
    // Outputs have different owners, so only the largest is concentrated on one.
    long ownerBytes = (long) (size.largestOutputBytes() * ownerShare * nodeCount);
    return new StateBound.Size(
        size.totalBytes() - size.largestOutputBytes() + ownerBytes, ownerBytes);
  }

  @SuppressWarnings("ReferenceEquality") // A catalog is immutable and replaced on change.
  private void includeCatalog(Catalog currentCatalog) {
    if (catalog != currentCatalog) {
      catalog = currentCatalog;
      boundByTable.clear();
      catalog
          .tables()
          .forEach(
              table -> boundByTable.put(table.id(), new StateBound(catalog.getTablePlan(table))));
    }
  }
}
