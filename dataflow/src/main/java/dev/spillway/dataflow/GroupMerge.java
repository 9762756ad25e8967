package dev.spillway.dataflow;

import dev.spillway.dataflow.DelayTrace.Step;
import dev.spillway.dataflow.admission.TableSize;
import dev.spillway.engine.ResultChunk;
import dev.spillway.engine.ResultEncoder;
import dev.spillway.engine.StateSize;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.log.StageMetrics.Stage;
import dev.spillway.log.state.PendingWindow;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The owner's side of one {@link MergeTarget}. It merges contributions as they arrive and, once
 * they cover the closed window exactly, commits the result or passes on the top-k candidates.
 */
final class GroupMerge {
  /** Longer than a healthy window needs, so that a pull is sent only after a loss or a stall. */
  private static final long FIRST_PULL_MILLIS = 100;

  private static final int MAX_PULLED_SOURCES = 256;

  /** Encoding a row costs about ten times as much as ranking it. */
  private static final int MAX_INLINE_RESULT_BYTES = ComputeQueue.MAX_INLINE_TABLE_BYTES / 32;

  private final NodeContext context;
  private final Outbox outbox;
  private final ResultSender resultSender;
  private final MergeTarget target;
  private final PendingWindow window;
  private final TablePlan plan;
  private final Output output;
  private final int keyGroupCount;
  private final ComputeQueue.Sequence tableWork;
  private CoverLedger ledger = new CoverLedger();

  /** A long window has thousands of sources, so they are listed again only once these have come. */
  private final List<Source> awaitedSources = new ArrayList<>();

  private DelayTrace trace;
  private long closedAtMillis;
  private boolean isCovered;
  private boolean isClosed;
  private boolean isSuspended;

  /** The size of the largest table that was discarded. It counts until the merge is covered. */
  private TableSize discardedSize = TableSize.EMPTY;

  private Backoff pullBackoff;

  /** Used by {@link #tableWork} only. It exists from the first contribution until the result. */
  private @Nullable WindowMerger merger;

  /** Used by {@link #tableWork} only. It holds the table from the first chunk until the last. */
  private @Nullable ResultEncoder resultEncoder;

  private volatile TableSize tableSize = TableSize.EMPTY;

  GroupMerge(
      NodeContext context,
      Outbox outbox,
      ResultSender resultSender,
      MergeTarget target,
      PendingWindow window,
      int mergeIndex) {
    this.context = context;
    this.outbox = outbox;
    this.resultSender = resultSender;
    this.target = target;
    this.window = window;
    keyGroupCount = context.getAssignment().getKeyGroupCount();
    plan = window.getSlices().getFirst().plan();
    output = Output.get(plan, target.outputId());
    Scheduler thread = context.environment().compute().getMergeThread(output, mergeIndex);
    tableWork = context.computeQueue().createSequence(thread, () -> tableSize);
    pullBackoff = new Backoff(context.getMonotonicMillis(), FIRST_PULL_MILLIS);
    trace = DelayTrace.startAt(window.endMillis(), context.getNodeId());
  }

  /** Merges {@code contribution} unless it overlaps an earlier one. */
  void add(int senderId, Contribution contribution) {
    if (isSuspended) {
      return;
    }
    if (isCovered || !ledger.accept(contribution.id().source())) {
      context.metrics().duplicateContributions.inc();
      return;
    }
    context.metrics().acceptedContributions.inc();
    pullBackoff.recordProgress(context.getMonotonicMillis());
    tableWork.submitRows(
        contribution.rows(), isClosed && output.distribution() != Distribution.KEYED, this::merge);
    if (isClosed) {
      trace = context.endStep(contribution.trace(), Step.EXCHANGE, senderId);
      finishIfCovered();
      if (isCovered && !target.isRanking()) {
        context.recordStage(Stage.SLOWEST_NODE, contribution.trace().timeMillis() - getEndMillis());
      }
    }
  }

  /** Notes that the window has closed. Idempotent. */
  void close() {
    if (!isClosed) {
      isClosed = true;
      restartPullTimer();
      closedAtMillis = context.getTimeMillis();
      trace = trace.append(Step.CLOSING_ENTRY, context.getLeaderId(), closedAtMillis);
      finishIfCovered();
    }
  }

  /** Discards the table, unless it is complete, and ignores contributions until {@link #resume}. */
  void suspend() {
    if (!isSuspended && !isCovered) {
      isSuspended = true;
      context.metrics().suspendedMerges.inc();
      discardedSize = getTableSize();
      ledger = new CoverLedger();
      tableWork.execute(
          () -> {
            merger = null;
            tableSize = TableSize.EMPTY;
          });
    }
  }

  void resume() {
    if (isSuspended) {
      isSuspended = false;
      expirePullTimer();
    }
  }

  /** Makes a pull due at once, because no push is on its way. */
  void expirePullTimer() {
    pullBackoff = new Backoff(context.getMonotonicMillis() - FIRST_PULL_MILLIS, FIRST_PULL_MILLIS);
  }

  void restartPullTimer() {
    pullBackoff = new Backoff(context.getMonotonicMillis(), FIRST_PULL_MILLIS);
  }

  /**
   * Returns the sources to request now: none until a timeout has passed. An open window requests
   * only lanes, because some are not computed before an owner asks.
   */
  List<Source> pollOverdueSources() {
    if (isCovered || isSuspended || !pullBackoff.tryRetry(context.getMonotonicMillis())) {
      return List.of();
    }
    List<Source> missing = listMissingSources();
    missing.removeIf(source -> !isClosed && !source.isLane());
    return missing.subList(0, Math.min(missing.size(), MAX_PULLED_SOURCES));
  }

  List<Source> listMissingSources() {
    return target.isRanking()
        ? ledger.listMissingCandidates(keyGroupCount)
        : ledger.listMissingParts(window, target.group(), context.getAssignment());
  }

  boolean isCovered() {
    return isCovered;
  }

  MergeTarget getTarget() {
    return target;
  }

  Output getOutput() {
    return output;
  }

  long getEndMillis() {
    return window.endMillis();
  }

  DelayTrace getTrace() {
    return trace;
  }

  int getTableId() {
    return plan.table().id();
  }

  TableSize getTableSize() {
    TableSize size = tableSize;
    if (!isCovered && discardedSize.memoryBytes() > size.memoryBytes()) {
      size = discardedSize;
    }
    return isClosed ? size.toClosed() : size;
  }

  private void merge(ByteBuffer rows) {
    if (merger == null) {
      merger = new WindowMerger(plan, target.outputId());
    }
    if (target.isRanking()) {
      merger.addCandidates(rows);
    } else {
      merger.add(rows);
    }
    StateSize size = merger.computeSize(target.isRanking() ? 0 : keyGroupCount);
    tableSize = TableSize.forTable(size, merger.getKeyCount());
  }

  private void finishIfCovered() {
    while (!awaitedSources.isEmpty() && !ledger.isMissing(awaitedSources.getLast())) {
      awaitedSources.removeLast();
    }
    if (!awaitedSources.isEmpty() || awaitedSources.addAll(listMissingSources())) {
      return;
    }
    isCovered = true;
    context.recordStage(
        target.isRanking() ? Stage.CANDIDATES : Stage.EXCHANGE,
        context.getTimeMillis() - closedAtMillis);
    long expectedCount = window.getRecordCount(target.group());
    if (target.endsInResult()) {
      resultSender.send(
          new ResultSender.Result(
              target,
              tableWork,
              getMaxInlineFinishBytes(),
              chunkBytes -> encodeChunk(expectedCount, chunkBytes),
              this::endMergeStep));
    } else {
      int resultGroupCount = window.getResultGroupCount();
      tableWork.submit(
          getMaxInlineFinishBytes(),
          () -> selectCandidates(expectedCount, resultGroupCount),
          this::sendCandidates);
    }
  }

  private ResultChunk encodeChunk(long expectedCount, int chunkBytes) {
    if (resultEncoder == null) {
      resultEncoder = takeMerger(expectedCount).finish(target.windowStartMillis(), getEndMillis());
    }
    ResultChunk chunk = resultEncoder.encodeChunk(chunkBytes);
    if (chunk.isLast()) {
      resultEncoder = null;
      tableSize = TableSize.EMPTY;
    }
    return chunk;
  }

  private List<ByteBuffer> selectCandidates(long expectedCount, int resultGroupCount) {
    tableSize = TableSize.EMPTY;
    return takeMerger(expectedCount)
        .selectCandidates(target.windowStartMillis(), getEndMillis(), resultGroupCount);
  }

  private WindowMerger takeMerger(long expectedCount) {
    WindowMerger table = Objects.requireNonNull(merger, "a covered window has input");
    CoverLedger.checkRecordCount(target, table.getRecordCount(), expectedCount);
    merger = null;
    return table;
  }

  private void endMergeStep() {
    trace = context.endStep(trace, Step.MERGE, context.getNodeId());
  }

  /** String functions can cost any amount per group, so they never run on the main loop. */
  private int getMaxInlineFinishBytes() {
    boolean hasStringFunction =
        plan.views().stream()
            .filter(view -> view.id() == output.id())
            .flatMap(view -> view.listGroupExpressions().stream())
            .anyMatch(expression -> expression.containsMatch(GroupMerge::isStringFunction));
    if (hasStringFunction) {
      return 0;
    }
    return target.endsInResult() ? MAX_INLINE_RESULT_BYTES : ComputeQueue.MAX_INLINE_TABLE_BYTES;
  }

  private static boolean isStringFunction(Expression expression) {
    return expression.arguments().stream()
        .anyMatch(argument -> argument.type().kind() == TypeKind.STRING);
  }

  private void sendCandidates(List<ByteBuffer> candidatesByResultGroup) {
    endMergeStep();
    List<Contribution> contributions = new ArrayList<>();
    for (ByteBuffer candidates : candidatesByResultGroup) {
      MergeTarget ranking = target.withGroup(MergeTarget.Kind.RANKING, contributions.size());
      ContributionId id = new ContributionId(ranking, new Source.Candidates(target.group()));
      contributions.add(new Contribution(id, window.endMillis(), trace, candidates));
    }
    outbox.add(contributions);
  }
}
