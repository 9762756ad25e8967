package dev.spillway.engine.json;

import static dev.spillway.engine.json.ShapeDecoder.MISMATCH;

import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.ValueVector;

/**
 * The methods that generated code calls, by the names in a {@link RecordShape}. Each returns the
 * position after the value at {@code start}, or {@link ShapeDecoder#MISMATCH}.
 */
final class ShapeOperations {
  private static final int NULL_LENGTH = 4;

  /** Above the depth of any column. The parser decodes a value that is too deep for this. */
  private static final int MAX_COLUMN_DEPTH = JsonScanner.MAX_DEPTH / 2;

  private ShapeOperations() {}

  static int skipLikelyString(byte[] bytes, int start) {
    return bytes[start] == '"' && !WrapperCheck.mayEncodeJson(bytes, start + 1)
        ? JsonScanner.findStringEnd(bytes, start + 1) + 1
        : skipScalar(bytes, start);
  }

  /** No branch depends on the digit count of a positive integer, except at 8 and 16 digits. */
  static int skipLikelyInteger(byte[] bytes, int start) {
    long word = Bytes.getWord(bytes, start);
    if ((byte) word > '0' && (byte) word <= '9') {
      int end = start + JsonScanner.countDigits(word);
      if (JsonScanner.isMemberEnd(bytes[end])) {
        return end;
      }
      end += JsonScanner.countDigits(Bytes.getWord(bytes, end));
      if (JsonScanner.isMemberEnd(bytes[end])) {
        return end;
      }
    }
    return JsonScanner.isNull(word) ? start + NULL_LENGTH : skipScalar(bytes, start);
  }

  static int decodeString(byte[] bytes, int start, ValueVector vector, int row) {
    return bytes[start] == '"'
        ? StringDecoder.decode(bytes, start + 1, vector, row)
        : decodeOther(bytes, start, vector, row);
  }

  static int decodeInteger(byte[] bytes, int start, ValueVector vector, int row) {
    int end = NumberDecoder.tryDecodeShortInteger(bytes, start, vector, row);
    return end != start ? end : decodeNumber(bytes, start, vector, row);
  }

  static int decodeNumber(byte[] bytes, int start, ValueVector vector, int row) {
    return JsonScanner.isNumberStart(bytes[start])
        ? NumberDecoder.decode(bytes, start, vector, row)
        : decodeOther(bytes, start, vector, row);
  }

  static int decodeBoolean(byte[] bytes, int start, ValueVector vector, int row) {
    if (bytes[start] != 't' && bytes[start] != 'f') {
      return decodeOther(bytes, start, vector, row);
    }
    vector.setBoolean(row, bytes[start] == 't');
    return JsonScanner.skipKeyword(bytes, start);
  }

  static int decodeAny(byte[] bytes, int start, ValueVector vector, int row) {
    return ValueDecoder.decode(bytes, start, vector, row, MAX_COLUMN_DEPTH);
  }

  static int setNull(byte[] bytes, int start, ValueVector vector, int row) {
    vector.setNull(row);
    return start;
  }

  static int setTrue(byte[] bytes, int start, ValueVector vector, int row) {
    vector.setBoolean(row, true);
    return start;
  }

  static int getPosition(byte[] bytes, int start) {
    return start;
  }

  private static int skipScalar(byte[] bytes, int start) {
    byte first = bytes[start];
    boolean mayHoldEvent =
        JsonScanner.isContainerStart(first)
            || (first == '"' && WrapperCheck.mayEncodeJson(bytes, start + 1));
    return mayHoldEvent ? MISMATCH : JsonScanner.skipScalar(bytes, start);
  }

  /** Decodes a value that is NULL or needs a conversion. */
  private static int decodeOther(byte[] bytes, int start, ValueVector vector, int row) {
    vector.setNull(row);
    return JsonScanner.isNull(Bytes.getWord(bytes, start))
        ? start + NULL_LENGTH
        : decodeAny(bytes, start, vector, row);
  }
}
