package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.Assignment;
import dev.spillway.dataflow.exchange.MergeTarget;
import dev.spillway.dataflow.memory.MemoryUsage;
import dev.spillway.dataflow.runtime.ComputeQueue;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.ResultChunk;
import dev.spillway.engine.batch.BatchExtent;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.window.PendingStage;
import dev.spillway.log.state.window.PendingWindow;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes one incarnation's results to the log, chunk by chunk. A chunk is encoded only when its
 * predecessor has been accepted, and while the uncommitted chunks of all results are below a limit.
 * At the limit, outputs are served round-robin, each with its oldest result first.
 */
final class ResultSender {
  /** The limit, in full chunks. Each merge thread can exceed it by one. */
  private static final long MAX_PENDING_CHUNK_COUNT = 4;

  /**
   * The limit for small chunks. Each one has timers and retries in the log, and without a limit a
   * backlog of windows with many key groups would be replicated all at once.
   */
  private static final int MAX_PENDING_SMALL_CHUNK_COUNT = 512;

  /** A sender that is ahead counts as stalled if it stages no chunk for this long. */
  private static final long OTHER_SENDER_TIMEOUT_NANOS = 300_000_000;

  private static final Comparator<Transfer> OLDEST_FIRST =
      Comparator.comparingLong(transfer -> transfer.result.stage.getInterval().endMillis());

  private static final class Transfer {
    final Result result;

    /** The chunks of the sender that is ahead, when this one last waited for it. */
    int otherSenderChunkCount;

    Transfer(Result result) {
      this.result = result;
    }
  }

  /**
   * A result whose merge is complete.
   *
   * @param isExpensive whether it is encoded on its view's own thread, which can take long
   * @param encoder returns the next chunk for a size in bytes. It runs in {@code tableWork}
   * @param onEncoded runs on the main loop before the last chunk is replicated
   * @param nextChunkWait runs its argument on the main loop once {@code encoder} has a further
   *     chunk
   */
  record Result(
      MergeTarget target,
      PendingStage stage,
      ComputeQueue.Sequence tableWork,
      boolean isExpensive,
      int maxInlineBytes,
      IntFunction<ResultChunk> encoder,
      Runnable onEncoded,
      Consumer<Runnable> nextChunkWait) {
    /** Creates a result whose chunks can all be encoded at once. */
    Result(
        MergeTarget target,
        PendingStage stage,
        ComputeQueue.Sequence tableWork,
        boolean isExpensive,
        int maxInlineBytes,
        IntFunction<ResultChunk> encoder,
        Runnable onEncoded) {
      this(
          target, stage, tableWork, isExpensive, maxInlineBytes, encoder, onEncoded, Runnable::run);
    }

    private PendingWindow getWindow() {
      return stage.getInterval().getWindow();
    }
  }

  private final NodeContext context;
  private final int chunkBytes;
  private final ResultQuota quota;
  private final AtomicLong pendingBytes = new AtomicLong();
  private final AtomicInteger pendingChunkCount = new AtomicInteger();

  /** The transfers that wait for the limit, by output id. The first output is served next. */
  private final SequencedMap<OutputId, PriorityQueue<Transfer>> queuesByOutputId =
      new LinkedHashMap<>();

  /**
   * The outputs that are encoding a chunk of an expensive result. They reserve nothing, or a few
   * slow ones would hold the whole limit. Instead each encodes one chunk at a time.
   */
  private final Set<OutputId> busyExpensiveIds = new HashSet<>();

  ResultSender(NodeContext context, int chunkBytes) {
    this.context = context;
    this.chunkBytes = chunkBytes;
    quota =
        new ResultQuota(
            context.log()::computeResultSpace,
            outputId -> StoredSizes.computeBytes(context.getState(), outputId));
  }

  int getChunkBytes() {
    return chunkBytes;
  }

  /** Adds the chunks that are reserved or encoded and not committed, and the paused tables. */
  void addUsage(MemoryUsage usage) {
    usage.addSharedBytes(pendingBytes.get());
    quota.addUsage(usage);
  }

  /** Follows the free disk space, and continues the results that it has space for. */
  void updateQuota(Predicate<OutputId> isDropped) {
    quota.update(context.getMonotonicMillis(), isDropped);
    sendQueuedChunks();
  }

  /** Sends the remaining chunks. It stops early if another node's result commits first. */
  void send(Result result) {
    Transfer transfer = new Transfer(result);
    if (isPaused(transfer)) {
      enqueue(transfer);
      return;
    }
    // Reserving a full chunk here would make small results wait for busy merge threads.
    result.tableWork.submit(
        result.maxInlineBytes,
        () -> isAtLimit() ? Optional.<ResultChunk>empty() : Optional.of(encodeChunk(result, 0)),
        encoded ->
            encoded.ifPresentOrElse(
                chunk -> commitChunk(transfer, chunk), () -> enqueue(transfer)));
  }

  private ResultChunk encodeChunk(Result result, int reservedBytes) {
    ResultChunk chunk = result.encoder.apply(chunkBytes);
    pendingBytes.addAndGet(chunk.batches().remaining() - reservedBytes);
    pendingChunkCount.incrementAndGet();
    return chunk;
  }

  private void commitChunk(Transfer transfer, ResultChunk chunk) {
    Result result = transfer.result;
    if (chunk.isLast()) {
      result.onEncoded.run();
    }
    MergeTarget target = result.target;
    ResultHeader header =
        new ResultHeader(
            target.intervalId(),
            result.stage.getResultGroup(target.group()),
            chunk.index(),
            chunk.isLast(),
            chunk.rowCount(),
            chunk.recordCount(),
            chunk.deadLetterCount(),
            chunk.deadLetterDigest(),
            target.generation(),
            chunk.partition(),
            chunk.steps(),
            result.stage.hasInnerRows() ? BatchExtent.listAll(chunk.batches()) : List.of());
    int byteCount = chunk.batches().remaining();
    quota.recordChunk(
        result.getWindow().tableId(), target.outputId(), result.getWindow().getName(), byteCount);
    var _ =
        context
            .log()
            .commitResultChunk(header, chunk.batches())
            .thenAccept(
                isAccepted -> {
                  pendingBytes.addAndGet(-byteCount);
                  pendingChunkCount.decrementAndGet();
                  if (isAccepted && !header.isLastChunk()) {
                    result.nextChunkWait.accept(
                        () -> sendUnlessBehind(transfer, chunk.index() + 1));
                  }
                  sendQueuedChunks();
                });
  }

  /** Waits while another node is further along with the same result, so that it is stored once. */
  private void sendUnlessBehind(Transfer transfer, int sentCount) {
    MergeTarget target = transfer.result.target;
    PendingStage stage = new Assignment(context.getState()).findPendingStage(target);
    if (stage == null || context.computeQueue().isClosed()) {
      return;
    }
    int otherSenderCount =
        stage
            .getInterval()
            .countChunksOfOtherSenders(stage.getResultGroup(target.group()), context.incarnation());
    if (otherSenderCount >= sentCount && otherSenderCount != transfer.otherSenderChunkCount) {
      transfer.otherSenderChunkCount = otherSenderCount;
      context
          .mainLoop()
          .schedule(OTHER_SENDER_TIMEOUT_NANOS, () -> sendUnlessBehind(transfer, sentCount));
    } else {
      enqueue(transfer);
    }
  }

  private void enqueue(Transfer transfer) {
    queuesByOutputId
        .computeIfAbsent(transfer.result.target.outputId(), _ -> new PriorityQueue<>(OLDEST_FIRST))
        .add(transfer);
    sendQueuedChunks();
  }

  /** Reserves each chunk's size before it is encoded, so that no new result overtakes it. */
  private void sendQueuedChunks() {
    Transfer next;
    while (!isAtLimit() && (next = pollTransfer()) != null) {
      Transfer transfer = next;
      Result result = transfer.result;
      if (new Assignment(context.getState()).isPending(result.target)) {
        int reservedBytes = result.isExpensive ? 0 : chunkBytes;
        pendingBytes.addAndGet(reservedBytes);
        if (result.isExpensive) {
          busyExpensiveIds.add(result.target.outputId());
        }
        result.tableWork.submit(
            result.maxInlineBytes,
            () -> encodeChunk(result, reservedBytes),
            chunk -> {
              if (result.isExpensive) {
                busyExpensiveIds.remove(result.target.outputId());
              }
              commitChunk(transfer, chunk);
              sendQueuedChunks();
            });
      }
    }
  }

  private @Nullable Transfer pollTransfer() {
    PriorityQueue<Transfer> queue =
        queuesByOutputId.values().stream()
            .filter(other -> !busyExpensiveIds.contains(other.element().result.target.outputId()))
            .filter(other -> !isPaused(other.element()))
            .findFirst()
            .orElse(null);
    if (queue == null) {
      return null;
    }
    Transfer transfer = queue.remove();
    OutputId outputId = transfer.result.target.outputId();
    queuesByOutputId.remove(outputId);
    if (!queue.isEmpty()) {
      queuesByOutputId.putLast(outputId, queue);
    }
    return transfer;
  }

  private boolean isPaused(Transfer transfer) {
    return quota.isPaused(transfer.result.getWindow().tableId());
  }

  private boolean isAtLimit() {
    return pendingBytes.get() >= MAX_PENDING_CHUNK_COUNT * chunkBytes
        || pendingChunkCount.get() >= MAX_PENDING_SMALL_CHUNK_COUNT;
  }
}
