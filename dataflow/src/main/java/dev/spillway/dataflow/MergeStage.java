package dev.spillway.dataflow;

import dev.spillway.dataflow.admission.MemoryUsage;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.log.state.PendingWindow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps one {@link GroupMerge} for each unfinished target that this node owns. */
final class MergeStage {
  /** The same on every node, with each merge after those it waits for, so the first always runs. */
  private static final Comparator<GroupMerge> COMPLETION_ORDER =
      Comparator.comparing((GroupMerge merge) -> !merge.isCovered())
          .thenComparingLong(GroupMerge::getEndMillis)
          .thenComparing(merge -> merge.getTarget().isRanking())
          .thenComparingInt(merge -> merge.getTarget().outputId())
          .thenComparingInt(merge -> merge.getTarget().group());

  private final NodeContext context;
  private final Outbox outbox;
  private final Exchange exchange;
  private final ResultSender resultSender;
  private final LateWindowLog lateWindows;
  private final Map<MergeTarget, GroupMerge> merges = new LinkedHashMap<>();

  /** Windows that ended by this time have their merges, under the current membership. */
  private long scannedUntilMillis;

  MergeStage(NodeContext context, Outbox outbox, Exchange exchange, ResultSender resultSender) {
    this.context = context;
    this.outbox = outbox;
    this.exchange = exchange;
    this.resultSender = resultSender;
    lateWindows = new LateWindowLog(context);
  }

  /** Merges {@code contribution}, or drops it if its result has committed or has another owner. */
  void add(int senderId, Contribution contribution) {
    GroupMerge merge = openMerge(contribution.id().target());
    if (merge != null) {
      merge.add(senderId, contribution);
    }
  }

  void expirePullTimer(MergeTarget target) {
    GroupMerge merge = openMerge(target);
    if (merge != null) {
      merge.expirePullTimer();
    }
  }

  /** Closes the merges of the windows that have ended since the last call. */
  void closeEndedWindows() {
    long timeMillis = context.getState().getTimeMillis();
    for (PendingWindow window : context.getState().getWindows().getPendingWindows()) {
      long endMillis = window.endMillis();
      if (endMillis > scannedUntilMillis && endMillis <= timeMillis) {
        closeWindow(window);
      }
    }
    scannedUntilMillis = timeMillis;
  }

  /** Drops the merges that have moved away, and opens those that have moved here. */
  void applyOwnership() {
    merges.entrySet().removeIf(entry -> !entry.getValue().isCovered() && !isOwner(entry.getKey()));
    merges.values().forEach(GroupMerge::restartPullTimer);
    scannedUntilMillis = 0;
    closeEndedWindows();
  }

  void removeCommitted() {
    Assignment assignment = context.getAssignment();
    for (var iterator = merges.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<MergeTarget, GroupMerge> entry = iterator.next();
      GroupMerge merge = entry.getValue();
      if (!assignment.isPending(entry.getKey())) {
        iterator.remove();
        if (merge.isCovered() && merge.getTarget().endsInResult()) {
          lateWindows.recordCommit(merge);
        }
      }
    }
  }

  /**
   * Requests what is overdue, in one message to each node that should have sent it. Returns those
   * nodes.
   */
  Set<Integer> pullOverdueSources() {
    Assignment assignment = context.getAssignment();
    Map<Integer, List<ContributionId>> idsByNode = new TreeMap<>();
    merges.forEach(
        (target, merge) -> {
          for (Source source : merge.pollOverdueSources()) {
            int nodeId = assignment.getProducer(target, source).nodeId();
            ContributionId id = new ContributionId(target, source);
            idsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(id);
            lateWindows.recordWait(merge, source, nodeId);
          }
        });
    idsByNode.forEach(exchange::pull);
    return idsByNode.keySet();
  }

  /**
   * Runs the first merges up to {@code maxBytes}, and suspends the others. After a failure, a node
   * can own far more key groups than its input was admitted for.
   */
  void limitMemory(long maxBytes) {
    MemoryUsage usage = new MemoryUsage();
    addMemoryUsage(usage);
    if (usage.getTotal().memoryBytes() <= maxBytes) {
      merges.values().forEach(GroupMerge::resume);
      return;
    }
    long byteCount = 0;
    for (GroupMerge merge : merges.values().stream().sorted(COMPLETION_ORDER).toList()) {
      if (byteCount <= maxBytes) {
        merge.resume();
      } else {
        merge.suspend();
      }
      byteCount += merge.getTableSize().memoryBytes();
    }
  }

  void addMemoryUsage(MemoryUsage usage) {
    usage.addSharedBytes(resultSender.getPendingBytes());
    merges.values().forEach(merge -> usage.add(merge.getTableId(), merge.getTableSize()));
  }

  private void closeWindow(PendingWindow window) {

    Output output = Output.get(window.getSlices().getFirst().plan(), window.outputId());
    int groupCount =
        output.distribution().isRanked()
            ? context.getAssignment().getKeyGroupCount()
            : window.getResultGroupCount();
    for (int group = 0; group < groupCount; group++) {
      MergeTarget target = output.getTarget(window.startMillis(), group);
      if (!target.endsInResult() && group < window.getResultGroupCount()) {
        closeMerge(target.withGroup(MergeTarget.Kind.RANKING, group));
      }
      closeMerge(target);
    }
  }

  private void closeMerge(MergeTarget target) {
    GroupMerge merge = openMerge(target);
    if (merge != null) {
      merge.close();
    }
  }

  private @Nullable GroupMerge openMerge(MergeTarget target) {
    PendingWindow window =
        isOwner(target) ? context.getAssignment().findPendingWindow(target) : null;
    return window == null
        ? null
        : merges.computeIfAbsent(
            target,
            _ ->
                new GroupMerge(
                    context, outbox, resultSender, target, window, countUnrankedMerges()));
  }

  private int countUnrankedMerges() {
    return (int)
        merges.values().stream()
            .filter(merge -> merge.getOutput().distribution() != Distribution.TOP_K)
            .count();
  }

  private boolean isOwner(MergeTarget target) {
    return context.getAssignment().getOwner(target).incarnation() == context.incarnation();
  }
}
