package dev.spillway.testkit.workload;

import java.math.BigDecimal;
import java.net.Inet4Address;
import java.nio.ByteBuffer;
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
  public static final int PERCENTILE_SCALE = 2;

  /** Five times the promised standard error, so that a correct estimate never fails a run. */
  private static final double MAX_COUNT_ERROR = 0.05;

  /**
   * Two values that select the same register count once. Among 10 to 40 values that happens twice
   * or more in some group of about every tenth run, and four times in practically none.
   */
  private static final int MAX_FURTHER_COLLISION_COUNT = 2;

  private static final double MAX_PERCENTILE_ERROR = 0.01;
  private static final HexFormat HEX = HexFormat.of();

  /** How a value maps to a long. */
  public enum Type {
    INTEGER,
    /** A DECIMAL of scale 2, in cents. */
    DECIMAL,
    /** A DECIMAL of scale 5, in thousandths of a cent. */
    COMMISSION,
    /** The title of a product, as {@link ProductChanges#getTitle} returns it. */
    TITLE,
    /** A string of 16 lower-case hexadecimal digits. */
    HEXADECIMAL,
    /** A string, as its index in the dictionary. */
    DICTIONARY,
    /** An IPv4 address in dotted form, as its 32 bits. */
    IP_ADDRESS,
    /** An estimate of a count. */
    APPROXIMATE_COUNT,
    /** An estimate of a percentile, in units of {@link #PERCENTILE_SCALE} decimal digits. */
    APPROXIMATE_PERCENTILE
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

  public boolean isString() {
    return type == Type.HEXADECIMAL
        || type == Type.DICTIONARY
        || type == Type.IP_ADDRESS
        || type == Type.TITLE;
  }

  /** Events have no NULL string, but a LEFT JOIN without a row does. */
  public boolean canBeNull() {
    return !isString() || type == Type.TITLE || dictionary.equals(ProductChanges.CATEGORIES);
  }

  /** Returns the scale of a DECIMAL column. */
  public int getScale() {
    return type == Type.COMMISSION ? 5 : 2;
  }

  /** Returns the long that stands for a value of a string column. */
  public long encodeString(String text) {
    long value =
        switch (type) {
          case HEXADECIMAL -> HexFormat.fromHexDigitsToLong(text);
          case TITLE -> ProductChanges.parseTitle(text);
          case IP_ADDRESS ->
              Integer.toUnsignedLong(
                  ByteBuffer.wrap(Inet4Address.ofLiteral(text).getAddress()).getInt());
          default -> Math.max(0, Collections.binarySearch(dictionary, text));
        };
    if (!formatValue(value).equals(text)) {
      throw new IllegalArgumentException("no event has the " + name + " '" + text + "'");
    }
    return value;
  }

  /** Returns whether {@code actual} is the exact value {@code expected}, or a valid estimate. */
  public boolean isCorrectValue(long expected, long actual) {
    // The further unit allows for rounding.
    double tolerance =
        switch (type) {
          case APPROXIMATE_COUNT ->
              MAX_COUNT_ERROR * expected
                  + 1
                  + (actual < expected ? Math.min(expected / 4, MAX_FURTHER_COLLISION_COUNT) : 0);
          case APPROXIMATE_PERCENTILE -> MAX_PERCENTILE_ERROR * expected + 1;
          default -> 0;
        };
    return expected == actual
        || (tolerance > 0 && Math.abs((double) actual - expected) <= tolerance);
  }

  public String formatValue(long value) {
    return switch (type) {
      case INTEGER, APPROXIMATE_COUNT -> Long.toString(value);
      case APPROXIMATE_PERCENTILE -> BigDecimal.valueOf(value, PERCENTILE_SCALE).toString();
      case IP_ADDRESS -> Viewers.formatIp((int) value);
      case DECIMAL, COMMISSION -> BigDecimal.valueOf(value, getScale()).toString();
      case TITLE -> ProductChanges.formatTitle(value);
      case HEXADECIMAL -> HEX.toHexDigits(value);
      case DICTIONARY -> dictionary.get((int) value);
    };
  }
}
