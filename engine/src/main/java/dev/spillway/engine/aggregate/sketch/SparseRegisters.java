package dev.spillway.engine.aggregate.sketch;

import java.util.Arrays;

/**
 * A hash table of the used registers, for a small count or a sliding window.
 *
 * <p>In a sliding window, a register keeps each rank that no later step has reached, because that
 * rank becomes its highest once the older steps have expired. If steps 1 to 4 have the ranks 5, 2,
 * 3 and 1, it keeps 5, 3 and 1. That is two or three entries on average, for any number of steps.
 *
 * <p>The table uses linear probing, and a register's home slot is its index scaled to the table. So
 * one scan finds all entries of a register, and ascending registers are read in memory order.
 */
public final class SparseRegisters extends Registers {
  private static final int MIN_SLOT_COUNT = 4;
  private static final int OBJECT_BYTES = 48;

  /**
   * The step in the high half and the entry in the low half, or 0 if free. At most 5/8 are used.
   */
  private long[] slots = new long[MIN_SLOT_COUNT];

  private int size;

  @Override
  int getRank(int register) {
    int rank = 0;
    for (int slot = getHomeSlot(register); slots[slot] != 0; slot = getNextSlot(slot)) {
      int entry = (int) slots[slot];
      rank = getEntryRegister(entry) == register ? Math.max(rank, getEntryRank(entry)) : rank;
    }
    return rank;
  }

  /** {@link #reserve} must have made space for the entry. */
  @Override
  public void addEntry(int entry) {
    if (getEntryRank(entry) > getRank(getEntryRegister(entry))) {
      addStepEntry(entry, 0);
    }
  }

  /** Adds an entry of the latest step. {@link #reserve} must have made space for it. */
  public void addStepEntry(int entry, int step) {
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
    noteRankChange(oldRank, Math.max(oldRank, getEntryRank(entry)));
  }

  /** Removes an entry of the oldest step, unless a later step has displaced it. */
  public void removeStepEntry(int entry, int step) {
    int register = getEntryRegister(entry);
    for (int slot = getHomeSlot(register); slots[slot] != 0; slot = getNextSlot(slot)) {
      if (slots[slot] == createSlot(entry, step)) {
        removeSlot(slot);
        int newRank = getRank(register);
        noteRankChange(Math.max(newRank, getEntryRank(entry)), newRank);
        return;
      }
    }
  }

  /** Ensures that {@code addedCount} further entries fit. */
  public void reserve(int addedCount) {
    if (countRequiredSlots(size + addedCount) > slots.length) {
      resize(countRequiredSlots(size + addedCount));
    }
  }

  /** Frees the memory of a table that is far larger than its entries need. */
  public void shrink() {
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
    for (long content : oldSlots) {
      if (content != 0) {
        int slot = getHomeSlot(getEntryRegister((int) content));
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

  /** Only for registers without steps, which have one entry each. */
  @Override
  public int[] listEntries() {
    int[] entries = new int[size];
    int count = 0;
    for (long content : slots) {
      if (content != 0) {
        entries[count++] = (int) content;
      }
    }
    Arrays.sort(entries);
    return entries;
  }

  @Override
  public long getMemoryBytes() {
    return OBJECT_BYTES + 8L * slots.length;
  }
}
