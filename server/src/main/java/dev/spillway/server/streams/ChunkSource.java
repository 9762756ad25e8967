package dev.spillway.server.streams;

import dev.spillway.log.state.command.ProposalId;
import dev.spillway.server.api.ChunkUnavailableException;
import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Reads chunks for clients, with a timeout. The log searches for a lost chunk as long as it is
 * retained, and would keep every reader waiting and in memory. Main loop only.
 */
public final class ChunkSource {
  /** Below the timeout of an HTTP read, so that the client learns the cause. */
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  private final LongFunction<CompletableFuture<ByteBuffer>> log;
  private final Scheduler mainLoop;

  /** A read that has timed out stays until the log's ends, so that later readers fail at once. */
  private final Map<Long, CompletableFuture<ByteBuffer>> reads = new HashMap<>();

  public ChunkSource(LongFunction<CompletableFuture<ByteBuffer>> log, Scheduler mainLoop) {
    this.log = log;
    this.mainLoop = mainLoop;
  }

  public CompletableFuture<ByteBuffer> readChunk(long chunkId) {
    CompletableFuture<ByteBuffer> pending = reads.get(chunkId);
    return (pending == null ? startRead(chunkId) : pending).thenApply(ByteBuffer::duplicate);
  }

  private CompletableFuture<ByteBuffer> startRead(long chunkId) {
    CompletableFuture<ByteBuffer> content = log.apply(chunkId);
    if (content.isDone()) {
      return content;
    }
    CompletableFuture<ByteBuffer> read = content.copy();
    reads.put(chunkId, read);
    Cancellable timer =
        mainLoop.schedule(
            TIMEOUT.toNanos(),
            () ->
                read.completeExceptionally(
                    new ChunkUnavailableException(
                        chunkId,
                        "no node has delivered chunk %s within %d s; see /v1/status"
                            .formatted(ProposalId.format(chunkId), TIMEOUT.toSeconds()))));
    var _ =
        content.whenComplete(
            (_, _) -> {
              timer.cancel();
              reads.remove(chunkId);
            });
    return read;
  }
}
