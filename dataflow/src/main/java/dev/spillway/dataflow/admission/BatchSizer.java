package dev.spillway.dataflow.admission;

import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.engine.StateBound;
import dev.spillway.engine.StateSize;
import dev.spillway.engine.batch.DecompressedSize;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.InputBatch;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Bounds the window state that a batch can add to one node. Main loop only. */
final class BatchSizer {
  /** Top-k candidates up to this share of the memory limit need no reservation of their own. */
  private static final double MAX_CANDIDATE_SHARE = 0.125;

  /** More than the log defers, so that a result is still here when its batch is offered again. */
  private static final int MAX_DRY_RUN_COUNT = 1024;

  private final AdmissionLimits limits;
  private final JobRunner runner;
  private final DecompressedSize sizes = new DecompressedSize();
  private final Map<Integer, Table> tables = new HashMap<>();
  private final LinkedHashMap<BatchId, CompletableFuture<StateSize>> dryRuns =
      new LinkedHashMap<>();
  private Catalog catalog = Catalog.EMPTY;

  /** What the size of a batch depends on, besides its content. */
  record Cluster(
      Catalog catalog, int nodeCount, int keyGroupCount, long timeMillis, long diskQuotaBytes) {}

  private record Table(TablePlan plan, StateBound bound) {}

  private record BatchId(int tableId, long digest) {}

  BatchSizer(AdmissionLimits limits, JobRunner runner) {
    this.limits = limits;
    this.runner = runner;
  }

  /**
   * Completes at once with the worst case, if that is admissible. It is usually far above the
   * actual size, so any other batch is measured by a {@link DryRunJob}.
   */
  CompletableFuture<StateSize> computeSize(ProducerBatch batch, Cluster cluster) {
    includeCatalog(cluster.catalog);
    Table table = tables.get(batch.tableId());
    if (table == null) {
      return CompletableFuture.completedFuture(StateSize.ZERO);
    }
    int recordCount =
        InputBatch.getPlausibleRecordCount(batch.recordCount(), batch.batch().remaining());
    StateSize worstCase =
        includeOtherNodes(
            table.bound.computeSize(batch.batch(), recordCount, sizes),
            recordCount,
            table,
            cluster);
    if (limits.findOversizeReason(worstCase).isEmpty()
        && TableSize.forReservation(worstCase).getDiskBytes() <= cluster.diskQuotaBytes) {
      return CompletableFuture.completedFuture(worstCase);
    }
    if (dryRuns.size() > MAX_DRY_RUN_COUNT) {
      dryRuns.pollFirstEntry();
    }
    return dryRuns
        .computeIfAbsent(
            new BatchId(batch.tableId(), batch.digest()),
            _ ->
                new DryRunJob(
                        runner,
                        table.plan,
                        table.bound,
                        batch,
                        cluster.timeMillis,
                        limits.maxBatchStateBytes())
                    .getResult())
        .thenApply(size -> includeOtherNodes(size, recordCount, table, cluster));
  }

  /**
   * Each node admits input by itself. If an owner can receive the state of several nodes, a batch
   * therefore counts that many times.
   */
  private StateSize includeOtherNodes(
      StateSize size, int recordCount, Table table, Cluster cluster) {
    double groupBytes = (double) size.largestOutputBytes() / recordCount;
    double candidateBytes = groupBytes * table.bound.getCandidateLimit() * cluster.keyGroupCount;
    double ownerShare =
        candidateBytes > MAX_CANDIDATE_SHARE * limits.maxMemoryBytes()
            ? 1
            : (double) Math.ceilDiv(cluster.keyGroupCount, cluster.nodeCount)
                / cluster.keyGroupCount;
    // Outputs have different owners, so only the largest is concentrated on one.
    long ownerBytes = (long) (size.largestOutputBytes() * ownerShare * cluster.nodeCount);
    return new StateSize(
        size.totalBytes() - size.largestOutputBytes() + ownerBytes, ownerBytes, size.resultBytes());
  }

  @SuppressWarnings("ReferenceEquality") // A catalog is immutable and replaced on change.
  private void includeCatalog(Catalog currentCatalog) {
    if (catalog != currentCatalog) {
      catalog = currentCatalog;
      tables.clear();
      dryRuns.clear();
      for (TableDefinition table : catalog.tables()) {
        TablePlan plan = catalog.getTablePlan(table);
        tables.put(table.id(), new Table(plan, new StateBound(plan)));
      }
    }
  }
}
