package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.Assignment;
import dev.spillway.dataflow.exchange.MergeTarget;
import dev.spillway.dataflow.runtime.ComputeQueue;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.ResultChunk;
import dev.spillway.log.state.PendingWindow;
import dev.spillway.log.state.ResultHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/**
 * Passes one incarnation's results to the log, chunk by chunk. A chunk is encoded only when its
 * predecessor has been accepted, and while the uncommitted chunks of all results are below a limit.
 */
final class ResultSender {
  /** The limit, in full chunks. Each merge thread can exceed it by one. */
  private static final long MAX_PENDING_CHUNK_COUNT = 4;

  /** A sender that is ahead counts as stalled if it stages no chunk for this long. */
  private static final long RIVAL_TIMEOUT_NANOS = 300_000_000;

  private static final class Transfer {
    final Result result;

    /** The chunks of the sender that is ahead, when this one last waited for it. */
    int rivalChunkCount;

    Transfer(Result result) {
      this.result = result;
    }
  }

  /**
   * A result whose merge is complete.
   *
   * @param encoder returns the next chunk for a size in bytes. It runs in {@code tableWork}
   * @param onEncoded runs on the main loop before the last chunk is replicated
   */
  record Result(
      MergeTarget target,
      ComputeQueue.Sequence tableWork,
      int maxInlineBytes,
      IntFunction<ResultChunk> encoder,
      Runnable onEncoded) {}

  private final NodeContext context;
  private final int chunkBytes;
  private final AtomicLong pendingBytes = new AtomicLong();
  private final List<Transfer> deferredTransfers = new ArrayList<>();

  ResultSender(NodeContext context, int chunkBytes) {
    this.context = context;
    this.chunkBytes = chunkBytes;
  }

  /** Returns the size of the chunks that are encoded and not committed. */
  long getPendingBytes() {
    return pendingBytes.get();
  }

  /** Sends the remaining chunks. It stops early if another node's result commits first. */
  void send(Result result) {
    sendChunk(new Transfer(result));
  }

  private void sendChunk(Transfer transfer) {
    Result result = transfer.result;
    result.tableWork.submit(
        result.maxInlineBytes,
        () -> tryEncodeChunk(result),
        encoded ->
            encoded.ifPresentOrElse(chunk -> commitChunk(transfer, chunk), () -> defer(transfer)));
  }

  private Optional<ResultChunk> tryEncodeChunk(Result result) {
    if (isAtLimit()) {
      return Optional.empty();
    }
    ResultChunk chunk = result.encoder.apply(chunkBytes);
    pendingBytes.addAndGet(chunk.batches().remaining());
    return Optional.of(chunk);
  }

  private void commitChunk(Transfer transfer, ResultChunk chunk) {
    Result result = transfer.result;
    if (chunk.isLast()) {
      result.onEncoded.run();
    }
    MergeTarget target = result.target;
    ResultHeader header =
        new ResultHeader(
            target.outputId(),
            target.windowStartMillis(),
            target.paneEndMillis(),
            target.group(),
            chunk.index(),
            chunk.isLast(),
            chunk.rowCount(),
            chunk.recordCount(),
            chunk.deadLetterCount(),
            chunk.deadLetterDigest(),
            target.generation());
    int byteCount = chunk.batches().remaining();
    var _ =
        context
            .log()
            .commitResultChunk(header, chunk.batches())
            .thenAccept(
                isAccepted -> {
                  pendingBytes.addAndGet(-byteCount);
                  resumeDeferred();
                  if (isAccepted && !header.isLastChunk()) {
                    sendUnlessBehind(transfer, chunk.index() + 1);
                  }
                });
  }

  /** Waits while another node is further along with the same result, so that it is stored once. */
  private void sendUnlessBehind(Transfer transfer, int sentCount) {
    MergeTarget target = transfer.result.target;
    PendingWindow window = new Assignment(context.getState()).findPendingWindow(target);
    if (window == null || context.computeQueue().isClosed()) {
      return;
    }
    int rivalCount = window.countChunksOfOtherSenders(target.group(), context.incarnation());
    if (rivalCount >= sentCount && rivalCount != transfer.rivalChunkCount) {
      transfer.rivalChunkCount = rivalCount;
      context.mainLoop().schedule(RIVAL_TIMEOUT_NANOS, () -> sendUnlessBehind(transfer, sentCount));
    } else {
      sendChunk(transfer);
    }
  }

  private void defer(Transfer transfer) {
    deferredTransfers.add(transfer);
    // The pending chunks may all have committed since the merge thread saw them.
    resumeDeferred();
  }

  private void resumeDeferred() {
    if (!isAtLimit()) {
      List<Transfer> transfers = List.copyOf(deferredTransfers);
      deferredTransfers.clear();
      transfers.forEach(this::sendChunk);
    }
  }

  private boolean isAtLimit() {
    return pendingBytes.get() >= MAX_PENDING_CHUNK_COUNT * chunkBytes;
  }
}
