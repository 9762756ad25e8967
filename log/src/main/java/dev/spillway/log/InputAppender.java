package dev.spillway.log;

import dev.spillway.log.Admission.Decision;
import dev.spillway.log.StageMetrics.Stage;
import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.replication.ChunkReplicator;
import dev.spillway.log.replication.StorageFailure;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.command.Refusal.Cause;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.producer.AppendResult.Status;
import dev.spillway.log.storage.ChunkStore;
import dev.spillway.log.storage.DiskRecord;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Packs the batches of a few milliseconds into a chunk, has it replicated and sequenced, and gives
 * each batch its outcome. Only {@link #append} and the counter may be used off the main loop.
 *
 * <p>The invariant is that only the sequencer acknowledges a batch, after its chunk is durable. A
 * batch is first <em>queued</em>, then <em>sealed</em> into a chunk, then <em>proposed</em> once
 * that chunk is replicated, and last <em>sequenced</em>. A refused batch passes the same states
 * without its bytes, so that the sequencer can still recognize the retry of a committed one.
 *
 * <p>For example, a producer times out and sends a committed batch again while the node is
 * overloaded. Admission refuses it, but the sequencer finds the duplicate, and the producer gets
 * its first offset.
 */
final class InputAppender {
  private static final int TARGET_CHUNK_BYTES = 2 << 20;
  private static final int MAX_CHUNK_BATCHES = 4_096;

  /** Past this many unacknowledged bytes, batches are refused. */
  private static final long MAX_STORED_BYTES = 128 << 20;

  /** Past this many unacknowledged batches, even a refusal cannot be sequenced. */
  private static final int MAX_PENDING_BATCHES = 100_000;

  /** The only reason for which the sequencer refuses a chunk that this node admitted. */
  private static final String STALE_REPLICA_REASON =
      "a node that stored the batch restarted or left before the commit";

  private static final long UNSTORABLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final class PendingChunk {
    final List<Arrival> arrivals = new ArrayList<>();
    final List<BatchDescriptor> batches = new ArrayList<>();
    final Map<Integer, AppendResult> rejectionByIndex = new HashMap<>();
    final ProposalQueue.Slot slot;
    final long sealNanos;
    String refusalReason = STALE_REPLICA_REASON;
    @Nullable ByteBuffer content;
    int byteCount;

    long proposedNanos;

    PendingChunk(ProposalQueue.Slot slot, long sealNanos) {
      this.slot = slot;
      this.sealNanos = sealNanos;
    }

    AppendResult createRefusal(int batchIndex) {
      return rejectionByIndex.getOrDefault(
          batchIndex, AppendResult.reject(Status.REFUSED, refusalReason));
    }
  }

  private final LogEnvironment environment;
  private final LeaderLink link;
  private final ChunkStore store;
  private final ChunkReplicator replicator;
  private final StageMetrics stages;
  private final BooleanSupplier isServing;
  private final Supplier<SequencerState> state;
  private final ChunkTimer timer;

  private final ReorderBuffer reorderBuffer;
  private final Queue<Arrival> newArrivals = new ConcurrentLinkedQueue<>();

  /** The batches of the next chunks: those that the reorder buffer released, and then new ones. */
  private final Queue<Arrival> arrivals = new ArrayDeque<>();

  private final AtomicBoolean isSealScheduled = new AtomicBoolean();
  private final AtomicLong queuedRecordCount = new AtomicLong();
  private final Map<Long, PendingChunk> pendingChunks = new LinkedHashMap<>();
  private Admission admission = (_, _) -> Decision.ADMITTED;

  private Optional<String> indexRefusalReason = Optional.empty();
  private boolean isClosed;
  private long pendingBytes;
  private int pendingBatchCount;
  private long lastSealNanos;
  private volatile long nextSealNanos;

  InputAppender(
      LogConfig config,
      LogEnvironment environment,
      LeaderLink link,
      ChunkStore store,
      ChunkReplicator replicator,
      StageMetrics stages,
      BooleanSupplier isServing,
      Supplier<SequencerState> state) {
    this.environment = environment;
    this.link = link;
    this.store = store;
    this.replicator = replicator;
    this.stages = stages;
    this.isServing = isServing;
    this.state = state;
    timer = new ChunkTimer(environment.clock(), config.timing().chunkIntervalMillis());
    nextSealNanos = environment.clock().getMonotonicNanos();

    reorderBuffer = new ReorderBuffer(nextSealNanos, this::requeueArrival);
  }

  private void requeueArrival(Arrival arrival) {
    arrivals.add(arrival);
    scheduleSeal(environment.clock().getMonotonicNanos());
  }

  void recordEntryTime(long timeMillis) {
    timer.recordEntry(timeMillis);
  }

  void setIndexRefusalReason(Optional<String> reason) {
    indexRefusalReason = reason;
  }

  /** While {@code isClosed}, rejects all batches, so that this node's last unit can finish. */
  void setClosedForDrain(boolean isClosed) {
    this.isClosed = isClosed;
  }

  void setAdmission(Admission admission) {
    this.admission = admission;
  }

  long getQueuedRecordCount() {
    return queuedRecordCount.get();
  }

  /** Returns the age of the oldest chunk that waits for replicas or the sequencer, or 0. */
  long getOldestPendingMillis() {
    return pendingChunks.isEmpty()
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(
            environment.clock().getMonotonicNanos()
                - pendingChunks.values().iterator().next().sealNanos);
  }

  /** Wakes the main loop only after an interval without input. The endpoints bound the queue. */
  CompletableFuture<AppendResult> append(ProducerBatch batch) {
    long nowNanos = environment.clock().getMonotonicNanos();
    CompletableFuture<AppendResult> result = new CompletableFuture<>();
    newArrivals.add(new Arrival(batch, result, nowNanos));
    scheduleSeal(nowNanos);
    return result;
  }

  private void scheduleSeal(long nowNanos) {
    if (!isSealScheduled.get() && isSealScheduled.compareAndSet(false, true)) {
      environment.mainLoop().schedule(Math.max(0, nextSealNanos - nowNanos), this::sealArrivals);
    }
  }

  private void sealArrivals() {
    lastSealNanos = environment.clock().getMonotonicNanos();
    if (newArrivals.isEmpty() && arrivals.isEmpty()) {
      // A batch that arrives just before this write is sealed by the loop below.
      isSealScheduled.set(false);
    } else {
      nextSealNanos = timer.computeNextSealNanos();
      long delayNanos = nextSealNanos - environment.clock().getMonotonicNanos();
      environment.mainLoop().schedule(Math.max(0, delayNanos), this::sealArrivals);
    }
    for (Arrival arrival = newArrivals.poll(); arrival != null; arrival = newArrivals.poll()) {
      if (!reorderBuffer.tryHoldSuccessor(arrival, lastSealNanos)) {
        arrivals.add(arrival);
      }
    }
    while (!arrivals.isEmpty()) {
      if (!isServing.getAsBoolean()) {
        rejectNextArrival(
            "this node is not in contact with the sequencer"
                + (store.isFull() ? ", and its disk is full" : ""));
      } else if (isClosed) {
        rejectNextArrival("this node is draining; send to another node");
      } else if (pendingBatchCount >= MAX_PENDING_BATCHES) {
        rejectNextArrival(MAX_PENDING_BATCHES + " batches are waiting for the sequencer");
      } else {
        sealChunk();
      }
    }
  }

  private void rejectNextArrival(String cause) {
    arrivals.remove().result().complete(AppendResult.reject(Status.UNAVAILABLE, cause));
  }

  private void sealChunk() {
    ProposalQueue.Slot slot = link.getQueue(ProposalKind.INPUT).reserve();
    PendingChunk chunk = new PendingChunk(slot, lastSealNanos);
    stages.record(Stage.CHUNK_LINGER, lastSealNanos - arrivals.element().nanos());
    Optional<StorageFailure> failure = replicator.findStorageFailure();
    Set<Integer> tableIds = new HashSet<>();
    List<ByteBuffer> parts = new ArrayList<>();
    while (!arrivals.isEmpty()
        && chunk.byteCount < TARGET_CHUNK_BYTES
        && chunk.batches.size() < MAX_CHUNK_BATCHES) {
      Arrival arrival = arrivals.remove();
      ProducerBatch batch = arrival.batch();
      int length = shouldStore(chunk, batch, failure) ? batch.batch().remaining() : 0;
      chunk.arrivals.add(arrival);
      chunk.batches.add(batch.describe(length));
      chunk.byteCount += length;
      if (length > 0) {
        parts.add(batch.batch());
        tableIds.add(batch.tableId());
        queuedRecordCount.addAndGet(batch.getPlausibleRecordCount());
      }
    }
    pendingChunks.put(slot.id, chunk);
    pendingBytes += chunk.byteCount;
    pendingBatchCount += chunk.batches.size();
    if (parts.isEmpty()) {
      proposeRefusal(chunk);
      return;
    }
    DiskRecord record = DiskRecord.create(slot.id, parts);
    store.cacheInput(record, tableIds.size());
    replicator.replicate(
        record,
        descriptor -> {
          propose(chunk, descriptor);
          stages.record(Stage.INPUT_REPLICATION, chunk.proposedNanos - chunk.sealNanos);
        });
    chunk.content = record.getContent();
    admission.onSealed(slot.id, chunk.batches);
  }

  /**
   * Decides about the next batch of {@code chunk}, and notes a rejection there. The sequencer
   * acknowledges the retry of a stored batch without its bytes, which would add to the overload
   * that made the producer time out.
   */
  private boolean shouldStore(
      PendingChunk chunk, ProducerBatch batch, Optional<StorageFailure> failure) {
    if (state.get().getDeduplication().isStoredKafkaBatch(batch.describe(0))) {
      return false;
    }

    Refusal refusal = findRefusal(batch.tableId(), failure).orElse(null);
    Decision decision =
        refusal == null ? admission.admitBatch(chunk.slot.id, batch) : refuse(refusal);
    if (decision instanceof Decision.Rejected(AppendResult outcome)) {
      chunk.rejectionByIndex.put(chunk.batches.size(), outcome);
    }
    return decision instanceof Decision.Admitted;
  }

  /** Returns the content of a chunk of this node that waits for the sequencer. */
  Optional<ByteBuffer> findPendingContent(long chunkId) {
    return Optional.ofNullable(pendingChunks.get(chunkId)).map(chunk -> chunk.content);
  }

  /** Returns the refusal for a limit of the log itself. */
  private Optional<Refusal> findRefusal(int tableId, Optional<StorageFailure> failure) {
    if (pendingBytes >= MAX_STORED_BYTES) {
      return Optional.of(
          Refusal.forOneNode(
              tableId,
              Cause.REPLICATION,
              (MAX_STORED_BYTES >> 20) + " MiB of input are waiting for replication"));
    }
    return failure
        .map(cause -> cause.toRefusal(tableId))
        .or(
            () ->
                indexRefusalReason.map(
                    reason -> Refusal.forOneNode(tableId, Cause.MEMORY, reason)));
  }

  private Decision refuse(Refusal refusal) {
    admission.onRefused(refusal);
    return new Decision.Rejected(AppendResult.reject(Status.REFUSED, refusal.reason()));
  }

  /**
   * Refuses the chunks that were admitted just before a {@link StorageFailure}. Chunks are
   * sequenced in order, so they would otherwise keep every later producer from its refusal.
   */
  void refuseUnstorableChunks() {
    StorageFailure failure = replicator.findStorageFailure().orElse(null);
    if (failure == null) {
      return;
    }
    long sealedBeforeNanos = environment.clock().getMonotonicNanos() - UNSTORABLE_TIMEOUT_NANOS;
    for (PendingChunk chunk : pendingChunks.values()) {
      if (chunk.sealNanos - sealedBeforeNanos < 0 && replicator.cancel(chunk.slot.id)) {
        chunk.refusalReason = failure.getReason();
        chunk.batches.replaceAll(BatchDescriptor::toRefused);
        proposeRefusal(chunk);
      }
    }
  }

  private void proposeRefusal(PendingChunk chunk) {
    propose(chunk, new ChunkDescriptor(chunk.slot.id, 0, 0, List.of(), 0));
  }

  private void propose(PendingChunk chunk, ChunkDescriptor descriptor) {
    chunk.proposedNanos = environment.clock().getMonotonicNanos();
    link.propose(chunk.slot, new Command.CommitInput(descriptor, chunk.batches));
  }

  void onBatchesSequenced(long chunkId, List<AppendResult> outcomes) {
    PendingChunk chunk = Objects.requireNonNull(pendingChunks.remove(chunkId));

    pendingBytes -= chunk.byteCount;
    pendingBatchCount -= chunk.batches.size();
    long nowNanos = environment.clock().getMonotonicNanos();
    stages.record(Stage.INPUT_COMMIT, nowNanos - chunk.proposedNanos);

    for (int index = 0; index < outcomes.size(); index++) {
      AppendResult outcome = outcomes.get(index);
      Arrival arrival = chunk.arrivals.get(index);
      BatchDescriptor batch = chunk.batches.get(index);
      if (outcome.status() == Status.REFUSED || (batch.isRefused() && !outcome.isAcknowledged())) {
        reorderBuffer.suspendHolding(nowNanos);
      } else if (outcome.status() == Status.SEQUENCE_GAP
          && reorderBuffer.tryHold(arrival, nowNanos)) {
        continue;
      }
      boolean lacksReason = outcome.status() == Status.REFUSED && outcome.message().isEmpty();
      arrival.result().complete(lacksReason ? chunk.createRefusal(index) : outcome);
    }
  }

  /** Appends again the held batches that follow those of a sequenced chunk of any node. */
  void releaseSuccessors(List<BatchDescriptor> batches, List<AppendResult> outcomes) {
    for (int index = 0; index < batches.size() && !reorderBuffer.isEmpty(); index++) {
      if (outcomes.get(index).isAcknowledged()) {
        reorderBuffer.releaseSuccessors(batches.get(index));
      }
    }
  }

  void releaseExpiredBatches(Membership membership) {
    long nowNanos = environment.clock().getMonotonicNanos();
    reorderBuffer.followMembership(membership, nowNanos);
    reorderBuffer.releaseExpired(nowNanos);
  }

  /** Tells the waiting producers that the outcome is unknown. Their chunks may still commit. */
  void failPending(String cause) {
    AppendResult unknown = AppendResult.reject(Status.UNAVAILABLE, cause);
    pendingChunks
        .values()
        .forEach(chunk -> chunk.arrivals.forEach(arrival -> arrival.result().complete(unknown)));
  }

  void reset(String cause) {
    failPending(cause);
    pendingChunks.clear();

    pendingBytes = 0;
    pendingBatchCount = 0;
  }
}
