package dev.spillway.engine.json;

import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.Timestamps;
import dev.spillway.engine.vector.ValueVector;

/** Converts JSON strings to STRING, TIMESTAMP and DATE values. */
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
    if (vector.type.kind() != TypeKind.STRING) {
      value = parseTime(vector, value);
    }
    vector.setRaw(row, value);
    return end + 1;
  }

  private static long parseTime(ValueVector vector, long text) {
    byte[] bytes = vector.arena.getArray();
    int start = ByteArena.getOffset(text);
    int end = start + ByteArena.getLength(text);
    if (EpochNumbers.isQuotedNumber(bytes, start, end, vector.epochUnit)) {
      return EpochNumbers.convertQuotedNumber(vector.arena.getString(text), vector);
    }
    long millis = Timestamps.parse(bytes, start, end, vector.type.kind());
    if (vector.refusesSignedYears()
        && !Character.isDigit(vector.arena.getString(text).strip().charAt(0))) {
      throw new DataException("a year with a sign needs feature level 2; run 'spillway upgrade'");
    }
    return millis;
  }
}
