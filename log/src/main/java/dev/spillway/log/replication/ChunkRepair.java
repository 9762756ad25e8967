package dev.spillway.log.replication;

import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.state.ChunkDescriptor;
import dev.spillway.log.state.ChunkTable;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.Membership;
import dev.spillway.log.state.ProposalId;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.storage.ChunkStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Brings this node's store in line with the sequencer's state: deletes garbage, fetches the chunks
 * that it should hold and lacks, and takes over its share of the replicas of lost or leaving nodes.
 * It tells the sequencer which of those chunks no node has.
 */
public final class ChunkRepair {
  /** A restart takes less, so it causes no copying. */
  private static final long REPLACEMENT_TIMEOUT_MILLIS = 10_000;

  private static final long SCAN_INTERVAL_MILLIS = 1_000;
  private static final int MAX_ACTIVE_BYTES = 8 << 20;
  private static final long COPY_TIMEOUT_MILLIS = 5_000;

  /** A shorter chunk counts with this length, which limits the active copies to 16. */
  private static final int MIN_COPY_BYTES = MAX_ACTIVE_BYTES / 16;

  /** Unavailable chunks are searched again in turn, at most this many after each scan. */
  private static final int MAX_RETRY_COUNT = 256;

  private final int localId;
  private final LogEnvironment environment;
  private final ChunkStore store;
  private final ChunkFetcher fetcher;
  private final CopyConfirmations confirmations;
  private final Supplier<SequencerState> state;
  private final Consumer<Command> submitter;
  private final TransferQueue copies = new TransferQueue(MAX_ACTIVE_BYTES, this::startCopy);
  private final Map<Long, Long> deadlineMillisByChunk = new HashMap<>();
  private final Set<Long> unreportedChunkIds = new TreeSet<>();
  private final Set<Long> unstorableChunkIds = new TreeSet<>();
  private Map<Long, Long> attemptMillisByChunk = new HashMap<>();

  /**
   * The chunks that the previous scan missed. One seen for the first time may be on its way, or be
   * input that is deleted before it needs a third copy.
   */
  private Set<Long> missing = Set.of();

  /** The chunks that have needed a copy on this node at every scan since the start. */
  private final Set<Long> unrestored = new HashSet<>();

  private long nextScanMillis = Long.MIN_VALUE;
  private boolean hasScanned;
  private long lastScanTimeMillis;
  private long replicatedUntilMillis;

  public ChunkRepair(
      int localId,
      LogEnvironment environment,
      ChunkStore store,
      ChunkFetcher fetcher,
      CopyConfirmations confirmations,
      Supplier<SequencerState> state,
      Consumer<Command> submitter) {
    this.localId = localId;
    this.environment = environment;
    this.store = store;
    this.fetcher = fetcher;
    this.confirmations = confirmations;
    this.state = state;
    this.submitter = submitter;
  }

  /**
   * Returns whether each chunk that needed a copy here when the node started is stored here, or
   * confirmed by enough other nodes.
   */
  public boolean isRestored() {
    return hasScanned && unrestored.isEmpty();
  }

  /** Returns a sequencer time, or 0. This node has stored all replicas assigned by then. */
  public long getReplicatedUntilMillis() {
    return replicatedUntilMillis;
  }

  /** Returns the chunks that list this node as a replica, and that the latest scan missed. */
  public Set<Long> getMissingChunkIds() {
    return Collections.unmodifiableSet(missing);
  }

  /** Called a few times a second while the node is registered. */
  public void step() {
    SequencerState current = state.get();
    store.removeInputIf(current::isGarbage);
    long nowMillis = environment.clock().getMonotonicMillis();
    deadlineMillisByChunk.entrySet().stream()
        .filter(entry -> entry.getValue() <= nowMillis)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::removeCopy);
    if (!unreportedChunkIds.isEmpty()) {
      submitter.accept(new Command.MarkUnavailable(List.copyOf(unreportedChunkIds)));
      unreportedChunkIds.clear();
    }
    if (!unstorableChunkIds.isEmpty()) {
      submitter.accept(new Command.RemoveReplicas(localId, List.copyOf(unstorableChunkIds)));
      unstorableChunkIds.clear();
    }
    if (nowMillis >= nextScanMillis) {
      nextScanMillis = nowMillis + SCAN_INTERVAL_MILLIS;
      store.removeResultsIf(current::isGarbage);
      scan(current);
    }
  }

  private void scan(SequencerState current) {
    Membership membership = current.getMembership();
    Set<Integer> keptNodeIds = new HashSet<>();
    for (Member member : membership.getMembers()) {
      boolean isLost =
          !member.isLive()
              && current.getTimeMillis() - member.sinceMillis() > REPLACEMENT_TIMEOUT_MILLIS;
      if (!member.isDraining() && !isLost) {
        keptNodeIds.add(member.nodeId());
      }
    }
    List<Member> writableMembers =
        membership.getActiveMembers().stream()
            .filter(member -> !current.getNodes().isDiskFull(member))
            .toList();
    Set<Long> nowMissing = new HashSet<>();
    Set<Long> awaitedIds = new HashSet<>();
    List<ChunkDescriptor> requiredChunks = new ArrayList<>();
    List<ChunkDescriptor> unlistedChunks = new ArrayList<>();
    current.getChunks().stream()
        .forEach(
            chunk -> {
              boolean isListed = chunk.replicas().contains(localId);
              boolean isUnavailable = isUnavailable(chunk);
              if (!isListed && !isUnavailable) {
                if (isUnderReplicated(chunk, membership, writableMembers)) {
                  awaitedIds.add(chunk.chunkId());
                } else if (mayHaveLostCopy(chunk, membership)) {
                  unlistedChunks.add(chunk);
                }
              }
              if (isListed && !isStored(chunk)) {
                nowMissing.add(chunk.chunkId());
                if (!hasScanned || missing.contains(chunk.chunkId())) {
                  requiredChunks.add(chunk);
                }
              } else if ((isUnavailable && isStored(chunk))
                  || isReplacement(chunk, membership, keptNodeIds, writableMembers)) {
                requiredChunks.add(chunk);
              }
            });
    awaitedIds.addAll(nowMissing);
    awaitedIds.addAll(
        confirmations.findUnconfirmed(unlistedChunks, membership.getDurableCopyCount()));
    if (hasScanned) {
      unrestored.retainAll(awaitedIds);
    } else {
      unrestored.addAll(awaitedIds);
    }
    if (Collections.disjoint(missing, nowMissing)) {
      replicatedUntilMillis = lastScanTimeMillis;
    }
    lastScanTimeMillis = current.getTimeMillis();
    missing = nowMissing;
    hasScanned = true;
    enqueueCopies(requiredChunks);
  }

  /** The least recently attempted come first, so that chunks without a source starve no other. */
  private void enqueueCopies(List<ChunkDescriptor> requiredChunks) {
    Map<Long, Long> previous = attemptMillisByChunk;
    ToLongFunction<ChunkDescriptor> attemptMillis =
        chunk -> previous.getOrDefault(chunk.chunkId(), Long.MIN_VALUE);
    requiredChunks.sort(Comparator.comparingLong(attemptMillis));
    attemptMillisByChunk = new HashMap<>();
    copies.clearWaiting();
    int retryCount = 0;
    for (ChunkDescriptor chunk : requiredChunks) {
      attemptMillisByChunk.put(chunk.chunkId(), attemptMillis.applyAsLong(chunk));
      if (!isUnavailable(chunk) || retryCount++ < MAX_RETRY_COUNT) {
        copies.add(chunk.chunkId(), Math.max(MIN_COPY_BYTES, chunk.length()));
      }
    }
  }

  private boolean isUnavailable(ChunkDescriptor chunk) {
    return state.get().getChunks().isUnavailable(chunk.chunkId());
  }

  /** A replica beyond the durable copies is missed only if some disk has space for it. */
  private static boolean isUnderReplicated(
      ChunkDescriptor chunk, Membership membership, List<Member> writableMembers) {
    List<Integer> replicas = chunk.replicas();
    return replicas.size() < membership.getDurableCopyCount()
        || (replicas.size() < getReplicaCount(membership)
            && writableMembers.stream().anyMatch(member -> !replicas.contains(member.nodeId())));
  }

  /** A short list may be what this node's previous process left when it gave up a replica. */
  private boolean mayHaveLostCopy(ChunkDescriptor chunk, Membership membership) {
    return hasScanned
        ? unrestored.contains(chunk.chunkId())
        : chunk.replicas().size() < getReplicaCount(membership);
  }

  private static int getReplicaCount(Membership membership) {
    return Math.min(ChunkTable.REPLICA_COUNT, membership.getPermanentCount());
  }

  private boolean isStored(ChunkDescriptor chunk) {
    return store.contains(chunk.chunkId(), chunk.checksum());
  }

  private boolean canStore(ChunkDescriptor chunk) {
    return isStored(chunk) || store.hasSpaceForRepair(chunk.length());
  }

  /**
   * Returns whether this node is the one to add a replica, or to drop a leaving node from the list.
   */
  private boolean isReplacement(
      ChunkDescriptor chunk,
      Membership membership,
      Set<Integer> keptNodeIds,
      List<Member> writableMembers) {
    int keptCount = 0;
    for (int nodeId : chunk.replicas()) {
      keptCount += keptNodeIds.contains(nodeId) ? 1 : 0;
    }
    if (keptCount > 0 && keptCount >= getReplicaCount(membership)) {
      return keptCount < chunk.replicas().size() && isLastKeptReplica(chunk, keptNodeIds);
    }
    List<Member> candidates =
        writableMembers.stream()
            .filter(member -> !chunk.replicas().contains(member.nodeId()))
            .toList();
    if (candidates.isEmpty()) {
      // Otherwise the drain of one lost node would wait for the return of another.
      return keptCount > 0
          && hasSurplusLostReplica(chunk, membership)
          && isLastKeptReplica(chunk, keptNodeIds);
    }
    return candidates
            .get(Math.floorMod(ProposalId.getCounter(chunk.chunkId()), candidates.size()))
            .nodeId()
        == localId;
  }

  /** The last replica may not have the chunk yet, so only it can tell that the list is safe. */
  private boolean isLastKeptReplica(ChunkDescriptor chunk, Set<Integer> keptNodeIds) {
    return chunk.replicas().stream().filter(keptNodeIds::contains).toList().getLast() == localId;
  }

  /** Returns whether the list has every permanent member, and draining ones that are all down. */
  private static boolean hasSurplusLostReplica(ChunkDescriptor chunk, Membership membership) {
    for (Member member : membership.getMembers()) {
      boolean isListed = chunk.replicas().contains(member.nodeId());
      if (member.isDraining() ? (isListed && member.isLive()) : !isListed) {
        return false;
      }
    }
    return chunk.replicas().size() > membership.getPermanentCount();
  }

  private void startCopy(long chunkId) {
    long nowMillis = environment.clock().getMonotonicMillis();
    attemptMillisByChunk.put(chunkId, nowMillis);
    deadlineMillisByChunk.put(chunkId, nowMillis + COPY_TIMEOUT_MILLIS);
    ChunkDescriptor descriptor = state.get().getChunks().find(chunkId).orElse(null);
    if (descriptor == null) {
      removeCopy(chunkId);
    } else if (canStore(descriptor)) {
      fetchAndStore(descriptor);
    } else {
      // A local copy whose last read failed needs no space, and may be readable again.
      store.read(
          chunkId,
          descriptor.checksum(),
          _ -> {
            if (!isStored(descriptor)
                && descriptor.replicas().size() > 1
                && descriptor.replicas().contains(localId)) {
              unstorableChunkIds.add(chunkId);
            }
            removeCopy(chunkId);
          });
    }
  }

  private void fetchAndStore(ChunkDescriptor descriptor) {
    long chunkId = descriptor.chunkId();
    var _ =
        fetcher
            .searchChunk(chunkId)
            .thenAcceptAsync(
                chunk -> {
                  if (chunk.isPresent() && canStore(descriptor)) {
                    store.write(chunk.get(), () -> finishCopy(chunkId));
                    return;
                  }
                  boolean exists = state.get().getChunks().contains(chunkId);
                  if (chunk.isEmpty() && exists && !isUnavailable(descriptor)) {
                    unreportedChunkIds.add(chunkId);
                  }
                  removeCopy(chunkId);
                },
                environment.mainLoop());
  }

  private void finishCopy(long chunkId) {
    SequencerState current = state.get();
    boolean isListOutdated =
        current
            .getChunks()
            .find(chunkId)
            .filter(
                chunk ->
                    !chunk.replicas().contains(localId)
                        || !missing.contains(chunkId)
                        || isUnavailable(chunk))
            .isPresent();
    if (isListOutdated) {
      submitter.accept(new Command.AddReplica(chunkId, localId));
    }
    removeCopy(chunkId);
  }

  private void removeCopy(long chunkId) {
    deadlineMillisByChunk.remove(chunkId);
    copies.finish(chunkId);
  }
}
