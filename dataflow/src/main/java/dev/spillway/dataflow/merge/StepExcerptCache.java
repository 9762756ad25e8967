package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.StepBlocks;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * The next steps of each collected chunk that has many. A chunk of history has up to 100,000 steps,
 * and each would otherwise read and scan all of them. Main loop only.
 */
final class StepExcerptCache {
  private static final int MAX_EXCERPT_BYTES = 256 << 10;
  private static final long MAX_BYTES = 16 << 20;

  private final NodeContext context;
  private final SequencedMap<Long, StepBlocks.Excerpt> excerptsByChunkId =
      new LinkedHashMap<>(16, 0.75f, true);
  private long byteCount;

  StepExcerptCache(NodeContext context) {
    this.context = context;
  }

  /**
   * Returns a part of a chunk with all its groups of the step at {@code stepMillis}.
   *
   * @param minStepMillis the start of the view's first unpublished step
   */
  CompletableFuture<ByteBuffer> readStep(long chunkId, long stepMillis, long minStepMillis) {
    StepBlocks.Excerpt cached = excerptsByChunkId.get(chunkId);
    if (cached != null && cached.containsStep(stepMillis)) {
      return CompletableFuture.completedFuture(cached.chunk());
    }
    return context
        .log()
        .readChunk(chunkId)
        .thenApplyAsync(
            chunk -> {
              StepBlocks.Excerpt excerpt =
                  StepBlocks.createExcerpt(chunk, minStepMillis, MAX_EXCERPT_BYTES);
              context.mainLoop().execute(() -> addExcerpt(chunkId, excerpt));
              return excerpt.containsStep(stepMillis) ? excerpt.chunk() : chunk;
            },
            context.threads().merge().getLast());
  }

  void removeDeletedChunks() {
    excerptsByChunkId.keySet().removeIf(id -> !context.getState().getChunks().contains(id));
    byteCount =
        excerptsByChunkId.values().stream().mapToLong(excerpt -> excerpt.chunk().remaining()).sum();
  }

  private void addExcerpt(long chunkId, StepBlocks.Excerpt excerpt) {
    StepBlocks.Excerpt replaced = excerptsByChunkId.put(chunkId, excerpt);
    byteCount +=
        excerpt.chunk().remaining() - (replaced == null ? 0 : replaced.chunk().remaining());
    while (byteCount > MAX_BYTES) {
      byteCount -= excerptsByChunkId.sequencedValues().removeFirst().chunk().remaining();
    }
  }
}
