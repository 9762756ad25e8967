package dev.spillway.dataflow.exchange;

import dev.spillway.dataflow.memory.MemoryPool;
import dev.spillway.dataflow.runtime.DelayTrace;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.window.PendingStage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node's contributions until their results commit. Each goes to the owner of its target
 * when it is added and when the owner changes, and to any node that asks for it.
 *
 * <p>It also keeps what the previous node contributes to its own key groups, so that the slices
 * which that node has delivered need no recomputation if it fails.
 */
public final class Outbox {
  /**
   * A request that arrives sooner than this after a push has probably crossed it on the wire. Only
   * the requester backs off, because only it knows whether it has dropped the contribution.
   */
  private static final long MIN_RESEND_MILLIS = 50;

  private static final long ENTRY_OVERHEAD_BYTES = 320;

  /**
   * A change of the membership pushes for at most this many targets, the oldest. The owners of the
   * others ask when their turn comes. Pushing a whole backlog would block the main loop until the
   * node counts as silent, which is a further change.
   */
  private final int maxMovedTargetCount;

  private final NodeContext context;
  private final Exchange exchange;
  private final TargetMap<TargetEntries> entriesByTarget =
      new TargetMap<>(target -> target.account.close());

  private static final class TargetEntries {
    final MergeTarget id;
    final PendingStage stage;
    final Map<Source, Entry> entries = new LinkedHashMap<>();

    /** The nodes that have asked for a contribution that is not computed yet. */
    final Map<Source, Set<Integer>> waitingNodeIds = new HashMap<>();

    final MemoryPool.Account account;
    Member owner;
    long byteCount;

    TargetEntries(MergeTarget id, PendingStage stage, Member owner, MemoryPool pool) {
      this.id = id;
      this.stage = stage;
      this.owner = owner;
      account = pool.openAccount(stage.getInterval().getWindow().tableId());
    }

    void setByteCount(long newByteCount) {
      byteCount = newByteCount;
      account.setMemoryBytes(byteCount);
    }
  }

  private record Entry(Contribution contribution, Map<Integer, Long> sentMillisByNodeId) {
    Entry(Contribution contribution) {
      this(contribution, new TreeMap<>());
    }

    long getByteCount() {
      return ENTRY_OVERHEAD_BYTES + contribution.rows().remaining();
    }
  }

  /** Collects contributions, so that each node gets one message. */
  private final class Delivery {
    private final Map<Integer, List<Contribution>> contributionsByNodeId = new TreeMap<>();

    void add(int nodeId, Entry entry) {
      entry.sentMillisByNodeId.put(nodeId, context.getMonotonicMillis());
      contributionsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(entry.contribution);
    }

    void send() {
      int epoch = context.getMembership().getEpoch();
      contributionsByNodeId.forEach((nodeId, list) -> exchange.push(nodeId, epoch, list));
    }
  }

  public Outbox(NodeContext context, Exchange exchange, int maxMovedTargetCount) {
    this.maxMovedTargetCount = maxMovedTargetCount;
    this.context = context;
    this.exchange = exchange;
  }

  /** Retains and delivers {@code contributions}, except those that it has already. */
  public void add(List<Contribution> contributions) {
    Delivery delivery = new Delivery();
    List<Contribution> backups = new ArrayList<>();
    for (Contribution contribution : contributions) {
      Source source = contribution.id().source();
      TargetEntries target = findOrCreateEntries(contribution.id().target());
      if (target == null || target.entries.containsKey(source)) {
        continue;
      }
      Entry entry = new Entry(contribution);
      target.entries.put(source, entry);
      target.setByteCount(target.byteCount + entry.getByteCount());
      Set<Integer> nodeIds =
          Objects.requireNonNullElseGet(target.waitingNodeIds.remove(source), TreeSet::new);
      boolean isOwnedByOrigin =
          source instanceof Source.UnitPart part
              && part.isWhole()
              && part.incarnation() == target.owner.incarnation();
      if (!isOwnedByOrigin || target.owner.incarnation() == context.incarnation()) {
        nodeIds.add(target.owner.nodeId());
      }
      // Spilled rows end with this node, so their backup would be useless.
      if (isOwnedByOrigin
          && target.owner.incarnation() == context.incarnation()
          && contribution.spilledRows().isEmpty()) {
        backups.add(contribution);
      }
      nodeIds.forEach(nodeId -> delivery.add(nodeId, entry));
    }
    delivery.send();
    int standbyId = getAssignment().getStandby(context.getNodeId()).nodeId();
    if (!backups.isEmpty() && standbyId != context.getNodeId()) {
      exchange.pushBackups(standbyId, context.getMembership().getEpoch(), backups);
    }
  }

  /** As {@link #add}, for what the previous node contributes. A full pool drops it instead. */
  public void addBackups(List<Contribution> contributions) {
    long byteCount = Contribution.sumRowBytes(contributions);
    add(contributions.stream().filter(backup -> hasSpace(backup, byteCount)).toList());
  }

  private boolean hasSpace(Contribution backup, long byteCount) {
    PendingStage stage = getAssignment().findPendingStage(backup.id().target());
    return stage != null
        && context.memory().pool().hasSpace(stage.getInterval().getWindow().tableId(), byteCount);
  }

  public boolean contains(ContributionId id) {
    TargetEntries target = entriesByTarget.find(id.target());
    return target != null && target.entries.containsKey(id.source());
  }

  /**
   * Sends the requested contributions that it has, and each of the others when it is added. Returns
   * the ids of the others, as far as their results have not committed.
   */
  public List<ContributionId> answer(int requesterId, List<ContributionId> ids) {
    Delivery delivery = new Delivery();
    List<ContributionId> missingIds = new ArrayList<>();
    for (ContributionId id : ids) {
      TargetEntries target = findOrCreateEntries(id.target());
      if (target == null) {
        continue;
      }
      Entry entry = target.entries.get(id.source());
      if (entry == null) {
        target.waitingNodeIds.computeIfAbsent(id.source(), _ -> new TreeSet<>()).add(requesterId);
        missingIds.add(id);
        continue;
      }
      Long sentMillis = entry.sentMillisByNodeId.get(requesterId);
      if (sentMillis == null || context.getMonotonicMillis() - sentMillis >= MIN_RESEND_MILLIS) {
        context.metrics().resentContributions.inc();
        delivery.add(requesterId, entry);
        // Unlike a push, an answer is expected, so an early repetition means that it was dropped.
        entry.sentMillisByNodeId.remove(requesterId);
      }
    }
    delivery.send();
    return missingIds;
  }

  /** Sends again whatever has a new owner, or an owner that has restarted. */
  public void pushToNewOwners() {
    removeCommitted();
    Delivery delivery = new Delivery();
    entriesByTarget.getAll().stream()
        .limit(maxMovedTargetCount)
        .forEach(
            target -> {
              Member previous = target.owner;
              target.owner = getAssignment().getOwner(target.stage, target.id.group());
              if (target.owner.incarnation() != previous.incarnation()) {
                target.entries.replaceAll((_, entry) -> createFailoverEntry(entry, previous));
                target
                    .entries
                    .values()
                    .forEach(entry -> delivery.add(target.owner.nodeId(), entry));
              }
            });
    delivery.send();
  }

  public void removeCommitted() {
    Assignment assignment = getAssignment();
    entriesByTarget.removeFromChangedIntervals(
        context.getState().getWindows(),
        target -> {
          PendingStage stage = assignment.findPendingStage(target.id);
          return stage == null || !stage.getInterval().equals(target.stage.getInterval());
        });
  }

  /** Removes the contributions that have rows in the file {@code fileId}. */
  void removeSpilledContributions(int fileId) {
    for (TargetEntries target : entriesByTarget.getAll()) {
      target
          .entries
          .values()
          .removeIf(
              entry ->
                  entry
                      .contribution
                      .spilledRows()
                      .filter(rows -> rows.fileId() == fileId)
                      .isPresent());
      target.setByteCount(target.entries.values().stream().mapToLong(Entry::getByteCount).sum());
    }
  }

  private Entry createFailoverEntry(Entry entry, Member previousOwner) {
    DelayTrace trace = entry.contribution.trace();
    return new Entry(
        entry.contribution.withTrace(
            trace.append(
                DelayTrace.Step.FAILOVER, previousOwner.nodeId(), context.getTimeMillis())));
  }

  /** Returns null if the target's result has committed. */
  private @Nullable TargetEntries findOrCreateEntries(MergeTarget target) {
    Assignment assignment = getAssignment();
    PendingStage stage = assignment.findPendingStage(target);
    if (stage == null) {
      return null;
    }
    TargetEntries entries = entriesByTarget.find(target);
    if (entries == null) {
      Member owner = assignment.getOwner(stage, target.group());
      entries = new TargetEntries(target, stage, owner, context.memory().pool());
      entriesByTarget.add(target, stage.getInterval(), entries);
    }
    return entries;
  }

  private Assignment getAssignment() {
    return new Assignment(context.getState());
  }
}
