package dev.spillway.log.replication;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.membership.PlacementPolicy;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.Cancellable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Makes this node's chunks durable: sends each to its {@link WriteTargets}, and waits for the syncs
 * that {@link PlacementPolicy#isDurable} requires. A small chunk goes to all its replicas at once.
 * A chunk that waits too long goes to one more node, and a late node is skipped. See
 * journal/chunk-hedging.md.
 */
public final class ChunkReplicator {
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The same node is asked again, in case a message was lost, only after this long. */
  private static final long MIN_RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** Only the oldest input that is not durable is hedged: about 100 ms at a node's peak rate. */
  private static final long MAX_HEDGED_INPUT_BYTES = 3 << 20;

  /** A node without a queue has up to this many requests in flight. */
  private static final int NORMAL_PENDING_COUNT = 2;

  /** The latencies of this many peers are probed, besides those that get the copies. */
  private static final int PROBED_PEER_COUNT = 3;

  private static final long REGISTRATION_TIMEOUT_MILLIS = 5_000;

  private static final class Transfer {
    final DiskRecord chunk;
    final Consumer<ChunkDescriptor> onDurable;
    final List<Integer> waiting = new ArrayList<>();
    final List<Integer> stored = new ArrayList<>();
    final Map<Integer, Long> lastRequestNanosByNodeId = new HashMap<>();
    final Map<Integer, Long> durationNanosByPeerId = new HashMap<>();
    int lastIncarnation;
    long startNanos;
    long retryNanos;
    Cancellable timer = () -> {};

    Transfer(DiskRecord chunk, Consumer<ChunkDescriptor> onDurable) {
      this.chunk = chunk;
      this.onDurable = onDurable;
    }
  }

  private final int localId;
  private final long maxEagerCopyBytes;
  private final LogEnvironment environment;
  private final ResponseMonitor monitor;
  private final ReplicaLatencies latencies;
  private final IntSupplier leaderId;
  private final ChunkProtocol protocol;
  private final Supplier<SequencerState> state;
  private final Map<Long, Transfer> transfers = new LinkedHashMap<>();

  public ChunkReplicator(
      LogConfig config,
      LogEnvironment environment,
      ChunkProtocol protocol,
      ResponseMonitor monitor,
      IntSupplier leaderId,
      Supplier<SequencerState> state) {
    localId = config.nodeId();
    maxEagerCopyBytes = config.maxEagerCopyBytes();
    this.environment = environment;
    this.monitor = monitor;
    latencies = new ReplicaLatencies(environment.clock());
    this.leaderId = leaderId;
    this.protocol = protocol;
    this.state = state;
  }

  /** Returns why no new input can become durable until an operator acts or nodes return. */
  public Optional<StorageFailure> findStorageFailure() {
    Membership membership = state.get().getMembership();
    if (membership.getResponsiveMembers().size() < membership.getMembers().size()
        && getPlacement()
            .isInOneZone(membership.getResponsiveMembers().stream().map(Member::nodeId).toList())) {
      return Optional.of(StorageFailure.ONE_ZONE);
    }
    if (membership.getLiveMembers().size() < getRequiredCopyCount()
        && countExpectedMembers() < getRequiredCopyCount()) {
      return Optional.of(StorageFailure.TOO_FEW_NODES);
    }
    return hasDiskSpace() ? Optional.empty() : Optional.of(StorageFailure.DISKS_FULL);
  }

  /** Returns the members that are live, or may still be registering after a common restart. */
  private long countExpectedMembers() {
    long minSinceMillis = state.get().getTimeMillis() - REGISTRATION_TIMEOUT_MILLIS;
    return state.get().getMembership().getMembers().stream()
        .filter(member -> member.isLive() || member.sinceMillis() > minSinceMillis)
        .count();
  }

  private boolean hasDiskSpace() {
    List<Member> members = state.get().getMembership().getLiveMembers();
    List<Integer> writableIds =
        members.stream()
            .filter(member -> !state.get().getNodes().isDiskFull(member))
            .map(Member::nodeId)
            .toList();
    return writableIds.size() == members.size() || getPlacement().isDurable(writableIds);
  }

  /** Returns how long the oldest result that is not durable has waited for its copies, or 0. */
  public long getResultWaitNanos() {
    for (Transfer transfer : transfers.values()) {
      if (!isInput(transfer)) {
        return environment.clock().getMonotonicNanos() - transfer.startNanos;
      }
    }
    return 0;
  }

  /** Keeps trying until {@code chunk} is durable, or until {@link #cancelAll}. */
  public void replicate(DiskRecord chunk, Consumer<ChunkDescriptor> onDurable) {
    Transfer transfer = new Transfer(chunk, onDurable);
    transfer.lastIncarnation = state.get().getNodes().getLastIncarnation();
    transfer.startNanos = environment.clock().getMonotonicNanos();
    transfer.retryNanos = monitor.getTimeoutNanos(chunk.getSize());
    transfers.put(chunk.getKey(), transfer);
    startTimer(transfer);
    latencies.removeExpiredMeans();
    int copyCount =
        chunk.getSize() <= maxEagerCopyBytes
            ? ChunkDescriptor.REPLICA_COUNT
            : getRequiredCopyCount();
    List<Integer> usualTargets = selectTargets(transfer, _ -> false, copyCount);
    for (int nodeId : selectTargets(transfer, monitor::isLate, copyCount)) {
      if (transfer.waiting.size() < getRequiredCopyCount() || !monitor.isLate(nodeId)) {
        transfer.waiting.add(nodeId);
      }
    }
    for (int nodeId : usualTargets) {
      if (!transfer.waiting.contains(nodeId) && monitor.isProbeDue(nodeId)) {
        transfer.waiting.add(nodeId);
      }
    }
    if (isInput(transfer) && !isQueuedBehindBacklog(transfer) && latencies.tryStartProbe()) {
      selectTargets(transfer, monitor::isLate, PROBED_PEER_COUNT).stream()
          .filter(
              nodeId ->
                  nodeId != localId && !latencies.hasMean(nodeId) && monitor.isProbeDue(nodeId))
          .findFirst()
          .ifPresent(transfer.waiting::add);
    }
    // Peers first: their copies take longer.
    List<Integer> targets = new ArrayList<>(transfer.waiting);
    if (targets.remove(Integer.valueOf(localId))) {
      targets.add(localId);
    }
    targets.forEach(nodeId -> requestStore(nodeId, transfer));
  }

  private void requestStore(int nodeId, Transfer transfer) {
    transfer.lastRequestNanosByNodeId.put(nodeId, environment.clock().getMonotonicNanos());
    protocol.requestStore(nodeId, transfer.chunk);
  }

  /** Sends a chunk that is being replicated to the memory of {@code nodeId}, unless it gets one. */
  public void sendToReader(long chunkId, int nodeId) {
    Transfer transfer = transfers.get(chunkId);
    if (transfer != null && nodeId != localId && !transfer.waiting.contains(nodeId)) {
      protocol.sendFetched(nodeId, chunkId, Optional.of(transfer.chunk));
    }
  }

  /** {@code answerNanos} starts at the first request to that node, and is empty if it expired. */
  public void onStored(int nodeId, long chunkId, OptionalLong answerNanos) {
    if (nodeId != localId && ProposalId.getKind(chunkId) == ProposalKind.INPUT) {
      answerNanos.ifPresent(nanos -> latencies.recordDuration(nodeId, nanos));
    }
    Transfer transfer = transfers.get(chunkId);
    if (transfer == null || !transfer.waiting.remove(Integer.valueOf(nodeId))) {
      return;
    }
    transfer.stored.add(nodeId);
    // A sample that included the timeouts before this request would raise them without bound.
    long requestNanos = Objects.requireNonNull(transfer.lastRequestNanosByNodeId.get(nodeId));
    long durationNanos = environment.clock().getMonotonicNanos() - requestNanos;
    if (getPlacement().isDurable(transfer.stored)) {
      monitor.recordDuration(Math.min(durationNanos, computeMaxSampleNanos(transfer, nodeId)));
    } else if (nodeId != localId) {
      transfer.durationNanosByPeerId.put(nodeId, durationNanos);
    }
    finishIfDurable(transfer);
  }

  /**
   * Returns twice the time that a peer as distant as {@code nodeId} took for the same chunk.
   * Without this limit, the timeout would follow a node that slows down gradually, and never skip
   * it.
   */
  private long computeMaxSampleNanos(Transfer transfer, int nodeId) {
    boolean isInLocalZone = getPlacement().isSameZone(localId, nodeId);
    return transfer.durationNanosByPeerId.entrySet().stream()
        .filter(peer -> getPlacement().isSameZone(localId, peer.getKey()) == isInLocalZone)
        .mapToLong(peer -> 2 * peer.getValue())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void finishIfDurable(Transfer transfer) {
    DiskRecord chunk = transfer.chunk;
    if (getPlacement().isDurable(transfer.stored) && cancel(chunk.getKey())) {
      transfer.onDurable.accept(
          new ChunkDescriptor(
              chunk.getKey(),
              chunk.getContent().remaining(),
              chunk.getChecksum(),
              getTargets(transfer).listReplicas(monitor::isLate, isLastResort(transfer)),
              transfer.lastIncarnation));
    }
  }

  /** Returns false if the chunk is already durable. Otherwise it is never reported as durable. */
  public boolean cancel(long chunkId) {
    Transfer transfer = transfers.remove(chunkId);
    if (transfer != null) {
      transfer.timer.cancel();
    }
    return transfer != null;
  }

  public void cancelAll() {
    List.copyOf(transfers.keySet()).forEach(this::cancel);
  }

  private void startTimer(Transfer transfer) {
    transfer.timer = environment.mainLoop().schedule(transfer.retryNanos, () -> retry(transfer));
  }

  /** Asks one more node, or else the same ones again. */
  private void retry(Transfer transfer) {
    if (isQueuedBehindBacklog(transfer)) {
      startTimer(transfer);
      return;
    }
    boolean mayResend = transfer.retryNanos >= MIN_RESEND_NANOS;
    transfer.retryNanos = Math.min(MAX_RETRY_NANOS, transfer.retryNanos * 4);
    startTimer(transfer);
    List<Integer> targets = selectTargets(transfer, monitor::isLate, 1);
    transfer.waiting.addAll(targets);
    if (targets.isEmpty() && mayResend) {
      targets = List.copyOf(transfer.waiting);
    }
    targets.forEach(nodeId -> requestStore(nodeId, transfer));
    // A drain may have lowered the number of copies to what the chunk has.
    finishIfDurable(transfer);
  }

  /** Further copies of such a chunk would only lengthen the queue. See journal/restart-time.md. */
  private boolean isQueuedBehindBacklog(Transfer transfer) {
    return isInput(transfer)
        && transfers.values().stream()
                .takeWhile(earlier -> !earlier.equals(transfer))
                .filter(ChunkReplicator::isInput)
                .mapToLong(earlier -> earlier.chunk.getSize())
                .sum()
            > MAX_HEDGED_INPUT_BYTES;
  }

  private static boolean isInput(Transfer transfer) {
    return ProposalId.getKind(transfer.chunk.getKey()) == ProposalKind.INPUT;
  }

  private List<Integer> selectTargets(Transfer transfer, IntPredicate isLate, int maxCount) {
    return getTargets(transfer).selectNodeIds(isLate, maxCount, isLastResort(transfer));
  }

  private WriteTargets getTargets(Transfer transfer) {
    return new WriteTargets(
        state.get(),
        localId,
        nodeId -> estimateLoad(nodeId, transfer),
        transfer.stored,
        transfer.waiting);
  }

  /**
   * Adds the requests that are queued at a peer to the rank of its latency. The leader counts as
   * busier for large input, because all commits wait on its link. It receives results anyway.
   */
  private int estimateLoad(int nodeId, Transfer transfer) {
    PlacementPolicy placement = getPlacement();
    boolean isInLocalZone = placement.isSameZone(localId, nodeId);
    boolean isSparedLeader =
        nodeId == leaderId.getAsInt()
            && isInput(transfer)
            && transfer.chunk.getSize() > maxEagerCopyBytes
            && getRequiredCopyCount() == ChunkDescriptor.REPLICA_COUNT;
    return Math.max(0, monitor.getPendingCount(nodeId) - NORMAL_PENDING_COUNT)
        + latencies.computeRank(
            nodeId, otherId -> placement.isSameZone(localId, otherId) == isInLocalZone)
        + (isSparedLeader ? 1 : 0);
  }

  private static boolean isLastResort(Transfer transfer) {
    return transfer.retryNanos == MAX_RETRY_NANOS;
  }

  private PlacementPolicy getPlacement() {
    return state.get().getMembership().getPlacement();
  }

  private int getRequiredCopyCount() {
    return state.get().getMembership().getDurableCopyCount();
  }
}
