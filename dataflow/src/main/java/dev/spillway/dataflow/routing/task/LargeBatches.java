package dev.spillway.dataflow.routing.task;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;
import static dev.spillway.dataflow.runtime.Nanos.SECOND;

import dev.spillway.engine.batch.IndexedBatch;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The large batches that are being cut into many tasks. A task otherwise carries its whole batch,
 * so the node decompresses these once, and sends each task only its own records.
 */
public final class LargeBatches {
  private static final int MIN_BATCH_BYTES = 128 << 10;

  /** A cheaper batch makes too few tasks to pay for the node's decompression. */
  private static final long MIN_BATCH_NANOS = 320 * MILLISECOND;

  /** Of all entries. A batch that does not fit is sent whole, until others have expired. */
  private static final int MAX_BYTES = 36 << 20;

  private static final long IDLE_TIMEOUT_NANOS = SECOND;

  private final Map<Key, Entry> entries = new HashMap<>();

  private record Key(long chunkId, int byteOffset) {}

  private static final class Entry {
    final Optional<IndexedBatch> batch;
    long lastUseNanos;

    Entry(Optional<IndexedBatch> batch) {
      this.batch = batch;
    }

    int getMemoryBytes() {
      return batch.map(IndexedBatch::getMemoryBytes).orElse(0);
    }
  }

  /** Returns a batch with only the records of {@code range}, or null to send the whole one. */
  public @Nullable ByteBuffer findExcerpt(RecordRange range, RoutedPlan plan, long nowNanos) {
    if (range.batch().length() < MIN_BATCH_BYTES
        || range.recordCount() > range.batch().recordCount() / 4
        || plan.estimateNanos(range.batch().getPlausibleRecordCount()) < MIN_BATCH_NANOS) {
      return null;
    }
    Key key = new Key(range.chunk().chunk.chunkId(), range.batch().byteOffset());
    Entry entry = entries.get(key);
    if (entry == null) {
      int freeBytes = MAX_BYTES - entries.values().stream().mapToInt(Entry::getMemoryBytes).sum();
      entry =
          new Entry(
              IndexedBatch.tryCreate(
                  range.getBatchBytes(), range.batch().recordCount(), freeBytes));
      entry.lastUseNanos = nowNanos;
      entries.put(key, entry);
    } else if (entry.batch.isPresent()) {
      entry.lastUseNanos = nowNanos;
    }
    return entry
        .batch
        .filter(
            batch ->
                batch.getRangeBytes(range.firstRecord(), range.recordCount())
                    < range.batch().length())
        .map(batch -> batch.copyRange(range.firstRecord(), range.recordCount()))
        .orElse(null);
  }

  public void removeExpired(long nowNanos) {
    entries.values().removeIf(entry -> nowNanos - entry.lastUseNanos > IDLE_TIMEOUT_NANOS);
  }
}
