package dev.spillway.engine.mirror;

import dev.spillway.engine.vector.ByteArena;

/** Keys that are looked up together, and then their rows. Reusable, and not thread-safe. */
public final class KeyBatch {
  final ByteArena text = new ByteArena(1024);
  final long[] keys;
  final long[] hashes;
  final long[] rows;
  private int keyCount;
  private int keyStart;

  public KeyBatch(int capacity) {
    keys = new long[capacity];
    hashes = new long[capacity];
    rows = new long[capacity];
  }

  /** Returns the arena to which the caller appends a key, in the form that its table stores. */
  public ByteArena getText() {
    return text;
  }

  /** Ends the key that has been appended, and returns its index. */
  public int finishKey() {
    keys[keyCount] = text.getSliceFrom(keyStart);
    hashes[keyCount] = MirrorShard.computeHash(text.getArray(), keys[keyCount]);
    rows[keyCount] = -1;
    keyStart = text.getSize();
    return keyCount++;
  }

  public int getKeyCount() {
    return keyCount;
  }

  /** Returns the slice that {@link MirrorVersion#copyRows} has appended, or -1 without a row. */
  public long getRow(int index) {
    return rows[index];
  }

  public void clear() {
    text.clearAndTrim();
    keyCount = 0;
    keyStart = 0;
  }
}
