package dev.spillway.dataflow;

import dev.spillway.dataflow.DelayTrace.Step;
import dev.spillway.dataflow.Source.UnitPart;
import dev.spillway.dataflow.admission.JobReservation;
import dev.spillway.dataflow.admission.TableSize;
import dev.spillway.dataflow.routing.Job;
import dev.spillway.dataflow.routing.JobListener;
import dev.spillway.engine.Combiner;
import dev.spillway.engine.Partials;
import dev.spillway.engine.StateSize;
import dev.spillway.log.state.CoverUnit;
import dev.spillway.log.state.InputChunk;
import dev.spillway.log.state.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes one cover unit or lane: feeds the router, combines its partials, splits the table. */
final class UnitJob implements JobListener {
  private static final int FLUSHES_PER_KEY_LIMIT = 4;
  private static final int FLUSHES_PER_MEMORY_LIMIT = 16;

  private final NodeContext context;
  private final Outbox outbox;
  private final Slice slice;
  private final CoverUnit unit;
  private final UnitPart part;
  private final int keyGroupCount;
  private final Job job;
  private final ComputeQueue.Sequence tableWork;

  /** Whether a window ends with the slice. Only such jobs are recorded in the stage metrics. */
  private final boolean endsWindow;

  /** Whether the job began after its slice had closed, which only a failure causes. */
  private final boolean isRecovery;

  /**
   * Keys are counted only once their records are aggregated, and a record adds at most one key per
   * view. So that the key limit takes effect within the slice, no more records wait for a task.
   */
  private final long flushRecordCount;

  /** Input that waits for a full task must not hold so much of the memory limit that it refuses. */
  private final long flushReservedBytes;

  private final JobReservation reservation = new JobReservation();

  /** They compute chunks of this unit. {@link #job} stays open to take over if one fails. */
  private final List<SpeculativeJob> speculations = new ArrayList<>();

  private boolean hasPartials;
  private boolean hasDeadLetters;
  private long unflushedRecordCount;
  private long unflushedReservedBytes;
  private DelayTrace trace;
  private int nextChunkIndex;
  private boolean isClosed;
  private boolean isFinished;

  /** Used by {@link #tableWork} only. It exists from the first partial until the split. */
  private @Nullable Combiner combiner;

  private volatile TableSize tableSize = TableSize.EMPTY;

  UnitJob(
      NodeContext context,
      Outbox outbox,
      Slice slice,
      CoverUnit unit,
      UnitPart part,
      DataflowConfig config) {
    this.context = context;
    this.outbox = outbox;
    this.slice = slice;
    this.unit = unit;
    this.part = part;
    keyGroupCount = context.getAssignment().getKeyGroupCount();
    flushRecordCount =
        config.maxKeysPerWindow()
            / FLUSHES_PER_KEY_LIMIT
            / Math.max(1, slice.plan().views().size());
    flushReservedBytes = config.maxMemoryBytes() / FLUSHES_PER_MEMORY_LIMIT;
    tableWork =
        context
            .computeQueue()
            .createSequence(context.environment().compute().combine(), () -> tableSize);
    long deadlineMillis = getDeadlineMillis();
    endsWindow = deadlineMillis == slice.endMillis();
    trace = DelayTrace.startAt(deadlineMillis, context.getNodeId());
    isRecovery = slice.isClosed();
    if (isRecovery) {
      endStep(Step.FAILOVER, findIngestNodeId());
    }
    job = context.environment().jobRunner().openJob(slice.plan(), deadlineMillis, this);
  }

  /** Passes the unit's new chunks to the router. */
  void addNewChunks() {
    List<InputChunk> chunks = unit.getChunks();
    while (nextChunkIndex < chunks.size()) {
      InputChunk chunk = chunks.get(nextChunkIndex++);
      if (part.isWhole() || chunk.getLane() == part.lane()) {
        StateSize reserved = context.reservations().take(chunk.chunkId(), slice.tableId());
        reservation.addChunk(chunk.recordCount(), reserved);
        unflushedRecordCount += chunk.recordCount();
        unflushedReservedBytes += reserved.totalBytes();
        addChunk(chunk);
      }
    }
    if (unflushedRecordCount > flushRecordCount || unflushedReservedBytes > flushReservedBytes) {
      unflushedRecordCount = 0;
      unflushedReservedBytes = 0;
      job.flush();
    }
  }

  /** Closes the job once its slice has closed. */
  void closeIfComplete() {
    if (!isClosed && slice.isClosed()) {
      addNewChunks();
      isClosed = true;
      if (!isRecovery) {
        endStep(Step.CLOSING_ENTRY, context.getLeaderId());
      }
      flushOrClose();
    }
  }

  void cancel() {
    speculations.forEach(SpeculativeJob::cancel);
    job.cancel();
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isFinished() {
    return isFinished;
  }

  boolean isWhole() {
    return part.isWhole();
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

  /** Counts the table twice, because the split encodes a copy of it. */
  TableSize getTableSize() {
    TableSize table = isClosed ? tableSize.toClosed() : tableSize;
    return table.combine(TableSize.forBuffers(table.memoryBytes())).combine(reservation.getSize());
  }

  @Override
  public void onPartial(ByteBuffer partial) {
    hasPartials = true;
    hasDeadLetters |= Partials.hasDeadLetters(partial);
    reservation.releaseRecords(Partials.readRecordCount(partial));
    tableWork.submitRows(partial, isClosed && endsWindow, this::combine);
  }

  @Override
  public boolean canAcceptPartials() {
    return context.computeQueue().canStartTasks();
  }

  @Override
  public void onCovered() {
    endStep(Step.LAST_TASKS, context.getNodeId());
    Assignment assignment = context.getAssignment();
    List<Output> outputs = assignment.listPendingOutputs(slice);

    long recordCount = Assignment.getRecordCount(unit, part);
    context.metrics().recomputedRecords.inc(part.isWhole() ? 0 : recordCount);
    tableWork.submit(
        endsWindow ? ComputeQueue.MAX_INLINE_TABLE_BYTES : 0,
        () -> split(outputs, recordCount),
        rows -> send(outputs, rows));
  }

  private void addChunk(InputChunk chunk) {
    SpeculativeJob speculation = context.speculator().take(slice.plan(), chunk);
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
        endsWindow
            ? context.endStep(trace, step, responsibleNodeId)
            : trace.append(step, responsibleNodeId, context.getTimeMillis());
  }

  private void combine(ByteBuffer partial) {
    if (combiner == null) {
      combiner = new Combiner(slice.plan());
    }
    combiner.add(partial);
    tableSize = TableSize.forTable(combiner.computeSize(keyGroupCount), combiner.getKeyCount());
  }

  /** Returns the rows of each key group of each output. */
  private List<ByteBuffer[]> split(List<Output> outputs, long expectedCount) {
    Combiner table = Objects.requireNonNull(combiner, "a covered job has at least one partial");
    CoverLedger.checkRecordCount(part, table.getRecordCount(), expectedCount);
    List<ByteBuffer[]> rowsByOutput = new ArrayList<>();
    for (Output output : outputs) {
      rowsByOutput.add(table.split(output.id(), output.getKeyGroupCount(keyGroupCount)));
    }
    combiner = null;
    tableSize = TableSize.EMPTY;
    return rowsByOutput;
  }

  private void send(List<Output> outputs, List<ByteBuffer[]> rowsByOutput) {
    endStep(Step.SPLIT, context.getNodeId());
    List<Contribution> contributions = new ArrayList<>();
    for (int index = 0; index < outputs.size(); index++) {
      Output output = outputs.get(index);
      long windowStartMillis = output.getWindowStartMillis(slice.startMillis());
      ByteBuffer[] rowsByGroup = rowsByOutput.get(index);
      int firstGroup = output.isDeadLetters() ? findDeadLetterGroup(output, windowStartMillis) : 0;
      for (int group = 0; group < rowsByGroup.length; group++) {
        MergeTarget target = output.getTarget(windowStartMillis, firstGroup + group);
        contributions.add(
            new Contribution(
                new ContributionId(target, part), slice.endMillis(), trace, rowsByGroup[group]));
      }
    }
    isFinished = true;
    if (part.isWhole()) {
      outbox.add(contributions);
      outbox.sendBackups(contributions);
    } else {
      outbox.addLane(slice, part, contributions);
    }
  }

  /** Any group will do for a published window, whose contributions the outbox drops. */
  private int findDeadLetterGroup(Output output, long windowStartMillis) {
    return context
        .getState()
        .getWindows()
        .findPendingWindow(output.id(), windowStartMillis)
        .map(window -> window.assignDeadLetterGroups().get(part.incarnation()))
        .orElse(0);
  }

  /**
   * Returns the end of the first window that waits for this job. After a failure, old slices that
   * only a long window still needs must not run ahead of the current short windows.
   */
  private long getDeadlineMillis() {
    return context.getAssignment().listPendingOutputs(slice).stream()
        .mapToLong(out -> out.getWindowStartMillis(slice.startMillis()) + out.windowMillis())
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
