package dev.spillway.log.replication;

import dev.spillway.log.state.ChunkDescriptor;
import dev.spillway.log.state.ChunkTable;
import dev.spillway.log.state.Incarnation;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.ProposalId;
import dev.spillway.log.state.ProposalKind;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Makes this node's chunks durable: sends each to three nodes and waits for two syncs. A chunk that
 * waits too long goes to one more node, and the nodes that kept it waiting are avoided for a while.
 */
public final class ChunkReplicator {
  private static final int DURABLE_COPY_COUNT = 2;
  private static final long FIRST_RETRY_MILLIS = 40;
  private static final long MAX_RETRY_MILLIS = 1_000;
  private static final long AVOIDANCE_MILLIS = 1_000;

  /** When every transfer is slow, extra copies would only add to the load. */
  private static final int TYPICAL_DURATION_FACTOR = 4;

  private static final double SAMPLE_WEIGHT = 0.05;

  /** Longer chunks get more time, as on a link or disk of 50 MB/s. */
  private static final int BYTES_PER_MILLI = 50_000;

  private static final class Transfer {
    final DiskRecord chunk;
    final Consumer<ChunkDescriptor> onDurable;
    final List<Integer> waiting = new ArrayList<>();
    final List<Integer> stored = new ArrayList<>();
    int lastIncarnation;
    long startMillis;
    long retryMillis;
    long retryAtMillis;

    Transfer(DiskRecord chunk, Consumer<ChunkDescriptor> onDurable) {
      this.chunk = chunk;
      this.onDurable = onDurable;
    }
  }

  private final int localId;
  private final Clock clock;
  private final ChunkProtocol protocol;
  private final Supplier<SequencerState> state;
  private final Map<Long, Transfer> transfers = new LinkedHashMap<>();
  private final Map<Integer, Long> avoidedUntilMillis = new HashMap<>();
  private int rotation;
  private double typicalMillis;

  public ChunkReplicator(
      int localId, Clock clock, ChunkProtocol protocol, Supplier<SequencerState> state) {
    this.localId = localId;
    this.clock = clock;
    this.protocol = protocol;
    this.state = state;
  }

  /** Returns whether enough nodes have disk space for new input. */
  public boolean hasDiskSpace() {
    int fullCount = 0;
    List<Member> members = state.get().getMembership().getLiveMembers();
    for (Member member : members) {
      fullCount += isFull(member) ? 1 : 0;
    }
    return fullCount == 0 || members.size() - fullCount >= getRequiredCopyCount();
  }

  /** Keeps trying until {@code chunk} is durable, or until {@link #cancelAll}. */
  public void replicate(DiskRecord chunk, Consumer<ChunkDescriptor> onDurable) {
    Transfer transfer = new Transfer(chunk, onDurable);
    transfer.lastIncarnation = state.get().getNodes().getLastIncarnation();
    transfer.startMillis = clock.getMonotonicMillis();
    transfer.retryMillis =
        Math.clamp(
                (long) (TYPICAL_DURATION_FACTOR * typicalMillis),
                FIRST_RETRY_MILLIS,
                MAX_RETRY_MILLIS)
            + chunk.getSize() / BYTES_PER_MILLI;
    transfer.retryAtMillis = transfer.startMillis + transfer.retryMillis;
    transfers.put(chunk.getKey(), transfer);
    rotation++;
    List<Integer> targets = rankTargets(transfer);
    transfer.waiting.addAll(targets.subList(0, Math.min(ChunkTable.REPLICA_COUNT, targets.size())));
    // Peers first: their copies take longer.
    List.copyOf(transfer.waiting)
        .reversed()
        .forEach(nodeId -> protocol.requestStore(nodeId, chunk));
  }

  public void onStored(int nodeId, long chunkId) {
    Transfer transfer = transfers.get(chunkId);
    if (transfer == null || !transfer.waiting.remove(Integer.valueOf(nodeId))) {
      return;
    }
    transfer.stored.add(nodeId);
    finishIfDurable(transfer);
  }

  private void finishIfDurable(Transfer transfer) {
    long chunkId = transfer.chunk.getKey();
    if (transfer.stored.size() >= getRequiredCopyCount() && transfers.remove(chunkId) != null) {
      typicalMillis +=
          SAMPLE_WEIGHT
              * (Math.min(MAX_RETRY_MILLIS, clock.getMonotonicMillis() - transfer.startMillis)
                  - typicalMillis);
      List<Integer> replicas = new ArrayList<>(transfer.stored);
      while (replicas.size() < ChunkTable.REPLICA_COUNT && !transfer.waiting.isEmpty()) {
        replicas.add(transfer.waiting.removeLast());
      }
      DiskRecord chunk = transfer.chunk;
      transfer.onDurable.accept(
          new ChunkDescriptor(
              chunkId,
              chunk.getContent().remaining(),
              chunk.getChecksum(),
              List.copyOf(replicas),
              transfer.lastIncarnation));
    }
  }

  public void retryOverdue() {
    long nowMillis = clock.getMonotonicMillis();
    for (Transfer transfer : List.copyOf(transfers.values())) {
      if (nowMillis >= transfer.retryAtMillis) {
        transfer.retryMillis = Math.min(MAX_RETRY_MILLIS, transfer.retryMillis * 4);
        transfer.retryAtMillis = nowMillis + transfer.retryMillis;
        transfer.waiting.forEach(
            nodeId -> avoidedUntilMillis.put(nodeId, nowMillis + AVOIDANCE_MILLIS));
        retry(transfer);
        // A drain may have lowered the number of copies to what the chunk has.
        finishIfDurable(transfer);
      }
    }
  }

  /** Returns false if the chunk is already durable. Otherwise it is never reported as durable. */
  public boolean cancel(long chunkId) {
    return transfers.remove(chunkId) != null;
  }

  public void cancelAll() {
    transfers.clear();
  }

  /** Asks one more node, or else the same ones again, in case a message was lost. */
  private void retry(Transfer transfer) {
    List<Integer> untried = rankTargets(transfer);
    List<Integer> targets =
        untried.isEmpty() ? List.copyOf(transfer.waiting) : untried.subList(0, 1);
    if (!untried.isEmpty()) {
      transfer.waiting.add(untried.getFirst());
    }
    targets.forEach(nodeId -> protocol.requestStore(nodeId, transfer.chunk));
  }

  /** Returns the nodes not asked yet, best first: this one, then the healthy ones in rotation. */
  private List<Integer> rankTargets(Transfer transfer) {
    List<Member> members = new ArrayList<>(state.get().getMembership().getMembers());
    Collections.rotate(members, rotation);
    long nowMillis = clock.getMonotonicMillis();
    members.sort(Comparator.comparingInt(member -> getPenalty(member, nowMillis)));
    boolean isInput = ProposalId.getKind(transfer.chunk.getKey()) == ProposalKind.INPUT;
    List<Integer> targets = new ArrayList<>();
    for (Member member : members) {
      boolean isFit = member.isActive() && !(isInput && isFull(member));
      boolean isNeeded =
          targets.size() + transfer.waiting.size() + transfer.stored.size()
              < getRequiredCopyCount();
      boolean isTried =
          transfer.waiting.contains(member.nodeId()) || transfer.stored.contains(member.nodeId());
      boolean isLastResort = transfer.retryMillis == MAX_RETRY_MILLIS && member.isLive();
      if (!isTried && (isFit || isNeeded || isLastResort)) {
        targets.add(member.nodeId());
      }
    }
    return targets;
  }

  private int getPenalty(Member member, long nowMillis) {
    boolean isAvoided = avoidedUntilMillis.getOrDefault(member.nodeId(), nowMillis) > nowMillis;
    return (member.isLive() ? 0 : 16)
        + (member.isDraining() ? 8 : 0)
        + (isFull(member) ? 4 : 0)
        + (isAvoided || (!member.isWarm() && member.nodeId() != localId) ? 2 : 0)
        + (member.nodeId() == localId ? 0 : 1);
  }

  private boolean isFull(Member member) {
    return state
        .get()
        .getNodes()
        .findLive(member.incarnation())
        .filter(Incarnation::isDiskFull)
        .isPresent();
  }

  private int getRequiredCopyCount() {
    return Math.min(DURABLE_COPY_COUNT, state.get().getMembership().getPermanentCount());
  }
}
