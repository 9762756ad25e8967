package dev.spillway.simulator.cluster;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The simulated views by event time, and an oracle for their steps that shares no code with the
 * engine.
 */
public enum EventTimeView {
  /** It gets another aggregate during the run. */
  EVENT_BY_PRODUCT("TUMBLE", 500, 500, 0),
  EVENT_TOP_PRODUCTS("TUMBLE", 1000, 1000, 300),
  /** Its collector's log is compacted. */
  EVENT_COARSE_BY_PRODUCT("TUMBLE", 20_000, 20_000, 0),
  /** It is replaced during the run, and keeps its state. */
  EVENT_SLIDING_BY_PRODUCT("HOP", 400, 2000, 100),
  /** It gets another aggregate during the run. */
  EVENT_RUNNING_TOTALS("CUMULATE", 700, 7000, 0),
  UNRELIABLE_EVENT_BY_PRODUCT("HOP", 1000, 2000, 0),
  /** It is created during the run. */
  EVENT_ADDED_BY_PRODUCT("HOP", 600, 1800, 0);

  public static final long DELAY_MILLIS = 700;
  public static final long IDLE_TIMEOUT_MILLIS = 2000;

  /** An event that is further ahead of its arrival is a dead letter. */
  public static final long MAX_LEAD_MILLIS = 60_000;

  /** Follows the columns product and amount of a table. */
  static final String COLUMNS =
      "millis BIGINT, event_time AS TO_TIMESTAMP_LTZ(millis, 3), WATERMARK FOR event_time AS event_time - INTERVAL '0.7' SECOND, ";

  static final String OPTION = "'scan.watermark.idle-timeout' = '2s'";

  private final String function;
  private final long stepMillis;
  private final long sizeMillis;
  private final long offsetMillis;

  EventTimeView(String function, long stepMillis, long sizeMillis, long offsetMillis) {
    this.function = function;
    this.stepMillis = stepMillis;
    this.sizeMillis = sizeMillis;
    this.offsetMillis = offsetMillis;
  }

  public static Optional<EventTimeView> find(String viewName) {
    return Arrays.stream(values()).filter(view -> view.getName().equals(viewName)).findAny();
  }

  static String createScript() {
    return EnumSet.complementOf(EnumSet.of(EVENT_ADDED_BY_PRODUCT)).stream()
        .map(view -> view.createSql("SUM(amount)"))
        .collect(Collectors.joining());
  }

  static String createChanges() {
    return EVENT_BY_PRODUCT.createSql("SUM(amount) + 0 * MAX(amount)")
        + EVENT_SLIDING_BY_PRODUCT.createSql("SUM(amount) + 0 * COUNT(*)")
        + EVENT_RUNNING_TOTALS.createSql("SUM(amount) + 0 * MIN(amount)")
        + EVENT_ADDED_BY_PRODUCT.createSql("SUM(amount)");
  }

  /** Returns whether each event is in one window. */
  public boolean isTumbling() {
    return stepMillis == sizeMillis;
  }

  /** Returns whether its state begins during a run, so that windows can start late. */
  public boolean canRestart() {
    return this == EVENT_RUNNING_TOTALS || this == EVENT_ADDED_BY_PRODUCT;
  }

  public long getStepEnd(long timeMillis) {
    return (timeMillis - offsetMillis) / stepMillis * stepMillis + stepMillis + offsetMillis;
  }

  /** Returns the usual start of the window that ends at {@code endMillis}. */
  public long getWindowStart(long endMillis) {
    return function.equals("CUMULATE")
        ? (endMillis - 1) / sizeMillis * sizeMillis
        : endMillis - sizeMillis;
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  private String createSql(String total) {
    String keys = this == EVENT_RUNNING_TOTALS ? "" : "product, ";
    return """
        CREATE OR REPLACE VIEW %s AS SELECT %sCOUNT(*) AS event_count, %s AS total
        FROM TABLE(%s(TABLE events, DESCRIPTOR(event_time), %s%s, %s))
        %s GROUP BY %swindow_start, window_end %s;
        """
        .formatted(
            getName(),
            keys,
            total,
            function,
            isTumbling() ? "" : LongView.formatInterval(stepMillis) + ", ",
            LongView.formatInterval(sizeMillis),
            LongView.formatInterval(offsetMillis),
            Schema.hasFunction(getName()) ? "WHERE is_valid(amount)" : "",
            keys,
            this == EVENT_TOP_PRODUCTS
                ? "QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY SUM(amount) DESC) <= 3"
                : "");
  }
}
