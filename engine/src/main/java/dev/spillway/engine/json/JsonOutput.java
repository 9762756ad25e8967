package dev.spillway.engine.json;

import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.Decimals;
import dev.spillway.engine.vector.Timestamps;
import dev.spillway.engine.vector.ValueVector;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;

/** Appends JSON values to an arena. */
public final class JsonOutput {
  public static final long MAX_SHORT_INTEGER = 99_999_999;

  private static final int MAX_NUMBER_LENGTH = 48;
  private static final byte[] NULL = "null".getBytes(StandardCharsets.UTF_8);
  private static final long NULL_WORD = Bytes.getWord(Arrays.copyOf(NULL, Long.BYTES), 0);
  private static final byte[] TRUE = "true".getBytes(StandardCharsets.UTF_8);
  private static final byte[] FALSE = "false".getBytes(StandardCharsets.UTF_8);

  private JsonOutput() {}

  /** Appends text that is already JSON syntax. */
  public static void appendSyntax(ByteArena output, String text) {
    output.append(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Appends a row's value; {@code null} for NULL or a failure. */
  public static void appendValue(ByteArena output, ValueVector vector, int row) {
    long value = vector.values[row];
    if (vector.isAbsent(row)) {
      output.append(NULL);
    } else if (vector.states[row] == ValueVector.WIDE || value == Long.MIN_VALUE) {
      appendRareValue(output, vector, row);
    } else {
      switch (vector.type.kind()) {
        case BOOLEAN, ROW -> output.append(value != 0 ? TRUE : FALSE);
        case INT, BIGINT, DECIMAL -> appendNumber(output, value, vector.type.scale());
        case ARRAY, MAP, ELEMENT_ROW -> output.append(vector.arena, value);
        case DOUBLE, TIMESTAMP, DATE -> appendRareValue(output, vector, row);
        case STRING ->
            appendString(
                output,
                vector.arena.getArray(),
                ByteArena.getOffset(value),
                ByteArena.getLength(value));
      }
    }
  }

  /** Writes {@code null} as one word at {@code position}, and returns the position after it. */
  public static int writeNull(byte[] bytes, int position) {
    Bytes.setWord(bytes, position, NULL_WORD);
    return position + NULL.length;
  }

  private static void appendRareValue(ByteArena output, ValueVector vector, int row) {
    switch (vector.type.kind()) {
      case DOUBLE -> appendSyntax(output, Double.toString(vector.getDouble(row)));
      case TIMESTAMP -> appendTimestamp(output, vector.values[row]);
      case DATE -> appendString(output, Timestamps.toLocalDate(vector.values[row]).toString());
      default -> appendSyntax(output, vector.getDecimal(row).toPlainString());
    }
  }

  /** Appends ISO-8601 in UTC, with milliseconds unless they are zero. */
  public static void appendTimestamp(ByteArena output, long epochMillis) {
    appendString(output, Instant.ofEpochMilli(epochMillis).toString());
  }

  /** Appends a number with {@code scale} fraction digits; {@code unscaled} is not the minimum. */
  public static void appendNumber(ByteArena output, long unscaled, int scale) {
    byte[] bytes = output.reserve(MAX_NUMBER_LENGTH);
    int start = output.getSize();
    if (unscaled < 0) {
      bytes[start++] = '-';
    }
    long rest = Math.abs(unscaled);
    int end = start + Math.max(countDigits(rest), scale + 1) + (scale > 0 ? 1 : 0);
    int point = scale > 0 ? end - scale - 1 : -1;
    for (int position = end - 1; position >= start; position--) {
      if (position == point) {
        bytes[position] = '.';
      } else {
        bytes[position] = (byte) ('0' + rest % 10);
        rest /= 10;
      }
    }
    output.setSize(end);
  }

  /**
   * Writes a number from 0 to {@link #MAX_SHORT_INTEGER} as one word at {@code position}, and
   * returns the position after its last digit. Each step divides all lanes of the word at once.
   */
  public static int writeShortInteger(byte[] bytes, int position, long value) {
    if (value < 10) {
      bytes[position] = (byte) ('0' + value);
      return position + 1;
    }
    long halves = (value / 10_000) | ((value % 10_000) << 32);
    long hundreds = ((halves * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
    long pairs = hundreds | ((halves - 100 * hundreds) << 16);
    long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
    long digits = tens | ((pairs - 10 * tens) << 8);
    int leadingZeroCount = Long.numberOfTrailingZeros(digits | (1L << 56)) / Byte.SIZE;
    long characters = digits | ('0' * Bytes.LOW_BITS);
    Bytes.setWord(bytes, position, characters >>> (Byte.SIZE * leadingZeroCount));
    return position + Long.BYTES - leadingZeroCount;
  }

  private static int countDigits(long magnitude) {
    // 1233 / 4096 approximates log10(2) from below.
    int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(magnitude)) * 1233) >> 12;
    return magnitude >= Decimals.getPowerOfTen(estimate) ? estimate + 1 : estimate;
  }

  public static void appendString(ByteArena output, String value) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    appendString(output, bytes, 0, bytes.length);
  }

  /** Appends valid UTF-8 as a string. */
  public static void appendString(ByteArena output, byte[] text, int offset, int length) {
    output.appendByte('"');
    int end = offset + length;
    int pendingStart = offset;
    int position = offset;
    while (position < end) {
      if (position + Long.BYTES <= end
          && JsonScanner.findSpecialBytes(Bytes.getWord(text, position)) == 0) {
        position += Long.BYTES;
        continue;
      }
      byte character = text[position++];
      if (character == '"' || character == '\\' || (character >= 0 && character < ' ')) {
        output.append(text, pendingStart, position - 1 - pendingStart);
        appendEscape(output, character);
        pendingStart = position;
      }
    }
    output.append(text, pendingStart, end - pendingStart);
    output.appendByte('"');
  }

  /** Returns the bytes that {@link #appendString} writes for a slice of {@code arena}. */
  public static long countStringBytes(ByteArena arena, long slice) {
    long byteCount = 2;
    for (int index = 0; index < ByteArena.getLength(slice); index++) {
      byteCount += countEscapedBytes(arena.getArray()[ByteArena.getOffset(slice) + index]);
    }
    return byteCount;
  }

  /** Returns the length of one UTF-8 byte inside a string. */
  public static int countEscapedBytes(byte character) {
    if (character >= 0 && character < ' ') {
      return 6;
    }
    return character == '"' || character == '\\' ? 2 : 1;
  }

  private static void appendEscape(ByteArena output, byte character) {
    output.appendByte('\\');
    if (character < ' ') {
      output.appendByte('u');
      for (int shift = 12; shift >= 0; shift -= 4) {
        output.appendByte(Character.forDigit(character >> shift & 0xF, 16));
      }
    } else {
      output.appendByte(character);
    }
  }

  /**
   * Turns the line ends in a range of valid JSON into spaces. A nested value that feature level 1
   * has stored or published can have them, but subscribers read each row as one line.
   */
  public static void replaceLineEnds(byte[] json, int start, int end) {
    int position = start;
    while (position < end) {
      if (position + Long.BYTES <= end && !hasControlByte(Bytes.getWord(json, position))) {
        position += Long.BYTES;
        continue;
      }
      if (json[position] == '\n' || json[position] == '\r') {
        json[position] = ' ';
      }
      position++;
    }
  }

  private static boolean hasControlByte(long word) {
    return ((word - ' ' * Bytes.LOW_BITS) & ~word & Bytes.HIGH_BITS) != 0;
  }

  /** Returns whether a range of a padded array is valid UTF-8. */
  public static boolean isUtf8(byte[] bytes, int offset, int length) {
    int position = offset;
    while (position < offset + length) {
      int sequenceLength = bytes[position] >= 0 ? 1 : JsonScanner.getUtf8Length(bytes, position);
      if (sequenceLength == 0) {
        return false;
      }
      position += sequenceLength;
    }
    return position == offset + length;
  }
}
