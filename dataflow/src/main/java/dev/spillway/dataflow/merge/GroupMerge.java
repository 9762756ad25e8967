package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.BlockId;
import dev.spillway.dataflow.exchange.Contribution;
import dev.spillway.dataflow.exchange.ContributionId;
import dev.spillway.dataflow.exchange.Exchange;
import dev.spillway.dataflow.exchange.MergeTarget;
import dev.spillway.dataflow.exchange.Outbox;
import dev.spillway.dataflow.exchange.Source;
import dev.spillway.dataflow.memory.MemoryUsage;
import dev.spillway.dataflow.running.LocalPane;
import dev.spillway.dataflow.running.StateRegistry;
import dev.spillway.dataflow.runtime.DelayTrace;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.stage.Stage;
import dev.spillway.engine.stage.StageInput;
import dev.spillway.log.StageMetrics;
import dev.spillway.log.state.window.Pane;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingStage;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.StepWindow;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One node's merge of one {@link MergeTarget}. It takes contributions and panes as they arrive and,
 * once they cover the closed interval exactly, commits the result or forwards its output to the
 * next stage.
 *
 * <p>The invariant is that each source of the interval is in the table exactly once when the merge
 * reaches {@link Phase#FINISHED}. The sequencer's state says which sources exist, so a lost message
 * delays the result, and a repeated one is ignored.
 *
 * <p>For example, a window has units of three nodes, and two contributions have arrived when it
 * closes. The merge requests the third once it is overdue, finishes when it arrives, and ignores a
 * later copy of it.
 */
final class GroupMerge {
  /**
   * An optional empty result is needed only if a UDF failed in just one copy of a unit. It is
   * committed if the interval still waits this long after its rows.
   */
  private static final long EMPTY_RESULT_DELAY_MILLIS = 100;

  private final Dependencies dependencies;
  private final NodeContext context;
  private final MergeTarget target;
  private final PendingStage stage;
  private final PendingInterval interval;
  private final MergeTable table;

  /** Whether another node owns the target. */
  private final boolean isHedge;

  private Input input;
  private DelayTrace trace;
  private long closedAtMillis;
  private long emptyResultMillis = Long.MAX_VALUE;
  private boolean isClosed;
  private Phase phase = Phase.COLLECTING;

  /**
   * The pinned memory of the largest table that was discarded. It counts until the merge is
   * finished.
   */
  private long discardedBytes;

  private enum Phase {
    /** The table takes contributions, whether or not the interval is closed. */
    COLLECTING,

    /** The table is discarded to free memory. {@link #resume} requests its input again. */
    SUSPENDED,

    /** The table covers the interval, and is being committed or forwarded. This is final. */
    FINISHED
  }

  record Dependencies(
      NodeContext context,
      Outbox outbox,
      Exchange exchange,
      ResultSender resultSender,
      MergeHistory history,
      StateRegistry states,
      StepExcerptCache stepExcerpts) {}

  /** What the table holds and lacks. It is replaced when the table is discarded. */
  private final class Input implements PaneReader.Listener {
    final SourceTracker sources = new SourceTracker();
    final SourceRequests requests =
        new SourceRequests(context, dependencies.outbox, dependencies.history, target, stage);
    final List<MergeInput> parts =
        stage.getDefinition().listInputs().stream().map(this::openInput).toList();
    final BlockReader blocks = new BlockReader(context, dependencies.exchange, table);
    boolean hasDeadLetters;

    private MergeInput openInput(StageInput definition) {
      return switch (definition) {
        case StageInput.Units() -> new UnitInput(stage, target.group());
        case StageInput.Panes() -> new PaneReader(context, interval, target.group(), table, this);
        case StageInput.State() ->
            new StateInput(
                context,
                (StepWindow) interval,
                dependencies.states.getOrCreateReplica((StepWindow) interval, target.group()),
                table,
                paneTrace -> {
                  trace = paneTrace.orElse(trace);
                  finishIfCovered();
                });
        case StageInput.Collected() ->
            new CollectedInput(
                context,
                dependencies.stepExcerpts,
                stage,
                target.group(),
                table,
                GroupMerge.this::finishIfCovered);
        case StageInput.Segments() ->
            throw new IllegalArgumentException("only a Compactor merges " + target);
        case StageInput.Upstream(int index) ->
            new UpstreamInput(context, interval.getStages().get(index));
      };
    }

    @Override
    public void onPaneCounts(long recordCount, long deadLetterCount) {
      table.addCounts(recordCount, deadLetterCount);
    }

    @Override
    public void onPaneChunk(ByteBuffer chunk) {
      table.addPane(chunk);
      finishIfCovered();
    }
  }

  GroupMerge(
      Dependencies dependencies,
      MergeTarget target,
      PendingStage stage,
      Scheduler thread,
      boolean isHedge) {
    this.dependencies = dependencies;
    this.target = target;
    this.stage = stage;
    interval = stage.getInterval();
    this.isHedge = isHedge;
    context = dependencies.context;
    table = new MergeTable(context, thread, target, stage);
    trace = DelayTrace.startAt(interval.getCloseMillis());
    input = new Input();
  }

  /**
   * Takes note of the slices and panes that have become final.
   *
   * @param isPushExpected whether the senders of the new sources will push them unasked
   */
  void applyState(boolean isPushExpected) {
    if (phase != Phase.COLLECTING) {
      return;
    }
    if (!isClosed && interval.isClosed(context.getState().getTimeMillis())) {
      isClosed = true;
      closedAtMillis = context.getTimeMillis();
      trace =
          DelayTrace.startAt(interval.getCloseMillis())
              .append(DelayTrace.Step.CLOSING_ENTRY, context.getLeaderId(), closedAtMillis);
    }
    for (MergeInput part : input.parts) {
      part.poll(
          (source, sliceEndMillis, shardCount) -> {
            input.sources.expect(source, sliceEndMillis, shardCount);
            input.requests.add(source, isPushExpected && !isHedge);
          });
    }
    pollBlocks();
  }

  /** Takes an answer to a request of its {@link BlockReader}. */
  void addBlock(BlockId id, ByteBuffer rows) {
    if (!input.blocks.isFinished()) {
      input.blocks.receiveBlock(id, rows);
      pollBlocks();
    }
  }

  /** The table has a part of a contribution whose other blocks are lost, so it starts again. */
  private void pollBlocks() {
    input.blocks.poll();
    if (input.blocks.hasFailed()) {
      discardInput();
      applyState(false);
    } else {
      finishIfCovered();
    }
  }

  /** Merges {@code contribution} unless it overlaps an earlier one. */
  void add(int senderId, Contribution contribution) {
    Source source = contribution.id().source();
    boolean isWholeUnit = source instanceof Source.UnitPart part && part.isWhole();
    // After a disagreement, all merges take each shard from the same node, and nothing else.
    if (!input.sources.isMissing(source) || (isWholeUnit && target.generation() > 0)) {
      context.metrics().duplicateContributions.inc();
      return;
    }
    if (table.isBlocked()) {
      // It is requested again.
      return;
    }
    context.metrics().acceptedContributions.inc();
    boolean canWholeUnitArrive =
        source instanceof Source.UnitPart part
            && context.getMembership().findByIncarnation(part.incarnation()).isPresent();
    boolean isUrgent =
        isClosed
            && interval instanceof PendingWindow
            && (stage.getDefinition().getCost() != Stage.Cost.ALL_GROUPS
                || stage.getKeyGroups().count() == 1);
    for (Contribution accepted : input.sources.accept(contribution, canWholeUnitArrive)) {
      input.hasDeadLetters |= WindowMerger.hasDeadLetters(accepted.rows());
      table.add(accepted.rows(), isUrgent);
      input.blocks.addContribution(accepted);
    }
    if (isClosed) {
      trace = context.endStep(contribution.trace(), DelayTrace.Step.EXCHANGE, senderId);
      if (input.sources.getGaps().isEmpty() && isOnCriticalPath()) {
        recordLastContribution(contribution, isWholeUnit);
      }
      finishIfCovered();
    }
  }

  private void recordLastContribution(Contribution contribution, boolean isWholeUnit) {
    boolean isForwarded = contribution.id().source() instanceof Source.StageOutput;
    context.recordStage(
        isForwarded ? StageMetrics.Stage.CANDIDATES : StageMetrics.Stage.EXCHANGE,
        context.getTimeMillis() - closedAtMillis);
    if (!isForwarded) {
      context.recordStage(
          StageMetrics.Stage.SLOWEST_NODE,
          contribution.trace().timeMillis() - interval.getCloseMillis());
    }
    if (isWholeUnit) {
      long waitMillis = input.requests.getWaitMillis(contribution.id().source());
      dependencies.history.recordWait(target.outputId(), waitMillis);
    }
  }

  SourceRequests getRequests() {
    return input.requests;
  }

  /** Returns whether {@link #poll} may have something to do before the next entry. */
  boolean isWaiting() {
    return phase == Phase.COLLECTING
        && (isClosed
            || !input.sources.getGaps().isEmpty()
            || !input.blocks.isFinished()
            || input.parts.stream().anyMatch(MergeInput::isBlocked));
  }

  /** Requests the sources that are overdue. */
  void poll(SourceRequests.Sender sender) {
    applyState(true);
    input.requests.poll(input.sources.getGaps(), sender);
  }

  /**
   * Discards the table, unless it is complete or on the disk, and ignores contributions until
   * {@link #resume}. The merge of a step is empty until it is complete, and so goes on.
   */
  void suspend() {
    if (phase == Phase.COLLECTING && !table.isSpilled() && !readsState(stage)) {
      phase = Phase.SUSPENDED;
      context.metrics().suspendedMerges.inc();
      discardedBytes = getPinnedBytes();
      discardInput();
    }
  }

  private void discardInput() {
    releaseInput();
    input = new Input();
    table.clear();
  }

  void resume() {
    if (phase == Phase.SUSPENDED) {
      phase = Phase.COLLECTING;
      applyState(false);
    }
  }

  /** Ends the merge, whose result no longer comes from this node. */
  void close() {
    releaseInput();
    table.close();
  }

  private void releaseInput() {
    input.parts.forEach(MergeInput::release);
  }

  /** Returns whether the merges of {@code stage} get their groups from running state. */
  static boolean readsState(PendingStage stage) {
    return stage.getDefinition().listInputs().contains(new StageInput.State());
  }

  boolean isFinished() {
    return phase == Phase.FINISHED;
  }

  boolean isHedge() {
    return isHedge;
  }

  /** Returns whether subscribers of a view usually wait for this merge. */
  boolean isOnCriticalPath() {
    return stage.getDefinition().isOnCriticalPath() && !isHedge;
  }

  int getTableId() {
    return interval.getWindow().tableId();
  }

  MergeTarget getTarget() {
    return target;
  }

  PendingStage getStage() {
    return stage;
  }

  PendingInterval getInterval() {
    return interval;
  }

  DelayTrace getTrace() {
    return trace;
  }

  /** Returns the memory that this merge needs, and that the pool cannot reclaim. */
  long getPinnedBytes() {
    long byteCount = table.getPinnedBytes() + input.sources.getStagedBytes();
    return isFinished() ? byteCount : Math.max(byteCount, discardedBytes);
  }

  /** Adds the keys and the waiting rows. The table's memory is in the pool. */
  void addMemoryUsage(MemoryUsage usage) {
    long rowBytes = table.getIsolatedRowBytes() + input.sources.getStagedBytes();
    usage.addMemory(getTableId(), rowBytes, rowBytes, false);
    // Refusing input cannot stop a closed window from growing, and would keep a step of event time
    // open.
    boolean isLimited = !isClosed && interval.getCloseMillis() != Long.MAX_VALUE;
    usage.addKeyCount(getTableId(), isLimited ? table.getKeyCount() : 0);
  }

  /** Returns whether the merge must run again, because its forwarded output is lost. */
  boolean hasLostOutput() {
    return table.hasLostOutput();
  }

  private void finishIfCovered() {
    if (isFinished()
        || !isClosed
        || !input.sources.getGaps().isEmpty()
        || !input.blocks.isFinished()
        || !input.parts.stream().allMatch(MergeInput::isFinished)
        || !isResultNeeded()) {
      return;
    }
    phase = Phase.FINISHED;
    switch (stage.getDefinition()) {
      case Stage.Committing committing -> {
        int partitionCount =
            context
                .getState()
                .getWindows()
                .getPartitionCounts()
                .getOrDefault(interval.outputId().definitionId(), 1);
        if (interval instanceof Pane pane
            && pane.isClosing()
            && stage.findPlacement().isPresent()) {
          table.setSuccessor(
              merged ->
                  dependencies.states.addLocalPane(
                      new LocalPane(pane, target.generation(), merged, trace), target.group()));
        }
        table.finish(committing, partitionCount, dependencies.resultSender, this::endMergeStep);
      }
      case Stage.Forwarding forwarding -> table.forward(forwarding, this::sendOutputs);
    }
  }

  private boolean isResultNeeded() {
    if (!(stage.getDefinition() instanceof Stage.Committing committing
            && committing.isEmptyResultOptional())
        || input.hasDeadLetters) {
      return true;
    }
    long nowMillis = context.getMonotonicMillis();
    if (interval.hasAllRows()) {
      emptyResultMillis = Math.min(emptyResultMillis, nowMillis + EMPTY_RESULT_DELAY_MILLIS);
    }
    return nowMillis >= emptyResultMillis;
  }

  private void endMergeStep() {
    releaseInput();
    trace =
        isOnCriticalPath()
            ? context.endStep(trace, DelayTrace.Step.MERGE, context.getNodeId())
            : trace.append(DelayTrace.Step.MERGE, context.getNodeId(), context.getTimeMillis());
  }

  private void sendOutputs(List<MergeTable.Output> outputsByConsumerGroup) {
    endMergeStep();
    List<Contribution> contributions = new ArrayList<>();
    for (MergeTable.Output output : outputsByConsumerGroup) {
      MergeTarget consumer = target.withStage(stage.getConsumer().getIndex(), contributions.size());
      ContributionId id =
          new ContributionId(consumer, new Source.StageOutput(target.stageIndex(), target.group()));
      contributions.add(
          new Contribution(
              id, interval.getCloseMillis(), trace, output.spilledRows(), output.rows()));
    }
    dependencies.outbox.add(contributions);
  }
}
