package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.admission.TableSize;
import dev.spillway.dataflow.exchange.BlockId;
import dev.spillway.dataflow.exchange.Contribution;
import dev.spillway.dataflow.exchange.ContributionId;
import dev.spillway.dataflow.exchange.Exchange;
import dev.spillway.dataflow.exchange.MergeTarget;
import dev.spillway.dataflow.exchange.Outbox;
import dev.spillway.dataflow.exchange.Source;
import dev.spillway.dataflow.runtime.DelayTrace;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.WindowMerger;
import dev.spillway.log.StageMetrics;
import dev.spillway.log.state.CoverUnit;
import dev.spillway.log.state.PendingWindow;
import dev.spillway.log.state.Slice;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One node's merge of one {@link MergeTarget}. It takes contributions and panes as they arrive and,
 * once they cover the closed window exactly, commits the result or passes on the top-k candidates.
 */
final class GroupMerge {
  /**
   * A view's window needs no empty groups of dead letters, unless a UDF failed in only one copy of
   * a unit. They are committed if the window still waits this long after its rows.
   */
  private static final long EMPTY_DEAD_LETTER_DELAY_MILLIS = 100;

  private final Dependencies dependencies;
  private final NodeContext context;
  private final MergeTarget target;
  private final PendingWindow window;
  private final MergeTable table;

  /** Whether another node owns the target. */
  private final boolean isHedge;

  private Input input;
  private DelayTrace trace;
  private long closedAtMillis;
  private long emptyResultMillis = Long.MAX_VALUE;
  private boolean isClosed;
  private boolean isFinished;
  private boolean isSuspended;

  /** The size of the largest table that was discarded. It counts until the merge is finished. */
  private TableSize discardedSize = TableSize.EMPTY;

  record Dependencies(
      NodeContext context,
      Outbox outbox,
      Exchange exchange,
      ResultSender resultSender,
      MergeHistory history) {}

  /** What the table holds and lacks. It is replaced when the table is discarded. */
  private final class Input implements PaneReader.Listener {
    final CoverLedger ledger = new CoverLedger();
    final SourceRequests requests =
        new SourceRequests(context, dependencies.outbox, dependencies.history, target, window);
    final @Nullable PaneReader panes =
        target.isRanking() || target.kind() == MergeTarget.Kind.DEAD_LETTERS
            ? null
            : new PaneReader(context, window, target.group(), this);
    final BlockReader blocks = new BlockReader(context, dependencies.exchange, table);
    int sliceCount;
    boolean expectsCandidates;
    boolean hasDeadLetters;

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
      PendingWindow window,
      Scheduler thread,
      boolean isHedge) {
    this.dependencies = dependencies;
    this.target = target;
    this.window = window;
    this.isHedge = isHedge;
    context = dependencies.context;
    table = new MergeTable(context, thread, target, window);
    trace = DelayTrace.startAt(window.endMillis());
    input = new Input();
  }

  /**
   * Takes note of the slices and panes that have become final.
   *
   * @param isPushExpected whether the senders of the new sources will push them unasked
   */
  void applyState(boolean isPushExpected) {
    if (isFinished || isSuspended) {
      return;
    }
    if (!isClosed && window.endMillis() <= context.getState().getTimeMillis()) {
      isClosed = true;
      closedAtMillis = context.getTimeMillis();
      trace = trace.append(DelayTrace.Step.CLOSING_ENTRY, context.getLeaderId(), closedAtMillis);
    }
    if (target.isRanking()) {
      expectCandidates(isPushExpected && !isHedge);
    } else {
      expectUnits(isPushExpected && !isHedge);
    }
    if (input.panes != null) {
      input.panes.poll();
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

  void retrySpill() {
    table.retrySpill();
  }

  private void expectCandidates(boolean isPushExpected) {
    if (isClosed && !input.expectsCandidates) {
      input.expectsCandidates = true;
      for (int keyGroup = 0; keyGroup < window.getKeyGroupCount(); keyGroup++) {
        expect(new Source.Candidates(keyGroup), window.endMillis(), 0, isPushExpected);
      }
    }
  }

  private void expectUnits(boolean isPushExpected) {
    List<Slice> slices = window.getSlices();
    while (input.sliceCount < slices.size() && slices.get(input.sliceCount).isClosed()) {
      Slice slice = slices.get(input.sliceCount++);
      Predicate<CoverUnit> isExpected =
          target.endsInResult() ? window.getUnitFilter(target.group()) : _ -> true;
      for (CoverUnit unit : slice.getUnits().stream().filter(isExpected).toList()) {
        Source source = Source.UnitPart.forWholeUnit(slice, unit);
        expect(source, slice.endMillis(), Source.UnitPart.getShardCount(unit), isPushExpected);
      }
    }
  }

  private void expect(Source source, long sliceEndMillis, int shardCount, boolean isPushExpected) {
    input.ledger.expect(source, sliceEndMillis, shardCount);
    input.requests.add(source, isPushExpected);
  }

  /** Merges {@code contribution} unless it overlaps an earlier one. */
  void add(int senderId, Contribution contribution) {
    Source source = contribution.id().source();
    boolean isWholeUnit = source instanceof Source.UnitPart part && part.isWhole();
    // After a disagreement, all merges take each shard from the same node, and nothing else.
    if (!input.ledger.isMissing(source) || (isWholeUnit && target.generation() > 0)) {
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
            && !window.isPane()
            && (target.kind() != MergeTarget.Kind.DIRECT || window.getKeyGroupCount() == 1);
    for (Contribution accepted : input.ledger.accept(contribution, canWholeUnitArrive)) {
      input.hasDeadLetters |= WindowMerger.hasDeadLetters(accepted.rows());
      table.add(accepted.rows(), isUrgent);
      input.blocks.addContribution(accepted);
    }
    if (isClosed) {
      trace = context.endStep(contribution.trace(), DelayTrace.Step.EXCHANGE, senderId);
      if (input.ledger.getGaps().isEmpty() && isOnCriticalPath()) {
        recordLastContribution(contribution, isWholeUnit);
      }
      finishIfCovered();
    }
  }

  private void recordLastContribution(Contribution contribution, boolean isWholeUnit) {
    context.recordStage(
        target.isRanking() ? StageMetrics.Stage.CANDIDATES : StageMetrics.Stage.EXCHANGE,
        context.getTimeMillis() - closedAtMillis);
    if (!target.isRanking()) {
      context.recordStage(
          StageMetrics.Stage.SLOWEST_NODE, contribution.trace().timeMillis() - window.endMillis());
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
    return !isFinished
        && !isSuspended
        && (isClosed
            || !input.ledger.getGaps().isEmpty()
            || !input.blocks.isFinished()
            || (input.panes != null && input.panes.isBlocked()));
  }

  /** Requests the sources that are overdue. */
  void poll(SourceRequests.Sender sender) {
    applyState(true);
    input.requests.poll(input.ledger.getGaps(), sender);
  }

  /** Discards the table, unless it is complete, and ignores contributions until {@link #resume}. */
  void suspend() {
    if (!isSuspended && !isFinished) {
      isSuspended = true;
      context.metrics().suspendedMerges.inc();
      discardedSize = getTableSize();
      discardInput();
    }
  }

  private void discardInput() {
    cancel();
    input = new Input();
    table.clear();
  }

  void resume() {
    if (isSuspended) {
      isSuspended = false;
      applyState(false);
    }
  }

  /** Ends the merge, whose result no longer comes from this node. */
  void close() {
    cancel();
    table.close();
  }

  private void cancel() {
    if (input.panes != null) {
      input.panes.cancel();
    }
  }

  boolean isFinished() {
    return isFinished;
  }

  boolean isHedge() {
    return isHedge;
  }

  /** Returns whether subscribers of a view usually wait for this merge. */
  boolean isOnCriticalPath() {
    return !window.isPane() && target.kind() != MergeTarget.Kind.DEAD_LETTERS && !isHedge;
  }

  MergeTarget getTarget() {
    return target;
  }

  PendingWindow getWindow() {
    return window;
  }

  DelayTrace getTrace() {
    return trace;
  }

  TableSize getTableSize() {
    TableSize size = table.getSize().combine(TableSize.forBuffers(input.ledger.getStagedBytes()));
    if (!isFinished && discardedSize.memoryBytes() > size.memoryBytes()) {
      size = discardedSize;
    }
    return isClosed ? size.toClosed() : size;
  }

  private void finishIfCovered() {
    if (isFinished
        || !isClosed
        || !input.ledger.getGaps().isEmpty()
        || !input.blocks.isFinished()
        || (input.panes != null && !input.panes.isFinished())
        || !isResultNeeded()) {
      return;
    }
    isFinished = true;
    if (target.endsInResult()) {
      int partitionCount =
          context.getState().getWindows().getPartitionCounts().getOrDefault(window.outputId(), 1);
      dependencies.resultSender.send(table.finish(partitionCount, this::endMergeStep));
    } else {
      table.selectCandidates(this::sendCandidates);
    }
  }

  private boolean isResultNeeded() {
    if (target.kind() != MergeTarget.Kind.DEAD_LETTERS
        || window.view().isEmpty()
        || input.hasDeadLetters) {
      return true;
    }
    long nowMillis = context.getMonotonicMillis();
    if (window.hasAllRows()) {
      emptyResultMillis = Math.min(emptyResultMillis, nowMillis + EMPTY_DEAD_LETTER_DELAY_MILLIS);
    }
    return nowMillis >= emptyResultMillis;
  }

  private void endMergeStep() {
    trace =
        isOnCriticalPath()
            ? context.endStep(trace, DelayTrace.Step.MERGE, context.getNodeId())
            : trace.append(DelayTrace.Step.MERGE, context.getNodeId(), context.getTimeMillis());
  }

  private void sendCandidates(List<ByteBuffer> candidatesByResultGroup) {
    endMergeStep();
    List<Contribution> contributions = new ArrayList<>();
    for (ByteBuffer candidates : candidatesByResultGroup) {
      MergeTarget ranking = target.withGroup(MergeTarget.Kind.RANKING, contributions.size());
      ContributionId id = new ContributionId(ranking, new Source.Candidates(target.group()));
      contributions.add(new Contribution(id, window.endMillis(), trace, candidates));
    }
    dependencies.outbox.add(contributions);
  }
}
