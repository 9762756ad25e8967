package dev.spillway.engine.aggregate.sketch;

/**
 * A hash table of the used registers, for a sliding window.
 *
 * <p>A register keeps each rank that no later step has reached, because that rank becomes its
 * highest once the older steps have expired. If steps 1 to 4 have the ranks 5, 2, 3 and 1, it keeps
 * 5, 3 and 1. That is two or three entries on average, for any number of steps.
 *
 * <p>The table uses linear probing, and a register's home slot is its index scaled to the table. So
 * one scan finds all entries of a register, and ascending registers are read in memory order.
 */
public final class SlidingRegisters extends Registers {
  private static final int MIN_SLOT_COUNT = 4;
  private static final int OBJECT_BYTES = 48;

  /** Such a table is four times as large as {@link #ranks}. */
  private static final int MIN_CACHED_SLOT_COUNT = REGISTER_COUNT / 2;

  private static final byte[] NO_RANKS = {};

  /**
   * The step in the high half and the entry in the low half, or 0 if free. At most 5/8 are used.
   */
  private long[] slots = new long[MIN_SLOT_COUNT];

  private int size;

  /** The highest rank of each register if the table is large, which a step reads without a scan. */
  private byte[] ranks = NO_RANKS;

  @Override
  int getRank(int register) {
    return ranks.length > 0 ? ranks[register] : findRank(register);
  }

  private int findRank(int register) {
    int rank = 0;
    for (int slot = getHomeSlot(register); slots[slot] != 0; slot = getNextSlot(slot)) {
      int entry = (int) slots[slot];
      rank = getEntryRegister(entry) == register ? Math.max(rank, getEntryRank(entry)) : rank;
    }
    return rank;
  }

  /** Adds the first {@code count} of {@code entries}, which are those of the latest step. */
  public void addStep(int[] entries, int count, int step) {
    reserve(count);
    for (int index = 0; index < count; index++) {
      addStepEntry(entries[index], step);
    }
  }

  /** Removes the arguments of the oldest {@link #addStep}. */
  public void expireStep(int[] entries, int count, int step) {
    for (int index = 0; index < count; index++) {
      removeStepEntry(entries[index], step);
    }
    shrink();
  }

  private void addStepEntry(int entry, int step) {
    int register = getEntryRegister(entry);
    int oldRank = 0;
    int slot = getHomeSlot(register);
    while (slots[slot] != 0) {
      int other = (int) slots[slot];
      boolean isSameRegister = getEntryRegister(other) == register;
      oldRank = isSameRegister ? Math.max(oldRank, getEntryRank(other)) : oldRank;
      if (isSameRegister && other <= entry) {
        removeSlot(slot);
      } else {
        slot = getNextSlot(slot);
      }
    }
    slots[slot] = createSlot(entry, step);
    size++;
    setRank(register, oldRank, Math.max(oldRank, getEntryRank(entry)));
  }

  /** Removes an entry of the oldest step, unless a later step has displaced it. */
  private void removeStepEntry(int entry, int step) {
    int register = getEntryRegister(entry);
    for (int slot = getHomeSlot(register); slots[slot] != 0; slot = getNextSlot(slot)) {
      if (slots[slot] == createSlot(entry, step)) {
        removeSlot(slot);
        int newRank = findRank(register);
        setRank(register, Math.max(newRank, getEntryRank(entry)), newRank);
        return;
      }
    }
  }

  private void setRank(int register, int oldRank, int newRank) {
    recordRankChange(oldRank, newRank);
    if (ranks.length > 0) {
      ranks[register] = (byte) newRank;
    }
  }

  /** Ensures that {@code addedCount} further entries fit. */
  private void reserve(int addedCount) {
    if (countRequiredSlots(size + addedCount) > slots.length) {
      resize(countRequiredSlots(size + addedCount));
    }
  }

  /** Frees the memory of a table that is far larger than its entries need. */
  private void shrink() {
    if (4 * countRequiredSlots(size) < slots.length) {
      resize(2 * countRequiredSlots(size));
    }
  }

  private static int countRequiredSlots(int entryCount) {
    return Math.max(MIN_SLOT_COUNT, Math.ceilDiv(8 * entryCount, 5));
  }

  private void resize(int minSlotCount) {
    long[] oldSlots = slots;
    slots = new long[Integer.highestOneBit(2 * minSlotCount - 1)];
    ranks = slots.length < MIN_CACHED_SLOT_COUNT ? NO_RANKS : new byte[REGISTER_COUNT];
    for (long content : oldSlots) {
      if (content != 0) {
        int register = getEntryRegister((int) content);
        if (ranks.length > 0) {
          ranks[register] = (byte) Math.max(ranks[register], getEntryRank((int) content));
        }
        int slot = getHomeSlot(register);
        while (slots[slot] != 0) {
          slot = getNextSlot(slot);
        }
        slots[slot] = content;
      }
    }
  }

  /** Frees {@code slot}, and moves back the later entries that a scan would no longer reach. */
  private void removeSlot(int slot) {
    int mask = slots.length - 1;
    int freeSlot = slot;
    for (int next = getNextSlot(slot); slots[next] != 0; next = getNextSlot(next)) {
      int homeSlot = getHomeSlot(getEntryRegister((int) slots[next]));
      if (((next - homeSlot) & mask) >= ((next - freeSlot) & mask)) {
        slots[freeSlot] = slots[next];
        freeSlot = next;
      }
    }
    slots[freeSlot] = 0;
    size--;
  }

  private static long createSlot(int entry, int step) {
    return (long) step << Integer.SIZE | entry;
  }

  private int getHomeSlot(int register) {
    return (int) (((long) register * slots.length) >>> INDEX_BITS);
  }

  private int getNextSlot(int slot) {
    return (slot + 1) & (slots.length - 1);
  }

  @Override
  public long getMemoryBytes() {
    return OBJECT_BYTES + 8L * slots.length + ranks.length;
  }
}
