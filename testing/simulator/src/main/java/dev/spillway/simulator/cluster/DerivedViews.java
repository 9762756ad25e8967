package dev.spillway.simulator.cluster;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingLong;

import dev.spillway.simulator.workload.Batch.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The simulated joins of aggregations and second aggregations, and an oracle for their rows and
 * receipts that shares no code with the engine.
 */
public final class DerivedViews {
  private static final String NAME_PREFIX = "derived_";

  /** The step of the inner windows of the views with longer windows. */
  private static final long INNER_STEP_MILLIS = 250;

  private static final String SAME_WINDOW =
      "a.window_start = b.window_start AND a.window_end = b.window_end";

  private static final String SHORT =
      "TUMBLE(TABLE %s, DESCRIPTOR(arrival_time), INTERVAL '0.25' SECOND)";
  private static final String WITH_PANES =
      "TUMBLE(TABLE %s, DESCRIPTOR(arrival_time), INTERVAL '1.5' SECOND)";
  private static final String SLIDING =
      "HOP(TABLE %s, DESCRIPTOR(arrival_time), INTERVAL '0.5' SECOND, INTERVAL '2' SECOND)";

  /** It has enough steps to be packed. */
  private static final String FINE =
      "HOP(TABLE %s, DESCRIPTOR(arrival_time), INTERVAL '0.2' SECOND, INTERVAL '8' SECOND)";

  /** A reader starts inside one of its steps. */
  private static final String RUNNING =
      "CUMULATE(TABLE %s, DESCRIPTOR(arrival_time), INTERVAL '3' SECOND, INTERVAL '1' HOUR)";

  private static final String LATE_PREFIX = "late_";

  private static final String PLAIN_TOTALS =
      "SELECT product, total FROM " + sumBy("product", WITH_PANES, "events");

  private static final String REGROUPED_TOTALS =
      "SELECT product, SUM(total) AS total FROM %s GROUP BY window_start, window_end, product"
          .formatted(sumBy("product, MOD(amount, 2)", WITH_PANES, "events"));

  /** It needs the table orders. */
  static final String SCRIPT =
      createView("orders", joinOrders("SUM(amount)"))
          + createView("best", selectBest("a.total >= b.most"))
          + createView(
              "shares",
              "SELECT a.product, a.total, b.total AS whole FROM %s a JOIN %s b ON %s AND MOD(a.product, 3) = b.category"
                  .formatted(
                      sumBy("product", WITH_PANES, "events"),
                      "(SELECT window_start, window_end, MOD(product, 3) AS category, SUM(amount) AS total FROM TABLE(%s) GROUP BY window_start, window_end, category)"
                          .formatted(WITH_PANES.formatted("events")),
                      SAME_WINDOW))
          + createView("peaks", selectPeaks("TUMBLE", "INTERVAL '3' SECOND"))
          + createView(
              "sliding_peaks", selectPeaks("HOP", "INTERVAL '1' SECOND, INTERVAL '4' SECOND"))
          + createView("regrouped", REGROUPED_TOTALS)
          + createView("plain", PLAIN_TOTALS)
          + createView("fine", "SELECT product, total FROM " + sumBy("product", FINE, "events"))
          + createView(
              "running", "SELECT product, total FROM " + sumBy("product", RUNNING, "events"));

  /**
   * The rows stay the same. One join restarts, one keeps its state, two views swap plans, and three
   * get a reader.
   */
  static final String CHANGES =
      createView("orders", joinOrders("SUM(amount + 0)"))
          + createView("best", selectBest("a.total = b.most"))
          + createView("regrouped", PLAIN_TOTALS)
          + createView("plain", REGROUPED_TOTALS)
          + createLateReader("best")
          + createLateReader("fine")
          + createLateReader("running");

  /** Replaces two of {@link EventTimeView} by second aggregations with the same rows. */
  static String regroupByEventTime(String total) {
    String query =
        """
        CREATE OR REPLACE VIEW %s AS SELECT product, SUM(n) AS event_count, %s AS total FROM (
          SELECT window_start, window_end, product, COUNT(*) AS n, SUM(amount) AS part
          FROM TABLE(HOP(TABLE events, DESCRIPTOR(event_time), %s)) %s
          GROUP BY window_start, window_end, product, MOD(amount, 2))
        GROUP BY window_start, window_end, product;
        """;
    return query.formatted(
            EventTimeView.EVENT_SLIDING_BY_PRODUCT.getName(),
            total,
            "INTERVAL '0.4' SECOND, INTERVAL '2' SECOND, INTERVAL '0.1' SECOND",
            "")
        + query.formatted(
            EventTimeView.UNRELIABLE_EVENT_BY_PRODUCT.getName(),
            total,
            "INTERVAL '1' SECOND, INTERVAL '2' SECOND",
            "WHERE is_valid(amount)");
  }

  /** Supplies the events of a table by their arrival time. */
  public interface Events {
    List<Event> listEvents(String tableName, long startMillis, long endMillis);
  }

  /** What a window must have. The rows are sorted. */
  public record Expectation(List<String> rows, long acknowledgedCount, long deadLetterCount) {}

  private DerivedViews() {}

  private static String createView(String name, String query) {
    return "CREATE OR REPLACE VIEW %s%s AS %s;\n".formatted(NAME_PREFIX, name, query);
  }

  private static String createLateReader(String name) {
    return createView(LATE_PREFIX + name, "SELECT * FROM " + NAME_PREFIX + name);
  }

  /** Returns the name without its prefixes. A late reader has the windows of its upstream view. */
  private static String getBaseName(String viewName) {
    return viewName.substring(NAME_PREFIX.length()).replace(LATE_PREFIX, "");
  }

  private static String sumBy(String keys, String window, String table) {
    return "(SELECT window_start, window_end, window_time, product, SUM(amount) AS total FROM TABLE(%s) GROUP BY window_start, window_end, %s)"
        .formatted(window.formatted(table), keys);
  }

  private static String joinOrders(String orderTotal) {
    return "SELECT a.product, a.total, b.total AS ordered FROM %s a LEFT JOIN %s b ON %s AND a.product = b.product"
        .formatted(
            sumBy("product", SLIDING, "events"),
            sumBy("product", SLIDING, "orders").replace("SUM(amount)", orderTotal),
            SAME_WINDOW);
  }

  private static String selectBest(String condition) {
    return ("SELECT a.product, a.total FROM %1$s a JOIN (SELECT window_start, window_end, MAX(total) AS most"
            + " FROM %1$s GROUP BY window_start, window_end) b ON %2$s AND %3$s")
        .formatted(sumBy("product", SLIDING, "events"), SAME_WINDOW, condition);
  }

  private static String selectPeaks(String function, String intervals) {
    return ("SELECT product, MAX(total) AS peak, COUNT(*) AS step_count FROM TABLE(%s(TABLE %s,"
            + " DESCRIPTOR(window_time), %s)) GROUP BY window_start, window_end, product")
        .formatted(function, sumBy("product", SHORT, "events"), intervals);
  }

  public static boolean contains(String viewName) {
    return viewName.startsWith(NAME_PREFIX);
  }

  /** Returns whether a window can be one of the view's. Only one view restarts. */
  public static boolean hasValidBounds(String viewName, long startMillis, long endMillis) {
    long lengthMillis = endMillis - startMillis;
    return switch (getBaseName(viewName)) {
      case "fine" -> lengthMillis == 8000;
      case "running" -> startMillis == (endMillis - 1) / 3_600_000 * 3_600_000;
      case "orders" -> lengthMillis <= 2000;
      case "best" -> lengthMillis == 2000;
      case "peaks" -> lengthMillis == 3000;
      case "sliding_peaks" -> lengthMillis == 4000;
      default -> lengthMillis == 1500;
    };
  }

  public static Expectation computeWindow(
      String viewName, long startMillis, long endMillis, Events source) {
    String name = getBaseName(viewName);
    if (name.endsWith("peaks")) {
      return computePeaks(startMillis, endMillis, source);
    }
    List<Event> events = source.listEvents("events", startMillis, endMillis);
    List<Event> orders =
        name.equals("orders") ? source.listEvents("orders", startMillis, endMillis) : List.of();
    Map<Integer, Long> totals = sumAmounts(events, Event::product);
    Map<Integer, Long> orderTotals = sumAmounts(orders, Event::product);
    Map<Integer, Long> categoryTotals = sumAmounts(events, event -> event.product() % 3);
    List<String> rows = new ArrayList<>();
    totals.forEach(
        (product, total) -> {
          String suffix =
              switch (name) {
                case "orders" -> ",\"ordered\":" + orderTotals.get(product);
                case "shares" -> ",\"whole\":" + categoryTotals.get(product % 3);
                default -> "";
              };
          if (!name.equals("best") || totals.values().stream().allMatch(other -> other <= total)) {
            rows.add("{\"product\":%d,\"total\":%d%s}".formatted(product, total, suffix));
          }
        });
    return new Expectation(
        rows.stream().sorted().toList(),
        (long) events.size() + orders.size(),
        events.stream().filter(Event::isMalformed).count());
  }

  /** The receipt of a longer window counts the rows of the shorter ones. */
  private static Expectation computePeaks(long startMillis, long endMillis, Events source) {
    List<Map.Entry<Integer, Long>> innerRows = new ArrayList<>();
    for (long stepMillis = startMillis; stepMillis < endMillis; stepMillis += INNER_STEP_MILLIS) {
      List<Event> events = source.listEvents("events", stepMillis, stepMillis + INNER_STEP_MILLIS);
      innerRows.addAll(sumAmounts(events, Event::product).entrySet());
    }
    Map<Integer, LongSummaryStatistics> totalsByProduct =
        innerRows.stream()
            .collect(groupingBy(Map.Entry::getKey, summarizingLong(Map.Entry::getValue)));
    List<String> rows = new ArrayList<>();
    totalsByProduct.forEach(
        (product, totals) ->
            rows.add(
                "{\"product\":%d,\"peak\":%d,\"step_count\":%d}"
                    .formatted(product, totals.getMax(), totals.getCount())));
    return new Expectation(rows.stream().sorted().toList(), innerRows.size(), 0);
  }

  private static Map<Integer, Long> sumAmounts(
      List<Event> events, Function<Event, Integer> getKey) {
    Map<Integer, Long> totals = new TreeMap<>();
    events.stream()
        .filter(event -> !event.isMalformed())
        .forEach(event -> totals.merge(getKey.apply(event), event.amount(), Long::sum));
    return totals;
  }
}
