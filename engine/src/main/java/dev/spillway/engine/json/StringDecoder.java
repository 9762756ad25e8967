package dev.spillway.engine.json;

import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Timestamps;
import dev.spillway.engine.vector.ValueVector;

/** Converts JSON strings to STRING and TIMESTAMP values. */
final class StringDecoder {
  private StringDecoder() {}

  /** Stores the string whose content is at {@code start}, and returns the position after it. */
  static int decode(byte[] bytes, int start, ValueVector vector, int row) {
    int end = JsonScanner.skipPlainText(bytes, start);
    long value = ByteArena.createSlice(start, end - start);
    if (bytes[end] != '"') {
      end = JsonScanner.findStringEnd(bytes, end);
      value = JsonScanner.unescape(vector.arena, start, end);
    }
    if (vector.type.kind() == TypeKind.TIMESTAMP) {
      int offset = ByteArena.getOffset(value);
      value = Timestamps.parse(bytes, offset, offset + ByteArena.getLength(value));
    }
    vector.setRaw(row, value);
    return end + 1;
  }
}
