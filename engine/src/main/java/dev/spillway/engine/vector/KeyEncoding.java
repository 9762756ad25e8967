package dev.spillway.engine.vector;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import java.math.BigInteger;

/**
 * Encodes values so that equal values have equal bytes, unsigned byte order is SQL order with NULL
 * lowest, and no encoding is a prefix of another. Concatenated encodings are composite keys.
 *
 * <p>NULL is the byte 0. A string is the byte 1, each UTF-8 byte plus 1, and the byte 0. A number
 * is a tag with its sign and length, then that many big-endian two's complement bytes.
 */
public final class KeyEncoding {
  private static final int STRING_TAG = 1;
  private static final int ZERO_TAG = 0x80;

  private KeyEncoding() {}

  /** Returns whether {@link #toSortable} represents every value of {@code type}. */
  public static boolean isFixedWidth(DataType type) {
    return type.kind() != TypeKind.STRING && !ValueVector.canBeWide(type);
  }

  /** Maps a stored value to a long with the same order and equality; -0.0 becomes 0.0. */
  public static long toSortable(DataType type, long value) {
    return type.kind() == TypeKind.DOUBLE && value < 0 ? Long.MIN_VALUE - value : value;
  }

  public static long fromSortable(DataType type, long sortable) {
    return toSortable(type, sortable);
  }

  /** Appends a value or NULL to {@code output}, which is not the vector's arena. */
  public static void append(ByteArena output, ValueVector vector, int row) {
    if (vector.isAbsent(row)) {
      output.appendByte(0);
    } else if (vector.type.kind() == TypeKind.STRING) {
      appendString(output, vector.arena.getArray(), vector.values[row]);
    } else if (vector.states[row] == ValueVector.WIDE) {
      BigInteger value = vector.getUnscaled(row);
      byte[] bytes = value.toByteArray();
      int length = (value.bitLength() + 7) / 8;
      output.appendByte((ZERO_TAG + length) ^ (value.signum() >> 1));
      output.append(bytes, bytes.length - length, length);
    } else {
      long value = toSortable(vector.type, vector.values[row]);
      long sign = value >> 63;
      int length = (Long.SIZE + 7 - Long.numberOfLeadingZeros(value ^ sign)) >>> 3;
      byte[] bytes = output.reserve(1 + Long.BYTES);
      int position = output.getSize();
      bytes[position] = (byte) ((ZERO_TAG + length) ^ sign);
      Bytes.setWord(bytes, position + 1, Long.reverseBytes(value << (Long.SIZE - 8 * length)));
      output.setSize(position + 1 + length);
    }
  }

  /** Appends a value whose byte order is that of an ORDER BY item. */
  public static void appendSortKey(
      ByteArena output, ValueVector vector, int row, boolean descending, boolean nullsFirst) {
    if (vector.isAbsent(row)) {
      output.appendByte(nullsFirst ? 0 : 0xFF);
      return;
    }
    int start = output.getSize();
    append(output, vector, row);
    if (descending) {
      byte[] bytes = output.getArray();
      for (int position = start; position < output.getSize(); position += Long.BYTES) {
        Bytes.setWord(bytes, position, ~Bytes.getWord(bytes, position));
      }
    }
  }

  private static void appendString(ByteArena output, byte[] source, long slice) {
    int offset = ByteArena.getOffset(slice);
    int length = ByteArena.getLength(slice);
    byte[] bytes = output.reserve(length + 2);
    int position = output.getSize();
    bytes[position++] = STRING_TAG;
    // UTF-8 has no byte 0xFF, so nothing carries between the string's bytes.
    for (int index = 0; index < length; index += Long.BYTES) {
      Bytes.setWord(
          bytes, position + index, Bytes.getWord(source, offset + index) + Bytes.LOW_BITS);
    }
    bytes[position + length] = 0;
    output.setSize(position + length + 1);
  }

  /** Returns whether a value of {@code type} can start with {@code tag}. */
  public static boolean isValidTag(DataType type, byte tag) {
    if (tag == 0 || tag == STRING_TAG) {
      return tag == 0 || type.kind() == TypeKind.STRING;
    }
    return ValueVector.canBeWide(type)
        || (isFixedWidth(type) && getNumberLength(tag) <= Long.BYTES);
  }

  /** Returns the position after the value at {@code start} of a padded array. */
  public static int skip(byte[] bytes, int start) {
    int tag = bytes[start];
    if (tag == 0) {
      return start + 1;
    }
    if (tag != STRING_TAG) {
      return start + 1 + getNumberLength(tag);
    }
    for (int position = start + 1; ; position += Long.BYTES) {
      long word = Bytes.getWord(bytes, position);
      long zeros = (word - Bytes.LOW_BITS) & ~word & Bytes.HIGH_BITS;
      if (zeros != 0) {
        return position + (Long.numberOfTrailingZeros(zeros) >>> 3) + 1;
      }
    }
  }

  /** Decodes the value at {@code start} of a padded array and returns the position after it. */
  public static int decode(byte[] bytes, int start, ValueVector vector, int row) {
    int tag = bytes[start];
    int end = skip(bytes, start);
    if (tag == 0) {
      vector.setNull(row);
    } else if (tag == STRING_TAG) {
      vector.setRaw(row, decodeString(bytes, start + 1, end - start - 2, vector.arena));
    } else {
      decodeNumber(bytes, start + 1, end - start - 1, tag > 0, vector, row);
    }
    return end;
  }

  private static long decodeString(byte[] bytes, int start, int length, ByteArena arena) {
    byte[] target = arena.reserve(length);
    int offset = arena.getSize();
    for (int index = 0; index < length; index += Long.BYTES) {
      Bytes.setWord(target, offset + index, Bytes.getWord(bytes, start + index) - Bytes.LOW_BITS);
    }
    arena.setSize(offset + length);
    return ByteArena.createSlice(offset, length);
  }

  private static void decodeNumber(
      byte[] bytes, int start, int length, boolean isNegative, ValueVector vector, int row) {
    if (length >= Long.BYTES && ValueVector.canBeWide(vector.type)) {
      byte[] signed = new byte[1 + length];
      signed[0] = (byte) (isNegative ? -1 : 0);
      System.arraycopy(bytes, start, signed, 1, length);
      vector.setUnscaled(row, new BigInteger(signed));
      return;
    }
    long mask = Bytes.getMask(length);
    long low = (Long.reverseBytes(Bytes.getWord(bytes, start)) >>> (Long.SIZE - 8 * length)) & mask;
    vector.setRaw(row, fromSortable(vector.type, isNegative ? low | ~mask : low));
  }

  /** Tags of non-negative numbers are negative as signed bytes. */
  private static int getNumberLength(int signedTag) {
    return (signedTag < 0 ? signedTag : ~signedTag) & 0x7F;
  }
}
