package dev.spillway.engine;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.aggregate.SortedRuns;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.spill.Iterators;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The last changes of consecutive keys of a keyed table: a pane chunk of its {@link RowView} whose
 * groups are in key order. It is searched in place. Immutable.
 */
public final class RowChunk {
  /** A read of one row loads whole chunks, so they are smaller than those of other results. */
  static final int MAX_TARGET_BYTES = 512 << 10;

  /** A slot has an index plus 1 in these bits, and bits of the hash of that key in the others. */
  private static final int INDEX_MASK = (1 << 20) - 1;

  /** A change without a row has only its length, an offset and an empty string. */
  private static final int MAX_DELETION_BYTES = 32;

  private final byte[] bytes;

  /** The start of each key, and then the end of the last one. */
  private final int[] keyOffsets;

  /**
   * The start of each change, which is a length and a tuple of an offset and a row. Then their end.
   */
  private final int[] changeOffsets;

  /** A hash table of the keys. Most searched keys are absent, which then costs one cache miss. */
  private final int[] slots;

  /** A key in the form in which chunks compare it. */
  public static final class Key implements Comparable<Key> {
    private final byte[] encoded;
    private final long hash;

    private Key(byte[] encoded) {
      this.encoded = encoded;
      hash = Bytes.computeHash(encoded, 0, getLength(), 0);
    }

    /** {@code text} is a key in the form of {@link dev.spillway.engine.json.RowText}. */
    public static Key encode(String text) {
      ValueVector vector = new ValueVector(DataType.STRING, new ByteArena(text.length()), 1);
      vector.setString(0, text);
      ByteArena output = new ByteArena(text.length());
      KeyEncoding.append(output, vector, 0);
      return new Key(Arrays.copyOf(output.getArray(), output.getSize() + Long.BYTES));
    }

    public static Key readFrom(WireReader reader) {
      byte[] encoded = reader.readBytes();
      return new Key(Arrays.copyOf(encoded, encoded.length + Long.BYTES));
    }

    public void writeTo(WireWriter writer) {
      writer.writeBytes(ByteBuffer.wrap(encoded, 0, getLength()));
    }

    public int getKeyGroup(KeyGroups keyGroups) {
      return keyGroups.getKeyGroup(keyGroups.getVirtualGroup(hash));
    }

    public int getLength() {
      return encoded.length - Long.BYTES;
    }

    public boolean isBefore(Key other) {
      return compareTo(other) < 0;
    }

    @Override
    public int compareTo(Key other) {
      return Arrays.compareUnsigned(encoded, 0, getLength(), other.encoded, 0, other.getLength());
    }
  }

  /** Copies changes of other chunks, whose keys must ascend, into the content of a new one. */
  static final class Builder {
    private final WireWriter keyLengths = new WireWriter();
    private final WireWriter keys = new WireWriter();
    private final WireWriter changes = new WireWriter();
    private int changeCount;

    int getChangeCount() {
      return changeCount;
    }

    int getByteCount() {
      return keyLengths.size() + keys.size() + changes.size();
    }

    void addChange(RowChunk source, int index) {
      int keyLength = source.keyOffsets[index + 1] - source.keyOffsets[index];
      keyLengths.writeVarInt(keyLength);
      keys.writeRaw(source.bytes, source.keyOffsets[index], keyLength);
      changes.writeRaw(source.bytes, source.changeOffsets[index], source.getRowBytes(index));
      changeCount++;
    }

    ByteBuffer encode(int tableId) {
      WireWriter groups = new WireWriter(getByteCount() + 2 * Long.BYTES).writeVarInt(changeCount);
      groups
          .writeRaw(keyLengths.toBuffer())
          .writeBytes(keys.toBuffer())
          .writeRaw(changes.toBuffer());
      return new EncodedState(tableId, 0, 0, 0, 0, groups.toBuffer()).encode();
    }
  }

  /** Copies and indexes {@code chunk}. */
  public RowChunk(ByteBuffer chunk) {
    ByteBuffer groups = EncodedState.readFrom(new WireReader(chunk.duplicate())).state();
    int length = groups.remaining();
    bytes = new byte[length + ByteArena.PADDING];
    groups.get(groups.position(), bytes, 0, length);
    WireReader reader = new WireReader(ByteBuffer.wrap(bytes, 0, length));
    int changeCount = reader.readCount();
    changeOffsets = new int[changeCount + 1];
    keyOffsets = new int[changeCount + 1];
    for (int index = 0; index < changeCount; index++) {
      keyOffsets[index + 1] = keyOffsets[index] + reader.readVarInt();
    }
    int keyBytes = reader.readBuffer().remaining();
    int keyStart = length - reader.remaining() - keyBytes;
    Arrays.setAll(keyOffsets, index -> keyStart + keyOffsets[index]);
    changeOffsets[0] = length - reader.remaining();
    for (int index = 0; index < changeCount; index++) {
      reader.readBuffer();
      changeOffsets[index + 1] = length - reader.remaining();
    }
    slots = new int[Integer.highestOneBit(3 * Objects.checkIndex(changeCount, INDEX_MASK) + 1)];
    for (int index = 0; index < changeCount; index++) {
      int hash =
          (int)
              Bytes.computeHash(
                  bytes, keyOffsets[index], keyOffsets[index + 1] - keyOffsets[index], 0);
      int slot = hash & (slots.length - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = (hash & ~INDEX_MASK) | (index + 1);
    }
  }

  /** Returns the content of the chunks of {@code ranges}, whose groups must be in key order. */
  static ResultEncoder.Content encodeRanges(
      int viewId, Iterator<SortedRuns.Range> ranges, boolean keepsDeletions) {
    // Only the first chunk of a result may be empty.
    Iterator<SortedRuns.Range> retained =
        Iterators.flatten(
            ranges,
            range ->
                Stream.of(keepsDeletions ? range : removeDeletions(range))
                    .filter(other -> other.groups().length > 0)
                    .iterator());
    if (!retained.hasNext()) {
      return _ -> new ResultEncoder.Piece(ByteBuffer.allocate(0), 0, true, 0);
    }
    ResultEncoder.Content content = PaneEncoder.encodeRanges(viewId, retained);
    return targetBytes -> content.encodeNext(Math.min(targetBytes, MAX_TARGET_BYTES));
  }

  private static SortedRuns.Range removeDeletions(SortedRuns.Range range) {
    ValueVector row = new ValueVector(DataType.STRING, new ByteArena(0), 1);
    IntPredicate hasRow =
        group -> {
          row.arena.setSize(0);
          range.table().getAccumulator(0).load(group, row, 0);
          return ByteArena.getLength(row.values[0]) > 0;
        };
    return new SortedRuns.Range(
        range.table(), Arrays.stream(range.groups()).filter(hasRow).toArray());
  }

  public long getMemoryBytes() {
    return bytes.length + Integer.BYTES * (2L * keyOffsets.length + slots.length);
  }

  int getChangeCount() {
    return changeOffsets.length - 1;
  }

  /** Sets the first two rows of {@code texts} to a key and its row, which is empty if deleted. */
  void decodeChange(int index, ValueVector texts) {
    KeyEncoding.decode(bytes, keyOffsets[index], texts, 0);
    KeyEncoding.decode(bytes, getRowOffset(index), texts, 1);
  }

  public Key getFirstKey() {
    return getKey(0);
  }

  public Key getLastKey() {
    return getKey(getChangeCount() - 1);
  }

  Key getKey(int index) {
    return new Key(
        Arrays.copyOfRange(bytes, keyOffsets[index], keyOffsets[index + 1] + Long.BYTES));
  }

  /** Returns the key's row, no text if the key is deleted, or nothing if it has no change here. */
  public Optional<String> findChange(Key key) {
    int index = findIndex(key);
    return index < 0 ? Optional.empty() : Optional.of(decodeRow(index));
  }

  /** Returns the row of a change, or no text if that is a deletion. */
  public String decodeRow(int index) {
    ValueVector row = new ValueVector(DataType.STRING, new ByteArena(0), 1);
    KeyEncoding.decode(bytes, getRowOffset(index), row, 0);
    return row.getString(0);
  }

  /** Returns an upper bound of the UTF-8 length of {@link #decodeRow}. */
  public int getRowBytes(int index) {
    return changeOffsets[index + 1] - changeOffsets[index];
  }

  boolean isDeletion(int index) {
    return getRowBytes(index) <= MAX_DELETION_BYTES && decodeRow(index).isEmpty();
  }

  private int getRowOffset(int index) {
    WireReader change =
        new WireReader(ByteBuffer.wrap(bytes, changeOffsets[index], getRowBytes(index)));
    return KeyEncoding.skip(bytes, changeOffsets[index + 1] - change.readVarInt());
  }

  /** Returns the index of the key's change, or -1 if it has none here. */
  public int findIndex(Key key) {
    int hash = (int) key.hash;
    for (int slot = hash & (slots.length - 1);
        slots[slot] != 0;
        slot = (slot + 1) & (slots.length - 1)) {
      int index = (slots[slot] & INDEX_MASK) - 1;
      if (((slots[slot] ^ hash) & ~INDEX_MASK) == 0
          && Arrays.equals(
              key.encoded, 0, key.getLength(), bytes, keyOffsets[index], keyOffsets[index + 1])) {
        return index;
      }
    }
    return -1;
  }
}
