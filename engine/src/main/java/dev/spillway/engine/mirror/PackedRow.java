package dev.spillway.engine.mirror;

import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.ValueVector;
import java.nio.charset.StandardCharsets;

/**
 * The form of a row in a mirror: its fields in order, each as a variable-length tag and its bytes.
 * The tag has the number of those bytes above the field's kind. A text is read without a copy.
 */
public final class PackedRow {
  private static final int KIND_BITS = 2;

  /** NULL, or a failure if it has bytes, which are the reason. */
  private static final int ABSENT = 0;

  /** The zigzag form of a vector's stored value, in little-endian order without leading zeros. */
  private static final int NUMBER = 1;

  private static final int TEXT = 2;
  private static final int WIDE_DECIMAL = 3;

  private PackedRow() {}

  /** Appends the first row of {@code field} to {@code output}, which is not the vector's arena. */
  public static void appendField(ByteArena output, ValueVector field) {
    long value = field.values[0];
    if (field.isAbsent(0)) {
      String reason = field.states[0] == ValueVector.FAILED ? field.getFailure(0) : "";
      byte[] bytes = reason.getBytes(StandardCharsets.UTF_8);
      appendTag(output, ABSENT, bytes.length);
      output.append(bytes);
    } else if (field.isSlice(0)) {
      appendTag(output, field.isText() ? TEXT : WIDE_DECIMAL, ByteArena.getLength(value));
      output.append(field.arena, value);
    } else {
      long zigzag = (value << 1) ^ (value >> 63);
      int length = (Long.SIZE + 7 - Long.numberOfLeadingZeros(zigzag)) >>> 3;
      appendTag(output, NUMBER, length);
      Bytes.setWord(output.reserve(Long.BYTES), output.getSize(), zigzag);
      output.setSize(output.getSize() + length);
    }
  }

  private static void appendTag(ByteArena output, int kind, int length) {
    int tag = (length << KIND_BITS) | kind;
    for (; tag >= 0x80; tag >>>= 7) {
      output.appendByte(tag | 0x80);
    }
    output.appendByte(tag);
  }

  /** Reads a field of {@code packedRow}, which is a slice of the arena of {@code result}. */
  public static void readField(long packedRow, int fieldIndex, ValueVector result, int row) {
    byte[] bytes = result.arena.getArray();
    int position = ByteArena.getOffset(packedRow);
    int tag = 0;
    for (int index = 0; index <= fieldIndex; index++) {
      position += tag >>> KIND_BITS;
      int next = bytes[position++];
      tag = next & 0x7F;
      for (int shift = 7; next < 0; shift += 7) {
        next = bytes[position++];
        tag |= (next & 0x7F) << shift;
      }
    }
    int length = tag >>> KIND_BITS;
    switch (tag & ((1 << KIND_BITS) - 1)) {
      case ABSENT -> {
        if (length == 0) {
          result.setNull(row);
        } else {
          result.setFailure(row, result.arena.getString(ByteArena.createSlice(position, length)));
        }
      }
      case NUMBER -> {
        long zigzag = Bytes.getWord(bytes, position) & Bytes.getMask(length);
        result.setRaw(row, (zigzag >>> 1) ^ -(zigzag & 1));
      }
      case TEXT -> result.setRaw(row, ByteArena.createSlice(position, length));
      default -> {
        result.values[row] = ByteArena.createSlice(position, length);
        result.states[row] = ValueVector.WIDE;
      }
    }
  }
}
