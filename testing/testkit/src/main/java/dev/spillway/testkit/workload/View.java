package dev.spillway.testkit.workload;

import static dev.spillway.testkit.workload.Column.ofDecimal;
import static dev.spillway.testkit.workload.Column.ofInteger;

import java.time.Duration;
import java.util.List;

/**
 * A view's columns other than the window bounds.
 *
 * @param keyColumns each one after the first has a dictionary, so that a key fits in one long
 * @param valueColumns two or three, of which the third is exact
 */
public record View(
    String topic, List<Column> keyColumns, List<Column> valueColumns, Windows windows) {
  /** The window size of the views of curio.sql, and the step in which a run is checked. */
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

  public static final View SELLER_TOTALS =
      of(
          "seller_totals",
          Windows.ofCumulate(Duration.ofDays(1)),
          ofInteger("seller_id"),
          ofInteger("order_count"),
          ofDecimal("revenue"),
          ofInteger("buyer_count"));
  public static final View SHOW_AUDIENCE =
      of(
          "show_audience",
          Windows.ofHop(Duration.ofMinutes(1)),
          ofInteger("show_id"),
          Column.of("viewer_count", Column.Type.APPROXIMATE_COUNT),
          Column.of("p95_dwell_ms", Column.Type.APPROXIMATE_PERCENTILE));
  public static final View BESTSELLERS =
      of(
          "bestsellers",
          Windows.ofHop(Duration.ofMinutes(5)),
          ofInteger("product_id"),
          ofInteger("event_count"),
          ofInteger("row_num"),
          Column.of("title", Column.Type.TITLE));
  public static final View CATEGORY_STATS =
      of(
          "category_stats",
          Windows.ofTumble(WINDOW_MILLIS),
          Column.ofDictionary("category", ProductChanges.CATEGORIES.stream()),
          ofInteger("event_count"),
          Column.of("commission", Column.Type.COMMISSION));

  /** A stream of rows, which have an {@code arrival_time} in place of window bounds. */
  public static final View BLOCKED_PURCHASES =
      of(
          "blocked_purchases",
          Windows.ofTumble(WINDOW_MILLIS),
          Column.of("event_id", Column.Type.HEXADECIMAL),
          ofInteger("viewer_id"),
          ofDecimal("amount"),
          Column.ofDictionary("reason", BlocklistChanges.REASONS.stream()));

  public static final View SHARED_ADDRESSES =
      of(
          "shared_addresses",
          Windows.ofHop(Duration.ofMinutes(10)),
          Column.of("ip", Column.Type.IP_ADDRESS),
          ofInteger("buyer_count"),
          ofDecimal("largest_amount"));

  private static View of(String topic, String keyColumn, Column... valueColumns) {
    return of(topic, Windows.ofTumble(WINDOW_MILLIS), ofInteger(keyColumn), valueColumns);
  }

  private static View of(String topic, Windows windows, Column keyColumn, Column... valueColumns) {
    return new View(topic, List.of(keyColumn), List.of(valueColumns), windows);
  }

  public boolean isRowStream() {
    return equals(BLOCKED_PURCHASES);
  }

  /** Returns whether its oracle needs each event of a second, and not only their totals. */
  public boolean needsEvents() {
    return windows.areOverlapping() || equals(CATEGORY_STATS) || isRowStream();
  }

  /** Returns the start of the window of {@link #WINDOW_MILLIS} that contains the time. */
  public static long getWindowStart(long epochMillis) {
    return epochMillis - Math.floorMod(epochMillis, WINDOW_MILLIS);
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
