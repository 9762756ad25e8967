package dev.spillway.dataflow.routing.task;

import dev.spillway.log.state.input.InputChunk;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The bytes of a chunk. They are read on first use, and live as long as a task refers to them. */
public final class ChunkContent {
  final InputChunk chunk;
  private @Nullable CompletableFuture<ByteBuffer> bytes;

  ChunkContent(InputChunk chunk) {
    this.chunk = chunk;
  }

  long getArrivalMillis() {
    return chunk.arrivalMillis();
  }

  /** Starts a read unless one is running or has succeeded. */
  public CompletableFuture<ByteBuffer> load(RouterEnvironment cluster) {
    if (bytes == null || bytes.isCompletedExceptionally()) {
      bytes = cluster.readChunk(chunk.chunkId());
    }
    return bytes;
  }

  /** Requires that {@link #load} has succeeded. */
  ByteBuffer slice(int byteOffset, int length) {
    ByteBuffer content = Objects.requireNonNull(bytes).resultNow();
    return content.slice(content.position() + byteOffset, length);
  }
}
