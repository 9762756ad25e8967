package dev.spillway.engine.aggregate.values;

import java.util.Arrays;
import java.util.List;

/** Sorted entries in parallel arrays: a leaf of a {@link ValueSet}, or the content of a batch. */
final class ValuePage extends ValueSet {
  private static final int MAX_SIZE = 256;

  /** The size of the parts of a split, which leaves space for further entries. */
  private static final int MAX_SPLIT_SIZE = 192;

  /** The keys of one cache line. */
  private static final int SEEK_STRIDE = 8;

  private static final int OBJECT_BYTES = 48;
  private static final int ARRAY_HEADER_BYTES = 16;

  /** The header and the mean padding of a text's array. */
  private static final int TEXT_OVERHEAD_BYTES = 20;

  private static final int FOUND = -1;
  private static final long[] NO_LONGS = {};
  private static final byte[][] NO_TEXTS = {};

  final boolean hasCounts;
  final boolean hasTexts;
  long[] keys = NO_LONGS;
  long[] counts = NO_LONGS;
  byte[][] texts = NO_TEXTS;
  int size;
  private long textBytes;

  ValuePage(boolean hasCounts, boolean hasTexts) {
    this.hasCounts = hasCounts;
    this.hasTexts = hasTexts;
  }

  ValuePage createEmpty() {
    return new ValuePage(hasCounts, hasTexts);
  }

  @Override
  public long getSize() {
    return size;
  }

  @Override
  public long getFirstKey() {
    return keys[0];
  }

  @Override
  public long getLastKey() {
    return keys[size - 1];
  }

  @Override
  long getMemoryBytes() {
    int arrayCount = 1 + (hasCounts ? 1 : 0) + (hasTexts ? 1 : 0);
    long arrayBytes = (8L + (hasCounts ? 8 : 0) + (hasTexts ? 4 : 0)) * keys.length;
    return OBJECT_BYTES + arrayCount * ARRAY_HEADER_BYTES + arrayBytes + textBytes;
  }

  /** Returns the memory of one entry. */
  long getEntryBytes(int index) {
    return (hasCounts ? 16 : 8) + (hasTexts ? 4 + getTextBytes(index) : 0);
  }

  private long getTextBytes(int index) {
    return TEXT_OVERHEAD_BYTES + (long) texts[index].length;
  }

  /** Returns 1 for each entry of a set without counts. */
  long getCount(int index) {
    return hasCounts ? counts[index] : 1;
  }

  @Override
  public long countAtMost(long key) {
    // The usual percentiles are near an end, so the shorter side has few cache lines.
    long count = 0;
    if (size > 0 && keys[size / 2] <= key) {
      for (int index = size - 1; keys[index] > key; index--) {
        count += counts[index];
      }
      return totalCount - count;
    }
    for (int index = 0; index < size && keys[index] <= key; index++) {
      count += counts[index];
    }
    return count;
  }

  /** Returns the first index from {@code start} to {@code end} whose key exceeds {@code key}. */
  int findIndexAbove(long key, int start, int end) {
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (keys[middle] <= key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  @Override
  int countMissing(ValuePage other, int start, int end) {
    int missingCount = 0;
    int position = 0;
    for (int index = start; index < end; index++) {
      position = seekEntry(position, other, index);
      missingCount += isEqual(position, other, index) ? 0 : 1;
    }
    return missingCount;
  }

  @Override
  void addEntries(ValueBatch batch, int start, int end, HelperThreads helpers) {
    ValuePage added = batch.entries;
    int missingCount = 0;
    int firstZeroPosition = Integer.MAX_VALUE;
    int position = 0;
    for (int index = start; index < end; index++) {
      position = seekEntry(position, added, index);
      if (!isEqual(position, added, index)) {
        batch.positions[index] = position;
        missingCount++;
      } else {
        batch.positions[index] = FOUND;
        if (hasCounts) {
          counts[position] += added.counts[index];
          totalCount += added.counts[index];
          firstZeroPosition =
              counts[position] == 0 ? Math.min(firstZeroPosition, position) : firstZeroPosition;
        }
      }
    }
    if (missingCount > 0) {
      insertMissing(batch, end, missingCount);
    }
    if (firstZeroPosition < size) {
      removeZeroCounts(firstZeroPosition);
    }
  }

  /**
   * Returns the first position from {@code start} whose entry is not below the one of {@code
   * other}. A scan is faster than a binary search here, because its cache misses overlap.
   */
  private int seekEntry(int start, ValuePage other, int index) {
    long key = other.keys[index];
    int position = start;
    while (position + SEEK_STRIDE < size && keys[position + SEEK_STRIDE] < key) {
      position += SEEK_STRIDE;
    }
    while (position < size && keys[position] < key) {
      position++;
    }
    while (hasTexts
        && position < size
        && keys[position] == key
        && Arrays.compare(texts[position], other.texts[index]) < 0) {
      position++;
    }
    return position;
  }

  private boolean isEqual(int position, ValuePage other, int index) {
    return position < size
        && keys[position] == other.keys[index]
        && (!hasTexts || Arrays.equals(texts[position], other.texts[index]));
  }

  /** Inserts from the last entry backward, so that each present entry moves only once. */
  private void insertMissing(ValueBatch batch, int end, int missingCount) {
    int unmovedCount = size;
    if (size + missingCount > keys.length) {
      setCapacity(size + missingCount + size / 4);
    }
    size += missingCount;
    int shift = missingCount;
    for (int index = end - 1; shift > 0; index--) {
      int position = batch.positions[index];
      if (position != FOUND) {
        if (position < unmovedCount) {
          copyEntries(position, unmovedCount, this, position + shift);
          unmovedCount = position;
        }
        shift--;
        setEntry(position + shift, batch.entries, index);
      }
    }
  }

  /** No entry before {@code start} has the count 0. */
  private void removeZeroCounts(int start) {
    int oldSize = size;
    size = start;
    for (int index = start; index < oldSize; index++) {
      int keptStart = index;
      while (index < oldSize && counts[index] != 0) {
        index++;
      }
      textBytes -= hasTexts && index < oldSize ? getTextBytes(index) : 0;
      copyEntries(keptStart, index, this, size);
      size += index - keptStart;
    }
    if (hasTexts) {
      Arrays.fill(texts, size, oldSize, null);
    }
    if (size < keys.length / 2) {
      setCapacity(size + size / 4);
    }
  }

  /** Overwrites the unused {@code position} with the entry of {@code source} at {@code index}. */
  void setEntry(int position, ValuePage source, int index) {
    keys[position] = source.keys[index];
    if (hasCounts) {
      counts[position] = source.getCount(index);
      totalCount += counts[position];
    }
    if (hasTexts) {
      texts[position] = source.texts[index];
      textBytes += getTextBytes(position);
    }
  }

  private void copyEntries(int start, int end, ValuePage target, int targetStart) {
    System.arraycopy(keys, start, target.keys, targetStart, end - start);
    if (hasCounts) {
      System.arraycopy(counts, start, target.counts, targetStart, end - start);
    }
    if (hasTexts) {
      System.arraycopy(texts, start, target.texts, targetStart, end - start);
    }
  }

  void setCapacity(int capacity) {
    keys = Arrays.copyOf(keys, capacity);
    counts = hasCounts ? Arrays.copyOf(counts, capacity) : counts;
    texts = hasTexts ? Arrays.copyOf(texts, capacity) : texts;
  }

  @Override
  boolean isOverfull() {
    return size > MAX_SIZE && keys[0] != keys[size - 1];
  }

  @Override
  void split(List<ValueSet> parts) {
    int partSize = Math.ceilDiv(size, Math.ceilDiv(size, MAX_SPLIT_SIZE));
    for (int start = 0; start < size; ) {
      int end = findIndexAbove(keys[Math.min(start + partSize, size) - 1], start, size);
      ValuePage part = createEmpty();
      part.setCapacity(end - start);
      while (start < end) {
        part.setEntry(part.size++, this, start++);
      }
      parts.add(part);
    }
  }

  @Override
  void collectLeaves(List<ValueSet> leaves) {
    if (size > 0) {
      leaves.add(this);
    }
  }
}
