package dev.spillway.engine.mirror;

import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Reads one shard of a mirror: a hash table in one buffer, which a {@link ShardWriter} in another
 * process may be changing. Thread-safe.
 *
 * <p>The buffer has a header, the slots, and then the entries. An <em>entry</em> is one change of a
 * key, with the first second whose version includes it, and a link to the key's previous entry. A
 * slot has a <em>tag</em>, 16 bits of the key's hash, above the offset of its latest entry. Entries
 * are only appended, and a slot changes with one aligned store, so a reader sees no partial change.
 *
 * <p>The buffer can be a file whose pages the disk has changed. So the header's fields and the
 * slots are {@link CheckedWords}, and an entry has a checksum of its header and one of its row. A
 * lookup verifies what it reads, and throws {@link DamagedMirrorException}.
 *
 * <p>For example, key 7 has entries for the seconds 12, 9 and 3. The version of second 10 skips the
 * first and reads the second, whatever the writer adds meanwhile.
 */
public final class MirrorShard {
  /** A full shard is copied into a larger buffer. More shards make each such pause shorter. */
  public static final int COUNT = 16;

  // The header.
  static final int COMPLETE_MILLIS_OFFSET = 0;
  static final int MIN_VERSION_MILLIS_OFFSET = 8;
  static final int SLOT_COUNT_OFFSET = 16;
  static final int MAX_ROW_BYTES_OFFSET = 24;
  static final int IS_RETIRED_OFFSET = 32;
  static final int HEADER_BYTES = 64;

  // An entry, which continues with its key and its row.
  static final int PREVIOUS_OFFSET = 0;
  static final int SECOND_OFFSET = 4;
  static final int KEY_LENGTH_OFFSET = 8;
  static final int ROW_LENGTH_OFFSET = 12;
  static final int HEADER_CHECKSUM_OFFSET = 16;
  static final int ROW_CHECKSUM_OFFSET = 20;
  static final int ENTRY_HEADER_BYTES = 24;

  private static final long TYPICAL_ENTRY_BYTES = 48;

  /** The row length of a deletion. */
  static final int DELETED = -1;

  /** The offset of no entry, and the value of an empty slot. */
  static final int NONE = 0;

  final ByteBuffer buffer;
  final int slotCount;

  /** {@code content} has a complete header. */
  public MirrorShard(ByteBuffer content) {
    buffer = content.duplicate().order(ByteOrder.LITTLE_ENDIAN);
    slotCount = (int) CheckedWords.getValue(buffer, SLOT_COUNT_OFFSET);
  }

  /** {@code key} is a slice of {@code bytes}. */
  static long computeHash(byte[] bytes, long key) {
    return Bytes.computeHash(bytes, ByteArena.getOffset(key), ByteArena.getLength(key), 0);
  }

  static int getShardIndex(long hash) {
    return (int) hash & (COUNT - 1);
  }

  private static short getTag(long hash) {
    return (short) (hash >>> 16);
  }

  static long createSlotValue(long hash, int entry) {
    return ((long) getTag(hash) << 32) | entry;
  }

  /** {@code row} is a slice of {@code bytes}. */
  static int computeRowChecksum(byte[] bytes, long row) {
    return (int) computeHash(bytes, row);
  }

  int computeHeaderChecksum(int entry) {
    long hash = Bytes.mixBits(buffer.getLong(entry + PREVIOUS_OFFSET) + entry);
    return (int) Bytes.mixBits(hash ^ buffer.getLong(entry + KEY_LENGTH_OFFSET));
  }

  /** Returns {@code entry}, which may be {@link #NONE}. Its header can be trusted afterwards. */
  private int verifyEntry(int entry) {
    if (entry != NONE
        && computeHeaderChecksum(entry) != buffer.getInt(entry + HEADER_CHECKSUM_OFFSET)) {
      throw new DamagedMirrorException("entry", entry);
    }
    return entry;
  }

  /** Returns the latest entry of {@code slot}, or {@link #NONE}. */
  int getLatestEntry(int slot) {
    int entry = (int) CheckedWords.getValue(buffer, slot);
    VarHandle.acquireFence();
    return verifyEntry(entry);
  }

  /**
   * Returns the hash of the key of a verified {@code entry}, and verifies the key by the tag of its
   * {@code slot}.
   *
   * @param scratch is overwritten
   */
  long computeKeyHash(int slot, int entry, ByteArena scratch) {
    scratch.setSize(0);
    long key = copyBytes(entry + ENTRY_HEADER_BYTES, getKeyLength(entry), scratch);
    long hash = computeHash(scratch.getArray(), key);
    if (getTag(hash) != CheckedWords.getValue(buffer, slot) >> 32) {
      throw new DamagedMirrorException("key", entry);
    }
    return hash;
  }

  /** Returns whether it has been replaced or deleted, so that it gets no later version. */
  public boolean isRetired() {
    return buffer.getInt(IS_RETIRED_OFFSET) != 0;
  }

  /** Returns whether it has the version. If so, it keeps it for the life of its buffer. */
  boolean hasVersion(long versionMillis) {
    boolean isComplete = versionMillis <= CheckedWords.getValue(buffer, COMPLETE_MILLIS_OFFSET);
    VarHandle.acquireFence();
    return isComplete && versionMillis >= CheckedWords.getValue(buffer, MIN_VERSION_MILLIS_OFFSET);
  }

  int getMaxRowBytes() {
    return (int) CheckedWords.getValue(buffer, MAX_ROW_BYTES_OFFSET);
  }

  /** Returns the offset of the first slot that a key with {@code hash} can have. */
  int getFirstSlot(long hash) {
    return HEADER_BYTES + Long.BYTES * (int) (((hash >>> 32) * slotCount) >>> 32);
  }

  int getNextSlot(int slot) {
    return slot + Long.BYTES == getEntryStart() ? HEADER_BYTES : slot + Long.BYTES;
  }

  int getEntryStart() {
    return HEADER_BYTES + Long.BYTES * slotCount;
  }

  /** Returns the offset of the entry that the key probably has. It is only a hint. */
  int loadFirstSlots(long hash) {
    int slot = getFirstSlot(hash);
    long first = buffer.getLong(slot);
    long second = buffer.getLong(slot + Long.BYTES);
    // A branch would be mispredicted, and discard the accesses for the next keys.
    long isSecond = ((((second >>> 32) ^ getTag(hash)) & 0xFFFF) - 1) >> 63;
    return (int) ((first & ~isSecond) | (second & isSecond));
  }

  /** Brings an entry into the CPU's cache. The result has no meaning. */
  int loadEntry(int entry) {
    int limit = buffer.capacity() - 1;
    return buffer.get(Math.clamp(entry, 0, limit))
        + buffer.get(Math.clamp(entry + TYPICAL_ENTRY_BYTES, 0, limit));
  }

  /** Returns the offset of the key's slot or, complemented, that of the empty slot for it. */
  int findSlot(byte[] bytes, long key, long hash) {
    for (int slot = getFirstSlot(hash); ; slot = getNextSlot(slot)) {
      long value = CheckedWords.getValue(buffer, slot);
      VarHandle.acquireFence();
      if (value == NONE) {
        return ~slot;
      }
      if (value >> 32 == getTag(hash)) {
        if (hasKey(verifyEntry((int) value), bytes, key)) {
          return slot;
        }
        // Tells another key with this tag from a damaged one.
        var _ = computeKeyHash(slot, (int) value, new ByteArena(0));
      }
    }
  }

  private boolean hasKey(int entry, byte[] bytes, long key) {
    int length = ByteArena.getLength(key);
    if (getKeyLength(entry) != length) {
      return false;
    }
    long difference = 0;
    for (int index = 0; index < length; index += Long.BYTES) {
      long word = buffer.getLong(entry + ENTRY_HEADER_BYTES + index);
      difference |=
          (word ^ Bytes.getWord(bytes, ByteArena.getOffset(key) + index))
              & Bytes.getMask(length - index);
    }
    return difference == 0;
  }

  /** Returns the latest entry of {@code slot} up to {@code second}, or {@link #NONE}. */
  int findEntry(int slot, long second) {
    int entry = getLatestEntry(slot);
    while (entry != NONE && getSecond(entry) > second) {
      entry = getPrevious(entry);
    }
    return entry;
  }

  /** Appends the key's row in the version of {@code second}, and returns its slice or -1. */
  long copyRow(byte[] bytes, long key, long hash, long second, ByteArena output) {
    int slot = findSlot(bytes, key, hash);
    int entry = slot < 0 ? NONE : findEntry(slot, second);
    int length = entry == NONE ? DELETED : getRowLength(entry);
    if (length == DELETED) {
      return -1;
    }
    long row = copyBytes(entry + ENTRY_HEADER_BYTES + ByteArena.getLength(key), length, output);
    if (computeRowChecksum(output.getArray(), row) != buffer.getInt(entry + ROW_CHECKSUM_OFFSET)) {
      throw new DamagedMirrorException("row", entry);
    }
    return row;
  }

  /** Appends {@code length} bytes from {@code start} to {@code output}, and returns their slice. */
  private long copyBytes(int start, int length, ByteArena output) {
    byte[] target = output.reserve(length);
    int offset = output.getSize();
    for (int index = 0; index < length; index += Long.BYTES) {
      Bytes.setWord(target, offset + index, buffer.getLong(start + index));
    }
    output.setSize(offset + length);
    return ByteArena.createSlice(offset, length);
  }

  int getPrevious(int entry) {
    return verifyEntry(buffer.getInt(entry + PREVIOUS_OFFSET));
  }

  long getSecond(int entry) {
    return Integer.toUnsignedLong(buffer.getInt(entry + SECOND_OFFSET));
  }

  int getKeyLength(int entry) {
    return buffer.getInt(entry + KEY_LENGTH_OFFSET);
  }

  int getRowLength(int entry) {
    return buffer.getInt(entry + ROW_LENGTH_OFFSET);
  }

  int getEntryBytes(int entry) {
    return ENTRY_HEADER_BYTES + getKeyLength(entry) + Math.max(0, getRowLength(entry));
  }
}
