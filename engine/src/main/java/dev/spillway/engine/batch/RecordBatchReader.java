package dev.spillway.engine.batch;

import dev.spillway.codec.BatchFormat;
import dev.spillway.codec.LineEnds;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses a Kafka record batch into an arena and locates its record values. The framing of
 * every record is checked before any is returned, so all ranges of a batch reach the same verdict.
 * Timestamps, offset deltas and headers are ignored.
 */
public final class RecordBatchReader {
  /** The slice of a value or key that is null. */
  public static final long NULL_VALUE = -1;

  private static final int MAX_VARINT_BYTES = 10;

  private final ByteArena arena;
  private final int maxBytes;
  private long[] values = new long[256];

  /** The keys of the same records. It is null unless they are located. */
  private long @Nullable [] keys;

  private int position;
  private int nullKeyCount;
  private boolean hasLines;

  public RecordBatchReader(ByteArena arena) {
    this(arena, Decompressor.MAX_BYTES);
  }

  RecordBatchReader(ByteArena arena, int maxBytes) {
    this.arena = arena;
    this.maxBytes = maxBytes;
  }

  /** Makes {@link #read} locate the records' keys too. */
  public void enableKeys() {
    keys = new long[values.length];
  }

  /**
   * Appends the batch's records to the arena and locates {@code recordCount} of them, starting at
   * index {@code firstRecord}.
   *
   * @throws DataException if the batch is corrupt, is too large, or does not hold exactly {@code
   *     declaredCount} records; the arena's size is then unchanged
   */
  public void read(ByteBuffer batch, int declaredCount, int firstRecord, int recordCount) {
    ByteBuffer input =
        batch.hasArray()
            ? batch.slice()
            : ByteBuffer.allocate(batch.remaining()).put(batch.duplicate()).flip();
    checkHeader(input);
    int start = arena.getSize();
    try {
      int attributes = input.getShort(BatchFormat.ATTRIBUTES);
      int codec = attributes & BatchFormat.CODEC_MASK;
      Decompressor.decompress(codec, input.position(BatchFormat.HEADER_BYTES), arena, maxBytes);
      hasLines = (attributes & BatchFormat.LINES_FLAG) != 0;
      int actualCount =
          !hasLines
              ? locateValues(start, firstRecord, recordCount)
              : locateLines(
                  start, firstRecord, recordCount, (attributes & BatchFormat.KEYS_FLAG) != 0);
      if (actualCount != declaredCount) {
        throw new DataException(
            "batch declares " + declaredCount + " records but holds " + actualCount);
      }
    } catch (DataException e) {
      arena.setSize(start);
      throw e;
    }
  }

  /** Returns the arena slice of record {@code firstRecord + index}, or {@link #NULL_VALUE}. */
  public long getValue(int index) {
    return values[index];
  }

  /** As {@link #getValue}, for the key. It needs {@link #enableKeys}. */
  public long getKey(int index) {
    return Objects.requireNonNull(keys)[index];
  }

  /** Returns whether the latest batch has {@link BatchFormat#LINES_FLAG}. */
  public boolean hasLines() {
    return hasLines;
  }

  /** Returns how many records of the latest Kafka batch have no key. */
  int getNullKeyCount() {
    return nullKeyCount;
  }

  /**
   * Returns the arena index after the record at {@code start}, in the latest batch that was read.
   */
  int findRecordEnd(int start) {
    if (hasLines) {
      return Math.min(
          arena.getSize(), LineEnds.findFirst(arena.getArray(), start, arena.getSize()) + 1);
    }
    position = start;
    return readLength(arena.getArray(), arena.getSize(), 0, 0) + position;
  }

  private static void checkHeader(ByteBuffer batch) {
    if (batch.limit() < BatchFormat.HEADER_BYTES
        || batch.get(BatchFormat.MAGIC) != BatchFormat.MAGIC_VALUE
        || batch.getInt(BatchFormat.LENGTH) != batch.limit() - BatchFormat.LEADER_EPOCH) {
      throw new DataException("batch is not one Kafka record batch with magic 2");
    }
    if (batch.getInt(BatchFormat.CHECKSUM) != BatchFormat.computeChecksum(batch)) {
      throw new DataException("batch fails its CRC-32C check");
    }
    if ((batch.getShort(BatchFormat.ATTRIBUTES) & BatchFormat.CONTROL_FLAG) != 0) {
      throw new DataException("batch is a transaction control batch");
    }
  }

  /** Returns the number of records. Reads past the end stay within the arena's padding. */
  private int locateValues(int start, int firstRecord, int recordCount) {
    byte[] bytes = arena.getArray();
    int end = arena.getSize();
    int index = 0;
    nullKeyCount = 0;
    for (position = start; position < end; index++) {
      int recordEnd = readLength(bytes, end, 0, index) + position;
      position++; // attributes
      readVarLong(bytes, index); // timestamp delta
      readVarLong(bytes, index); // offset delta
      int keyLength = readLength(bytes, recordEnd, -1, index);
      long key = keyLength < 0 ? NULL_VALUE : ByteArena.createSlice(position, keyLength);
      position += Math.max(keyLength, 0);
      nullKeyCount += keyLength < 0 ? 1 : 0;
      int valueLength = readLength(bytes, recordEnd - 1, -1, index); // A header count follows.
      long value = valueLength < 0 ? NULL_VALUE : ByteArena.createSlice(position, valueLength);
      storeIfInRange(index - firstRecord, recordCount, key, value);
      position = recordEnd;
    }
    return index;
  }

  /** Returns the number of lines. The last one needs no line end. */
  private int locateLines(int start, int firstRecord, int recordCount, boolean areKeys) {
    int index = 0;
    for (int lineStart = start; lineStart < arena.getSize(); index++) {
      int lineEnd = LineEnds.findFirst(arena.getArray(), lineStart, arena.getSize());
      long line = ByteArena.createSlice(lineStart, lineEnd - lineStart);
      storeIfInRange(
          index - firstRecord,
          recordCount,
          areKeys ? line : NULL_VALUE,
          areKeys ? NULL_VALUE : line);
      lineStart = lineEnd + 1;
    }
    return index;
  }

  private void storeIfInRange(int rangeIndex, int recordCount, long key, long value) {
    if (rangeIndex >= 0 && rangeIndex < recordCount) {
      if (rangeIndex == values.length) {
        values = Arrays.copyOf(values, 2 * rangeIndex);
        keys = keys == null ? null : Arrays.copyOf(keys, values.length);
      }
      values[rangeIndex] = value;
      if (keys != null) {
        keys[rangeIndex] = key;
      }
    }
  }

  /** Reads a length of at least {@code minimum} whose bytes end at or before {@code end}. */
  private int readLength(byte[] bytes, int end, int minimum, int recordIndex) {
    long encoded = readVarLong(bytes, recordIndex);
    long length = (encoded >>> 1) ^ -(encoded & 1);
    if (length < minimum || Math.max(length, 0) > end - position) {
      throw createFramingException(recordIndex);
    }
    return (int) length;
  }

  private long readVarLong(byte[] bytes, int recordIndex) {
    byte next = bytes[position++];
    if (next >= 0) {
      return next;
    }
    long value = next & 0x7F;
    next = bytes[position++];
    value |= (long) (next & 0x7F) << 7;
    // Most values have one or two bytes, and entering the loop costs more than reading them.
    for (int shift = 14; next < 0; shift += 7) {
      if (shift == 7 * MAX_VARINT_BYTES) {
        throw createFramingException(recordIndex);
      }
      next = bytes[position++];
      value |= (long) (next & 0x7F) << shift;
    }
    return value;
  }

  private static DataException createFramingException(int recordIndex) {
    return new DataException("batch has invalid lengths in record " + recordIndex);
  }
}
