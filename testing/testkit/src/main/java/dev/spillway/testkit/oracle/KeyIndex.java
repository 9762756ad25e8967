package dev.spillway.testkit.oracle;

import java.util.Arrays;

/**
 * Numbers distinct keys from 0 in the order of their insertion. A window has up to a million keys,
 * for which a map of boxed keys is several times slower. Not thread-safe.
 */
public final class KeyIndex {
  private long[] keys = new long[16];

  /** An open-addressing table, at most half full, of a key's index plus 1. */
  private int[] slots = new int[32];

  private int size;

  /** Returns the index of the key. A new key gets the previous {@link #getSize}. */
  public int addKey(long key) {
    int slot = findSlot(key);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    keys[size++] = key;
    slots[slot] = size;
    if (size == keys.length) {
      grow();
    }
    return size - 1;
  }

  public int getSize() {
    return size;
  }

  public long getKey(int index) {
    return keys[index];
  }

  private int findSlot(long key) {
    int mask = slots.length - 1;
    int slot = (int) ((key * 0x9E3779B97F4A7C15L) >>> 32) & mask;
    while (slots[slot] != 0 && keys[slots[slot] - 1] != key) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void grow() {
    keys = Arrays.copyOf(keys, 2 * size);
    slots = new int[4 * size];
    for (int index = 0; index < size; index++) {
      slots[findSlot(keys[index])] = index + 1;
    }
  }
}
