package dev.spillway.testkit.workload;

import static dev.spillway.testkit.workload.Column.ofDecimal;
import static dev.spillway.testkit.workload.Column.ofInteger;

import java.util.List;

/**
 * A view's columns other than the window bounds.
 *
 * @param keyColumns each one after the first has a dictionary, so that a key fits in one long
 * @param valueColumns at most three
 * @param windowMillis a multiple of {@link #WINDOW_MILLIS}
 */
public record View(
    String topic, List<Column> keyColumns, List<Column> valueColumns, long windowMillis) {
  /** The window size of the Curio views, and the step in which a run is checked and timed. */
  public static final long WINDOW_MILLIS = 1000;

  public static final View PRODUCT_STATS =
      of(
          "product_stats",
          "product_id",
          ofInteger("clicks"),
          ofInteger("purchases"),
          ofDecimal("revenue"));
  public static final View TOP_PRODUCTS =
      of("top_products", "product_id", ofInteger("event_count"), ofInteger("row_num"));
  public static final View TOP_SELLERS =
      of("top_sellers", "seller_id", ofDecimal("revenue"), ofInteger("row_num"));
  public static final View SUSPICIOUS_PRODUCTS =
      of(
          "suspicious_products",
          "product_id",
          ofInteger("suspicious_events"),
          ofDecimal("amount_at_risk"));

  private static View of(String topic, String keyColumn, Column... valueColumns) {
    return new View(topic, List.of(ofInteger(keyColumn)), List.of(valueColumns), WINDOW_MILLIS);
  }

  /** Returns the start of the window of {@link #WINDOW_MILLIS} that contains the time. */
  public static long getWindowStart(long epochMillis) {
    return epochMillis - Math.floorMod(epochMillis, WINDOW_MILLIS);
  }

  public boolean isWindowBound(long epochMillis) {
    return epochMillis % windowMillis == 0;
  }

  /** Combines the leading elements of {@code values}, one for each key column, into one key. */
  public long packKey(long... values) {
    long key = values[0];
    for (int index = 1; index < keyColumns.size(); index++) {
      key = Math.multiplyExact(key, keyColumns.get(index).dictionary().size()) + values[index];
    }
    return key;
  }

  /** The inverse of {@link #packKey}. */
  public long[] unpackKey(long key) {
    long[] values = new long[keyColumns.size()];
    values[0] = key;
    for (int index = values.length - 1; index > 0; index--) {
      int radix = keyColumns.get(index).dictionary().size();
      values[index] = Math.floorMod(values[0], radix);
      values[0] = Math.floorDiv(values[0], radix);
    }
    return values;
  }
}
