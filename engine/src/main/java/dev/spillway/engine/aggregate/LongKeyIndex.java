package dev.spillway.engine.aggregate;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.RadixSorter;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;
import java.util.List;

/** The index for one fixed-width key. Without any key, all rows are in the NULL group. */
final class LongKeyIndex implements KeyIndex {
  private static final int INITIAL_CAPACITY = 16;

  /** Linear probing, at most half full. A slot is a group plus 1, or 0 if free. */
  private int[] slots = new int[2 * INITIAL_CAPACITY];

  private long[] keyByGroup = new long[INITIAL_CAPACITY];
  private int size;
  private int nullGroup = -1;

  /** The last removed group, or -1. Its element of {@link #keyByGroup} is the one before. */
  private int freeGroup = -1;

  @Override
  public int getSize() {
    return size;
  }

  @Override
  public long getMemoryBytes() {
    return 4L * slots.length + 8L * keyByGroup.length;
  }

  @Override
  public void addRows(ValueVector[] keys, Selection selection, int[] groupByRow) {
    ValueVector key = keys.length == 0 ? null : keys[0];
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      groupByRow[row] =
          key == null || key.isAbsent(row)
              ? findOrAddNull()
              : findOrAdd(KeyEncoding.toSortable(key.type, key.values[row]));
    }
  }

  /** Writes the keys, with 0 for NULL, after the index of the NULL key plus 1. */
  @Override
  public void write(WireWriter writer, int[] groups) {
    writer.writeVarInt(findNullIndex(groups) + 1);
    for (int group : groups) {
      writer.writeSignedVarLong(keyByGroup[group]);
    }
  }

  @Override
  public void merge(WireReader reader, int[] groups) {
    int nullIndex = reader.readVarInt() - 1;
    if (size == 0 && groups.length >= keyByGroup.length) {
      // All keys are new, so each smaller capacity would only be rehashed.
      keyByGroup = new long[2 * Integer.highestOneBit(groups.length)];
      slots = new int[Math.multiplyExact(2, keyByGroup.length)];
    }
    // Decoding first keeps its branch misses from serializing the cache misses of the probes.
    long[] keys = new long[groups.length];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = reader.readSignedVarLong();
    }
    for (int index = 0; index < keys.length; index++) {
      groups[index] = index == nullIndex ? findOrAddNull() : findOrAdd(keys[index]);
    }
  }

  @Override
  public void remove(int group) {
    if (group == nullGroup) {
      nullGroup = -1;
    } else {
      int mask = slots.length - 1;
      int hole = computeSlotHash(keyByGroup[group]) & mask;
      while (slots[hole] != group + 1) {
        hole = (hole + 1) & mask;
      }
      // Each later key of the cluster moves into the hole, unless that is before its first slot.
      for (int slot = (hole + 1) & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
        int firstSlot = computeSlotHash(keyByGroup[slots[slot] - 1]);
        if (((slot - firstSlot) & mask) >= ((slot - hole) & mask)) {
          slots[hole] = slots[slot];
          hole = slot;
        }
      }
      slots[hole] = 0;
    }
    keyByGroup[group] = freeGroup;
    freeGroup = group;
  }

  @Override
  public void validate(WireReader reader, int groupCount, List<DataType> types) {
    int nullIndex = reader.readVarInt() - 1;
    for (int index = 0; index < groupCount; index++) {
      long key = reader.readSignedVarLong();
      if (index == nullIndex) {
        continue;
      }
      if (types.isEmpty()) {
        throw new FormatException("a view without keys has the key " + key);
      }
      KeyValidator.validateSortable(types.getFirst(), key);
    }
  }

  @Override
  public void load(int[] groups, int start, int count, ValueVector[] keys) {
    for (ValueVector key : keys) {
      key.gatherRaw(keyByGroup, groups, start, count);
      for (int row = 0; row < count; row++) {
        if (groups[start + row] == nullGroup) {
          key.setNull(row);
        } else {
          key.values[row] = KeyEncoding.fromSortable(key.type, key.values[row]);
        }
      }
    }
  }

  @Override
  public long computeKeyHash(int group) {
    return hashKey(keyByGroup[group]);
  }

  static long hashKey(long key) {
    return Bytes.mixBits(Bytes.mixBits(key));
  }

  @Override
  public int compareGroups(int left, int right) {
    return left == nullGroup || right == nullGroup
        ? Boolean.compare(right == nullGroup, left == nullGroup)
        : Long.compare(keyByGroup[left], keyByGroup[right]);
  }

  @Override
  public void sortGroups(int[] groups) {
    int nullIndex = findNullIndex(groups);
    if (nullIndex >= 0) {
      groups[nullIndex] = groups[0];
      groups[0] = nullGroup;
    }
    long[] keys = new long[groups.length];
    for (int index = 0; index < groups.length; index++) {
      keys[index] = keyByGroup[groups[index]] ^ Long.MIN_VALUE;
    }
    new RadixSorter(keys, groups).sort(nullIndex < 0 ? 0 : 1, groups.length);
  }

  /** Returns the index of the NULL key's group in {@code groups}, or -1. */
  private int findNullIndex(int[] groups) {
    int index = nullGroup < 0 ? -1 : groups.length - 1;
    while (index >= 0 && groups[index] != nullGroup) {
      index--;
    }
    return index;
  }

  private int findOrAddNull() {
    if (nullGroup < 0) {
      nullGroup = getNextGroup();
      appendKey(0);
    }
    return nullGroup;
  }

  long getKey(int group) {
    return keyByGroup[group];
  }

  int findOrAdd(long key) {
    int mask = slots.length - 1;
    for (int slot = computeSlotHash(key) & mask; ; slot = (slot + 1) & mask) {
      int group = slots[slot] - 1;
      if (group < 0) {
        slots[slot] = getNextGroup() + 1;
        return appendKey(key);
      }
      if (keyByGroup[group] == key) {
        return group;
      }
    }
  }

  private int getNextGroup() {
    return freeGroup < 0 ? size : freeGroup;
  }

  private int appendKey(long key) {
    if (freeGroup >= 0) {
      int group = freeGroup;
      freeGroup = (int) keyByGroup[group];
      keyByGroup[group] = key;
      return group;
    }
    keyByGroup[size++] = key;
    if (size == keyByGroup.length) {
      grow();
    }
    return size - 1;
  }

  private void grow() {
    keyByGroup = Arrays.copyOf(keyByGroup, Math.multiplyExact(2, size));
    slots = new int[Math.multiplyExact(4, size)];
    int mask = slots.length - 1;
    for (int group = 0; group < size; group++) {
      if (group != nullGroup) {
        int slot = computeSlotHash(keyByGroup[group]) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = group + 1;
      }
    }
  }

  private static int computeSlotHash(long key) {
    return (int) Bytes.mixBits(Bytes.mixBits(key ^ SLOT_SEED));
  }
}
