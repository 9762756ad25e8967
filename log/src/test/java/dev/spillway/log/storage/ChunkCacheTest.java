package dev.spillway.log.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChunkCacheTest {
  private final ChunkCache cache = new ChunkCache(2L * createChunk(0).getSize());

  @Test
  void keepsAChunkUntilItsLastExpectedRead() {
    cache.put(createChunk(1), 2);

    assertThat(cache.read(1)).isEqualTo(createChunk(1));
    assertThat(cache.read(1)).isEqualTo(createChunk(1));
    assertThat(cache.read(1)).isNull();
  }

  @Test
  void evictsTheOldestChunkDespiteExpectedReads() {
    for (long chunkId = 1; chunkId <= 3; chunkId++) {
      cache.put(createChunk(chunkId), 2);
    }

    assertThat(cache.read(1)).isNull();
    assertThat(cache.read(2)).isEqualTo(createChunk(2));
  }

  private static DiskRecord createChunk(long chunkId) {
    return DiskRecord.create(chunkId, List.of(ByteBuffer.allocate(100)));
  }
}
