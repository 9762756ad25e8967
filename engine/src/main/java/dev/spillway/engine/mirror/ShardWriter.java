package dev.spillway.engine.mirror;

import static dev.spillway.engine.mirror.MirrorShard.DELETED;
import static dev.spillway.engine.mirror.MirrorShard.ENTRY_HEADER_BYTES;
import static dev.spillway.engine.mirror.MirrorShard.NONE;

import dev.spillway.engine.vector.ByteArena;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The only writer of a {@link MirrorShard}. When the buffer is full, it copies the entries that a
 * version still needs into a new one, and retires the old one. That stays valid for its readers.
 */
final class ShardWriter {
  private static final int MIN_SLOT_COUNT = 256;
  private static final int MIN_ENTRY_BYTES = 16 << 10;
  private static final double MAX_LOAD_FACTOR = 0.7;
  private static final long MAX_BUFFER_BYTES = Integer.MAX_VALUE - 64;

  private final MirrorStore store;
  private final String name;
  private final int shardIndex;

  /** Differs between the shards, so that they are not all copied at the same time. */
  private final double growthFactor;

  private MirrorShard shard;
  private int keyCount;
  private int entryEnd;
  private int maxRowBytes;
  private long minVersionMillis;
  private long completeMillis = Long.MIN_VALUE;

  /** Replaces any shard of this name and index by an empty one, without a version. */
  ShardWriter(MirrorStore store, String name, int shardIndex) throws IOException {
    this.store = store;
    this.name = name;
    this.shardIndex = shardIndex;
    growthFactor = 1.5 + 0.5 * shardIndex / MirrorShard.COUNT;
    shard = createShard(0, 0);
    entryEnd = shard.getEntryStart();
    publishShard();
  }

  private MirrorShard createShard(long expectedKeyCount, long entryBytes) throws IOException {
    long slotCount = MIN_SLOT_COUNT + (long) (expectedKeyCount * growthFactor / MAX_LOAD_FACTOR);
    long fixedBytes = MirrorShard.HEADER_BYTES + Long.BYTES * slotCount + MIN_ENTRY_BYTES;
    // With less room than this, nearly each change would copy the shard.
    if (fixedBytes + entryBytes + entryBytes / 8 > MAX_BUFFER_BYTES) {
      throw new IOException(
          "the joined columns and their keys exceed the limit of %d shards of 2 GiB"
              .formatted(MirrorShard.COUNT));
    }
    long byteCount = Math.min(MAX_BUFFER_BYTES, fixedBytes + (long) (entryBytes * growthFactor));
    ByteBuffer buffer = store.createShard(name, shardIndex, (int) byteCount);
    buffer.order(ByteOrder.LITTLE_ENDIAN);
    CheckedWords.putValue(buffer, MirrorShard.SLOT_COUNT_OFFSET, slotCount);
    for (int index = 0; index < slotCount; index++) {
      CheckedWords.putValue(buffer, MirrorShard.HEADER_BYTES + Long.BYTES * index, NONE);
    }
    return new MirrorShard(buffer);
  }

  private void publishShard() throws IOException {
    setVersions(minVersionMillis, completeMillis);
    store.publishShard(name, shardIndex);
  }

  /** Declares the versions that it has. The caller has added all changes that they include. */
  void setVersions(long minMillis, long maxMillis) {
    minVersionMillis = minMillis;
    completeMillis = maxMillis;
    CheckedWords.putValue(shard.buffer, MirrorShard.MAX_ROW_BYTES_OFFSET, maxRowBytes);
    CheckedWords.putValue(shard.buffer, MirrorShard.MIN_VERSION_MILLIS_OFFSET, minMillis);
    VarHandle.releaseFence();
    CheckedWords.putValue(shard.buffer, MirrorShard.COMPLETE_MILLIS_OFFSET, maxMillis);
  }

  /**
   * Adds a change that the versions from {@code second} include.
   *
   * @param key a slice of {@code bytes}, as is {@code row}, which is negative for a deletion
   */
  void addChange(byte[] bytes, long key, long hash, long row, long second) throws IOException {
    int keyLength = ByteArena.getLength(key);
    int rowLength = row < 0 ? 0 : ByteArena.getLength(row);
    int entryBytes = ENTRY_HEADER_BYTES + keyLength + rowLength;
    // Readers load whole words, also at the end of the last entry.
    if (entryBytes + Long.BYTES > shard.buffer.capacity() - entryEnd
        || keyCount >= MAX_LOAD_FACTOR * shard.slotCount) {
      replaceBuffer(entryBytes);
    }
    int slot = shard.findSlot(bytes, key, hash);
    int previous = slot < 0 ? NONE : shard.findEntry(slot, second - 1);
    ByteBuffer buffer = shard.buffer;
    int entry = entryEnd;
    buffer.putInt(entry + MirrorShard.PREVIOUS_OFFSET, previous);
    buffer.putInt(entry + MirrorShard.SECOND_OFFSET, (int) second);
    buffer.putInt(entry + MirrorShard.KEY_LENGTH_OFFSET, keyLength);
    buffer.putInt(entry + MirrorShard.ROW_LENGTH_OFFSET, row < 0 ? DELETED : rowLength);
    buffer.putInt(entry + MirrorShard.HEADER_CHECKSUM_OFFSET, shard.computeHeaderChecksum(entry));
    buffer.put(entry + ENTRY_HEADER_BYTES, bytes, ByteArena.getOffset(key), keyLength);
    if (row >= 0) {
      buffer.putInt(
          entry + MirrorShard.ROW_CHECKSUM_OFFSET, MirrorShard.computeRowChecksum(bytes, row));
      buffer.put(
          entry + ENTRY_HEADER_BYTES + keyLength, bytes, ByteArena.getOffset(row), rowLength);
    }
    entryEnd += entryBytes;
    keyCount += slot < 0 ? 1 : 0;
    maxRowBytes = Math.max(maxRowBytes, rowLength);
    VarHandle.releaseFence();
    CheckedWords.putValue(
        buffer, slot < 0 ? ~slot : slot, MirrorShard.createSlotValue(hash, entry));
  }

  private void replaceBuffer(int addedBytes) throws IOException {
    MirrorShard old = shard;
    long neededKeyCount = 1;
    long neededBytes = addedBytes;
    for (int slot = MirrorShard.HEADER_BYTES; slot < old.getEntryStart(); slot += Long.BYTES) {
      int latest = findNeededEntry(old, old.getLatestEntry(slot));
      neededKeyCount += latest == NONE ? 0 : 1;
      for (int entry = latest; entry != NONE; entry = findNeededPrevious(old, entry)) {
        neededBytes += old.getEntryBytes(entry);
      }
    }
    shard = createShard(neededKeyCount, neededBytes);
    entryEnd = shard.getEntryStart();
    keyCount = 0;
    maxRowBytes = 0;
    ByteArena scratch = new ByteArena(0);
    for (int slot = MirrorShard.HEADER_BYTES; slot < old.getEntryStart(); slot += Long.BYTES) {
      copyKey(old, slot, scratch);
    }
    retireShard(old);
    publishShard();
  }

  private void copyKey(MirrorShard old, int oldSlot, ByteArena scratch) {
    int entry = findNeededEntry(old, old.getLatestEntry(oldSlot));
    if (entry == NONE) {
      return;
    }
    long hash = old.computeKeyHash(oldSlot, entry, scratch);
    int slot = shard.getFirstSlot(hash);
    while (CheckedWords.getValue(shard.buffer, slot) != NONE) {
      slot = shard.getNextSlot(slot);
    }
    CheckedWords.putValue(shard.buffer, slot, MirrorShard.createSlotValue(hash, entryEnd));
    keyCount++;
    while (entry != NONE) {
      int copy = entryEnd;
      shard.buffer.put(copy, old.buffer, entry, old.getEntryBytes(entry));
      entryEnd += old.getEntryBytes(entry);
      maxRowBytes = Math.max(maxRowBytes, old.getRowLength(entry));
      entry = findNeededPrevious(old, entry);
      shard.buffer.putInt(copy + MirrorShard.PREVIOUS_OFFSET, entry == NONE ? NONE : entryEnd);
      shard.buffer.putInt(
          copy + MirrorShard.HEADER_CHECKSUM_OFFSET, shard.computeHeaderChecksum(copy));
    }
  }

  /** Returns {@code entry}, unless it is a deletion that all remaining versions include. */
  private int findNeededEntry(MirrorShard source, int entry) {
    return entry != NONE && isInAllVersions(source, entry) && source.getRowLength(entry) == DELETED
        ? NONE
        : entry;
  }

  private int findNeededPrevious(MirrorShard source, int entry) {
    return isInAllVersions(source, entry)
        ? NONE
        : findNeededEntry(source, source.getPrevious(entry));
  }

  private boolean isInAllVersions(MirrorShard source, int entry) {
    return source.getSecond(entry) <= MirrorVersion.getSecond(minVersionMillis);
  }

  /** Tells the readers to open the shard of this name and index again. */
  void retireShard() {
    retireShard(shard);
  }

  private static void retireShard(MirrorShard retired) {
    retired.buffer.putInt(MirrorShard.IS_RETIRED_OFFSET, 1);
  }
}
