package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.MergeTarget;
import dev.spillway.dataflow.runtime.ComputeQueue;
import dev.spillway.engine.ResultChunk;
import dev.spillway.log.ReplicatedLog;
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

  private final ReplicatedLog log;
  private final int chunkBytes;
  private final AtomicLong pendingBytes = new AtomicLong();
  private final List<Result> deferredResults = new ArrayList<>();

  ResultSender(ReplicatedLog log, int chunkBytes) {
    this.log = log;
    this.chunkBytes = chunkBytes;
  }

  /** Returns the size of the chunks that are encoded and not committed. */
  long getPendingBytes() {
    return pendingBytes.get();
  }

  /** Sends the remaining chunks. It stops early if another node's result commits first. */
  void send(Result result) {
    result.tableWork.submit(
        result.maxInlineBytes,
        () -> tryEncodeChunk(result),
        encoded ->
            encoded.ifPresentOrElse(chunk -> commitChunk(result, chunk), () -> defer(result)));
  }

  private Optional<ResultChunk> tryEncodeChunk(Result result) {
    if (isAtLimit()) {
      return Optional.empty();
    }
    ResultChunk chunk = result.encoder.apply(chunkBytes);
    pendingBytes.addAndGet(chunk.batches().remaining());
    return Optional.of(chunk);
  }

  private void commitChunk(Result result, ResultChunk chunk) {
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
            chunk.deadLetterDigest());
    int byteCount = chunk.batches().remaining();
    var _ =
        log.commitResultChunk(header, chunk.batches())
            .thenAccept(
                isAccepted -> {
                  pendingBytes.addAndGet(-byteCount);
                  resumeDeferred();
                  if (isAccepted && !header.isLastChunk()) {
                    send(result);
                  }
                });
  }

  private void defer(Result result) {
    deferredResults.add(result);
    // The pending chunks may all have committed since the merge thread saw them.
    resumeDeferred();
  }

  private void resumeDeferred() {
    if (!isAtLimit()) {
      List<Result> results = List.copyOf(deferredResults);
      deferredResults.clear();
      results.forEach(this::send);
    }
  }

  private boolean isAtLimit() {
    return pendingBytes.get() >= MAX_PENDING_CHUNK_COUNT * chunkBytes;
  }
}
