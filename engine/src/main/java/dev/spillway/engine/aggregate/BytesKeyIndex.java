package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.RadixSorter;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The index for string, wide decimal and composite keys, which it stores in {@link KeyEncoding}.
 */
final class BytesKeyIndex implements KeyIndex {
  private static final int INITIAL_CAPACITY = 16;
  private static final int MERGE_BLOCK_BYTES = 32 << 10;

  /** The keys whose cache misses overlap. Their lines fit the L1 cache. */
  private static final int PREFETCH_KEY_COUNT = 128;

  private final boolean[] isDistributionKey;
  private KeyPages pages = new KeyPages();

  /** The keys being looked up. */
  private final ByteArena probeBytes = new ByteArena(256);

  /** Linear probing, at most half full. A slot is a hash and a group plus 1, or 0 if free. */
  private long[] slots = new long[2 * INITIAL_CAPACITY];

  private long[] addresses = new long[INITIAL_CAPACITY];

  private int size;
  private int maxKeyBytes;

  /** The last removed group, or -1. Its element of {@link #addresses} is the one before. */
  private int freeGroup = -1;

  /** The length of the removed keys that are still in {@link #pages}. */
  private long removedBytes;

  /** Keeps the compiler from removing the loads that only fill the cache. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  BytesKeyIndex(int keyCount, List<Integer> distributionKeys) {
    isDistributionKey = new boolean[keyCount];
    for (int keyIndex : distributionKeys) {
      isDistributionKey[keyIndex] = true;
    }
  }

  @Override
  public int getSize() {
    return size;
  }

  @Override
  public long getMemoryBytes() {
    long byteCount = pages.getMemoryBytes() + probeBytes.getArray().length;
    return byteCount + 8L * slots.length + 8L * addresses.length;
  }

  @Override
  public void addRows(ValueVector[] keys, Selection selection, int[] groupByRow) {
    probeBytes.setSize(0);
    // Encoding all keys first lets the stores retire before the probes read them as words.
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      for (ValueVector key : keys) {
        KeyEncoding.append(probeBytes, key, row);
      }
      groupByRow[row] = probeBytes.getSize();
    }
    int offset = 0;
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      int end = groupByRow[row];
      groupByRow[row] = findOrAdd(offset, end - offset, computeSlotHash(offset, end - offset));
      offset = end;
    }
    probeBytes.clearAndTrim();
  }

  /** Writes all lengths, then all bytes. */
  @Override
  public void write(WireWriter writer, int[] groups) {
    for (int group : groups) {
      writer.writeVarInt(getKeyLength(group));
    }
    writer.writeVarInt(countKeyBytes(groups));
    for (int group : groups) {
      writer.writeRaw(getKeyPage(group), getKeyOffset(group), getKeyLength(group));
    }
  }

  @Override
  public int countKeyBytes(int[] groups) {
    int byteCount = 0;
    for (int group : groups) {
      byteCount += getKeyLength(group);
    }
    return byteCount;
  }

  @Override
  public void merge(WireReader reader, int[] groups) {
    for (int index = 0; index < groups.length; index++) {
      groups[index] = reader.readVarInt();
    }
    ByteBuffer encodedKeys = reader.readBuffer();
    int position = encodedKeys.position();
    int[] hashes = new int[Math.min(groups.length, PREFETCH_KEY_COUNT)];
    for (int start = 0; start < groups.length; ) {
      int maxCount = Math.min(hashes.length, groups.length - start);
      int count = 1;
      int byteCount = groups[start];
      while (count < maxCount && groups[start + count] <= MERGE_BLOCK_BYTES - byteCount) {
        byteCount += groups[start + count++];
      }
      probeBytes.setSize(0);
      probeBytes.append(encodedKeys.slice(position, byteCount));
      mergeBlock(groups, start, count, hashes);
      position += byteCount;
      start += count;
    }
    probeBytes.clearAndTrim();
  }

  /** Replaces the lengths of the {@code count} keys in {@link #probeBytes} with their groups. */
  private void mergeBlock(int[] lengths, int start, int count, int[] hashes) {
    int offset = 0;
    for (int index = 0; index < count; index++) {
      hashes[index] = computeSlotHash(offset, lengths[start + index]);
      offset += lengths[start + index];
    }
    prefetchSlots(hashes, count);
    offset = 0;
    for (int index = 0; index < count; index++) {
      int length = lengths[start + index];
      lengths[start + index] = findOrAdd(offset, length, hashes[index]);
      offset += length;
    }
  }

  @Override
  public void remove(int group) {
    int mask = slots.length - 1;
    int length = getKeyLength(group);
    int hole =
        (int) Bytes.computeHash(getKeyPage(group), getKeyOffset(group), length, SLOT_SEED) & mask;
    while ((int) slots[hole] != group + 1) {
      hole = (hole + 1) & mask;
    }
    // Each later key of the cluster moves into the hole, unless that is before its first slot.
    for (int slot = (hole + 1) & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      if (((slot - (int) (slots[slot] >>> 32)) & mask) >= ((slot - hole) & mask)) {
        slots[hole] = slots[slot];
        hole = slot;
      }
    }
    slots[hole] = 0;
    removedBytes += length;
    addresses[group] = freeGroup;
    freeGroup = group;
  }

  @Override
  public void compact(double maxRatio) {
    // The term with the size keeps the scan's cost in proportion to the removals.
    if (removedBytes <= size + maxRatio * (pages.getMemoryBytes() - removedBytes)) {
      return;
    }
    BitSet freeGroups = new BitSet(size);
    for (int group = freeGroup; group >= 0; group = (int) addresses[group]) {
      freeGroups.set(group);
    }
    KeyPages compacted = new KeyPages();
    for (int group = freeGroups.nextClearBit(0);
        group < size;
        group = freeGroups.nextClearBit(group + 1)) {
      addresses[group] =
          compacted.addKey(getKeyPage(group), getKeyOffset(group), getKeyLength(group));
    }
    pages = compacted;
    removedBytes = 0;
  }

  @Override
  public int getMaxKeyBytes() {
    return maxKeyBytes;
  }

  @Override
  public void validate(WireReader reader, int groupCount, List<DataType> types) {
    KeyValidator validator = new KeyValidator(types);
    int[] lengths = new int[groupCount];
    for (int index = 0; index < groupCount; index++) {
      lengths[index] = reader.readVarInt();
    }
    WireReader encodedKeys = new WireReader(reader.readBuffer());
    for (int index = 0; index < groupCount; index++) {
      validator.validate(encodedKeys.readRaw(lengths[index]));
    }
  }

  @Override
  public void load(int[] groups, int start, int count, ValueVector[] keys) {
    prefetchKeys(groups, start, start + count);
    for (int row = 0; row < count; row++) {
      int group = groups[start + row];
      int position = getKeyOffset(group);
      for (ValueVector key : keys) {
        position = KeyEncoding.decode(getKeyPage(group), position, key, row);
      }
    }
  }

  @Override
  public long computeKeyHash(int group) {
    return computeHash(group, true);
  }

  @Override
  public long computeDistributionHash(int group) {
    return computeHash(group, false);
  }

  @Override
  public long computePartitionHash(int group, List<Integer> keyIndexes) {
    byte[] bytes = getKeyPage(group);
    long hash = 0;
    for (int keyIndex : keyIndexes) {
      int position = findKeyPosition(group, keyIndex);
      hash = Bytes.computeHash(bytes, position, KeyEncoding.skip(bytes, position) - position, hash);
    }
    return hash;
  }

  boolean isKeyNull(int group, int keyIndex) {
    return getKeyPage(group)[findKeyPosition(group, keyIndex)] == 0;
  }

  /** Returns whether the first {@code keyCount} keys of two groups are equal. */
  boolean hasSamePrefix(int left, int right, int keyCount) {
    return Arrays.equals(
        getKeyPage(left),
        getKeyOffset(left),
        findKeyPosition(left, keyCount),
        getKeyPage(right),
        getKeyOffset(right),
        findKeyPosition(right, keyCount));
  }

  private int findKeyPosition(int group, int keyIndex) {
    int position = getKeyOffset(group);
    for (int skippedCount = 0; skippedCount < keyIndex; skippedCount++) {
      position = KeyEncoding.skip(getKeyPage(group), position);
    }
    return position;
  }

  private long computeHash(int group, boolean includesAllKeys) {
    byte[] bytes = getKeyPage(group);
    long hash = 0;
    int position = getKeyOffset(group);
    for (boolean isHashed : isDistributionKey) {
      int end = KeyEncoding.skip(bytes, position);
      if (isHashed || includesAllKeys) {
        hash = Bytes.computeHash(bytes, position, end - position, hash);
      }
      position = end;
    }
    return hash;
  }

  @Override
  public int compareGroups(int left, int right) {
    int leftOffset = getKeyOffset(left);
    int rightOffset = getKeyOffset(right);
    return Arrays.compareUnsigned(
        getKeyPage(left),
        leftOffset,
        leftOffset + getKeyLength(left),
        getKeyPage(right),
        rightOffset,
        rightOffset + getKeyLength(right));
  }

  /**
   * Sorts by the first 8 bytes, then each run of equal prefixes by the next 8, and so on. It ends
   * because the keys are distinct and none is a prefix of another.
   */
  @Override
  public void sortGroups(int[] groups) {
    long[] words = new long[groups.length];
    RadixSorter sorter = new RadixSorter(words, groups);
    ArrayDeque<Run> runs = new ArrayDeque<>(List.of(new Run(0, groups.length, 0)));
    while (!runs.isEmpty()) {
      Run run = runs.pop();
      for (int index = run.start; index < run.end; index++) {
        words[index] = getSortWord(groups[index], run.depth);
      }
      sorter.sort(run.start, run.end);
      int runStart = run.start;
      for (int index = run.start + 1; index <= run.end; index++) {
        if (index == run.end || words[index] != words[runStart]) {
          if (index - runStart > 1 && getKeyLength(groups[runStart]) > run.depth + Long.BYTES) {
            runs.push(new Run(runStart, index, run.depth + Long.BYTES));
          }
          runStart = index;
        }
      }
    }
  }

  private long getSortWord(int group, int depth) {
    long word = Bytes.getWord(getKeyPage(group), getKeyOffset(group) + depth);
    return Long.reverseBytes(word & Bytes.getMask(getKeyLength(group) - depth));
  }

  private int getKeyLength(int group) {
    return KeyPages.getLength(addresses[group]);
  }

  private int getKeyOffset(int group) {
    return KeyPages.getOffset(addresses[group]);
  }

  private byte[] getKeyPage(int group) {
    return pages.getPage(addresses[group]);
  }

  /** Reads both ends of each key. No branch depends on them, so the cache misses overlap. */
  private void prefetchKeys(int[] groups, int start, int end) {
    long sum = 0;
    for (int index = start; index < end; index++) {
      long address = addresses[groups[index]];
      byte[] page = pages.getPage(address);
      int offset = KeyPages.getOffset(address);
      sum += page[offset] + page[offset + KeyPages.getLength(address)];
    }
    prefetchSum = sum;
  }

  /** As {@link #prefetchKeys}, for the first slot of each hash. */
  private void prefetchSlots(int[] hashes, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += slots[hashes[index] & (slots.length - 1)];
    }
    prefetchSum = sum;
  }

  private int computeSlotHash(int offset, int length) {
    return (int) Bytes.computeHash(probeBytes.getArray(), offset, length, SLOT_SEED);
  }

  private int findOrAdd(int offset, int length, int hash) {
    byte[] probe = probeBytes.getArray();
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      long entry = slots[slot];
      if (entry == 0) {
        slots[slot] = (long) hash << 32 | ((freeGroup < 0 ? size : freeGroup) + 1L);
        return appendKey(offset, length);
      }
      int group = (int) entry - 1;
      if ((int) (entry >>> 32) == hash
          && getKeyLength(group) == length
          && Bytes.isEqual(getKeyPage(group), getKeyOffset(group), probe, offset, length)) {
        return group;
      }
    }
  }

  private int appendKey(int offset, int length) {
    maxKeyBytes = Math.max(maxKeyBytes, length);
    long address = pages.addKey(probeBytes.getArray(), offset, length);
    if (freeGroup >= 0) {
      int group = freeGroup;
      freeGroup = (int) addresses[group];
      addresses[group] = address;
      return group;
    }
    addresses[size++] = address;
    if (size == addresses.length) {
      grow();
    }
    return size - 1;
  }

  private void grow() {
    long[] oldSlots = slots;
    slots = new long[Math.multiplyExact(4, size)];
    addresses = Arrays.copyOf(addresses, 2 * size);
    int mask = slots.length - 1;
    for (long entry : oldSlots) {
      if (entry != 0) {
        int slot = (int) (entry >>> 32) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = entry;
      }
    }
  }

  /** Groups that share their first {@code depth} bytes. */
  private record Run(int start, int end, int depth) {}
}
