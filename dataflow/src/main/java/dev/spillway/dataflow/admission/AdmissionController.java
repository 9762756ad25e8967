package dev.spillway.dataflow.admission;

import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.dataflow.routing.RouterStatus;
import dev.spillway.engine.StateSize;
import dev.spillway.log.Admission;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.AppendResult;
import dev.spillway.log.state.BatchDescriptor;
import dev.spillway.log.state.NodeReport;
import dev.spillway.log.state.PendingWindow;
import dev.spillway.log.state.SequencerState;
import dev.spillway.transport.Clock;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Compares this node's load with the {@link AdmissionLimits}, for the log. Main loop only. */
public final class AdmissionController implements Admission {
  private static final long RECOVERY_MILLIS = 10_000;

  private final AdmissionLimits limits;
  private final ReplicatedLog log;
  private final JobRunner jobRunner;
  private final Clock clock;
  private final BiConsumer<Long, List<BatchDescriptor>> sealListener;
  private final AdmissionMetrics metrics;
  private final BatchSizer sizer;
  private final BacklogEstimate backlog = new BacklogEstimate();
  private final Reservations reservations = new Reservations();

  /** The latest sample, with the reservations of the batches admitted since. */
  private TableSize windowState = TableSize.EMPTY;

  private long diskQuotaBytes;
  private long recoveryEndMillis = Long.MIN_VALUE;
  private volatile Optional<String> refusalReason = Optional.empty();
  private volatile NodeReport report = NodeReport.IDLE;

  /** {@code sealListener} receives the calls of {@link #onSealed}. */
  public AdmissionController(
      AdmissionLimits limits,
      ReplicatedLog log,
      JobRunner jobRunner,
      Clock clock,
      BiConsumer<Long, List<BatchDescriptor>> sealListener,
      PrometheusRegistry registry) {
    this.limits = limits;
    this.log = log;
    this.jobRunner = jobRunner;
    this.clock = clock;
    this.sealListener = sealListener;
    metrics = new AdmissionMetrics(registry);
    sizer = new BatchSizer(limits, jobRunner);
  }

  public Reservations getReservations() {
    return reservations;
  }

  /** Returns the load that this node reports to the others. Any thread. */
  public NodeReport getReport() {
    return report;
  }

  /** Takes a new sample of the load. {@code usage} is what the pipeline holds. */
  public void update(MemoryUsage usage) {
    reservations.removeDecided(log.getState().getNodes()::isDecided);
    reservations.addMemoryUsage(usage);
    TableSize tables = usage.getTotal();
    RouterStatus router = jobRunner.getStatus();
    backlog.update(router, log.getSequencedRecordCount());
    windowState = tables;
    log.reserveResultBytes(tables.getDiskBytes());
    diskQuotaBytes = log.computeDiskQuotaBytes();
    String overloadReason =
        AdmissionLimits.findDiskReason(tables, diskQuotaBytes)
            .orElseGet(() -> limits.findOverloadReason(log.getNodeId(), tables));
    report =
        new NodeReport(
            router.workerCount(), router.isReshaped(), router.backlogMillis(), overloadReason);
    long windowDelayMillis = getOldestWindowDelayMillis();
    if (windowDelayMillis > limits.maxDelayMillis()) {
      recoveryEndMillis = clock.getMonotonicMillis() + RECOVERY_MILLIS;
    }
    refusalReason =
        overloadReason.isEmpty()
            ? limits.findRefusalReason(
                windowDelayMillis, router.backlogMillis(), log.getState().getNodes().getReports())
            : Optional.of(overloadReason);
    metrics.memoryBytes.set((double) tables.memoryBytes());
    metrics.windowDelaySeconds.set(windowDelayMillis / 1e3);
    metrics.refusing.set(refusalReason.or(this::findReservationReason).isPresent() ? 1 : 0);
  }

  private Optional<String> findBacklogReason() {
    long backlogMillis = backlog.computeMillis(log.getQueuedRecordCount());
    return limits.findBacklogReason(backlogMillis, clock.getMonotonicMillis() < recoveryEndMillis);
  }

  private Optional<String> findReservationReason() {
    return limits.findReservationReason(log.getNodeId(), windowState);
  }

  /** Returns how long ago the oldest window without a result ended. */
  public long getOldestWindowDelayMillis() {
    long timeMillis = log.getState().getTimeMillis();
    long delayMillis = 0;
    for (PendingWindow window : log.getState().getWindows().getPendingWindows()) {
      delayMillis = Math.max(delayMillis, timeMillis - window.endMillis());
    }
    return delayMillis;
  }

  @Override
  public Optional<String> findRefusalReason() {
    return refusalReason.or(() -> findBacklogReason()).or(() -> findReservationReason());
  }

  @Override
  public Decision admitBatch(long chunkId, ProducerBatch batch) {
    SequencerState state = log.getState();
    int nodeCount = Math.max(1, state.getMembership().getPermanentCount());
    var cluster =
        new BatchSizer.Cluster(
            state.getCatalog(),
            nodeCount,
            state.getSettings().keyGroupCount(),
            state.getTimeMillis(),
            diskQuotaBytes);
    CompletableFuture<StateSize> measurement = sizer.computeSize(batch, cluster);
    if (!measurement.isDone()) {
      return new Decision.Deferred(measurement);
    }
    StateSize size = measurement.resultNow();
    Optional<String> oversizeReason = limits.findOversizeReason(size);
    if (oversizeReason.isPresent()) {
      return new Decision.Rejected(
          AppendResult.reject(AppendResult.Status.TOO_LARGE, oversizeReason.get()));
    }
    TableSize stateWithBatch = windowState.combine(TableSize.forReservation(size));
    Optional<String> waitReason =
        limits
            .findLargeBatchReason(log.getNodeId(), windowState, size)
            .or(() -> AdmissionLimits.findDiskReason(stateWithBatch, diskQuotaBytes));
    if (waitReason.isPresent()) {
      return new Decision.Rejected(
          AppendResult.reject(AppendResult.Status.REFUSED, waitReason.get()));
    }
    reservations.reserve(chunkId, batch.tableId(), size);
    windowState = stateWithBatch;
    backlog.addBatch(batch.tableId(), batch.recordCount());
    return Decision.ADMITTED;
  }

  @Override
  public void onSealed(long chunkId, List<BatchDescriptor> batches) {
    sealListener.accept(chunkId, batches);
  }
}
