package dev.spillway.engine.vector;

/** Sorts ranges of unsigned keys in place, and moves a parallel array of groups with them. */
public final class RadixSorter {
  private static final int MAX_INSERTION_SORT_LENGTH = 24;
  private static final int MAX_DIGIT_BITS = 11;

  private final long[] keys;
  private final int[] groups;
  private final long[] scratchKeys;
  private final int[] scratchGroups;

  public RadixSorter(long[] keys, int[] groups) {
    this.keys = keys;
    this.groups = groups;
    scratchKeys = new long[keys.length];
    scratchGroups = new int[keys.length];
  }

  /** Distributes by the highest bits in which the keys differ, then sorts each bucket. */
  public void sort(int start, int end) {
    if (end - start <= MAX_INSERTION_SORT_LENGTH) {
      sortByInsertion(start, end);
      return;
    }
    long differingBits = 0;
    for (int index = start; index < end; index++) {
      differingBits |= keys[index] ^ keys[start];
    }
    if (differingBits == 0) {
      return;
    }
    int digitBits = Math.min(MAX_DIGIT_BITS, 31 - Integer.numberOfLeadingZeros(end - start));
    int shift = Math.max(Long.SIZE - Long.numberOfLeadingZeros(differingBits) - digitBits, 0);
    int bucketStart = start;
    for (int bucketEnd : distribute(start, end, shift, 1 << digitBits)) {
      if (bucketEnd - bucketStart > 1) {
        sort(bucketStart, bucketEnd);
      }
      bucketStart = bucketEnd;
    }
  }

  /** Returns the end of each bucket. */
  private int[] distribute(int start, int end, int shift, int bucketCount) {
    int[] positions = new int[bucketCount];
    for (int index = start; index < end; index++) {
      positions[(int) (keys[index] >>> shift) & (bucketCount - 1)]++;
    }
    int position = start;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int length = positions[bucket];
      positions[bucket] = position;
      position += length;
    }
    for (int index = start; index < end; index++) {
      int target = positions[(int) (keys[index] >>> shift) & (bucketCount - 1)]++;
      scratchKeys[target] = keys[index];
      scratchGroups[target] = groups[index];
    }
    System.arraycopy(scratchKeys, start, keys, start, end - start);
    System.arraycopy(scratchGroups, start, groups, start, end - start);
    return positions;
  }

  private void sortByInsertion(int start, int end) {
    for (int index = start + 1; index < end; index++) {
      long key = keys[index];
      int group = groups[index];
      int target = index;
      for (; target > start && Long.compareUnsigned(keys[target - 1], key) > 0; target--) {
        keys[target] = keys[target - 1];
        groups[target] = groups[target - 1];
      }
      keys[target] = key;
      groups[target] = group;
    }
  }
}
