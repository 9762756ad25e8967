package dev.spillway.server.streams;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.result.PublishedWindows.Chunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads a bounded range of record batches from consecutive result chunks. Main loop only. */
final class ChunkReader {
  /** Bounds the chunks of one read, for views with many small windows. */
  private static final int MAX_CHUNK_COUNT = 64;

  private final ReplicatedLog log;
  private final ChunkSource source;

  ChunkReader(ReplicatedLog log, ChunkSource source) {
    this.log = log;
    this.source = source;
  }

  /**
   * Returns the first batch with a row at or after {@code offset}, and later ones within {@code
   * maxBytes}. Returns none if {@code admission} rejects them.
   *
   * @param archived the content of the chunks that only an archive still has
   * @param isPrefixAllowed whether the batches end before a later chunk that cannot be read
   */
  CompletableFuture<ByteBuffer> readBatches(
      Stream<Chunk> candidates,
      Map<Long, ByteBuffer> archived,
      long offset,
      int maxBytes,
      boolean isPrefixAllowed,
      Predicate<List<ByteBuffer>> admission) {
    List<Chunk> chunks =
        selectChunks(
            candidates
                .filter(chunk -> chunk.getEndOffset() > offset)
                .limit(MAX_CHUNK_COUNT)
                .toList(),
            archived,
            maxBytes);
    List<CompletableFuture<ByteBuffer>> reads =
        chunks.stream()
            .map(
                chunk ->
                    archived.containsKey(chunk.chunkId())
                        ? CompletableFuture.completedFuture(archived.get(chunk.chunkId()))
                        : source.readChunk(chunk.chunkId()))
            .toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) -> {
              long readCount =
                  reads.stream()
                      .takeWhile(read -> !isPrefixAllowed || !read.isCompletedExceptionally())
                      .count();
              List<ByteBuffer> contents =
                  new ArrayList<>(
                      reads.stream()
                          .limit(Math.max(1, readCount))
                          .map(CompletableFuture::join)
                          .toList());
              ByteBuffer first =
                  StoredBatches.skipTo(
                      contents.getFirst(), offset - chunks.getFirst().baseOffset());
              contents.set(0, StoredBatches.limitTo(first, maxBytes));
              if (!admission.test(contents)) {
                return ByteBuffer.allocate(0);
              }
              StoredBatches batches =
                  new StoredBatches(contents.stream().mapToInt(ByteBuffer::remaining).sum());
              for (int index = 0; index < contents.size(); index++) {
                batches.add(contents.get(index), chunks.get(index).baseOffset());
              }
              return batches.toBuffer();
            });
  }

  /** Returns the first of {@code candidates}, and the next ones that fit whole. */
  private List<Chunk> selectChunks(
      List<Chunk> candidates, Map<Long, ByteBuffer> archived, int maxBytes) {
    long byteCount = 0;
    for (int index = 0; index < candidates.size(); index++) {
      long chunkId = candidates.get(index).chunkId();
      ByteBuffer content = archived.get(chunkId);
      byteCount +=
          content == null ? log.getState().getChunks().getLength(chunkId) : content.remaining();
      if (index > 0 && byteCount > maxBytes) {
        return candidates.subList(0, index);
      }
    }
    return candidates;
  }
}
