package dev.spillway.dataflow.admission;

import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.engine.BatchSize;
import dev.spillway.engine.StateBound;
import dev.spillway.engine.StateSize;
import dev.spillway.engine.batch.DecompressedSize;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.ProducerBatch;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/** Bounds the window state that a batch can add to one node. Main loop only. */
final class BatchSizer {
  /** Top-k candidates up to this share of the memory limit need no reservation of their own. */
  private static final double MAX_CANDIDATE_SHARE = 0.125;

  /** More than the log defers, so that a result is still here when its batch is offered again. */
  private static final int MAX_DRY_RUN_COUNT = 4096;

  private static final long REFRESH_INTERVAL_MILLIS = 100;

  private final AdmissionLimits limits;
  private final JobRunner runner;
  private final DecompressedSize sizes = new DecompressedSize();
  private final IntFunction<List<TablePlan>> inputPlans;

  /** The plans that can compute a batch that is admitted now, by table id. */
  private final Map<Integer, List<Table>> tables = new HashMap<>();

  private final LinkedHashMap<BatchId, DryRunJob> dryRuns = new LinkedHashMap<>();
  private Catalog catalog = Catalog.EMPTY;
  private long refreshMillis;

  /** What the size of a batch depends on, besides its content. */
  record Cluster(
      Catalog catalog, int nodeCount, int keyGroupCount, long timeMillis, long diskQuotaBytes) {}

  /** One plan of a table, compared by identity. */
  private static final class Table {
    final TablePlan plan;
    final StateBound bound;

    Table(TablePlan plan) {
      this.plan = plan;
      bound = new StateBound(plan);
    }
  }

  private record BatchId(Table table, long digest) {}

  /** {@code inputPlans} returns the plans that can compute new input of a table id. */
  BatchSizer(AdmissionLimits limits, JobRunner runner, IntFunction<List<TablePlan>> inputPlans) {
    this.limits = limits;
    this.runner = runner;
    this.inputPlans = inputPlans;
  }

  /**
   * Returns the largest size under any plan that can compute the batch. Unless that is complete at
   * once, its value is meaningless: call again when it has completed.
   */
  CompletableFuture<BatchSize> computeSize(ProducerBatch batch, Cluster cluster) {
    refreshPlans(cluster.catalog, cluster.timeMillis);
    CompletableFuture<BatchSize> size = CompletableFuture.completedFuture(BatchSize.ZERO);
    for (Table table :
        tables.computeIfAbsent(batch.tableId(), tableId -> listTables(tableId, List.of()))) {
      size = size.thenCombine(computePlanSize(batch, table, cluster), BatchSize::computeMaximum);
    }
    return size;
  }

  /** Follows changes of the views, and cancels the dry runs of plans that take no more input. */
  @SuppressWarnings("ReferenceEquality") // A catalog is immutable and replaced on change.
  void refreshPlans(Catalog currentCatalog, long timeMillis) {
    boolean isNewCatalog = catalog != currentCatalog;
    if (!isNewCatalog && timeMillis - refreshMillis < REFRESH_INTERVAL_MILLIS) {
      return;
    }
    catalog = currentCatalog;
    refreshMillis = timeMillis;
    // Under one catalog, plans only expire.
    tables.replaceAll(
        (tableId, known) -> isNewCatalog || known.size() > 1 ? listTables(tableId, known) : known);
    tables.values().removeIf(List::isEmpty);
    for (BatchId id : List.copyOf(dryRuns.keySet())) {
      if (!tables.getOrDefault(id.table.plan.table().id(), List.of()).contains(id.table)) {
        Objects.requireNonNull(dryRuns.remove(id)).cancel();
      }
    }
  }

  private List<Table> listTables(int tableId, List<Table> known) {
    return inputPlans.apply(tableId).stream()
        .map(
            plan ->
                known.stream()
                    .filter(table -> table.plan.equals(plan))
                    .findAny()
                    .orElseGet(() -> new Table(plan)))
        .toList();
  }

  /**
   * Completes at once with the worst case, if that is admissible. It is usually far above the
   * actual size, so any other batch is measured by a {@link DryRunJob}.
   */
  private CompletableFuture<BatchSize> computePlanSize(
      ProducerBatch batch, Table table, Cluster cluster) {
    // Compressed records can take less than a byte each, so only the decompressed size bounds them.
    int recordCount =
        Math.clamp(DecompressedSize.readFormatBound(batch.batch()), 1, batch.recordCount());
    UnaryOperator<BatchSize> includeNodes =
        size -> size.withState(includeOtherNodes(size.state(), recordCount, table, cluster));
    BatchSize ownWorstCase = table.bound.computeSize(batch.batch(), recordCount, sizes);
    BatchSize worstCase = includeNodes.apply(ownWorstCase);
    if (limits.findOversizeReason(worstCase).isEmpty()
        && TableSize.forReservation(worstCase.getReservation()).getDiskBytes()
            <= cluster.diskQuotaBytes) {
      return CompletableFuture.completedFuture(worstCase);
    }
    if (dryRuns.size() > MAX_DRY_RUN_COUNT) {
      dryRuns.pollFirstEntry().getValue().cancel();
    }
    return dryRuns
        .computeIfAbsent(
            new BatchId(table, batch.digest()),
            _ ->
                new DryRunJob(
                    runner,
                    table.plan,
                    table.bound,
                    batch,
                    cluster.timeMillis,
                    limits.maxBatchStateBytes()))
        .getResult()
        .thenApply(includeNodes);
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
}
