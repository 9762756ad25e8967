package dev.spillway.engine;

import dev.spillway.codec.WireReader;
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
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The last changes of consecutive keys of a keyed table: a pane chunk of its {@link RowView} whose
 * groups are in key order. It is searched in place. Immutable.
 */
public final class RowChunk {
  /** A read of one row loads whole chunks, so they are smaller than those of other results. */
  private static final int MAX_TARGET_BYTES = 512 << 10;

  private final byte[] bytes;

  /** The start of each key, and then the end of the last one. */
  private final int[] keyOffsets;

  /** The start of each change: a tuple of an offset and a row. */
  private final int[] changeOffsets;

  /** A key in the form in which chunks compare it. */
  public static final class Key {
    private final byte[] encoded;

    private Key(byte[] encoded) {
      this.encoded = encoded;
    }

    /** {@code text} is a key in the form of {@link dev.spillway.engine.json.RowText}. */
    public static Key encode(String text) {
      ValueVector vector = new ValueVector(DataType.STRING, new ByteArena(text.length()), 1);
      vector.setString(0, text);
      ByteArena output = new ByteArena(text.length());
      KeyEncoding.append(output, vector, 0);
      return new Key(Arrays.copyOf(output.getArray(), output.getSize() + Long.BYTES));
    }

    public int getKeyGroup(KeyGroups keyGroups) {
      long hash = Bytes.computeHash(encoded, 0, getLength(), 0);
      return keyGroups.getKeyGroup(keyGroups.getVirtualGroup(hash));
    }

    public int getLength() {
      return encoded.length - Long.BYTES;
    }

    public boolean isBefore(Key other) {
      return Arrays.compareUnsigned(encoded, 0, getLength(), other.encoded, 0, other.getLength())
          < 0;
    }
  }

  /** Copies and indexes {@code chunk}. */
  public RowChunk(ByteBuffer chunk) {
    ByteBuffer groups = EncodedState.readFrom(new WireReader(chunk.duplicate())).state();
    int length = groups.remaining();
    bytes = new byte[length + ByteArena.PADDING];
    groups.get(groups.position(), bytes, 0, length);
    WireReader reader = new WireReader(ByteBuffer.wrap(bytes, 0, length));
    changeOffsets = new int[reader.readCount()];
    keyOffsets = new int[changeOffsets.length + 1];
    for (int index = 0; index < changeOffsets.length; index++) {
      keyOffsets[index + 1] = keyOffsets[index] + reader.readVarInt();
    }
    int keyBytes = reader.readBuffer().remaining();
    int keyStart = length - reader.remaining() - keyBytes;
    Arrays.setAll(keyOffsets, index -> keyStart + keyOffsets[index]);
    for (int index = 0; index < changeOffsets.length; index++) {
      int changeBytes = reader.readBuffer().remaining();
      changeOffsets[index] = length - reader.remaining() - changeBytes;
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
    return bytes.length + 2L * Integer.BYTES * keyOffsets.length;
  }

  public Key getFirstKey() {
    return getKey(0);
  }

  public Key getLastKey() {
    return getKey(changeOffsets.length - 1);
  }

  private Key getKey(int index) {
    return new Key(
        Arrays.copyOfRange(bytes, keyOffsets[index], keyOffsets[index + 1] + Long.BYTES));
  }

  /** Returns the key's row, no text if the key is deleted, or nothing if it has no change here. */
  public Optional<String> findChange(Key key) {
    int low = 0;
    int high = changeOffsets.length - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order =
          Arrays.compareUnsigned(
              key.encoded, 0, key.getLength(), bytes, keyOffsets[middle], keyOffsets[middle + 1]);
      if (order == 0) {
        ValueVector row = new ValueVector(DataType.STRING, new ByteArena(0), 1);
        KeyEncoding.decode(bytes, KeyEncoding.skip(bytes, changeOffsets[middle]), row, 0);
        return Optional.of(row.getString(0));
      } else if (order < 0) {
        high = middle - 1;
      } else {
        low = middle + 1;
      }
    }
    return Optional.empty();
  }
}
