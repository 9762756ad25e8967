package dev.spillway.testkit.workload;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * A column of a view. Each value that the generated events can give it maps to a distinct long.
 *
 * @param dictionary the sorted values of a {@link Type#DICTIONARY} column; otherwise empty
 */
public record Column(String name, Type type, List<String> dictionary) {
  private static final HexFormat HEX = HexFormat.of();

  /** How a value maps to a long. */
  public enum Type {
    INTEGER,
    /** A DECIMAL of scale 2, in cents. */
    DECIMAL,
    /** A string of 16 lower-case hexadecimal digits. */
    HEXADECIMAL,
    /** A string, as its index in the dictionary. */
    DICTIONARY
  }

  static Column of(String name, Type type) {
    return new Column(name, type, List.of());
  }

  static Column ofInteger(String name) {
    return of(name, Type.INTEGER);
  }

  static Column ofDecimal(String name) {
    return of(name, Type.DECIMAL);
  }

  static Column ofDictionary(String name, Stream<String> values) {
    return new Column(name, Type.DICTIONARY, values.distinct().sorted().toList());
  }

  /** Returns the long that stands for a value of a string column. */
  public long encodeString(String text) {
    long value =
        type == Type.HEXADECIMAL
            ? HexFormat.fromHexDigitsToLong(text)
            : Math.max(0, Collections.binarySearch(dictionary, text));
    if (!formatValue(value).equals(text)) {
      throw new IllegalArgumentException("no event has the " + name + " '" + text + "'");
    }
    return value;
  }

  public String formatValue(long value) {
    return switch (type) {
      case INTEGER -> Long.toString(value);
      case DECIMAL -> BigDecimal.valueOf(value, 2).toString();
      case HEXADECIMAL -> HEX.toHexDigits(value);
      case DICTIONARY -> dictionary.get((int) value);
    };
  }
}
