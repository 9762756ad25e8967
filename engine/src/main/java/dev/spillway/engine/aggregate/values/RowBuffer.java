package dev.spillway.engine.aggregate.values;

import dev.spillway.engine.vector.RadixSorter;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Collects the values of rows in arrival order. Sorting many at once is several times cheaper than
 * inserting each into its group's set.
 */
final class RowBuffer {
  private static final int MAX_ROW_COUNT = 1 << 15;

  /** A larger set is cheaper to insert than to sort again. */
  private static final int MAX_ADDED_ROW_COUNT = 64;

  private static final int MAX_TEXT_BYTES = 2 << 20;
  private static final int TEXT_OVERHEAD_BYTES = 24;

  private final boolean hasTexts;
  private int[] groups = {};
  private long[] keys = {};
  private byte[][] texts = {};
  private int rowCount;
  private long textBytes;

  RowBuffer(boolean hasTexts) {
    this.hasTexts = hasTexts;
  }

  boolean isEmpty() {
    return rowCount == 0;
  }

  boolean isFull() {
    return rowCount >= MAX_ROW_COUNT - MAX_ADDED_ROW_COUNT || textBytes >= MAX_TEXT_BYTES;
  }

  long getMemoryBytes() {
    return 12L * keys.length + textBytes;
  }

  void addRow(int group, long key, byte[] text) {
    if (rowCount == keys.length) {
      int capacity = Math.max(16, 2 * rowCount);
      groups = Arrays.copyOf(groups, capacity);
      keys = Arrays.copyOf(keys, capacity);
      texts = hasTexts ? Arrays.copyOf(texts, capacity) : texts;
    }
    if (hasTexts) {
      texts[rowCount] = text;
      textBytes += TEXT_OVERHEAD_BYTES + text.length;
    }
    groups[rowCount] = group;
    keys[rowCount++] = key;
  }

  /** Adds a row for each occurrence in {@code entries} and returns true, if those are few. */
  boolean tryAddEntries(int group, ValuePage entries) {
    long addedCount = 0;
    for (int index = 0; index < entries.size && addedCount <= MAX_ADDED_ROW_COUNT; index++) {
      addedCount += Math.min(entries.getCount(index), MAX_ROW_COUNT);
    }
    if (addedCount > MAX_ADDED_ROW_COUNT) {
      return false;
    }
    for (int index = 0; index < entries.size; index++) {
      for (long count = entries.getCount(index); count > 0; count--) {
        addRow(group, entries.keys[index], hasTexts ? entries.texts[index] : ValueCodec.NO_TEXT);
      }
    }
    return true;
  }

  /**
   * Removes all rows. For each group that has some, it fills {@code batch} and then passes the
   * group to {@code consumer}. All groups are below {@code groupCount}.
   */
  void drainRows(int groupCount, ValueBatch batch, IntConsumer consumer) {
    int[] positions = new int[groupCount + 1];
    for (int row = 0; row < rowCount; row++) {
      positions[groups[row] + 1]++;
    }
    for (int group = 0; group < groupCount; group++) {
      positions[group + 1] += positions[group];
    }
    long[] unsignedKeys = new long[rowCount];
    int[] rows = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      int position = positions[groups[row]]++;
      unsignedKeys[position] = keys[row] ^ Long.MIN_VALUE;
      rows[position] = row;
    }
    RadixSorter sorter = new RadixSorter(unsignedKeys, rows);
    for (int start = 0; start < rowCount; ) {
      int group = groups[rows[start]];
      int end = positions[group];
      sorter.sort(start, end);
      batch.clear();
      batch.reserve(end - start);
      while (start < end) {
        int keyEnd = start + 1;
        while (keyEnd < end && unsignedKeys[keyEnd] == unsignedKeys[start]) {
          keyEnd++;
        }
        long key = unsignedKeys[start] ^ Long.MIN_VALUE;
        if (hasTexts) {
          appendTexts(batch, key, rows, start, keyEnd);
        } else {
          batch.appendEntry(key, keyEnd - start, ValueCodec.NO_TEXT);
        }
        start = keyEnd;
      }
      consumer.accept(group);
    }
    Arrays.fill(texts, null);
    rowCount = 0;
    textBytes = 0;
  }

  /** Appends the distinct texts of the rows with one key. There are several if hashes collide. */
  private void appendTexts(ValueBatch batch, long key, int[] rows, int start, int end) {
    if (end - start == 1) {
      batch.appendEntry(key, 1, texts[rows[start]]);
      return;
    }
    byte[][] sorted = new byte[end - start][];
    Arrays.setAll(sorted, index -> texts[rows[start + index]]);
    Arrays.sort(sorted, Arrays::compare);
    for (int index = 0; index < sorted.length; index++) {
      if (index == 0 || !Arrays.equals(sorted[index], sorted[index - 1])) {
        batch.appendEntry(key, 1, sorted[index]);
      }
    }
  }
}
