package dev.spillway.engine.json;

import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Finds the values of arrays and maps that are searched many times, without scanning their text
 * each time. The text of a searched collection must not change until {@link #clear}.
 */
public final class CollectionIndex {
  /** A shorter collection is scanned. */
  private static final int MIN_INDEXED_BYTES = 256;

  /** The least distance of two indexed elements of an array. */
  private static final int MIN_ENTRY_DISTANCE_BYTES = 64;

  private final ByteArena arena;
  private final JsonCursor cursor;

  /** Sorted pairs of an element's index or a member name's hash, and the position before it. */
  private final Map<Long, long[]> entriesByCollection = new HashMap<>();

  public CollectionIndex(ByteArena arena) {
    this.arena = arena;
    cursor = new JsonCursor(arena);
  }

  public void clear() {
    entriesByCollection.clear();
  }

  /** As {@link JsonCursor#findElement}. */
  public long findElement(long array, long index) {
    if (ByteArena.getLength(array) < MIN_INDEXED_BYTES) {
      return cursor.findElement(array, index);
    }
    if (index < 0 || index >= ByteArena.getLength(array)) {
      return -1;
    }
    long[] entries = entriesByCollection.computeIfAbsent(array, this::indexElements);
    long entry = entries[findLastEntry(entries, (int) index)];
    cursor.openAt(array, (int) entry);
    for (long currentIndex = entry >> Integer.SIZE; cursor.advance(); currentIndex++) {
      if (currentIndex == index) {
        return cursor.getValue();
      }
    }
    return -1;
  }

  /** As {@link JsonCursor#findMember}. */
  public long findMember(long object, long name) {
    if (ByteArena.getLength(object) < MIN_INDEXED_BYTES) {
      return cursor.findMember(object, name);
    }
    long[] entries = entriesByCollection.computeIfAbsent(object, this::indexMembers);
    int hash = computeHash(name);
    for (int index = findLastEntry(entries, hash);
        index >= 0 && entries[index] >> Integer.SIZE == hash;
        index--) {
      cursor.openAt(object, (int) entries[index]);
      if (cursor.advance() && cursor.hasName(name)) {
        return cursor.getValue();
      }
    }
    return -1;
  }

  /** The position after the last element has an entry too, so that no miss scans that element. */
  private long[] indexElements(long array) {
    LongStream.Builder entries = LongStream.builder();
    cursor.open(array);
    int index = 0;
    int nextPosition = 0;
    do {
      if (cursor.getPosition() >= nextPosition) {
        entries.add(createEntry(index, cursor.getPosition()));
        nextPosition = cursor.getPosition() + MIN_ENTRY_DISTANCE_BYTES;
      }
      index++;
    } while (cursor.advance());
    return entries.build().toArray();
  }

  private long[] indexMembers(long object) {
    LongStream.Builder entries = LongStream.builder();
    int arenaSize = arena.getSize();
    cursor.open(object);
    for (int position = cursor.getPosition(); cursor.advance(); position = cursor.getPosition()) {
      entries.add(createEntry(computeHash(cursor.getName()), position));
      arena.setSize(arenaSize);
    }
    long[] sorted = entries.build().toArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private int computeHash(long name) {
    return (int)
        Bytes.computeHash(
            arena.getArray(), ByteArena.getOffset(name), ByteArena.getLength(name), 0);
  }

  private static long createEntry(int key, int position) {
    return (long) key << Integer.SIZE | position;
  }

  /** Returns the index of the last entry whose key is at most {@code key}, or -1. */
  private static int findLastEntry(long[] entries, int key) {
    return -Arrays.binarySearch(entries, createEntry(key, Integer.MAX_VALUE)) - 2;
  }
}
