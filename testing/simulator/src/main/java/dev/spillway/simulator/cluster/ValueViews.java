package dev.spillway.simulator.cluster;

import dev.spillway.simulator.workload.Batch.Event;
import java.util.List;
import java.util.Map;

/**
 * The simulated views whose aggregates depend on each value or on the order of the events, and an
 * oracle for their rows that shares no code with the engine.
 */
final class ValueViews {
  private static final String NAME_PREFIX = "values_";
  private static final String RANKED_NAME = NAME_PREFIX + "ranked";
  private static final int MAX_RANK = 2;

  /** No two remainders share a register or a bucket, so the approximate results are exact too. */
  private static final int DIVISOR = 40;

  static final String SCRIPT =
      createView("short", "TUMBLE", "INTERVAL '1.5' SECOND", "")
          + createView("sliding", "HOP", "INTERVAL '0.4' SECOND, INTERVAL '2' SECOND", "")
          + createView("running", "CUMULATE", "INTERVAL '0.3' SECOND, INTERVAL '6' SECOND", "")
          + createView(
              "ranked",
              "HOP",
              "INTERVAL '1' SECOND, INTERVAL '3' SECOND",
              "QUALIFY RANK() OVER (PARTITION BY window_start, window_end"
                  + " ORDER BY COUNT(DISTINCT amount) DESC) <= "
                  + MAX_RANK);

  private ValueViews() {}

  private static String createView(String name, String function, String intervals, String suffix) {
    return """
        CREATE VIEW %1$s AS SELECT product,
          COUNT(DISTINCT amount) AS amounts,
          COUNT(DISTINCT CAST(MOD(amount, %2$d) AS STRING)) AS remainders,
          APPROX_COUNT_DISTINCT(MOD(amount, %2$d)) AS estimate,
          PERCENTILE(amount, 0.5) AS median,
          APPROX_PERCENTILE(MOD(amount, %2$d), 0.5) AS middle,
          VAR_POP(MOD(amount, %2$d)) AS spread,
          FIRST_VALUE(amount) AS earliest, LAST_VALUE(amount) AS latest
        FROM TABLE(%3$s(TABLE events, DESCRIPTOR(arrival_time), %4$s))
        GROUP BY window_start, window_end, product %5$s;
        """
        .formatted(NAME_PREFIX + name, DIVISOR, function, intervals, suffix);
  }

  static boolean contains(String viewName) {
    return viewName.startsWith(NAME_PREFIX);
  }

  /** Returns the sorted rows of groups whose events are in the order of FIRST_VALUE. */
  static List<String> computeRows(String viewName, Map<Integer, List<Event>> eventsByProduct) {
    List<Long> counts = eventsByProduct.values().stream().map(ValueViews::countAmounts).toList();
    return eventsByProduct.values().stream()
        .filter(
            group ->
                !viewName.equals(RANKED_NAME)
                    || counts.stream().filter(count -> count > countAmounts(group)).count()
                        < MAX_RANK)
        .map(ValueViews::formatRow)
        .sorted()
        .toList();
  }

  private static long countAmounts(List<Event> events) {
    return events.stream().map(Event::amount).distinct().count();
  }

  private static String formatRow(List<Event> events) {
    List<Long> amounts = events.stream().map(Event::amount).toList();
    List<Long> remainders = amounts.stream().map(amount -> amount % DIVISOR).toList();
    long remainderCount = remainders.stream().distinct().count();
    long count = events.size();
    long sum = remainders.stream().mapToLong(value -> value).sum();
    long squareSum = remainders.stream().mapToLong(value -> value * value).sum();
    return """
        {"product":%d,"amounts":%d,"remainders":%d,"estimate":%d,"median":%s,"middle":%s,\
        "spread":%s,"earliest":%d,"latest":%d}"""
        .formatted(
            events.getFirst().product(),
            countAmounts(events),
            remainderCount,
            remainderCount,
            computeMedian(amounts),
            computeMedian(remainders),
            (double) (count * squareSum - sum * sum) / (count * count),
            amounts.getFirst(),
            amounts.getLast());
  }

  private static double computeMedian(List<Long> values) {
    List<Long> sorted = values.stream().sorted().toList();
    return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2.0;
  }
}
