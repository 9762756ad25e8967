package dev.spillway.dataflow;

import dev.spillway.codec.FormatException;
import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.dataflow.routing.RouterStatus;
import dev.spillway.engine.StateSize;
import dev.spillway.log.Admission;
import dev.spillway.log.Admission.Decision;
import dev.spillway.log.LogListener;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.AppendResult;
import dev.spillway.log.state.BatchDescriptor;
import dev.spillway.log.state.CoverUnit;
import dev.spillway.log.state.InputChunk;
import dev.spillway.log.state.NodeReport;
import dev.spillway.log.state.PendingWindow;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.Slice;
import dev.spillway.transport.Clock;
import dev.spillway.transport.Disk;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.Scheduler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in turning committed input into committed results, and its admission control.
 *
 * <p>An exception that escapes a task on any scheduler is a broken invariant. The process must
 * stop, so that its work moves to other nodes.
 */
public final class Dataflow {
  private static final Logger LOG = LoggerFactory.getLogger(Dataflow.class);
  private static final long MAINTENANCE_INTERVAL_MILLIS = 50;
  private static final long START_TIMEOUT_MILLIS = 5000;
  private static final long RECOVERY_MILLIS = 10_000;

  /** With later windows, as after a restart of all nodes, real work is the better warm-up. */
  private static final long MAX_WARM_UP_WINDOW_DELAY_MILLIS = 2000;

  private final DataflowConfig config;
  private final Environment environment;
  private final ReplicatedLog log;
  private final DataflowMetrics metrics;
  private final AdmissionControl admission;
  private final BatchSizer sizer;
  private final WarmUp warmUp;
  private final Resignation resignation;
  private final BacklogEstimate backlog = new BacklogEstimate();
  private @Nullable Pipeline pipeline;

  /** The latest sample, with the reservations of the batches admitted since. */
  private TableSize windowState = TableSize.EMPTY;

  private long diskQuotaBytes;
  private long recoveryEndMillis = Long.MIN_VALUE;
  private long startDeadlineMillis = Long.MAX_VALUE;
  private volatile Optional<String> refusalReason = Optional.empty();
  private volatile NodeReport report = NodeReport.IDLE;

  /**
   * The components that the dataflow runs on.
   *
   * @param mainLoop the scheduler of {@code log} and {@code jobRunner}
   */
  public record Environment(
      ReplicatedLog log,
      JobRunner jobRunner,
      PeerNetwork network,
      Clock clock,
      Scheduler mainLoop,
      ComputeThreads compute,
      Scheduler spillThread,
      Disk spillDisk) {}

  public Dataflow(DataflowConfig config, Environment environment, PrometheusRegistry registry) {
    this.config = config;
    this.environment = environment;
    log = environment.log();
    metrics = new DataflowMetrics(registry);
    admission = new AdmissionControl(config);
    sizer = new BatchSizer(config, environment.jobRunner());
    resignation = new Resignation(log, environment.jobRunner(), environment.clock());
    warmUp = new WarmUp(environment.compute().merge().getFirst(), config.warmUpRoundCount());
  }

  /** Attaches to the log and the network. Call once, on the main loop. */
  public void start() {
    log.addListener(new StateObserver());
    log.setAdmission(new BatchAdmission());
    log.setReport(() -> report);
    log.setStartCondition(this::isReadyForWork);
    environment.network().listen(PeerChannel.EXCHANGE, environment.mainLoop(), this::receive);
    environment.mainLoop().repeat(MAINTENANCE_INTERVAL_MILLIS, this::runMaintenance);
  }

  /** Returns whether the warm-up of every deployed plan has finished. Main loop only. */
  public boolean isWarmedUp() {
    warmUp.includeCatalog(log.getState().getCatalog());
    return warmUp.isFinished();
  }

  /** A cold node that took over key groups at once would delay every window of the cluster. */
  private boolean isReadyForWork() {
    if (log.getState().getClusterId() == 0) {
      return false;
    }
    long nowMillis = environment.clock().getMonotonicMillis();
    startDeadlineMillis = Math.min(startDeadlineMillis, nowMillis + START_TIMEOUT_MILLIS);
    return nowMillis >= startDeadlineMillis
        || (isWarmedUp() && environment.jobRunner().getStatus().readyResidentCount() > 0);
  }

  /** Returns the pipeline of the current incarnation, or null while the node has none. */
  private @Nullable Pipeline getOrCreatePipeline() {
    int incarnation = log.getIncarnation();
    if (pipeline != null && pipeline.getIncarnation() != incarnation) {
      closePipeline();
    }
    if (pipeline == null && incarnation != 0) {
      ComputeQueue queue = new ComputeQueue(environment.mainLoop(), config.getMaxQueuedBytes());
      Speculator speculator = new Speculator(environment.jobRunner(), metrics);
      pipeline =
          new Pipeline(
              new NodeContext(
                  environment, metrics, queue, new Reservations(), speculator, incarnation),
              config);
      pipeline.applyState();
    }
    return pipeline;
  }

  private void closePipeline() {
    if (pipeline != null) {
      pipeline.close();
      pipeline = null;
    }
  }

  private void receive(int senderId, ByteBuffer message) {
    Pipeline current = getOrCreatePipeline();
    try {
      if (current != null) {
        current.receive(senderId, message);
      }
    } catch (FormatException e) {
      LOG.error("Dropped an exchange message from node {}: {}", senderId, e.getMessage());
    }
  }

  private void runMaintenance() {
    resignation.resignIfStalled();
    warmUp.includeCatalog(log.getState().getCatalog());
    if (getOldestWindowDelayMillis() > MAX_WARM_UP_WINDOW_DELAY_MILLIS) {
      warmUp.cancel();
    }
    Pipeline current = getOrCreatePipeline();
    if (current != null) {
      current.runMaintenance();
    }
    updateAdmission(current == null ? TableSize.EMPTY : current.getTableSize());
  }

  private void updateAdmission(TableSize tables) {
    RouterStatus router = environment.jobRunner().getStatus();
    backlog.update(router, log.getSequencedRecordCount());
    windowState = tables;
    log.reserveResultBytes(tables.getDiskBytes());
    diskQuotaBytes = log.computeDiskQuotaBytes();
    String overloadReason =
        AdmissionControl.findDiskReason(tables, diskQuotaBytes)
            .orElseGet(() -> admission.findOverloadReason(log.getNodeId(), tables));
    report =
        new NodeReport(
            router.workerCount(), router.isReshaped(), router.backlogMillis(), overloadReason);
    long windowDelayMillis = getOldestWindowDelayMillis();
    if (windowDelayMillis > config.maxDelayMillis()) {
      recoveryEndMillis = environment.clock().getMonotonicMillis() + RECOVERY_MILLIS;
    }
    refusalReason =
        overloadReason.isEmpty()
            ? admission.findRefusalReason(
                windowDelayMillis, router.backlogMillis(), log.getState().getNodes().getReports())
            : Optional.of(overloadReason);
    metrics.memoryBytes.set((double) tables.memoryBytes());
    metrics.windowDelaySeconds.set(windowDelayMillis / 1e3);
    metrics.refusing.set(refusalReason.or(this::findReservationReason).isPresent() ? 1 : 0);
  }

  private Optional<String> findBacklogReason() {
    long backlogMillis = backlog.computeMillis(log.getQueuedRecordCount());
    return environment.clock().getMonotonicMillis() < recoveryEndMillis
        ? admission.findRecoveryReason(backlogMillis)
        : admission.findBacklogReason(backlogMillis);
  }

  private Optional<String> findReservationReason() {
    return admission.findReservationReason(log.getNodeId(), windowState);
  }

  private long getOldestWindowDelayMillis() {
    long timeMillis = log.getState().getTimeMillis();
    long delayMillis = 0;
    for (PendingWindow window : log.getState().getWindows().getPendingWindows()) {
      delayMillis = Math.max(delayMillis, timeMillis - window.endMillis());
    }
    return delayMillis;
  }

  private final class BatchAdmission implements Admission {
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
      Optional<String> oversizeReason = admission.findOversizeReason(size);
      if (oversizeReason.isPresent()) {
        return new Decision.Rejected(
            AppendResult.reject(AppendResult.Status.TOO_LARGE, oversizeReason.get()));
      }
      TableSize stateWithBatch = windowState.combine(TableSize.forReservation(size));
      Optional<String> waitReason =
          admission
              .findLargeBatchReason(log.getNodeId(), windowState, size)
              .or(() -> AdmissionControl.findDiskReason(stateWithBatch, diskQuotaBytes));
      if (waitReason.isPresent()) {
        return new Decision.Rejected(
            AppendResult.reject(AppendResult.Status.REFUSED, waitReason.get()));
      }
      Pipeline current = getOrCreatePipeline();
      if (current != null) {
        current.reserve(chunkId, batch.tableId(), size);
        windowState = stateWithBatch;
      }
      backlog.addBatch(batch.tableId(), batch.recordCount());
      return Decision.ADMITTED;
    }

    @Override
    public void onSealed(long chunkId, List<BatchDescriptor> batches) {
      if (pipeline != null) {
        pipeline.speculate(chunkId, batches);
      }
    }
  }

  private final class StateObserver implements LogListener {
    @Override
    public void onReset() {
      closePipeline();
    }

    @Override
    public void onInputCommitted(Slice slice, CoverUnit unit, InputChunk chunk) {
      Pipeline current = getOrCreatePipeline();
      if (current != null) {
        current.addInput(slice, unit);
      }
    }

    @Override
    public void onEntryApplied() {
      Pipeline current = getOrCreatePipeline();
      if (current != null) {
        current.applyState();
      }
    }
  }
}
