package dev.spillway.log.replication;

import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.membership.PlacementPolicy;
import dev.spillway.log.storage.ChunkStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings this node's store in line with the sequencer's state: deletes garbage, fetches the chunks
 * that it should hold and lacks, and takes over its share of the replicas of lost or leaving nodes.
 *
 * <p>The invariant: one turn of the main loop checks a bounded number of chunks, however many are
 * retained. A chunk is checked after its entry in the {@link ChunkTable} changes, after a read of
 * its copy fails, and again each second for as long as this node waits for it. A <em>full scan</em>
 * checks all chunks, batch by batch. It runs after a start, and when a change of the {@link
 * RepairPlan} gives this node work. Otherwise the same scan advances by one batch a second.
 *
 * <p>For example, node 3 has been down for 10 s. The plan no longer keeps its replicas, so each
 * other node starts a full scan, and copies its share of them.
 */
public final class ChunkRepair {
  private static final int BATCH_CHUNK_COUNT = 512;
  private static final long CHECK_INTERVAL_MILLIS = 1_000;

  /** A new chunk's copy may be on its way, and input is deleted before it needs a further one. */
  private static final long NEW_CHUNK_DELAY_MILLIS = 1_250;

  /** Between batches. Readiness waits for the first scan, which therefore pauses less. */
  private static final long BATCH_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final long FIRST_SCAN_PAUSE_NANOS = BATCH_PAUSE_NANOS / 16;

  private enum ScanMode {
    /** The full scan that finds what the disk lacks after a start. */
    FIRST,
    FULL,
    BACKGROUND
  }

  private final int localId;
  private final LogEnvironment environment;
  private final ChunkStore store;
  private final CopyConfirmations confirmations;
  private final Supplier<SequencerState> state;
  private final Consumer<Command> submitter;
  private final Events events = new Events();
  private final ChunkCopier copier;
  private final MissingReplicas missing = new MissingReplicas();
  private final CheckQueue changedChunks = new CheckQueue(NEW_CHUNK_DELAY_MILLIS);
  private final CheckQueue awaitedChunks = new CheckQueue(CHECK_INTERVAL_MILLIS);

  /** The chunks that have needed a copy on this node at every check since the start. */
  private final Set<Long> unrestored = new HashSet<>();

  /** The table that sends its events here. A snapshot replaces it. */
  private @Nullable ChunkTable table;

  private ChunkTable.Scan scan;
  private ScanMode scanMode = ScanMode.FIRST;
  private RepairPlan plan;

  /** Whether the plan has changed during a full scan, whose earlier checks are outdated. */
  private boolean isRescanDue;

  private boolean isBatchScheduled;
  private long nextBackgroundMillis = Long.MIN_VALUE;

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
    this.confirmations = confirmations;
    this.state = state;
    this.submitter = submitter;
    copier = new ChunkCopier(localId, environment, store, fetcher, state, events);
    SequencerState empty = new SequencerState();
    scan = empty.getChunks().openScan();
    plan = RepairPlan.create(empty);
    store.setDamageListener(this::checkAgainLater);
  }

  /**
   * Returns whether each chunk that needed a copy here when the node started is stored here, or
   * confirmed by enough other nodes.
   */
  public boolean isRestored() {
    return scanMode != ScanMode.FIRST && unrestored.isEmpty();
  }

  /**
   * Returns whether the loss of a zone would lose chunks that repair can still spread. A restore
   * leaves such chunks, because it places them before any node has named its zone.
   */
  public boolean hasMovableChunksInOneZone() {
    SequencerState current = state.get();
    RepairPlan currentPlan = RepairPlan.create(current);
    PlacementPolicy placement = current.getMembership().getPlacement();
    return current.getChunks().getGroupSizes().keySet().stream()
        .map(group -> group.nodeIds())
        .filter(placement::isInOneZone)
        .filter(replicas -> replicas.stream().anyMatch(current.getMembership()::isResponsive))
        .flatMap(
            replicas ->
                currentPlan.listRepairerIds(replicas).stream()
                    .map(id -> placement.isSameZone(id, replicas.getFirst())))
        .anyMatch(isSameZone -> !isSameZone);
  }

  /** Returns a sequencer time, or 0. This node has stored all replicas assigned by then. */
  public long getReplicatedUntilMillis() {
    return missing.getCompleteUntilMillis();
  }

  /** Returns the chunks that list this node as a replica, and that it is known to lack. */
  public Stream<Long> streamMissingChunkIds() {
    return missing.streamChunkIds().filter(chunkId -> !changedChunks.contains(chunkId));
  }

  /** Called a few times a second while the node is registered. */
  public void step() {
    SequencerState current = state.get();
    store.removeInputIf(current::isGarbage);
    copier.step(submitter);
    if (!isBatchScheduled) {
      checkBatch();
    }
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis >= nextBackgroundMillis) {
      nextBackgroundMillis = nowMillis + CHECK_INTERVAL_MILLIS;
      store.cleanResults(current::isGarbage, current.getChunks()::contains);
      if (scanMode == ScanMode.BACKGROUND) {
        var _ = scan.advance(BATCH_CHUNK_COUNT, this::checkUnlessQueued);
      }
    }
    confirmations.sendRequests();
    if (scanMode == ScanMode.BACKGROUND && current.getChunks().equals(table)) {
      missing.advanceTo(current.getTimeMillis());
    }
  }

  /** Does a bounded part of the work that is due, and schedules the next if any remains. */
  private void checkBatch() {
    SequencerState current = state.get();
    updatePlan(current);
    long nowMillis = environment.clock().getMonotonicMillis();
    boolean hasGarbage = store.removeReleasedResults(BATCH_CHUNK_COUNT, current::isGarbage);
    boolean hasChanges = changedChunks.pollDue(nowMillis, BATCH_CHUNK_COUNT, this::checkById);
    boolean hasAwaited = awaitedChunks.pollDue(nowMillis, BATCH_CHUNK_COUNT, this::checkById);
    if (scanMode != ScanMode.BACKGROUND
        && !scan.advance(BATCH_CHUNK_COUNT, this::checkUnlessQueued)) {
      scanMode = isRescanDue ? ScanMode.FULL : ScanMode.BACKGROUND;
      isRescanDue = false;
    }
    isBatchScheduled = hasGarbage || hasChanges || hasAwaited || scanMode != ScanMode.BACKGROUND;
    if (isBatchScheduled) {
      environment
          .mainLoop()
          .schedule(
              scanMode == ScanMode.FIRST ? FIRST_SCAN_PAUSE_NANOS : BATCH_PAUSE_NANOS,
              this::checkBatch);
    }
  }

  private void updatePlan(SequencerState current) {
    RepairPlan previous = plan;
    plan = RepairPlan.create(current);
    ChunkTable chunks = current.getChunks();
    if (!chunks.equals(table)) {
      // The new table has not reported how it differs from the previous one.
      table = chunks;
      chunks.setListener(events);
      missing.streamChunkIds().forEach(this::checkAgainLater);
      startFullScan(chunks);
    } else if (!plan.isEquivalentTo(previous)
        && chunks.getGroupSizes().keySet().stream().anyMatch(group -> mayRepair(group.nodeIds()))) {
      if (scanMode == ScanMode.BACKGROUND) {
        startFullScan(chunks);
      } else {
        isRescanDue = true;
      }
    }
  }

  /** A group does not show the order of its chunks' lists, so any of its nodes may be the last. */
  private boolean mayRepair(List<Integer> replicas) {
    List<Integer> repairerIds = plan.listRepairerIds(replicas);
    return repairerIds.contains(localId) || (!repairerIds.isEmpty() && replicas.contains(localId));
  }

  private void startFullScan(ChunkTable chunks) {
    scan = chunks.openScan();
    scanMode = scanMode == ScanMode.FIRST ? ScanMode.FIRST : ScanMode.FULL;
  }

  private void checkAgainLater(long chunkId) {
    awaitedChunks.add(chunkId, environment.clock().getMonotonicMillis());
  }

  private void checkById(long chunkId) {
    state.get().getChunks().find(chunkId).ifPresentOrElse(this::check, () -> removeChunk(chunkId));
  }

  private void checkUnlessQueued(ChunkDescriptor chunk) {
    if (scanMode == ScanMode.FIRST
        && (isMissing(chunk) || chunk.replicas().size() < plan.membership().getReplicaCount())) {
      // A short list may be what this node's previous process left when it gave up a replica.
      unrestored.add(chunk.chunkId());
    }
    if (!changedChunks.contains(chunk.chunkId())) {
      check(chunk);
    }
  }

  private void check(ChunkDescriptor chunk) {
    long chunkId = chunk.chunkId();
    boolean isMissing = isMissing(chunk);
    if (isMissing) {
      missing.addFound(chunkId);
    } else {
      missing.remove(chunkId);
    }
    if (!isMissing && unrestored.contains(chunkId)) {
      if (awaitsOtherCopies(chunk)) {
        checkAgainLater(chunkId);
      } else {
        removeChunk(chunkId);
      }
    }
    if (isMissing || isListOutdated(chunk)) {
      copier.enqueue(chunk);
    }
  }

  private void removeChunk(long chunkId) {
    missing.remove(chunkId);
    unrestored.remove(chunkId);
    confirmations.removeChunk(chunkId);
  }

  private boolean isMissing(ChunkDescriptor chunk) {
    return chunk.replicas().contains(localId) && !isStored(chunk);
  }

  /** Returns whether this node is to submit {@link Command.AddReplica} once it stores the chunk. */
  private boolean isListOutdated(ChunkDescriptor chunk) {
    return (isUnavailable(chunk) && isStored(chunk)) || plan.isRepairer(localId, chunk);
  }

  private boolean awaitsOtherCopies(ChunkDescriptor chunk) {
    if (chunk.replicas().contains(localId) || isUnavailable(chunk)) {
      return false;
    }
    return plan.isUnderReplicated(chunk.replicas())
        || !confirmations.checkConfirmed(chunk, plan.membership().getDurableCopyCount());
  }

  private boolean isUnavailable(ChunkDescriptor chunk) {
    return state.get().getChunks().isUnavailable(chunk.chunkId());
  }

  private boolean isStored(ChunkDescriptor chunk) {
    return store.contains(chunk.chunkId(), chunk.checksum());
  }

  private final class Events implements ChunkTable.Listener, ChunkCopier.Listener {
    @Override
    public void onChanged(ChunkDescriptor chunk) {
      if (isMissing(chunk)) {
        missing.addAssigned(chunk.chunkId());
      }
      changedChunks.add(chunk.chunkId(), environment.clock().getMonotonicMillis());
    }

    @Override
    public void onDeleted(ChunkDescriptor chunk) {
      changedChunks.remove(chunk.chunkId());
      removeChunk(chunk.chunkId());
      store.releaseResult(chunk.chunkId(), chunk.checksum());
    }

    @Override
    public boolean isCopyRequired(ChunkDescriptor chunk) {
      return isMissing(chunk) || isListOutdated(chunk);
    }

    @Override
    public void onStored(long chunkId) {
      boolean wasMissing = missing.remove(chunkId);
      ChunkDescriptor chunk = state.get().getChunks().find(chunkId).orElse(null);
      if (chunk == null) {
        return;
      }
      boolean isListed = chunk.replicas().contains(localId);
      if (isListed) {
        removeChunk(chunkId);
      }
      if (!isListed || !wasMissing || isUnavailable(chunk)) {
        submitter.accept(new Command.AddReplica(chunkId, localId));
      }
    }

    @Override
    public void onAttemptEnded(long chunkId) {
      checkAgainLater(chunkId);
    }
  }
}
