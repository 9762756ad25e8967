package dev.spillway.engine.running;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A binary min-heap of the groups of one top-k partition, by the two longs of their rank prefix.
 * Changing a group's prefix takes constant time on average, because most groups are near a leaf.
 *
 * <p>The heaps of a table share {@code positions}, which holds for each group its index in its heap
 * plus 1, or 0 if it is in none.
 */
final class RankHeap {
  /** An entry is the two longs of a prefix, and a group. */
  private static final int ENTRY_LENGTH = 3;

  private long[] entries = new long[ENTRY_LENGTH];
  private int size;

  /** No group of this partition that has left the heap for the disk has a lower prefix. */
  private RankBound.@Nullable Prefix coldBound;

  int getSize() {
    return size;
  }

  RankBound.@Nullable Prefix findColdBound() {
    return coldBound;
  }

  /** Removes all groups. Those that are not in {@code keptGroups} move to the disk. */
  void clear(BitSet keptGroups) {
    for (int index = 0; index < size; index++) {
      if (!keptGroups.get(getGroup(index))
          && (coldBound == null || getPrefix(index).compareTo(coldBound) < 0)) {
        coldBound = getPrefix(index);
      }
    }
    entries = new long[ENTRY_LENGTH];
    size = 0;
  }

  long getMemoryBytes() {
    return 48 + 8L * entries.length;
  }

  int getGroup(int index) {
    return (int) entries[ENTRY_LENGTH * index + 2];
  }

  RankBound.Prefix getPrefix(int index) {
    return new RankBound.Prefix(entries[ENTRY_LENGTH * index], entries[ENTRY_LENGTH * index + 1]);
  }

  /** Reads the entries that a change at {@code position} compares first, and returns their sum. */
  long prefetchEntries(int position) {
    int last = entries.length - 1;
    int offset = ENTRY_LENGTH * Math.max(0, position - 1);
    return entries[Math.min(last, offset + 2)]
        + entries[offset / 2]
        + entries[Math.min(last, 2 * offset + 2 * ENTRY_LENGTH)];
  }

  /** Adds {@code group}, or changes its prefix. */
  void put(int group, long high, long low, int[] positions) {
    int index = positions[group] - 1;
    if (index < 0) {
      if (ENTRY_LENGTH * size == entries.length) {
        entries = Arrays.copyOf(entries, ENTRY_LENGTH * (size + size / 2 + 1));
      }
      siftUp(size++, group, high, low, positions);
    } else {
      replaceEntry(index, group, high, low, positions);
    }
  }

  void remove(int group, int[] positions) {
    int index = positions[group] - 1;
    positions[group] = 0;
    if (index != --size) {
      int last = ENTRY_LENGTH * size;
      replaceEntry(index, getGroup(size), entries[last], entries[last + 1], positions);
    }
  }

  private void replaceEntry(int index, int group, long high, long low, int[] positions) {
    int order = compareTo(high, low, index);
    if (order < 0) {
      siftUp(index, group, high, low, positions);
    } else if (order > 0) {
      siftDown(index, group, high, low, positions);
    } else {
      setEntry(index, group, high, low, positions);
    }
  }

  private void siftUp(int startIndex, int group, long high, long low, int[] positions) {
    int index = startIndex;
    while (index > 0 && compareTo(high, low, (index - 1) / 2) < 0) {
      moveEntry((index - 1) / 2, index, positions);
      index = (index - 1) / 2;
    }
    setEntry(index, group, high, low, positions);
  }

  private void siftDown(int startIndex, int group, long high, long low, int[] positions) {
    int index = startIndex;
    for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
      int offset = ENTRY_LENGTH * child;
      if (child + 1 < size && compareTo(entries[offset], entries[offset + 1], child + 1) > 0) {
        child++;
      }
      if (compareTo(high, low, child) <= 0) {
        break;
      }
      moveEntry(child, index, positions);
      index = child;
    }
    setEntry(index, group, high, low, positions);
  }

  private int compareTo(long high, long low, int index) {
    int order = Long.compare(high, entries[ENTRY_LENGTH * index]);
    return order != 0 ? order : Long.compare(low, entries[ENTRY_LENGTH * index + 1]);
  }

  private void moveEntry(int sourceIndex, int targetIndex, int[] positions) {
    int offset = ENTRY_LENGTH * sourceIndex;
    setEntry(targetIndex, getGroup(sourceIndex), entries[offset], entries[offset + 1], positions);
  }

  private void setEntry(int index, int group, long high, long low, int[] positions) {
    entries[ENTRY_LENGTH * index] = high;
    entries[ENTRY_LENGTH * index + 1] = low;
    entries[ENTRY_LENGTH * index + 2] = group;
    positions[group] = index + 1;
  }
}
