package dev.spillway.engine;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.expression.RowLookup;
import dev.spillway.engine.json.RowText;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.vector.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of keyed tables that the groups of one merge join, in the version of its window. One
 * thread adds them before the merge ends, and any may then read them.
 *
 * <p>They need not fit the heap. {@link #spillRows} stores those in memory as a <em>run</em>: a
 * hash table whose buckets are blocks. A lookup then reads one block of each run.
 */
public final class JoinedRows implements RowLookup {
  /** The objects of one entry of {@link #rows}. */
  private static final int BYTES_PER_ROW = 100;

  /** By {@link #qualifyKey}. */
  private final Map<String, byte[]> rows = new HashMap<>();

  private final List<List<Supplier<ByteBuffer>>> runs = new ArrayList<>();
  private Set<String> columnNames = Set.of();
  private long byteCount;
  private int maxRowBytes;

  JoinedRows() {}

  /** Sets the columns that are kept of the rows that are added afterwards. */
  void setColumnNames(Set<String> names) {
    columnNames = names;
  }

  /** Adds the stored row of a key that {@link WindowMerger#readLookupKeys} has returned. */
  public void addRow(int tableId, String key, String row) {
    byte[] text = RowText.selectMembers(row, columnNames);
    if (rows.put(qualifyKey(tableId, key), text) == null) {
      maxRowBytes = Math.max(maxRowBytes, text.length);
      byteCount += BYTES_PER_ROW + 2L * key.length() + text.length;
    }
  }

  /** Returns the size of the rows that are not spilled. */
  public long getMemoryBytes() {
    return byteCount;
  }

  /**
   * Moves the rows out of memory, of which there must be one. If {@code store} throws, they stay.
   */
  public void spillRows(BlockStore store) {
    int bucketCount = Math.clamp(byteCount / store.blockBytes(), 1, rows.size());
    List<List<Map.Entry<String, byte[]>>> buckets =
        Stream.<List<Map.Entry<String, byte[]>>>generate(ArrayList::new)
            .limit(bucketCount)
            .toList();
    rows.entrySet()
        .forEach(entry -> buckets.get(getBucket(entry.getKey(), bucketCount)).add(entry));
    runs.add(buckets.stream().map(JoinedRows::encodeBucket).map(store.writer()).toList());
    rows.clear();
    byteCount = 0;
  }

  private static ByteBuffer encodeBucket(List<Map.Entry<String, byte[]>> entries) {
    return new WireWriter()
        .writeList(
            entries,
            (entry, output) -> output.writeString(entry.getKey()).writeBytes(entry.getValue()))
        .toBuffer();
  }

  @Override
  public int getMaxRowBytes() {
    return maxRowBytes;
  }

  @Override
  public byte @Nullable [] findRow(int tableId, String key) {
    String qualifiedKey = qualifyKey(tableId, key);
    byte[] row = rows.get(qualifiedKey);
    for (int index = 0; row == null && index < runs.size(); index++) {
      List<Supplier<ByteBuffer>> run = runs.get(index);
      row = findInBucket(run.get(getBucket(qualifiedKey, run.size())).get(), qualifiedKey);
    }
    return row;
  }

  private static byte @Nullable [] findInBucket(ByteBuffer bucket, String qualifiedKey) {
    WireReader reader = new WireReader(bucket);
    for (int count = reader.readCount(); count > 0; count--) {
      boolean isMatch = reader.readString().equals(qualifiedKey);
      ByteBuffer text = reader.readBuffer();
      if (isMatch) {
        byte[] row = new byte[text.remaining()];
        text.get(row);
        return row;
      }
    }
    return null;
  }

  private static String qualifyKey(int tableId, String key) {
    return tableId + ":" + key;
  }

  private static int getBucket(String qualifiedKey, int bucketCount) {
    return KeyGroups.reduceHash(Bytes.mixBits(qualifiedKey.hashCode()), bucketCount);
  }
}
