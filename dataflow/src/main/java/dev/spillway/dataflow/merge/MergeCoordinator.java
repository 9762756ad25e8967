package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.Assignment;
import dev.spillway.dataflow.exchange.BlockId;
import dev.spillway.dataflow.exchange.Contribution;
import dev.spillway.dataflow.exchange.ContributionId;
import dev.spillway.dataflow.exchange.Exchange;
import dev.spillway.dataflow.exchange.MergeTarget;
import dev.spillway.dataflow.exchange.Outbox;
import dev.spillway.dataflow.exchange.Source;
import dev.spillway.dataflow.exchange.TargetMap;
import dev.spillway.dataflow.memory.MemoryUsage;
import dev.spillway.dataflow.running.StateRegistry;
import dev.spillway.dataflow.runtime.ComputeThreads;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.stage.Stage;
import dev.spillway.log.state.ReaderBackpressure;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingStage;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.StepWindow;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Runs a {@link GroupMerge} for each target that this node owns, or repeats for a late owner. */
public final class MergeCoordinator {
  private static final long POLL_INTERVAL_NANOS = 5_000_000;

  /**
   * A merge asks for sources only if its window ends at most this long after its output's oldest.
   * So a backlog is committed in order, a further fault discards little of it, and the shards in
   * memory cover a bounded input.
   */
  private static final long REQUEST_HORIZON_MILLIS = 1000;

  /** The same on every node, with each merge after those it waits for, so the first always runs. */
  private static final Comparator<GroupMerge> COMPLETION_ORDER =
      Comparator.comparing((GroupMerge merge) -> !merge.isFinished())
          .thenComparingLong(merge -> merge.getInterval().getCloseMillis())
          .thenComparingLong(merge -> merge.getInterval().endMillis())
          .thenComparingInt(merge -> merge.getTarget().stageIndex())
          .thenComparingInt(merge -> merge.getTarget().outputId().encode())
          .thenComparingInt(merge -> merge.getTarget().group());

  private final NodeContext context;
  private final Exchange exchange;
  private final GroupMerge.Dependencies dependencies;
  private final MergeHistory history = new MergeHistory();
  private final OwnerMonitor owners;
  private final LateWindowLog lateWindows;
  private final TargetMap<GroupMerge> merges = new TargetMap<>(GroupMerge::close);

  /**
   * With this many merges, a further interval gets its own only within {@link
   * #REQUEST_HORIZON_MILLIS}. Its contributions wait at their senders until then, so the main
   * loop's work does not grow with a backlog.
   */
  private final int maxEagerMergeCount;

  /** The windows and panes that lack results, and the state for which their merges were opened. */
  private Map<PendingInterval, Progress> progressByInterval = Map.of();

  /** Those of {@link #progressByInterval} whose sources are requested now. */
  private Set<PendingInterval> currentIntervals = Set.of();

  /** The other intervals that lack results, which {@link #maxEagerMergeCount} keeps unopened. */
  private Set<PendingInterval> deferredIntervals = Set.of();

  private int mergeCount;
  private int laterPollCount;
  private boolean isPollScheduled;
  private boolean isOverMemoryLimit;

  private record Progress(
      List<PendingStage> stages,
      int generation,
      long closedSliceCount,
      long paneCount,
      long collectedMillis,
      boolean isClosed) {}

  public MergeCoordinator(
      NodeContext context,
      Outbox outbox,
      Exchange exchange,
      StateRegistry states,
      int resultChunkBytes,
      int maxEagerMergeCount) {
    this.maxEagerMergeCount = maxEagerMergeCount;
    this.context = context;
    this.exchange = exchange;
    dependencies =
        new GroupMerge.Dependencies(
            context,
            outbox,
            exchange,
            new ResultSender(context, resultChunkBytes),
            history,
            states,
            new StepExcerptCache(context));
    owners = new OwnerMonitor(context, exchange);
    lateWindows = new LateWindowLog(context);
  }

  /** Merges {@code contribution}, or drops it if this node has no such merge. */
  public void add(int senderId, Contribution contribution) {
    history.recordMessage(senderId);
    if (contribution.id().source() instanceof Source.UnitPart part && part.isWhole()) {
      history.recordDelivery(senderId, part);
    }
    GroupMerge merge = merges.find(contribution.id().target());
    if (merge != null) {
      merge.add(senderId, contribution);
    }
  }

  public void addBlock(int senderId, BlockId id, ByteBuffer rows) {
    history.recordMessage(senderId);
    GroupMerge merge = merges.find(id.target());
    if (merge != null) {
      merge.addBlock(id, rows);
    }
  }

  /** Has a contribution that was dropped requested again. */
  public void repeatRequest(ContributionId id) {
    findRequests(id).ifPresent(requests -> requests.repeat(id.source()));
  }

  public void acknowledge(int senderId, ContributionId id) {
    history.recordMessage(senderId);
    findRequests(id).ifPresent(requests -> requests.acknowledge(senderId, id.source()));
  }

  public void recordHeartbeat(int senderId, long timeMillis) {
    history.recordMessage(senderId);
    owners.recordHeartbeat(senderId, timeMillis);
  }

  /** Starts to merge {@code target} in place of its owner. Returns whether that is under way. */
  public boolean hedge(MergeTarget target) {
    PendingStage stage = getAssignment().findPendingStage(target);
    if (stage != null && merges.find(target) == null) {
      context.metrics().hedgedMerges.inc();
      openMerge(target, stage, true).applyState(false);
      schedulePoll();
    }
    return stage != null;
  }

  /** Brings the merges in line with the sequencer's state. */
  public void applyState(boolean isNewMembership) {
    removeMerges(isNewMembership);
    long timeMillis = context.getState().getTimeMillis();
    Map<PendingInterval, Progress> previous = progressByInterval;
    progressByInterval = new LinkedHashMap<>();
    Set<PendingInterval> previousDeferred = deferredIntervals;
    deferredIntervals = new HashSet<>();
    List<PendingInterval> intervals = context.getState().getWaitingViews().listActiveIntervals();
    Set<OutputId> pausedIds =
        ReaderBackpressure.findPausedViews(context.getState().getWindows()).keySet();
    if (!pausedIds.isEmpty()) {
      intervals =
          intervals.stream()
              .filter(
                  interval ->
                      previous.containsKey(interval) || !pausedIds.contains(interval.outputId()))
              .toList();
    }
    currentIntervals = selectCurrentIntervals(intervals);
    for (PendingInterval interval : intervals) {
      if (!previous.containsKey(interval)
          && !currentIntervals.contains(interval)
          && (previousDeferred.contains(interval)
              || merges.getAll().size() >= maxEagerMergeCount)) {
        deferredIntervals.add(interval);
        continue;
      }
      Progress progress =
          new Progress(
              interval.getStages(),
              interval.getGeneration(),
              interval.getSlices().stream().filter(Slice::isClosed).count(),
              interval.getPanes().stream().filter(PendingInterval::isComplete).count(),
              context
                  .getState()
                  .getWindows()
                  .findEventSteps(interval.outputId())
                  .map(EventSteps::getCollectedMillis)
                  .orElse(0L),
              interval.isClosed(timeMillis));
      progressByInterval.put(interval, progress);
      if (isNewMembership || !progress.equals(previous.get(interval))) {
        openOwnMerges(interval, !isNewMembership && !previousDeferred.contains(interval));
      }
    }
    if (isNewMembership) {
      owners.reset();
      merges.getAll().forEach(merge -> merge.getRequests().reset());
    }
  }

  /**
   * Returns the {@code intervals} within {@link #REQUEST_HORIZON_MILLIS} of their output's oldest.
   */
  private static Set<PendingInterval> selectCurrentIntervals(List<PendingInterval> intervals) {
    Set<PendingInterval> selected = new LinkedHashSet<>();
    Map<OutputId, Long> oldestEndByOutputId = new HashMap<>();
    // Steps can wait for their state to be loaded, and their panes must not wait with them.
    Map<OutputId, Long> oldestStepEndByOutputId = new HashMap<>();
    for (PendingInterval interval : intervals) {
      long oldestEndMillis =
          (interval instanceof StepWindow ? oldestStepEndByOutputId : oldestEndByOutputId)
              .merge(interval.outputId(), interval.endMillis(), Math::min);
      if (interval.endMillis() - oldestEndMillis <= REQUEST_HORIZON_MILLIS) {
        selected.add(interval);
      }
    }
    return selected;
  }

  /**
   * Keeps the memory that the pool cannot reclaim within {@code maxBytes}: very many small tables,
   * or tables that the disk has no space for. An input table above its share runs only its first
   * merges, and the others are suspended.
   */
  public void limitMemory(long maxBytes) {
    history.removeOutputs(this::isDropped);
    context.threads().expensive().removeThreads(this::isDropped);
    Map<Integer, Long> bytesByTableId = new HashMap<>();
    merges
        .getAll()
        .forEach(
            merge -> bytesByTableId.merge(merge.getTableId(), merge.getPinnedBytes(), Long::sum));
    long totalBytes = bytesByTableId.values().stream().mapToLong(Long::longValue).sum();
    isOverMemoryLimit = totalBytes > maxBytes;
    if (!isOverMemoryLimit) {
      merges.getAll().forEach(GroupMerge::resume);
    } else {
      long shareBytes = maxBytes / bytesByTableId.size();
      Map<Integer, Long> freeBytesByTableId = new HashMap<>(bytesByTableId);
      freeBytesByTableId.replaceAll(
          (_, ownBytes) -> Math.max(shareBytes, maxBytes - (totalBytes - ownBytes)));
      for (GroupMerge merge : merges.getAll().stream().sorted(COMPLETION_ORDER).toList()) {
        if (freeBytesByTableId.getOrDefault(merge.getTableId(), 0L) >= 0) {
          merge.resume();
        } else {
          merge.suspend();
        }
        freeBytesByTableId.merge(merge.getTableId(), -merge.getPinnedBytes(), Long::sum);
      }
    }
    if (merges.getAll().stream().anyMatch(GroupMerge::isWaiting)) {
      schedulePoll();
    }
  }

  /** Returns whether the last {@link #limitMemory} found more than its {@code maxBytes}. */
  public boolean isOverMemoryLimit() {
    return isOverMemoryLimit;
  }

  public void addMemoryUsage(MemoryUsage usage) {
    dependencies.resultSender().addUsage(usage);
    merges.getAll().forEach(merge -> merge.addMemoryUsage(usage));
  }

  /**
   * Continues the results that have waited for disk space, and drops the merges whose output is
   * lost, so that a request repeats them.
   */
  public void runMaintenance() {
    merges.removeIf(GroupMerge::hasLostOutput);
    dependencies.stepExcerpts().removeDeletedChunks();
    dependencies.resultSender().updateQuota(this::isDropped);
  }

  /** Drops the merges whose result has committed, and the unfinished ones that have moved away. */
  private void removeMerges(boolean isNewMembership) {
    merges.removeFromChangedIntervals(context.getState().getWindows(), this::recordIfCommitted);
    if (isNewMembership) {
      merges.removeIf(
          merge ->
              !merge.isFinished()
                  && !merge.isHedge()
                  && !isOwner(merge.getStage(), merge.getTarget()));
    }
  }

  /** Returns whether the interval of {@code merge} needs it no longer, and if so logs its delay. */
  private boolean recordIfCommitted(GroupMerge merge) {
    if (merge.getStage().equals(getAssignment().findPendingStage(merge.getTarget()))) {
      return false;
    }
    if (merge.isFinished()
        && merge.getStage().getDefinition() instanceof Stage.Committing
        && merge.getInterval() instanceof PendingWindow) {
      lateWindows.recordCommit(merge);
    }
    return true;
  }

  private void openOwnMerges(PendingInterval interval, boolean isPushExpected) {
    for (PendingStage stage : interval.getStages()) {
      for (MergeTarget target : MergeTarget.listAll(stage)) {
        GroupMerge merge = merges.find(target);
        if (merge != null) {
          merge.applyState(true);
        } else if (isOwner(stage, target) && stage.isPending(target.group())) {
          openMerge(target, stage, false).applyState(isPushExpected);
        }
      }
    }
    schedulePoll();
  }

  private GroupMerge openMerge(MergeTarget target, PendingStage stage, boolean isHedge) {
    GroupMerge merge =
        new GroupMerge(
            dependencies,
            target,
            stage,
            GroupMerge.readsState(stage)
                ? dependencies
                    .states()
                    .getOrCreateReplica((StepWindow) stage.getInterval(), target.group())
                    .getThread()
                : selectThread(target.outputId(), stage.getDefinition()),
            isHedge);
    merges.add(target, stage.getInterval(), merge);
    return merge;
  }

  private Scheduler selectThread(OutputId outputId, Stage stage) {
    ComputeThreads threads = context.threads();
    if (MergeTable.isExpensive(stage)) {
      return threads.expensive().getThread(outputId);
    }
    return stage.getCost() == Stage.Cost.FEW_GROUPS
        ? threads.rank()
        : threads.merge().get(Math.floorMod(mergeCount++, threads.merge().size()));
  }

  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      context.mainLoop().schedule(POLL_INTERVAL_NANOS, this::poll);
    }
  }

  private void poll() {
    isPollScheduled = false;
    if (context.computeQueue().isClosed()) {
      return;
    }
    Set<PendingInterval> closedIntervals = new LinkedHashSet<>(currentIntervals);
    closedIntervals.removeIf(interval -> !interval.isClosed(context.getState().getTimeMillis()));
    owners.poll(
        closedIntervals,
        (ownerId, target) -> {
          history.suspect(ownerId);
          hedge(target);
        });
    if (context.computeQueue().canStartTasks()) {
      requestOverdueSources();
    }
    if (!closedIntervals.isEmpty() || merges.getAll().stream().anyMatch(GroupMerge::isWaiting)) {
      schedulePoll();
    }
  }

  /**
   * Sends one message to each node that is asked for a source of {@link #currentIntervals}. The
   * later intervals only continue their reads, one per poll.
   */
  private void requestOverdueSources() {
    Map<Integer, List<ContributionId>> idsByNodeId = new TreeMap<>();
    List<PendingInterval> laterIntervals = new ArrayList<>();
    for (PendingInterval interval : merges.listIntervals()) {
      if (currentIntervals.contains(interval)) {
        merges.getAll(interval).forEach(merge -> addRequests(merge, idsByNodeId));
      } else {
        laterIntervals.add(interval);
      }
    }
    if (!laterIntervals.isEmpty()) {
      merges
          .getAll(laterIntervals.get(Math.floorMod(laterPollCount++, laterIntervals.size())))
          .forEach(merge -> merge.applyState(true));
    }
    idsByNodeId.forEach(exchange::request);
  }

  private void addRequests(GroupMerge merge, Map<Integer, List<ContributionId>> idsByNodeId) {
    if (merge.isWaiting()) {
      merge.poll(
          (nodeId, source) -> {
            ContributionId id = new ContributionId(merge.getTarget(), source);
            idsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(id);
            lateWindows.recordWait(merge, source, nodeId);
          });
    }
  }

  private Optional<SourceRequests> findRequests(ContributionId id) {
    return Optional.ofNullable(merges.find(id.target())).map(GroupMerge::getRequests);
  }

  private boolean isOwner(PendingStage stage, MergeTarget target) {
    return getAssignment().getOwner(stage, target.group()).incarnation() == context.incarnation();
  }

  private boolean isDropped(OutputId outputId) {
    return context.getState().getWindows().findNextWindowStart(outputId).isEmpty();
  }

  private Assignment getAssignment() {
    return new Assignment(context.getState());
  }
}
