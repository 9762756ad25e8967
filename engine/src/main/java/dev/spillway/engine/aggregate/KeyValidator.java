package dev.spillway.engine.aggregate;

import dev.spillway.codec.FormatException;
import dev.spillway.engine.json.JsonOutput;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.util.List;

/** Checks untrusted values in {@link KeyEncoding}, whose decoder assumes valid input. */
final class KeyValidator {
  private final ByteArena encoded = new ByteArena(64);
  private final ByteArena decoded = new ByteArena(64);
  private final ValueVector[] values;

  KeyValidator(List<DataType> types) {
    values =
        types.stream().map(type -> new ValueVector(type, decoded, 1)).toArray(ValueVector[]::new);
  }

  /** Throws {@link FormatException} for an infinity or NaN, which no expression expects. */
  static void validateSortable(DataType type, long sortable) {
    if (type.kind() == TypeKind.DOUBLE
        && !Double.isFinite(Double.longBitsToDouble(KeyEncoding.fromSortable(type, sortable)))) {
      throw new FormatException("a DOUBLE value is not finite");
    }
  }

  /** Throws {@link FormatException} unless {@code key} is exactly one value of each type. */
  void validate(ByteBuffer key) {
    int length = key.remaining();
    encoded.setSize(0);
    decoded.setSize(0);
    encoded.append(key);
    // The sentinel ends a string that lacks its terminator.
    encoded.appendByte(0);
    byte[] bytes = encoded.getArray();
    int position = 0;
    for (ValueVector value : values) {
      if (!KeyEncoding.isValidTag(value.type, bytes[position])
          || KeyEncoding.skip(bytes, position) > length) {
        throw new FormatException("a key has no " + value.type + " at position " + position);
      }
      position = validateValue(bytes, position, value);
    }
    if (position != length) {
      throw new FormatException((length - position) + " bytes follow the last value of a key");
    }
  }

  /** Returns the position after the value. */
  private static int validateValue(byte[] bytes, int start, ValueVector value) {
    if (value.type.kind() == TypeKind.STRING) {
      return validateString(bytes, start);
    }
    int end;
    try {
      end = KeyEncoding.decode(bytes, start, value, 0);
    } catch (DataException e) {
      throw new FormatException("a key is invalid: " + e.getReason());
    }
    if (!value.isAbsent(0)) {
      long raw = value.values[0];
      validateSortable(value.type, KeyEncoding.toSortable(value.type, raw));
    }
    return end;
  }

  /** Decodes in place, because a second copy of a long key could exhaust the heap. */
  private static int validateString(byte[] bytes, int start) {
    int end = KeyEncoding.skip(bytes, start);
    for (int position = start + 1; position < end - 1; position++) {
      bytes[position]--;
    }
    if (!JsonOutput.isUtf8(bytes, start + 1, Math.max(0, end - start - 2))) {
      throw new FormatException("a key is not valid UTF-8");
    }
    return end;
  }
}
