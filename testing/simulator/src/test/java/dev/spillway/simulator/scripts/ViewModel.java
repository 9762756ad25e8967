package dev.spillway.simulator.scripts;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * The query of one view, which publishes the count and a weighted sum of each product's sales.
 *
 * @param minCount a row needs at least this many sales
 * @param conditionColumns the columns of its conditions for a repair, which no event has
 */
record ViewModel(
    boolean isByEventTime,
    Shape shape,
    WindowKind windowKind,
    int stepMillis,
    Measure measure,
    int minCount,
    List<String> conditionColumns) {
  private static final int HOP_STEP_COUNT = 8;
  private static final long DAY_MILLIS = 86_400_000;

  enum Shape {
    PLAIN,
    /** Joins the sums with the counts. */
    JOIN,
    /** Joins each row with the one row of a total. */
    FAN_OUT,
    /** Aggregates the rows of short windows. */
    CASCADE
  }

  enum WindowKind {
    TUMBLE,
    HOP,
    CUMULATE
  }

  /** Where the factor of an amount is defined. */
  enum Measure {
    AMOUNT("s.amount"),
    FUNCTION("scale(s.amount)"),
    COMPUTED_COLUMN("s.gross"),
    JOINED_COLUMN("s.amount * r.factor");

    private final String sql;

    Measure(String sql) {
      this.sql = sql;
    }
  }

  boolean hasRunningState() {
    return windowKind != WindowKind.TUMBLE;
  }

  /** Returns the start of the window that ends at {@code endMillis}, if its state is older. */
  long getUsualStart(long endMillis) {
    return switch (windowKind) {
      case TUMBLE -> endMillis - stepMillis;
      case HOP -> endMillis - (long) HOP_STEP_COUNT * stepMillis;
      case CUMULATE -> (endMillis - 1) / DAY_MILLIS * DAY_MILLIS;
    };
  }

  /** Returns the parts of the query whose change restarts the running state. */
  List<Object> describeAggregate() {
    return List.of(shape, windowKind, stepMillis, measure);
  }

  ViewModel withSelection(int count, List<String> columns) {
    return new ViewModel(isByEventTime, shape, windowKind, stepMillis, measure, count, columns);
  }

  String formatQuery(String name, String eventTimeColumn) {
    String time = isByEventTime ? eventTimeColumn : "arrival_time";
    String window = formatWindow("sales", time);
    String count = "COUNT(*) AS sale_count";
    String sum = "SUM(%s) AS total".formatted(measure.sql);
    String bounds = "a.window_start = b.window_start AND a.window_end = b.window_end";
    String rows =
        switch (shape) {
          case PLAIN -> formatScan(name, window, ", product", count + ", " + sum);
          case JOIN ->
              "SELECT a.product, sale_count, total FROM (%s) AS a JOIN (%s) AS b ON %s AND a.product = b.product"
                  .formatted(
                      formatScan(name, window, ", product", sum),
                      formatScan(name, window, ", product", count),
                      bounds);
          case FAN_OUT ->
              "SELECT product, a.sale_count, total FROM (%s) AS a JOIN (%s) AS b ON %s WHERE b.sale_count > 0"
                  .formatted(
                      formatScan(name, window, ", product", count + ", " + sum),
                      formatScan(name, window, "", count),
                      bounds);
          case CASCADE ->
              """
              WITH parts AS (%s) SELECT product, SUM(sale_count) AS sale_count, SUM(total) AS total
              FROM %s GROUP BY window_start, window_end, product"""
                  .formatted(
                      formatScan(
                          name,
                          "TABLE(TUMBLE(TABLE sales, DESCRIPTOR(%s), INTERVAL '0.5' SECOND))"
                              .formatted(time),
                          ", window_time, product",
                          count + ", " + sum),
                      formatWindow("parts", "window_time"));
        };
    return "SELECT product, sale_count, total FROM (%s) WHERE sale_count >= %d"
        .formatted(rows, minCount);
  }

  private String formatScan(String name, String window, String keys, String aggregates) {
    return "SELECT window_start, window_end%s, %s FROM %s AS s %s WHERE s.amount > 0 %s GROUP BY window_start, window_end%s"
        .formatted(
            keys,
            aggregates,
            window,
            measure == Measure.JOINED_COLUMN
                ? "JOIN rates FOR SYSTEM_TIME AS OF s.arrival_time AS r ON r.id = s.product"
                : "",
            conditionColumns.stream()
                .map(column -> " AND COALESCE(%s, '%2$s') = '%2$s'".formatted(column, name))
                .collect(Collectors.joining()),
            keys);
  }

  private String formatWindow(String source, String time) {
    String size =
        switch (windowKind) {
          case TUMBLE -> "";
          case HOP -> ", " + formatInterval(HOP_STEP_COUNT * stepMillis);
          case CUMULATE -> ", INTERVAL '1' DAY";
        };
    return "TABLE(%s(TABLE %s, DESCRIPTOR(%s), %s%s))"
        .formatted(windowKind, source, time, formatInterval(stepMillis), size);
  }

  private static String formatInterval(int millis) {
    return String.format(Locale.ROOT, "INTERVAL '%.1f' SECOND", millis / 1000.0);
  }
}
