package dev.spillway.dataflow.combine;

import dev.spillway.dataflow.exchange.Assignment;
import dev.spillway.dataflow.exchange.Contribution;
import dev.spillway.dataflow.exchange.ContributionId;
import dev.spillway.dataflow.exchange.MergeTarget;
import dev.spillway.dataflow.exchange.Outbox;
import dev.spillway.dataflow.exchange.Source.UnitPart;
import dev.spillway.dataflow.exchange.SpilledRows;
import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.dataflow.routing.task.Job;
import dev.spillway.dataflow.routing.task.JobListener;
import dev.spillway.dataflow.runtime.ComputeQueue;
import dev.spillway.dataflow.runtime.DelayTrace;
import dev.spillway.dataflow.runtime.DelayTrace.Step;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.dataflow.runtime.RecordCounts;
import dev.spillway.engine.Combiner;
import dev.spillway.engine.Partials;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.stage.StageInput;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.input.SliceInput;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingStage;
import dev.spillway.log.state.window.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs one scan of a unit or shard: feeds the router, combines its partials, splits the table. */
final class UnitJob implements JobListener {
  private static final int FLUSHES_PER_KEY_LIMIT = 4;
  private static final long SPLIT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Dependencies dependencies;
  private final NodeContext context;
  private final Slice slice;
  private final SliceInput unit;
  private final UnitPart part;
  private final ScanPlanner.Scan scan;

  /** The outputs of the scan that no other job has taken over. */
  private final Set<OutputId> outputIds;

  private final List<ViewDefinition> joiningViews;
  private final UnitTable table;
  private final Job job;
  private final ComputeQueue.Sequence tableWork;

  /** Whether a window ends with the slice. Only such jobs are recorded in the stage metrics. */
  private final boolean endsWindow;

  /**
   * Whether the job computes a shard or began after its table's slice had closed, as for a late
   * node.
   */
  private final boolean isRecovery;

  /**
   * Keys are counted only once their records are aggregated, and a record adds at most one key per
   * view. So that the key limit takes effect within the slice, no more records wait for a task.
   */
  private final long flushRecordCount;

  /** They compute chunks of this unit. {@link #job} stays open to take over if one fails. */
  private final List<SpeculativeJob> speculations = new ArrayList<>();

  private boolean hasPartials;
  private boolean hasDeadLetters;
  private long unflushedRecordCount;
  private DelayTrace trace;
  private int nextChunkIndex;
  private int lostExecutorCount;
  private long closeMillis;
  private boolean isClosed;
  private boolean isFinished;
  private boolean isCancelled;

  /** Whether it gives the router no input yet, because a joined table lacks its version. */
  private boolean isWaiting;

  /** The merges that read this job's temporary file, once it is finished. */
  private final List<MergeTarget> spilledTargets = new ArrayList<>();

  /** Where one section of the table goes. {@code targets} has a merge for each key group. */
  private record Split(OutputId stateId, KeyGroups keyGroups, List<MergeTarget> targets) {}

  /** The rows of one merge. */
  private record Output(ByteBuffer rows, Optional<SpilledRows> spilledRows) {}

  record Dependencies(
      NodeContext context,
      JobRunner runner,
      Outbox outbox,
      Speculator speculator,
      EventTimeReporter eventTimes,
      long maxKeyCount,
      Map<Integer, Long> lastPartialMillisByTableId,
      Consumer<UnitJob> oversizeListener) {}

  UnitJob(
      Dependencies dependencies,
      Slice slice,
      SliceInput unit,
      UnitPart part,
      ScanPlanner.Scan scan) {
    this.dependencies = dependencies;
    this.slice = slice;
    this.unit = unit;
    this.part = part;
    this.scan = scan;
    context = dependencies.context;
    outputIds = new HashSet<>(scan.outputIds());
    joiningViews =
        scan.plan().views().stream().filter(view -> !Projection.collect(view).isEmpty()).toList();
    Map<OutputId, KeyGroups> keyGroupsByStateId = new HashMap<>();
    listStages()
        .forEach(
            stage ->
                keyGroupsByStateId.put(stage.getDefinition().getStateId(), stage.getKeyGroups()));
    table =
        new UnitTable(
            context,
            scan.plan(),
            slice.hasJointDeadLetters(),
            viewId -> keyGroupsByStateId.getOrDefault(new OutputId.Rows(viewId), KeyGroups.SINGLE),
            this::isFileNeeded);
    flushRecordCount =
        dependencies.maxKeyCount / FLUSHES_PER_KEY_LIMIT / Math.max(1, scan.plan().views().size());
    tableWork = table.getWork();
    long deadlineMillis = getDeadlineMillis();
    endsWindow = deadlineMillis == slice.endMillis();
    trace = DelayTrace.startAt(slice.isDerived() ? slice.getCloseMillis() : deadlineMillis);
    isRecovery = (slice.isClosed() && !slice.isDerived()) || !part.isWhole();
    if (isRecovery) {
      endStep(Step.FAILOVER, findIngestNodeId());
    }
    isWaiting = !listViewsWithoutVersion().isEmpty();
    job = dependencies.runner.openJob(scan.plan(), deadlineMillis, this);
  }

  /** Passes the unit's new chunks to the router. */
  void addNewChunks() {
    if (isWaiting) {
      return;
    }
    List<InputChunk> chunks = unit.getChunks();
    while (nextChunkIndex < chunks.size()) {
      InputChunk chunk = chunks.get(nextChunkIndex);
      if (part.containsChunk(nextChunkIndex++)) {
        unflushedRecordCount += chunk.recordCount();
        addChunk(chunk);
      }
    }
    if (unflushedRecordCount > flushRecordCount || isWindowEndNear()) {
      unflushedRecordCount = 0;
      job.flush();
    }
  }

  /**
   * Without speculation, input that waits to fill a task would still be waiting when the window
   * ends. No subscriber waits for the windows of a keyed table.
   */
  private boolean isWindowEndNear() {
    return endsWindow
        && slice.endMillis() - context.getState().getTimeMillis() <= Speculator.MIN_LEAD_MILLIS
        && !scan.plan().table().isKeyed()
        && !Speculator.canSpeculate(slice.plan());
  }

  /** Starts the input that waits to fill a task. */
  void flush() {
    job.flush();
  }

  /** Closes the job once its slice has closed. */
  void closeIfComplete() {
    if (!isClosed && !isWaiting && slice.isClosed()) {
      addNewChunks();
      isClosed = true;
      closeMillis = context.getMonotonicMillis();
      if (!isRecovery) {
        endStep(Step.CLOSING_ENTRY, context.getLeaderId());
      }
      flushOrClose();
    }
  }

  /** Returns the views of the scan that join a table whose version this host lacks. */
  List<OutputId> listViewsWithoutVersion() {
    return joiningViews.stream()
        .filter(view -> !context.mirrors().listMissingMirrors(view, slice.startMillis()).isEmpty())
        .map(ViewDefinition::getOutputId)
        .toList();
  }

  /** Starts a job that has waited, if this host has its versions now. */
  void resumeIfReady() {
    if (isWaiting && listViewsWithoutVersion().isEmpty()) {
      isWaiting = false;
      addNewChunks();
      closeIfComplete();
    }
  }

  boolean isWaiting() {
    return isWaiting;
  }

  void cancel() {
    isCancelled = true;
    speculations.forEach(SpeculativeJob::cancel);
    job.cancel();
    table.close();
  }

  /** Returns whether its slice now has another definition of one of its views. */
  boolean isOutdated() {
    return !isFinished && !slice.plan().views().containsAll(scan.plan().views());
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Returns whether this job will still send the contributions of a part to an output. */
  boolean computes(Slice otherSlice, UnitPart otherPart, OutputId outputId) {
    return !isFinished
        && slice == otherSlice
        && part.equals(otherPart)
        && outputIds.contains(outputId);
  }

  /** Leaves outputs to another job. Returns whether this job had any of them. */
  boolean releaseOutputs(Set<OutputId> releasedIds) {
    return outputIds.removeAll(releasedIds);
  }

  int getLostExecutorCount() {
    return lostExecutorCount;
  }

  long getCloseMillis() {
    return closeMillis;
  }

  UnitPart getPart() {
    return part;
  }

  SliceInput getUnit() {
    return unit;
  }

  ScanPlanner.Scan getScan() {
    return scan;
  }

  boolean hasPartials() {
    return hasPartials;
  }

  boolean hasDeadLetters() {
    return hasDeadLetters;
  }

  Slice getSlice() {
    return slice;
  }

  long getKeyCount() {
    return table.getKeyCount();
  }

  @Override
  public void onPartial(ByteBuffer partial) {
    hasPartials = true;
    dependencies.lastPartialMillisByTableId.put(slice.tableId(), context.getMonotonicMillis());
    hasDeadLetters |= Partials.hasDeadLetters(partial);
    dependencies.eventTimes.addPartial(scan.plan(), partial);
    tableWork.submitRows(partial, isClosed && endsWindow, table::addPartial);
  }

  @Override
  public boolean canAcceptPartials() {
    return context.computeQueue().canStartTasks() && table.canGrow();
  }

  @Override
  public void onExecutorLost() {
    lostExecutorCount++;
  }

  @Override
  public void onOversizedRecord() {
    dependencies.oversizeListener.accept(this);
  }

  @Override
  public void onCovered() {
    endStep(Step.LAST_TASKS, context.getNodeId());
    List<Split> splits = listStages().stream().map(this::planSplit).toList();
    long recordCount = part.getRecordCount(unit);
    context.metrics().recomputedRecords.inc(part.isWhole() ? 0 : recordCount);
    submitSplit(splits, recordCount);
  }

  /** A table whose copy fits neither the memory nor the disk waits. */
  private void submitSplit(List<Split> splits, long recordCount) {
    tableWork.submit(
        endsWindow ? ComputeQueue.MAX_INLINE_TABLE_BYTES : 0,
        () -> table.tryTakeCombiner().map(combiner -> split(combiner, splits, recordCount)),
        outputs ->
            outputs.ifPresentOrElse(
                this::send,
                () ->
                    context
                        .mainLoop()
                        .schedule(SPLIT_RETRY_NANOS, () -> submitSplit(splits, recordCount))));
  }

  private void addChunk(InputChunk chunk) {
    SpeculativeJob speculation = dependencies.speculator.take(scan.plan(), chunk);
    if (speculation == null) {
      job.addChunk(chunk);
      return;
    }
    // The input that waits for a full task will get no more.
    job.flush();
    speculations.add(speculation);
    speculation.whenFinished(
        partials -> {
          speculations.remove(speculation);
          if (partials.isPresent()) {
            context.metrics().usedSpeculations.inc();
            partials.get().forEach(this::onPartial);
          } else {
            job.addChunk(chunk);
          }
          flushOrClose();
        });
  }

  private void flushOrClose() {
    if (isClosed && speculations.isEmpty()) {
      job.close();
    } else {
      job.flush();
    }
  }

  private void endStep(Step step, int responsibleNodeId) {
    trace =
        endsWindow && !isRecovery
            ? context.endStep(trace, step, responsibleNodeId)
            : trace.append(step, responsibleNodeId, context.getTimeMillis());
  }

  private boolean isFileNeeded() {
    return !context.computeQueue().isClosed()
        && (isFinished
            ? spilledTargets.stream().anyMatch(new Assignment(context.getState())::isPending)
            : !isCancelled);
  }

  private Split planSplit(PendingStage stage) {
    int firstGroup = stage.getFirstGroup(part.incarnation());
    List<MergeTarget> targets =
        IntStream.range(0, stage.getKeyGroups().count())
            .mapToObj(index -> MergeTarget.create(stage, firstGroup + index))
            .toList();
    return new Split(stage.getDefinition().getStateId(), stage.getKeyGroups(), targets);
  }

  private Map<MergeTarget, Output> split(
      Combiner combiner, List<Split> splits, long expectedCount) {
    RecordCounts.check(part, combiner.getRecordCount(), expectedCount);
    Map<MergeTarget, Output> outputsByTarget = new LinkedHashMap<>();
    for (Split split : splits) {
      int stateId = split.stateId.encode();
      ByteBuffer[] rowsByGroup = combiner.split(stateId, split.keyGroups);
      for (int group = 0; group < rowsByGroup.length; group++) {
        outputsByTarget.put(
            split.targets.get(group),
            new Output(rowsByGroup[group], table.findSpilledRows(stateId, group)));
      }
    }
    return outputsByTarget;
  }

  private void send(Map<MergeTarget, Output> outputsByTarget) {
    endStep(Step.SPLIT, context.getNodeId());
    isFinished = true;
    List<Contribution> contributions = new ArrayList<>();
    outputsByTarget.forEach(
        (target, output) -> {
          ContributionId id = new ContributionId(target, part);
          contributions.add(
              new Contribution(id, slice.getCloseMillis(), trace, output.spilledRows, output.rows));
          output.spilledRows.ifPresent(_ -> spilledTargets.add(target));
        });
    table.close();
    dependencies.outbox.add(contributions);
  }

  /** Returns the windows and panes that still wait for this job. */
  private List<PendingInterval> listIntervals() {
    return slice.listIncompleteIntervals().stream()
        .filter(interval -> outputIds.contains(interval.outputId()))
        .toList();
  }

  /** Returns the stages of those intervals that read units. */
  private List<PendingStage> listStages() {
    return listIntervals().stream()
        .flatMap(interval -> interval.getStages().stream())
        .filter(stage -> stage.getDefinition().listInputs().contains(new StageInput.Units()))
        .toList();
  }

  /** Returns the end of the first window or pane that waits for this job. */
  private long getDeadlineMillis() {
    return listIntervals().stream()
        .mapToLong(PendingInterval::endMillis)
        .min()
        .orElse(slice.endMillis());
  }

  private int findIngestNodeId() {
    return context.getState().getMembership().getMembers().stream()
        .filter(member -> member.incarnation() == part.incarnation())
        .map(member -> member.nodeId())
        .findAny()
        .orElse(DelayTrace.UNKNOWN_NODE_ID);
  }
}
