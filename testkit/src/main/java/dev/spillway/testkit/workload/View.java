package dev.spillway.testkit.workload;

import java.util.List;
import java.util.Locale;

/** A view of the Curio workloads: its key column and up to three value columns. */
public enum View {
  PRODUCT_STATS("product_id", "clicks", "purchases", "revenue"),
  TOP_PRODUCTS("product_id", "event_count", "row_num"),
  TOP_SELLERS("seller_id", "revenue", "row_num"),
  SUSPICIOUS_PRODUCTS("product_id", "suspicious_events", "amount_at_risk");

  /** The window size of every view. */
  public static final long WINDOW_MILLIS = 1000;

  @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
  private final List<String> columns;

  View(String... columns) {
    this.columns = List.of(columns);
  }

  public String getTopic() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the columns other than the window bounds. The key is at index 0. */
  public List<String> getColumns() {
    return columns;
  }

  /** Returns whether the column is a nullable DECIMAL of scale 2. All others are integers. */
  public static boolean isDecimal(String column) {
    return column.equals("revenue") || column.equals("amount_at_risk");
  }

  /** Returns the start of the window that contains the time. */
  public static long getWindowStart(long epochMillis) {
    return epochMillis - Math.floorMod(epochMillis, WINDOW_MILLIS);
  }
}
