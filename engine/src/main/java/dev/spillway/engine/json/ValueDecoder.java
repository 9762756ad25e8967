package dev.spillway.engine.json;

import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.Booleans;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;

/**
 * Converts a JSON value of any type to a vector's type, as Flink's JSON format does, but never with
 * a silent loss. A quoted number is a number, and a STRING takes the text of any value.
 */
final class ValueDecoder {
  private ValueDecoder() {}

  /**
   * Stores the value at {@code start}, which is inside {@code depth} objects and arrays, and
   * returns the position after it. For a ROW vector, the caller has handled an object.
   *
   * @throws DataException if it does not convert; it may then be invalid JSON too
   */
  static int decode(byte[] bytes, int start, ValueVector vector, int row, int depth) {
    byte first = bytes[start];
    TypeKind kind = vector.type.kind();
    if (first == '"' && (kind == TypeKind.STRING || kind.isTime())) {
      return StringDecoder.decode(bytes, start + 1, vector, row);
    }
    if (JsonScanner.isNumberStart(first) && isNumeric(kind)) {
      return NumberDecoder.decode(bytes, start, vector, row);
    }
    int end = JsonScanner.skipValue(bytes, start, depth);
    if (first == 'n') {
      vector.setNull(row);
    } else if (kind == TypeKind.BOOLEAN && (first == 't' || first == 'f')) {
      vector.setBoolean(row, first == 't');
    } else {
      convert(bytes, start, end, vector, row);
    }
    return end;
  }

  private static void convert(byte[] bytes, int start, int end, ValueVector vector, int row) {
    byte first = bytes[start];
    TypeKind kind = vector.type.kind();
    ByteArena arena = vector.arena;
    long text = ByteArena.createSlice(start, end - start);
    if (kind == TypeKind.STRING) {
      vector.setRaw(row, removeWhitespace(arena, start, end));
    } else if (kind.isJsonText() && first == (kind == TypeKind.ARRAY ? '[' : '{')) {
      vector.setRaw(row, text);
    } else if (first == '"' && isNumeric(kind)) {
      NumberDecoder.decodeQuoted(bytes, start + 1, end - 1, vector, row);
    } else if (first == '"' && kind == TypeKind.BOOLEAN) {
      vector.setBoolean(
          row,
          Booleans.parse(arena.getString(JsonScanner.unescape(arena, start + 1, end - 1)).trim()));
    } else if (JsonScanner.isNumberStart(first) && kind == TypeKind.BOOLEAN) {
      vector.setBoolean(row, Booleans.parse(arena.getString(text)));
    } else if (JsonScanner.isNumberStart(first) && kind.isTime()) {
      vector.setRaw(row, EpochNumbers.convertNumber(arena.getString(text), vector));
    } else {
      throw new DataException("expected " + vector.type + ", found " + describeValue(first));
    }
  }

  /** Returns a valid value's text without the whitespace between its tokens. */
  private static long removeWhitespace(ByteArena arena, int start, int end) {
    byte[] bytes = arena.getArray();
    int offset = arena.getSize();
    int copiedEnd = start;
    int position = start;
    while (position < end) {
      if (bytes[position] == '"') {
        position = JsonScanner.findStringEnd(bytes, position + 1);
      } else if (JsonScanner.isWhitespace(bytes[position])) {
        arena.append(bytes, copiedEnd, position - copiedEnd);
        copiedEnd = position + 1;
      }
      position++;
    }
    if (copiedEnd == start) {
      return ByteArena.createSlice(start, end - start);
    }
    arena.append(bytes, copiedEnd, end - copiedEnd);
    return arena.getSliceFrom(offset);
  }

  private static boolean isNumeric(TypeKind kind) {
    return kind == TypeKind.BIGINT
        || kind == TypeKind.INT
        || kind == TypeKind.DECIMAL
        || kind == TypeKind.DOUBLE;
  }

  private static String describeValue(byte firstByte) {
    return switch (firstByte) {
      case '"' -> "a string";
      case '{' -> "an object";
      case '[' -> "an array";
      case 't', 'f' -> "a boolean";
      default -> "a number";
    };
  }
}
