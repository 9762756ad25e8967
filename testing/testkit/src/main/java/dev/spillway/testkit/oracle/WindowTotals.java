package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.ExtraView;
import dev.spillway.testkit.workload.View;
import dev.spillway.testkit.workload.Viewers;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The oracle: the totals of the acknowledged events of one window, and the rows that the views must
 * have for them. It restates the queries in plain Java. Not thread-safe.
 */
public final class WindowTotals {
  private static final int TOP_COUNT = 10;
  private static final int SUSPICIOUS_SCORE = 700;

  // The columns of the totals of one product.
  private static final int EVENTS = 0;
  private static final int CLICKS = 1;
  private static final int PURCHASES = 2;
  private static final int REVENUE = 3;
  private static final int SUSPICIOUS_EVENTS = 4;
  private static final int AMOUNT_AT_RISK = 5;
  private static final int PRODUCT_COLUMN_COUNT = 6;

  // A group of an extra view has EVENTS and this column.
  private static final int AMOUNT = 1;
  private static final int GROUP_COLUMN_COUNT = 2;

  private final KeyedTotals products = new KeyedTotals(PRODUCT_COLUMN_COUNT);
  private final List<ExtraView> extraViews;

  /** The groups of each of {@link #extraViews}. */
  private final KeyedTotals[] groups;

  private final List<Long> badEventIndexes = new ArrayList<>();

  public WindowTotals(List<ExtraView> extraViews) {
    this.extraViews = extraViews;
    groups = new KeyedTotals[extraViews.size()];
    Arrays.setAll(groups, _ -> new KeyedTotals(GROUP_COLUMN_COUNT));
  }

  /** Counts an event. A null {@code scorer} leaves the fraud view empty. */
  public void addEvent(Event event, @Nullable FraudScorer scorer) {
    if (event.isBad()) {
      badEventIndexes.add(event.index());
      return;
    }
    int index = products.addKey(event.productId());
    products.addValue(index, EVENTS, 1);
    if (event.type() == Event.Type.CLICK) {
      products.addValue(index, CLICKS, 1);
    } else if (event.type() == Event.Type.PURCHASE) {
      products.addValue(index, PURCHASES, 1);
      products.addValue(index, REVENUE, event.amountCents());
    }
    long viewerId = event.viewerId();
    if (scorer != null
        && scorer.computeScore(
                viewerId,
                Viewers.getIp(viewerId),
                Viewers.getUserAgent(viewerId),
                event.dwellMillis())
            >= SUSPICIOUS_SCORE) {
      products.addValue(index, SUSPICIOUS_EVENTS, 1);
      products.addValue(index, AMOUNT_AT_RISK, event.amountCents());
    }
    addToGroups(event);
  }

  private void addToGroups(Event event) {
    for (int viewIndex = 0; viewIndex < groups.length; viewIndex++) {
      ExtraView view = extraViews.get(viewIndex);
      if (view.filter().test(event)) {
        int index = groups[viewIndex].addKey(view.key().applyAsLong(event));
        groups[viewIndex].addValue(index, EVENTS, 1);
        groups[viewIndex].addValue(index, AMOUNT, event.amountCents());
      }
    }
  }

  public void addAll(WindowTotals other) {
    badEventIndexes.addAll(other.badEventIndexes);
    products.addAll(other.products);
    for (int viewIndex = 0; viewIndex < groups.length; viewIndex++) {
      groups[viewIndex].addAll(other.groups[viewIndex]);
    }
  }

  /** Returns the number of valid events. */
  public long countProcessedEvents() {
    return products.streamIndexes().mapToLong(index -> products.getTotal(index, EVENTS)).sum();
  }

  public List<Long> getBadEventIndexes() {
    return List.copyOf(badEventIndexes);
  }

  public List<Row> computeRows(View view) {
    return switch (view.topic()) {
      case "product_stats" -> computeProductStats().toList();
      case "top_products" ->
          Ranking.selectTop(
              TOP_COUNT,
              products
                  .streamIndexes()
                  .mapToObj(
                      index ->
                          new Row(products.getKey(index), products.getTotal(index, EVENTS), 0, 0)));
      case "top_sellers" -> Ranking.selectTop(TOP_COUNT, computeSellerRevenue());
      case "suspicious_products" ->
          computeCountsAndSums(products, SUSPICIOUS_EVENTS, AMOUNT_AT_RISK);
      default -> {
        int viewIndex = extraViews.stream().map(ExtraView::view).toList().indexOf(view);
        yield computeCountsAndSums(groups[viewIndex], EVENTS, AMOUNT);
      }
    };
  }

  public void writeTo(DataOutput output) throws IOException {
    output.writeInt(badEventIndexes.size());
    for (long index : badEventIndexes) {
      output.writeLong(index);
    }
    products.writeTo(output);
    for (KeyedTotals viewGroups : groups) {
      viewGroups.writeTo(output);
    }
  }

  /** Adds totals that {@link #writeTo} wrote. */
  public void addFrom(DataInput input) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      badEventIndexes.add(input.readLong());
    }
    products.addFrom(input);
    for (KeyedTotals viewGroups : groups) {
      viewGroups.addFrom(input);
    }
  }

  private Stream<Row> computeProductStats() {
    return products
        .streamIndexes()
        .mapToObj(
            index ->
                new Row(
                    products.getKey(index),
                    products.getTotal(index, CLICKS),
                    products.getTotal(index, PURCHASES),
                    toNullableSum(products.getTotal(index, REVENUE))));
  }

  private Stream<Row> computeSellerRevenue() {
    Map<Integer, Long> revenueBySeller = new HashMap<>();
    products
        .streamIndexes()
        .filter(index -> products.getTotal(index, PURCHASES) > 0)
        .forEach(
            index ->
                revenueBySeller.merge(
                    Event.getSellerId((int) products.getKey(index)),
                    products.getTotal(index, REVENUE),
                    Long::sum));
    return revenueBySeller.entrySet().stream()
        .map(entry -> new Row(entry.getKey(), entry.getValue(), 0, 0));
  }

  /** Returns a row for each key whose count is positive. */
  private static List<Row> computeCountsAndSums(
      KeyedTotals totals, int countColumn, int sumColumn) {
    return totals
        .streamIndexes()
        .filter(index -> totals.getTotal(index, countColumn) > 0)
        .mapToObj(
            index ->
                new Row(
                    totals.getKey(index),
                    totals.getTotal(index, countColumn),
                    toNullableSum(totals.getTotal(index, sumColumn)),
                    0))
        .toList();
  }

  /** Amounts are positive, so a sum of 0 had no input, and SQL makes it NULL. */
  static long toNullableSum(long cents) {
    return cents == 0 ? Row.NULL : cents;
  }
}
