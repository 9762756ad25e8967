package dev.spillway.engine.json;

import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import java.util.Arrays;
import java.util.BitSet;

/** Iterates over an ARRAY or a MAP. Of the members with one key, it visits only the last. */
public final class CollectionCursor extends JsonCursor {
  /** The indexes of the members whose key occurs again later. */
  private final BitSet overriddenIndexes = new BitSet();

  private int nextIndex;

  public CollectionCursor(ByteArena arena) {
    super(arena);
  }

  @Override
  public void open(long container) {
    overriddenIndexes.clear();
    nextIndex = 0;
    if (getFirstByte(container) == '{') {
      int arenaSize = arena.getSize();
      markOverriddenMembers(listKeys(container));
      arena.setSize(arenaSize);
    }
    super.open(container);
  }

  @Override
  public boolean advance() {
    while (super.advance()) {
      if (!overriddenIndexes.get(nextIndex++)) {
        return true;
      }
    }
    return false;
  }

  public int countValues(long container) {
    int count = 0;
    open(container);
    while (advance()) {
      count++;
    }
    return count;
  }

  private long[] listKeys(long object) {
    long[] keys = new long[8];
    int count = 0;
    super.open(object);
    while (super.advance()) {
      if (count == keys.length) {
        keys = Arrays.copyOf(keys, 2 * count);
      }
      keys[count++] = getName();
    }
    return Arrays.copyOf(keys, count);
  }

  /** Sorts by hash, because a set of strings would take ten times the memory of a large record. */
  private void markOverriddenMembers(long[] keys) {
    long[] hashesAndIndexes = new long[keys.length];
    for (int index = 0; index < keys.length; index++) {
      long hash =
          Bytes.computeHash(
              arena.getArray(),
              ByteArena.getOffset(keys[index]),
              ByteArena.getLength(keys[index]),
              0);
      hashesAndIndexes[index] = hash << Integer.SIZE | index;
    }
    Arrays.sort(hashesAndIndexes);
    for (int first = 0; first < keys.length; first++) {
      long entry = hashesAndIndexes[first];
      for (int later = first + 1;
          later < keys.length && (entry ^ hashesAndIndexes[later]) >>> Integer.SIZE == 0;
          later++) {
        if (arena.isSameText(keys[(int) entry], keys[(int) hashesAndIndexes[later]])) {
          overriddenIndexes.set((int) entry);
          break;
        }
      }
    }
  }
}
