package dev.spillway.log.state.migration;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The retention rule of entry version 3: one queue for all streams. Replaying those entries must
 * delete the same windows, because their chunks are gone from the disks.
 */
public final class Version3Retention {
  private static final int MAX_PART_COUNT = 100_000;
  private static final long MIN_RETENTION_MILLIS = 30_000;

  private record Item(int outputId, long publishedMillis, int partCount, long byteCount) {}

  private final Deque<Item> items = new ArrayDeque<>();
  private long partCount;
  private long byteCount;

  public void add(int outputId, long publishedMillis, int entryPartCount, long entryBytes) {
    add(new Item(outputId, publishedMillis, entryPartCount, entryBytes));
  }

  private void add(Item item) {
    items.add(item);
    partCount += item.partCount;
    byteCount += item.byteCount;
  }

  /** Returns the output of each entry that is to be deleted, oldest first. */
  public List<Integer> removeExpired(
      long retentionMillis, long maxBytes, long expiryMillis, long nowMillis) {
    List<Integer> outputIds = new ArrayList<>();
    while (!items.isEmpty()) {
      long publishedMillis = items.getFirst().publishedMillis;
      boolean isFull = partCount > MAX_PART_COUNT || byteCount > maxBytes;
      if (expiryMillis - publishedMillis <= retentionMillis
          && !(isFull && nowMillis - publishedMillis > MIN_RETENTION_MILLIS)) {
        break;
      }
      Item item = items.removeFirst();
      partCount -= item.partCount;
      byteCount -= item.byteCount;
      outputIds.add(item.outputId);
    }
    return outputIds;
  }

  public void clear() {
    items.clear();
    partCount = 0;
    byteCount = 0;
  }

  public void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      add(
          new Item(
              reader.readVarInt(),
              reader.readVarLong(),
              reader.readVarInt(),
              reader.readVarLong()));
    }
  }

  public void writeTo(WireWriter writer) {
    writer.writeList(
        items,
        (item, target) ->
            target
                .writeVarInt(item.outputId)
                .writeVarLong(item.publishedMillis)
                .writeVarInt(item.partCount)
                .writeVarLong(item.byteCount));
  }
}
