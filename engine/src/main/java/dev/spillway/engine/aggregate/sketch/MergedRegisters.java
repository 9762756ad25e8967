package dev.spillway.engine.aggregate.sketch;

import dev.spillway.engine.vector.Bytes;
import java.util.Arrays;

/**
 * Registers that only rise. While few are used, their entries are a sorted array, so that encoding
 * them after a window's end needs no sort. Then each register gets one byte.
 */
public final class MergedRegisters extends Registers {
  /** With more entries, an insertion would move too many. */
  private static final int MAX_SPARSE_COUNT = 640;

  private static final int OBJECT_BYTES = 48;
  private static final int[] NO_ENTRIES = {};
  private static final byte[] NO_RANKS = {};

  /** The first {@link #getUsedCount} are valid, unless {@link #ranks} has replaced them. */
  private int[] entries = NO_ENTRIES;

  private byte[] ranks = NO_RANKS;

  @Override
  int getRank(int register) {
    if (isDense()) {
      return ranks[register];
    }
    int index = findIndex(register, 0);
    return hasRegisterAt(index, register) ? getEntryRank(entries[index]) : 0;
  }

  /** Raises the register of each of {@code count} ascending entries, unless it is higher. */
  public void addEntries(int[] added, int count) {
    if (!isDense() && getUsedCount() + count > MAX_SPARSE_COUNT) {
      convertToDense();
    }
    if (isDense()) {
      raiseRanks(added, count);
      return;
    }
    if (getUsedCount() + count > entries.length) {
      entries = Arrays.copyOf(entries, 2 * getUsedCount() + count + 3);
    }
    for (int index = 0, position = 0; index < count; index++) {
      position = insertEntry(added[index], position);
    }
  }

  /** Returns the index after that of the entry's register, which is not below {@code start}. */
  private int insertEntry(int entry, int start) {
    int register = getEntryRegister(entry);
    int index = findIndex(register, start);
    if (!hasRegisterAt(index, register)) {
      if (index < getUsedCount()) {
        System.arraycopy(entries, index, entries, index + 1, getUsedCount() - index);
      }
      recordRankChange(0, getEntryRank(entry));
      entries[index] = entry;
    } else if (entry > entries[index]) {
      recordRankChange(getEntryRank(entries[index]), getEntryRank(entry));
      entries[index] = entry;
    }
    return index + 1;
  }

  /** Returns the first index from {@code start} whose register is not below {@code register}. */
  private int findIndex(int register, int start) {
    int lowestEntry = createEntry(register, 0);
    int index = start;
    // The registers are random, so a branch on a comparison would be mispredicted half of the time.
    for (int length = getUsedCount() - start; length > 0; length >>>= 1) {
      int half = (length + 1) >>> 1;
      index += half & ((entries[index + half - 1] - lowestEntry) >> 31);
    }
    return index;
  }

  private boolean hasRegisterAt(int index, int register) {
    return index < getUsedCount() && getEntryRegister(entries[index]) == register;
  }

  private void raiseRanks(int[] added, int count) {
    for (int index = 0; index < count; index++) {
      int register = getEntryRegister(added[index]);
      int rank = Math.max(ranks[register], getEntryRank(added[index]));
      recordRankChange(ranks[register], rank);
      ranks[register] = (byte) rank;
    }
  }

  private void convertToDense() {
    ranks = new byte[REGISTER_COUNT];
    for (int index = 0; index < getUsedCount(); index++) {
      ranks[getEntryRegister(entries[index])] = (byte) getEntryRank(entries[index]);
    }
    entries = NO_ENTRIES;
  }

  private boolean isDense() {
    return ranks.length > 0;
  }

  /**
   * Returns an array that starts with the {@link #getUsedCount} entries, in ascending order. The
   * caller must not change it.
   */
  public int[] listEntries() {
    if (!isDense()) {
      return entries;
    }
    int[] listed = new int[getUsedCount()];
    int count = 0;
    for (int start = 0; start < REGISTER_COUNT; start += Long.BYTES) {
      // A rank is below 128, so this sets the high bit of exactly the bytes that are not 0.
      long usedBits = (Bytes.getWord(ranks, start) + ~Bytes.HIGH_BITS) & Bytes.HIGH_BITS;
      for (; usedBits != 0; usedBits &= usedBits - 1) {
        int register = start + (Long.numberOfTrailingZeros(usedBits) >>> 3);
        listed[count++] = createEntry(register, ranks[register]);
      }
    }
    return listed;
  }

  @Override
  public long getMemoryBytes() {
    return OBJECT_BYTES + 4L * entries.length + ranks.length;
  }
}
