package dev.spillway.simulator.cluster;

import dev.spillway.simulator.workload.Batch.Event;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The simulated views with running state, and an oracle for their bounds that shares no code with
 * the engine. The windows are short enough to slide, restart and be compacted within a run.
 */
public enum LongView {
  /** It has enough steps to be packed. */
  SLIDING_BY_PRODUCT("HOP", 100, 4000, 0),
  SLIDING_TOP_PRODUCTS("HOP", 700, 2100, 300),
  /** The panes of its steps are merged. */
  SLIDING_COARSE_BY_PRODUCT("HOP", 4000, 40_000, 0),
  /** It keeps the groups with at least {@link #MIN_FREQUENT_COUNT} events. */
  SLIDING_FREQUENT("HOP", 400, 1600, 0),
  /** It has enough steps to be merged. */
  RUNNING_BY_PRODUCT("CUMULATE", 100, 7000, 250),
  RUNNING_TOP_PER_CATEGORY("CUMULATE", 500, 3000, 0),
  RUNNING_TOTALS("CUMULATE", 1500, 9000, 0),
  SHIFTED_BY_PRODUCT("TUMBLE", 2500, 2500, 700),
  UNRELIABLE_SLIDING_BY_PRODUCT("HOP", 400, 1200, 0),
  UNRELIABLE_RUNNING_TOP_PRODUCTS("CUMULATE", 1000, 4000, 0),
  /** It is created during the run, inside a step. */
  TEMPORARY_RUNNING("CUMULATE", 2000, 6000, 0),
  /** These have no window function, and publish the groups that changed in each second. */
  UPDATING_BY_PRODUCT("", 1000, 1000, 0),
  UPDATING_RUNNING_TOTALS("", 1000, 1000, 0),
  UNRELIABLE_UPDATING_BY_PRODUCT("", 1000, 1000, 0),
  TEMPORARY_UPDATING("", 1000, 1000, 0);

  static final int MIN_FREQUENT_COUNT = 2;

  private final String function;
  private final long stepMillis;
  private final long sizeMillis;
  private final long offsetMillis;

  LongView(String function, long stepMillis, long sizeMillis, long offsetMillis) {
    this.function = function;
    this.stepMillis = stepMillis;
    this.sizeMillis = sizeMillis;
    this.offsetMillis = offsetMillis;
  }

  public static Optional<LongView> find(String viewName) {
    return Arrays.stream(values()).filter(view -> view.getName().equals(viewName)).findAny();
  }

  static String createScript(Set<LongView> views) {
    return views.stream().map(view -> view.createSql("SUM(amount)")).collect(Collectors.joining());
  }

  /** Returns whether its state begins during a run, so that windows can start late. */
  public boolean canRestart() {
    return Set.of(RUNNING_TOTALS, TEMPORARY_RUNNING, UPDATING_RUNNING_TOTALS, TEMPORARY_UPDATING)
        .contains(this);
  }

  public boolean isUpdating() {
    return function.isEmpty();
  }

  /**
   * Returns those {@code events} whose group of this updating view has one of {@code stepEvents}.
   */
  public List<Event> selectChangedGroups(List<Event> events, List<Event> stepEvents) {
    Function<Event, Integer> getKey =
        event -> this == UPDATING_RUNNING_TOTALS ? 0 : event.product();
    Set<Integer> changedKeys =
        stepEvents.stream()
            .filter(event -> !event.isMalformed())
            .map(getKey)
            .collect(Collectors.toSet());
    return events.stream().filter(event -> changedKeys.contains(getKey.apply(event))).toList();
  }

  /** Returns the usual start of the window that ends at {@code endMillis}, if one does. */
  public Optional<Long> findWindowStart(long endMillis) {
    if ((endMillis - offsetMillis) % stepMillis != 0) {
      return Optional.empty();
    }
    if (isUpdating()) {
      return Optional.of(0L);
    }
    long periodCount = (endMillis - 1 - offsetMillis) / sizeMillis;
    return Optional.of(
        function.equals("CUMULATE")
            ? offsetMillis + periodCount * sizeMillis
            : endMillis - sizeMillis);
  }

  private String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns its statement, with {@code total} as the expression of the sum. */
  String createSql(String total) {
    String name = getName();
    String keys = name.endsWith("running_totals") ? "" : "product, ";
    String filter = Schema.hasFunction(name) ? "WHERE is_valid(amount)" : "";
    if (isUpdating()) {
      return "CREATE OR REPLACE MATERIALIZED VIEW %s AS SELECT %sCOUNT(*) AS event_count, %s AS total FROM events %s%s;"
          .formatted(name, keys, total, filter, keys.isEmpty() ? "" : " GROUP BY product");
    }
    String rank = " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end";
    return """
        CREATE OR REPLACE VIEW %s AS SELECT %sCOUNT(*) AS event_count, %s AS total
        FROM TABLE(%s(TABLE events, DESCRIPTOR(arrival_time), %s%s, %s))
        %s GROUP BY %swindow_start, window_end%s;
        """
        .formatted(
            name,
            keys,
            total,
            function,
            function.equals("TUMBLE") ? "" : formatInterval(stepMillis) + ", ",
            formatInterval(sizeMillis),
            formatInterval(offsetMillis),
            filter,
            keys,
            switch (this) {
              case SLIDING_FREQUENT -> " HAVING COUNT(*) >= " + MIN_FREQUENT_COUNT;
              case SLIDING_TOP_PRODUCTS, UNRELIABLE_RUNNING_TOP_PRODUCTS ->
                  rank + " ORDER BY SUM(amount) DESC) <= 3";
              case RUNNING_TOP_PER_CATEGORY ->
                  ", MOD(product, 3)" + rank + ", MOD(product, 3) ORDER BY SUM(amount) DESC) = 1";
              default -> "";
            });
  }

  static String formatInterval(long millis) {
    return "INTERVAL '%d.%03d' SECOND".formatted(millis / 1000, millis % 1000);
  }
}
