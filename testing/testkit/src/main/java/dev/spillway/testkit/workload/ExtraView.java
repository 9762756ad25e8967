package dev.spillway.testkit.workload;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A view that benchmarks add to a workload: the count and total amount of the events that pass
 * {@code filter}, grouped by {@code key}. Its SQL is in benchmarks/harness/statements.py.
 */
public record ExtraView(View view, Predicate<Event> filter, ToLongFunction<Event> key) {
  private static final List<Column> VALUE_COLUMNS =
      List.of(Column.ofInteger("event_count"), Column.ofDecimal("total_amount"));
  private static final Pattern FILTERED_NAME = Pattern.compile("filtered_(\\d{1,4})");
  private static final Pattern WINDOWED_NAME = Pattern.compile("products_per_([1-9]\\d{0,3})_s");

  /** Returns the view with this name. */
  public static ExtraView forName(String name) {
    Matcher filtered = FILTERED_NAME.matcher(name);
    if (filtered.matches()) {
      int number = Integer.parseInt(filtered.group(1));
      List<GroupKey> keys =
          List.of(GroupKey.PRODUCT, GroupKey.SELLER, GroupKey.SHOW, GroupKey.COUNTRY);
      return of(
          name, 1, event -> event.viewerId() % (number + 10) != 0, keys.get(number % keys.size()));
    }
    Matcher windowed = WINDOWED_NAME.matcher(name);
    if (windowed.matches()) {
      return of(name, Integer.parseInt(windowed.group(1)), _ -> true, GroupKey.PRODUCT);
    }
    return switch (name) {
      case "by_session" -> of(name, 1, _ -> true, GroupKey.SESSION);
      case "by_product_country_type" ->
          of(name, 1, _ -> true, GroupKey.PRODUCT, GroupKey.COUNTRY, GroupKey.EVENT_TYPE);
      case "by_network" -> of(name, 1, _ -> true, GroupKey.NETWORK);
      case "by_browser" -> of(name, 1, _ -> true, GroupKey.BROWSER);
      default ->
          throw new IllegalArgumentException(
              "the oracle has no view '" + name + "'; docs/benchmarking.md lists the extra views");
    };
  }

  private static ExtraView of(
      String name, int windowSeconds, Predicate<Event> filter, GroupKey... keys) {
    List<Column> keyColumns = Stream.of(keys).map(GroupKey::column).toList();
    View view = new View(name, keyColumns, VALUE_COLUMNS, Windows.ofTumble(windowSeconds * 1000L));
    return new ExtraView(
        view,
        filter,
        event -> {
          long[] values = new long[keys.length];
          for (int index = 0; index < keys.length; index++) {
            values[index] = keys[index].value().applyAsLong(event);
          }
          return view.packKey(values);
        });
  }
}
