package dev.spillway.server.kafka.fetch;

import dev.spillway.server.kafka.wire.AsyncSemaphore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Bounds the rows that all fetches of a node have copied. A batch is sent whole, whatever the
 * limits of its request, so large batches have a pool of their own and delay no other reader.
 */
final class FetchMemory {
  private static final int LARGE_BATCH_BYTES = 1 << 20;

  /**
   * The memory for the rows of one partition.
   *
   * @param isLarge whether it is held until the response is sent, and not only until it is encoded
   */
  record Reservation(AsyncSemaphore pool, long byteCount, boolean isLarge) {
    boolean tryAcquire() {
      return pool.tryAcquire(byteCount);
    }

    CompletableFuture<Void> acquire() {
      return pool.acquire(byteCount);
    }

    void release() {
      pool.release(byteCount);
    }
  }

  private final AsyncSemaphore smallBatches;
  private final AsyncSemaphore largeBatches;

  FetchMemory(long maxBytes) {
    smallBatches = new AsyncSemaphore(maxBytes / 2);
    largeBatches = new AsyncSemaphore(maxBytes / 2);
  }

  /** Returns what a response with the stored {@code batches} needs, and acquires nothing. */
  Reservation createReservation(List<ByteBuffer> batches, boolean decompress, int maxBytes) {
    long byteCount = batches.stream().mapToLong(ByteBuffer::remaining).sum();
    long firstBytes = 0;
    long sentBytes = 0;
    for (ByteBuffer stored : batches) {
      int index = stored.position();
      for (RecordBatch batch : MemoryRecords.readableRecords(stored.slice()).batches()) {
        int length = batch.sizeInBytes();
        sentBytes +=
            decompress ? BatchDecompressor.readSizeBound(stored.slice(index, length)) : length;
        firstBytes = firstBytes == 0 ? sentBytes : firstBytes;
        index += length;
      }
    }
    if (decompress) {
      byteCount += Math.max(firstBytes, Math.min(sentBytes, maxBytes));
    }
    boolean isLarge = firstBytes > LARGE_BATCH_BYTES;
    return new Reservation(isLarge ? largeBatches : smallBatches, byteCount, isLarge);
  }
}
