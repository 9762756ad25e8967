package dev.spillway.promisecheck.history;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The views of {@code schema.sql}. */
public enum View {
  REQUEST_EVENTS(500, "request_id"),
  PRODUCT_TOTALS(3000, "product_id"),
  RANKED_PRODUCTS(1000, "product_id"),
  RISK_TOTALS(1000, "");

  /** The view whose window length is a multiple of all the others. */
  public static final View LONGEST = PRODUCT_TOTALS;

  public static final String DEAD_LETTERS = "dead_letters";
  public static final String RECEIPTS = "window_receipts";

  private final long windowMillis;
  private final String keyColumn;

  View(long windowMillis, String keyColumn) {
    this.windowMillis = windowMillis;
    this.keyColumn = keyColumn;
  }

  /** Returns every readable topic, including the system streams. */
  public static List<String> listTopics() {
    return Stream.concat(
            Arrays.stream(values()).map(View::getTopic), Stream.of(DEAD_LETTERS, RECEIPTS))
        .toList();
  }

  public String getTopic() {
    return name().toLowerCase(Locale.ROOT);
  }

  public long getWindowMillis() {
    return windowMillis;
  }

  /** Returns the empty string for a view without a group key. */
  public String getKeyColumn() {
    return keyColumn;
  }

  public long getWindowStart(long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis, windowMillis);
  }
}
