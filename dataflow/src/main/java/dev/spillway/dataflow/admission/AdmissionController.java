package dev.spillway.dataflow.admission;

import dev.spillway.dataflow.admission.AdmissionLimits.TableLoad;
import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.dataflow.routing.RouterStatus;
import dev.spillway.engine.BatchSize;
import dev.spillway.engine.StateSize;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.log.Admission;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.AppendResult;
import dev.spillway.log.state.BatchDescriptor;
import dev.spillway.log.state.InputPlans;
import dev.spillway.log.state.NodeReport;
import dev.spillway.log.state.PendingInterval;
import dev.spillway.log.state.Refusal;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.Slice;
import dev.spillway.log.state.WaitingInput;
import dev.spillway.log.state.WaitingViews;
import dev.spillway.transport.Clock;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Compares each table's load on this node with the {@link AdmissionLimits}. Main loop only. */
public final class AdmissionController implements Admission {
  /** Sustained overload refuses in short spells, and status is sampled once a second. */
  private static final long REFUSAL_REPORT_MILLIS = 2_000;

  private record TimedRefusal(Refusal refusal, long monotonicMillis) {}

  private final AdmissionLimits limits;
  private final ReplicatedLog log;
  private final JobRunner jobRunner;
  private final Clock clock;
  private final BiConsumer<Long, List<BatchDescriptor>> sealListener;
  private final AdmissionMetrics metrics;
  private final BatchSizer sizer;
  private final WindowDelays delays;
  private final WaitingInput waitingInput = new WaitingInput(Runtime.getRuntime().maxMemory());
  private final BacklogEstimate backlog = new BacklogEstimate();
  private final Reservations reservations = new Reservations();

  /** The refusals that hold until the next sample, by table id. */
  private final Map<Integer, Refusal> sampledRefusals = new HashMap<>();

  private final Map<Integer, TimedRefusal> recentRefusals = new HashMap<>();

  /** The latest sample, with the reservations of the batches admitted since. */
  private MemoryUsage memory = new MemoryUsage();

  private long diskQuotaBytes;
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
    sizer =
        new BatchSizer(limits, jobRunner, tableId -> InputPlans.listPlans(log.getState(), tableId));
    delays = new WindowDelays(limits.maxDelayMillis());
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
    SequencerState state = log.getState();
    sizer.refreshPlans(state.getCatalog(), state.getTimeMillis());
    RouterStatus router = jobRunner.getStatus();
    reservations.removeDecided(state.getNodes()::isDecided);
    reservations.addMemoryUsage(usage);
    memory = usage;
    backlog.update(
        router.backlogMillisByTableId(),
        router.millisPerRecordByTableId(),
        state.getNodes()::isDecided);
    Map<Integer, Long> oldestEnds = findOldestWindowEnds();
    delays.update(
        oldestEnds, sumLaterInputMillis(oldestEnds), state.getTimeMillis(), log.isServing());
    log.reserveResultBytes(usage.getTotal().getDiskBytes());
    diskQuotaBytes = log.computeDiskQuotaBytes();
    waitingInput.update(state);
    List<Refusal> refusals = sampleRefusals();
    report =
        new NodeReport(router.workerCount(), router.isReshaped(), router.backlogMillis(), refusals)
            .withStalls(router.stalls());
    metrics.memoryBytes.set((double) usage.getTotal().memoryBytes());
    metrics.windowDelaySeconds.set(getOldestWindowDelayMillis() / 1e3);
    metrics.refusing.set(refusals.isEmpty() ? 0 : 1);
  }

  /** Updates {@link #sampledRefusals}, and returns the refusals to report. */
  private List<Refusal> sampleRefusals() {
    sampledRefusals.clear();
    for (NodeReport other : log.getState().getNodes().getReports()) {
      other.refusals().stream()
          .filter(Refusal::isClusterWide)
          .forEach(refusal -> sampledRefusals.put(refusal.tableId(), refusal));
    }
    long nowMillis = clock.getMonotonicMillis();
    recentRefusals
        .values()
        .removeIf(recent -> nowMillis - recent.monotonicMillis > REFUSAL_REPORT_MILLIS);
    List<Refusal> refusals = new ArrayList<>();
    for (TableDefinition table : log.getState().getCatalog().tables()) {
      TableLoad load = getLoad(table);
      Optional<Refusal> sampled =
          limits
              .findOverload(load, diskQuotaBytes)
              .or(() -> limits.findDelayRefusal(load, delays.computeDelayMillis(table.id())))
              .or(() -> waitingInput.findRefusal(table, diskQuotaBytes));
      sampled.ifPresent(refusal -> sampledRefusals.put(table.id(), refusal));
      sampled
          .or(() -> findQueueRefusal(load))
          .or(() -> Optional.ofNullable(recentRefusals.get(table.id())).map(TimedRefusal::refusal))
          .ifPresent(refusals::add);
    }
    return List.copyOf(refusals);
  }

  private TableLoad getLoad(TableDefinition table) {
    return new TableLoad(
        log.getNodeId(),
        table.id(),
        table.name(),
        log.getState().getCatalog().tables().size(),
        memory);
  }

  /** Checks the limits that each admitted batch can reach. */
  private Optional<Refusal> findQueueRefusal(TableLoad load) {
    return limits
        .findBacklogRefusal(
            load, backlog.computeMillis(load.tableId()), delays.isRecovering(load.tableId()))
        .or(() -> limits.findReservationRefusal(load));
  }

  /**
   * Returns, by table id, the end of the oldest window or pane without a result, apart from those
   * of waiting views.
   */
  private Map<Integer, Long> findOldestWindowEnds() {
    Map<Integer, Long> endMillisByTableId = new HashMap<>();
    WaitingViews waitingViews = log.getState().getWaitingViews();
    for (PendingInterval interval : waitingViews.listActiveIntervals()) {
      if (!waitingViews.contains(interval.outputId().encode())) {
        endMillisByTableId.merge(interval.getWindow().tableId(), interval.endMillis(), Math::min);
      }
    }
    return endMillisByTableId;
  }

  /** Returns, by table id, the total length of the closed slices after {@code oldestEnds}. */
  private Map<Integer, Long> sumLaterInputMillis(Map<Integer, Long> oldestEnds) {
    Map<Integer, Long> millisByTableId = new HashMap<>();
    for (Slice slice : log.getState().getWindows().getSlices()) {
      if (slice.isClosed()
          && slice.startMillis() >= oldestEnds.getOrDefault(slice.tableId(), Long.MAX_VALUE)) {
        millisByTableId.merge(slice.tableId(), slice.endMillis() - slice.startMillis(), Long::sum);
      }
    }
    return millisByTableId;
  }

  /** Returns how long ago the oldest window without a result ended. */
  public long getOldestWindowDelayMillis() {
    long timeMillis = log.getState().getTimeMillis();
    return timeMillis - findOldestWindowEnds().values().stream().reduce(timeMillis, Math::min);
  }

  @Override
  public Decision admitBatch(long chunkId, ProducerBatch batch) {
    SequencerState state = log.getState();
    TableLoad load = state.getCatalog().findTable(batch.tableId()).map(this::getLoad).orElse(null);
    if (load == null) {
      // The sequencer rejects it.
      return Decision.ADMITTED;
    }
    Optional<Refusal> refusal =
        Optional.ofNullable(sampledRefusals.get(batch.tableId())).or(() -> findQueueRefusal(load));
    if (refusal.isPresent()) {
      return refuse(refusal.get());
    }
    var cluster =
        new BatchSizer.Cluster(
            state.getCatalog(),
            Math.max(1, state.getMembership().getPermanentCount()),
            state.getKeyGroups().count(),
            state.getTimeMillis(),
            diskQuotaBytes);
    CompletableFuture<BatchSize> measurement = sizer.computeSize(batch, cluster);
    return measurement.isDone()
        ? reserveMemory(chunkId, batch, load, measurement.resultNow())
        : new Decision.Deferred(measurement);
  }

  private Decision reserveMemory(
      long chunkId, ProducerBatch batch, TableLoad load, BatchSize batchSize) {
    StateSize size = batchSize.getReservation();
    Optional<String> oversizeReason =
        limits.findOversizeReason(batchSize).or(() -> findDiskOversizeReason(size));
    if (oversizeReason.isPresent()) {
      return new Decision.Rejected(
          AppendResult.reject(AppendResult.Status.TOO_LARGE, oversizeReason.get()));
    }
    Optional<Refusal> refusal =
        limits
            .findLargeBatchRefusal(load, size)
            .or(() -> AdmissionLimits.findDiskRefusal(load, size, diskQuotaBytes));
    if (refusal.isPresent()) {
      return refuse(refusal.get());
    }
    reservations.reserve(chunkId, batch.tableId(), size);
    memory.add(batch.tableId(), TableSize.forReservation(size));
    backlog.addBatch(chunkId, batch.tableId(), batch.getPlausibleRecordCount());
    return Decision.ADMITTED;
  }

  /** Returns why the results of a batch of {@code size} would not fit empty disks. */
  private Optional<String> findDiskOversizeReason(StateSize size) {
    long byteCount = TableSize.forReservation(size).getDiskBytes();
    // A disk can have grown since its node reported the size.
    if (byteCount <= diskQuotaBytes || byteCount <= log.computeMaxDiskQuotaBytes()) {
      return Optional.empty();
    }
    return Optional.of(
        "the results of the batch could need %d bytes, above the quota of %d on empty disks; send smaller batches or add disk space"
            .formatted(byteCount, log.computeMaxDiskQuotaBytes()));
  }

  private Decision refuse(Refusal refusal) {
    onRefused(refusal);
    return new Decision.Rejected(
        AppendResult.reject(AppendResult.Status.REFUSED, refusal.reason()));
  }

  @Override
  public void onRefused(Refusal refusal) {
    // Reported as cluster-wide, a past refusal would prolong itself.
    recentRefusals.put(
        refusal.tableId(),
        new TimedRefusal(refusal.withClusterWide(false), clock.getMonotonicMillis()));
  }

  @Override
  public void onSealed(long chunkId, List<BatchDescriptor> batches) {
    sealListener.accept(chunkId, batches);
  }

  @Override
  public long getCatalogVersion() {
    return log.getState().getCatalogVersion();
  }

  @Override
  public boolean isOutdated(int tableId, long catalogVersion) {
    return InputPlans.hasChanged(log.getState(), tableId, catalogVersion);
  }
}
