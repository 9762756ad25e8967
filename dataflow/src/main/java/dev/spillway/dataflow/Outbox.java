package dev.spillway.dataflow;

import dev.spillway.dataflow.DelayTrace.Step;
import dev.spillway.dataflow.admission.MemoryUsage;
import dev.spillway.dataflow.admission.TableSize;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.PendingWindow;
import dev.spillway.log.state.Slice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps this node's contributions until their results commit, and delivers each to the current
 * owner of its target: once when it is added, again when the owner changes, and on request.
 *
 * <p>It also keeps what the previous node contributes to its own key groups. If that node fails,
 * their new owners get these backups, and its delivered slices need no recomputation.
 *
 * <p>Each lane of a unit can hold all of the unit's keys, so lanes can take many times the memory
 * that was admitted. Those past a limit go to the {@link LaneSpill}.
 */
final class Outbox {
  /** A pull that arrives sooner than this after a push has probably crossed it on the wire. */
  private static final long FIRST_RESEND_MILLIS = 50;

  private static final long ENTRY_OVERHEAD_BYTES = 320;

  private final NodeContext context;
  private final Exchange exchange;
  private final Map<MergeTarget, Map<Source, Entry>> entries = new LinkedHashMap<>();
  private final LaneSpill spill;
  private final long maxLaneBytes;
  private long laneBytes;
  private final Map<Integer, Long> retainedBytesByTableId = new TreeMap<>();

  private static final class Entry {
    final int tableId;
    Contribution contribution;
    Member owner;
    Backoff resendBackoff;

    Entry(int tableId, Contribution contribution, Member owner, long nowMillis) {
      this.tableId = tableId;
      this.contribution = contribution;
      this.owner = owner;
      this.resendBackoff = new Backoff(nowMillis, FIRST_RESEND_MILLIS);
    }

    long getMemoryBytes() {
      return ENTRY_OVERHEAD_BYTES + contribution.rows().remaining();
    }

    long getLaneBytes() {
      return contribution.id().source().isLane() ? getMemoryBytes() : 0;
    }
  }

  Outbox(NodeContext context, Exchange exchange, long maxLaneBytes) {
    this.maxLaneBytes = maxLaneBytes;
    this.context = context;
    this.exchange = exchange;
    spill = new LaneSpill(context);
  }

  /** Retains {@code contributions} and sends one message to each of their owners. */
  void add(List<Contribution> contributions) {
    push(retain(contributions));
  }

  /** Like {@link #add}, but a spilled lane is sent again only on request. */
  void addLane(Slice slice, Source lane, List<Contribution> contributions) {
    if (laneBytes <= maxLaneBytes) {
      add(contributions);
    } else {
      pushToOwners(contributions);
      spill.write(slice, lane, contributions);
    }
  }

  boolean contains(ContributionId id) {
    return isInMemory(id) || spill.contains(id);
  }

  private boolean isInMemory(ContributionId id) {
    return getEntries(id.target()).containsKey(id.source());
  }

  private Map<Source, Entry> getEntries(MergeTarget target) {
    return entries.getOrDefault(target, Map.of());
  }

  /** Copies those of {@code contributions} that this node owns itself to the next live node. */
  void sendBackups(List<Contribution> contributions) {
    Assignment assignment = context.getAssignment();
    List<Contribution> owned =
        contributions.stream()
            .filter(
                entry ->
                    assignment.getOwner(entry.id().target()).incarnation() == context.incarnation())
            .toList();
    int backupNodeId = assignment.getBackupNodeId(context.getNodeId());
    if (!owned.isEmpty() && backupNodeId != context.getNodeId()) {
      exchange.pushBackups(backupNodeId, context.getState().getMembership().getEpoch(), owned);
    }
  }

  /** Retains another node's backups, and forwards those whose owner has changed already. */
  void addBackups(List<Contribution> backups) {
    push(retain(backups).stream().filter(entry -> !isOwnedByProducer(entry)).toList());
  }

  private static boolean isOwnedByProducer(Entry entry) {
    return entry.contribution.id().source() instanceof Source.UnitPart part
        && part.incarnation() == entry.owner.incarnation();
  }

  private List<Entry> retain(List<Contribution> contributions) {
    Assignment assignment = context.getAssignment();
    List<Entry> added = new ArrayList<>();
    for (Contribution contribution : contributions) {
      ContributionId id = contribution.id();
      PendingWindow window = assignment.findPendingWindow(id.target());
      if (window != null && !isInMemory(id)) {
        int tableId = window.getSlices().getFirst().tableId();
        Member owner = assignment.getOwner(id.target());
        Entry entry = new Entry(tableId, contribution, owner, context.getMonotonicMillis());
        entries.computeIfAbsent(id.target(), _ -> new LinkedHashMap<>()).put(id.source(), entry);
        retainedBytesByTableId.merge(tableId, entry.getMemoryBytes(), Long::sum);
        laneBytes += entry.getLaneBytes();
        added.add(entry);
      }
    }
    return added;
  }

  /** Sends again whatever has a new owner, or an owner that has restarted. */
  void pushToNewOwners() {
    removeCommitted();
    Assignment assignment = context.getAssignment();
    List<Entry> moved = new ArrayList<>();
    for (Entry entry :
        entries.values().stream().flatMap(bySource -> bySource.values().stream()).toList()) {
      Member owner = assignment.getOwner(entry.contribution.id().target());
      if (owner.incarnation() != entry.owner.incarnation()) {
        DelayTrace trace = entry.contribution.trace();
        trace = trace.append(Step.FAILOVER, entry.owner.nodeId(), context.getTimeMillis());
        entry.contribution = entry.contribution.withTrace(trace);
        entry.owner = owner;
        entry.resendBackoff = new Backoff(context.getMonotonicMillis(), FIRST_RESEND_MILLIS);
        moved.add(entry);
      }
    }
    push(moved);
  }

  /** Answers a pull. What is not computed yet is pushed when it is. */
  void resend(int requesterId, List<ContributionId> ids) {
    List<Entry> requested = new ArrayList<>();
    for (ContributionId id : ids) {
      Entry entry = getEntries(id.target()).get(id.source());
      if (entry != null
          && entry.owner.nodeId() == requesterId
          && entry.resendBackoff.tryRetry(context.getMonotonicMillis())) {
        requested.add(entry);
      }
    }
    context.metrics().resentContributions.inc(requested.size());
    push(requested);
    spill.read(requesterId, ids, this::pushToOwners);
  }

  void removeCommitted() {
    spill.removeUnneededFiles();
    Assignment assignment = context.getAssignment();
    for (var iterator = entries.entrySet().iterator(); iterator.hasNext(); ) {
      var targetEntries = iterator.next();
      if (!assignment.isPending(targetEntries.getKey())) {
        targetEntries.getValue().values().forEach(this::release);
        iterator.remove();
      }
    }
  }

  private void release(Entry entry) {
    retainedBytesByTableId.merge(entry.tableId, -entry.getMemoryBytes(), Long::sum);
    retainedBytesByTableId.remove(entry.tableId, 0L);
    laneBytes -= entry.getLaneBytes();
  }

  void addMemoryUsage(MemoryUsage usage) {
    usage.addSharedBytes(spill.getUnwrittenBytes());
    retainedBytesByTableId.forEach(
        (tableId, byteCount) -> usage.add(tableId, TableSize.forBuffers(byteCount)));
  }

  private void push(List<Entry> batch) {
    pushToOwners(batch.stream().map(entry -> entry.contribution).toList());
  }

  private void pushToOwners(List<Contribution> batch) {
    Assignment assignment = context.getAssignment();
    Map<Integer, List<Contribution>> byOwner = new TreeMap<>();
    for (Contribution contribution : batch) {
      int nodeId = assignment.getOwner(contribution.id().target()).nodeId();
      byOwner.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(contribution);
    }
    int epoch = context.getState().getMembership().getEpoch();
    byOwner.forEach((nodeId, contributions) -> exchange.push(nodeId, epoch, contributions));
  }
}
