package dev.spillway.dataflow.admission;

import dev.spillway.dataflow.admission.AdmissionLimits.TableLoad;
import dev.spillway.dataflow.memory.MemoryUsage;
import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.dataflow.routing.RouterStatus;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.log.Admission;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.ResultSpace;
import dev.spillway.log.state.LostInput;
import dev.spillway.log.state.ReaderBackpressure;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.WaitingInput;
import dev.spillway.log.state.WaitingViews;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.command.Stall;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.log.state.window.StepWindow;
import dev.spillway.transport.Clock;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares each table's load on this node with the {@link AdmissionLimits}. Main loop only.
 *
 * <p>Most limits are evaluated in {@link #update}, and their refusals hold until the next sample.
 * Only the backlog and the reserved steps are checked for each batch, because one sample's worth of
 * input can exceed their limits. A cluster-wide refusal in another node's report also applies here.
 *
 * <p>For example, the owner of a key group reports a cluster-wide refusal for the table {@code
 * orders}. All nodes refuse that table from their next sample until the report changes, and go on
 * admitting the others.
 */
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
  private final WindowDelays delays;
  private final LargeRowStreams largeRowStreams = new LargeRowStreams();
  private final StepBacklogs stepBacklogs;
  private final WaitingInput waitingInput = new WaitingInput(Runtime.getRuntime().maxMemory());
  private final StepLimits stepLimits = new StepLimits(Runtime.getRuntime().maxMemory());
  private final JoinPauses joinPauses = new JoinPauses();
  private final BacklogEstimate backlog = new BacklogEstimate();

  /** The refusals that hold until the next sample, by table id. */
  private final Map<Integer, Refusal> sampledRefusals = new HashMap<>();

  private final Map<Integer, TimedRefusal> recentRefusals = new HashMap<>();

  /** The latest sample. */
  private MemoryUsage memory = new MemoryUsage();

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
    delays = new WindowDelays(limits.maxDelayMillis());
    stepBacklogs = new StepBacklogs(limits.maxDelayMillis());
  }

  /** Returns the load that this node reports to the others. Any thread. */
  public NodeReport getReport() {
    return report;
  }

  /** Takes a new sample of the load. {@code usage} is what the pipeline holds. */
  public void update(MemoryUsage usage, List<Stall> joinStalls) {
    SequencerState state = log.getState();
    RouterStatus router = jobRunner.getStatus();
    memory = usage;
    backlog.update(
        router.backlogMillisByTableId(),
        router.millisPerRecordByTableId(),
        state.getNodes()::isDecided);
    joinPauses.update(
        state.getWindows().getEventSteps().stream()
            .map(steps -> new OutputId.Rows(steps.getViewId()))
            .collect(Collectors.toSet()),
        ReaderBackpressure.findPausedViews(state.getWindows()),
        state.getTimeMillis());
    stepLimits.update(state, joinPauses);
    stepBacklogs.followWatermarks(
        state.getWindows().getEventSteps().stream()
            .collect(Collectors.toMap(EventSteps::getViewId, EventSteps::getSealedMillis)));
    stepBacklogs.update(
        measureStepLags(state),
        state.getTimeMillis(),
        delays.isOutage(state.getTimeMillis(), log.isServing()));
    Map<Integer, Long> oldestEnds = findOldestWindowEnds();
    delays.update(
        oldestEnds, sumLaterInputMillis(oldestEnds), state.getTimeMillis(), log.isServing());
    waitingInput.update(state);
    largeRowStreams.update(state);
    List<Refusal> refusals = sampleRefusals();
    report =
        new NodeReport(router.workerCount(), router.isReshaped(), router.backlogMillis(), refusals)
            .withStalls(Stream.concat(router.stalls().stream(), joinStalls.stream()).toList());
    metrics.memoryBytes.set((double) usage.getTotalMemoryBytes());
    metrics.windowDelaySeconds.set(getOldestWindowDelayMillis() / 1e3);
    metrics.refusing.set(refusals.isEmpty() ? 0 : 1);
  }

  private static Map<Integer, Long> measureStepLags(SequencerState state) {
    Map<Integer, Long> lagMillisByViewId = new HashMap<>();
    for (StateLog view : state.getWindows().getStateLogs()) {
      view.findStepFrom(0)
          .map(step -> Math.max(0, view.getClockMillis(state.getTimeMillis()) - step.endMillis()))
          .ifPresent(lagMillis -> lagMillisByViewId.put(view.getViewId(), lagMillis));
    }
    return lagMillisByViewId;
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
    ResultSpace space = log.computeResultSpace();
    long diskQuotaBytes = space.getQuotaBytes();
    StateDiskLimits stateLimits = new StateDiskLimits(log.getState(), space);
    List<Refusal> refusals = new ArrayList<>();
    for (TableDefinition table : log.getState().getCatalog().tables()) {
      TableLoad load = getLoad(table);
      long delayMillis = delays.computeDelayMillis(table.id());
      Optional<Refusal> sampled =
          new LostInput(log.getState())
              .findRefusal(table)
              .or(() -> limits.findOverload(load, diskQuotaBytes))
              .or(() -> stateLimits.findRefusal(table))
              .or(() -> stepLimits.findRefusal(table))
              .or(() -> findLatenessRefusal(table, delayMillis))
              .or(() -> waitingInput.findRefusal(table, diskQuotaBytes));
      sampled.ifPresent(refusal -> sampledRefusals.put(table.id(), refusal));
      sampled
          .or(() -> findBacklogRefusal(load))
          .or(() -> Optional.ofNullable(recentRefusals.get(table.id())).map(TimedRefusal::refusal))
          .ifPresent(refusals::add);
    }
    return List.copyOf(refusals);
  }

  private Optional<Refusal> findLatenessRefusal(TableDefinition table, long delayMillis) {
    TableLoad load = getLoad(table);
    return limits
        .findDelayRefusal(load, delayMillis)
        .or(() -> limits.findSpillRefusal(load, delayMillis, () -> computeLaterInputRatio(table)))
        .map(
            refusal ->
                new Refusal(
                    table.id(),
                    refusal.cause(),
                    refusal.reason() + describeLateStep(table),
                    refusal.isClusterWide()))
        .map(largeRowStreams::addAdvice);
  }

  /**
   * Names the view with the oldest step that has all its input. Less input does not shorten such a
   * step, whose cost is that of its rows.
   */
  private String describeLateStep(TableDefinition table) {
    SequencerState state = log.getState();
    long oldestEndMillis = findOldestWindowEnds().getOrDefault(table.id(), 0L);
    for (PendingInterval interval : state.getWaitingViews().listActiveIntervals()) {
      if (interval instanceof StepWindow step
          && step.tableId() == table.id()
          && step.getCloseMillis() == oldestEndMillis
          && step.getPanes().isEmpty()) {
        long rowCount =
            state
                .getResults()
                .findLatestWindow(step.view().id())
                .map(PublishedWindows::getRowCount)
                .orElse(0L);
        return step.getLog().getHolders().isLoading()
            ? "; the nodes are loading the state of view " + step.getName()
            : "; view %s cannot keep up, with %d rows every %d ms: give it a longer step, a HAVING or a top-k, add nodes or memory, or drop it"
                .formatted(step.getName(), rowCount, step.view().window().stepMillis());
      }
    }
    return "";
  }

  private TableLoad getLoad(TableDefinition table) {
    return new TableLoad(log.getNodeId(), table.id(), table.name(), memory);
  }

  /** Checks the backlog, which each admitted batch increases. */
  private Optional<Refusal> findBacklogRefusal(TableLoad load) {
    return limits
        .findBacklogRefusal(
            load, backlog.computeMillis(load.tableId()), delays.isRecovering(load.tableId()))
        .map(largeRowStreams::addAdvice);
  }

  /**
   * Returns, by table id, the end of the oldest window or pane without a result, apart from those
   * of waiting views, and from the steps of views that are catching up.
   */
  private Map<Integer, Long> findOldestWindowEnds() {
    Map<Integer, Long> endMillisByTableId = new HashMap<>();
    WaitingViews waitingViews = log.getState().getWaitingViews();
    for (PendingInterval interval : waitingViews.listActiveIntervals()) {
      if (!waitingViews.contains(interval.outputId())
          && !joinPauses.isWaitingForJoinedView(interval.outputId())
          && !(interval instanceof StepWindow
              && stepBacklogs.isCatchingUp(interval.outputId().definitionId()))) {
        endMillisByTableId.merge(
            interval.getWindow().tableId(),
            joinPauses.getDelayStartMillis(interval.outputId(), interval.getCloseMillis()),
            Math::min);
      }
    }
    // Only the first closed steps of event time have intervals.
    for (EventSteps steps : log.getState().getWindows().getEventSteps()) {
      steps
          .findOldestCloseMillis()
          .filter(_ -> !stepBacklogs.isCatchingUp(steps.getViewId()))
          .filter(_ -> !joinPauses.isWaitingForJoinedView(new OutputId.Rows(steps.getViewId())))
          .map(
              millis ->
                  joinPauses.getDelayStartMillis(new OutputId.Rows(steps.getViewId()), millis))
          .ifPresent(millis -> endMillisByTableId.merge(steps.getTableId(), millis, Math::min));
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

  /** Returns the records after the table's oldest window without a result, per record in it. */
  private double computeLaterInputRatio(TableDefinition table) {
    long oldestEndMillis = findOldestWindowEnds().getOrDefault(table.id(), Long.MAX_VALUE);
    long oldestCount =
        log.getState().getWaitingViews().listActiveIntervals().stream()
            .filter(interval -> interval.getWindow().tableId() == table.id())
            .filter(interval -> interval.getCloseMillis() == oldestEndMillis)
            .mapToLong(PendingInterval::getRecordCount)
            .reduce(1, Math::max);
    long laterCount =
        log.getState().getWindows().getSlices().stream()
            .filter(
                slice -> slice.tableId() == table.id() && slice.startMillis() >= oldestEndMillis)
            .mapToLong(Slice::getRecordCount)
            .sum();
    return (double) laterCount / oldestCount;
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
        Optional.ofNullable(sampledRefusals.get(batch.tableId()))
            .or(() -> findBacklogRefusal(load))
            .or(() -> stepLimits.findReservationRefusal(load.tableId(), load.tableName()));
    if (refusal.isPresent()) {
      return refuse(refusal.get());
    }
    backlog.addBatch(chunkId, batch.tableId(), batch.getPlausibleRecordCount());
    stepLimits.addBatch(batch.tableId(), batch.getPlausibleRecordCount());
    return Decision.ADMITTED;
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
}
