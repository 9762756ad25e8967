package dev.spillway.testkit.workload;

/**
 * The content of the events.
 *
 * @param productCount the number of distinct product ids
 * @param paddingBytes the length of an additional member that no view reads, or 0 for none
 * @param badRecordInterval on average, one of this many records is invalid; 0 for none
 */
public record EventSettings(
    Keys keys, int productCount, int paddingBytes, int badRecordInterval, Shape shape) {
  public static final EventSettings DEFAULT = new EventSettings(Keys.SKEWED, 1_000_000, 0, 0);

  static final int MAX_PADDING_BYTES = 1 << 18;
  private static final int MAX_PRODUCT_COUNT = 100_000_000;

  /** The distribution of product ids. */
  public enum Keys {
    /** Zipf 1.1; 80% of the traffic above the base rate goes to 50 products. */
    SKEWED,
    UNIFORM
  }

  /** The structure of an event's JSON. */
  public enum Shape {
    FLAT,
    /** The members are in {@code envelope.body}, after an array of objects that no view reads. */
    NESTED
  }

  /** Creates settings for flat events. */
  public EventSettings(Keys keys, int productCount, int paddingBytes, int badRecordInterval) {
    this(keys, productCount, paddingBytes, badRecordInterval, Shape.FLAT);
  }

  public EventSettings {
    checkRange("productCount", productCount, 1, MAX_PRODUCT_COUNT);
    checkRange("paddingBytes", paddingBytes, 0, MAX_PADDING_BYTES);
    checkRange("badRecordInterval", badRecordInterval, 0, Integer.MAX_VALUE);
  }

  static void checkRange(String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s must be between %d and %d, got %d".formatted(name, minimum, maximum, value));
    }
  }
}
