package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.View;
import dev.spillway.testkit.workload.Viewers;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The oracle: the totals of the acknowledged events of one window, and the rows that the Curio
 * views must have for them. It restates the queries in plain Java. Not thread-safe.
 */
public final class WindowTotals {
  private static final int TOP_COUNT = 10;
  private static final int SUSPICIOUS_SCORE = 700;

  // Indexes into the totals of one product.
  private static final int EVENTS = 0;
  private static final int CLICKS = 1;
  private static final int PURCHASES = 2;
  private static final int REVENUE = 3;
  private static final int SUSPICIOUS_EVENTS = 4;
  private static final int AMOUNT_AT_RISK = 5;
  private static final int TOTAL_COUNT = 6;

  private final Map<Integer, long[]> totalsByProduct = new HashMap<>();
  private final List<Long> badEventIndexes = new ArrayList<>();

  /** Counts an event. A null {@code scorer} leaves the fraud view empty. */
  public void addEvent(Event event, @Nullable FraudScorer scorer) {
    if (event.isBad()) {
      badEventIndexes.add(event.index());
      return;
    }
    long[] totals = getTotals(event.productId());
    totals[EVENTS]++;
    if (event.type() == Event.Type.CLICK) {
      totals[CLICKS]++;
    } else if (event.type() == Event.Type.PURCHASE) {
      totals[PURCHASES]++;
      totals[REVENUE] += event.amountCents();
    }
    long viewerId = event.viewerId();
    if (scorer != null
        && scorer.computeScore(
                viewerId,
                Viewers.getIp(viewerId),
                Viewers.getUserAgent(viewerId),
                event.dwellMillis())
            >= SUSPICIOUS_SCORE) {
      totals[SUSPICIOUS_EVENTS]++;
      totals[AMOUNT_AT_RISK] += event.amountCents();
    }
  }

  public void addAll(WindowTotals other) {
    badEventIndexes.addAll(other.badEventIndexes);
    other.totalsByProduct.forEach(
        (productId, addend) -> {
          long[] totals = getTotals(productId);
          for (int index = 0; index < TOTAL_COUNT; index++) {
            totals[index] += addend[index];
          }
        });
  }

  /** Returns the number of valid events. */
  public long countProcessedEvents() {
    return totalsByProduct.values().stream().mapToLong(totals -> totals[EVENTS]).sum();
  }

  public List<Long> getBadEventIndexes() {
    return List.copyOf(badEventIndexes);
  }

  public List<Row> computeRows(View view) {
    return switch (view) {
      case PRODUCT_STATS -> computeProductStats().toList();
      case TOP_PRODUCTS ->
          rank(
              totalsByProduct.entrySet().stream()
                  .map(entry -> new Row(entry.getKey(), entry.getValue()[EVENTS], 0, 0)));
      case TOP_SELLERS -> rank(computeSellerRevenue());
      case SUSPICIOUS_PRODUCTS ->
          totalsByProduct.entrySet().stream()
              .filter(entry -> entry.getValue()[SUSPICIOUS_EVENTS] > 0)
              .map(
                  entry ->
                      new Row(
                          entry.getKey(),
                          entry.getValue()[SUSPICIOUS_EVENTS],
                          toNullableSum(entry.getValue()[AMOUNT_AT_RISK]),
                          0))
              .toList();
    };
  }

  public void writeTo(DataOutput output) throws IOException {
    output.writeInt(badEventIndexes.size());
    for (long index : badEventIndexes) {
      output.writeLong(index);
    }
    output.writeInt(totalsByProduct.size());
    for (Map.Entry<Integer, long[]> entry : totalsByProduct.entrySet()) {
      output.writeInt(entry.getKey());
      for (long total : entry.getValue()) {
        output.writeLong(total);
      }
    }
  }

  /** Adds totals that {@link #writeTo} wrote. */
  public void addFrom(DataInput input) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      badEventIndexes.add(input.readLong());
    }
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      long[] totals = getTotals(input.readInt());
      for (int index = 0; index < TOTAL_COUNT; index++) {
        totals[index] += input.readLong();
      }
    }
  }

  private long[] getTotals(int productId) {
    return totalsByProduct.computeIfAbsent(productId, _ -> new long[TOTAL_COUNT]);
  }

  private Stream<Row> computeProductStats() {
    return totalsByProduct.entrySet().stream()
        .map(
            entry -> {
              long[] totals = entry.getValue();
              return new Row(
                  entry.getKey(),
                  totals[CLICKS],
                  totals[PURCHASES],
                  toNullableSum(totals[REVENUE]));
            });
  }

  private Stream<Row> computeSellerRevenue() {
    Map<Integer, Long> revenueBySeller = new HashMap<>();
    totalsByProduct.forEach(
        (productId, totals) -> {
          if (totals[PURCHASES] > 0) {
            revenueBySeller.merge(Event.getSellerId(productId), totals[REVENUE], Long::sum);
          }
        });
    return revenueBySeller.entrySet().stream()
        .map(entry -> new Row(entry.getKey(), entry.getValue(), 0, 0));
  }

  /** Orders by the first value descending, then by key, and sets the row number. */
  private static List<Row> rank(Stream<Row> rows) {
    List<Row> ranking = new ArrayList<>();
    rows.sorted(Comparator.comparingLong(Row::first).reversed().thenComparingLong(Row::key))
        .limit(TOP_COUNT)
        .forEachOrdered(
            row -> ranking.add(new Row(row.key(), row.first(), ranking.size() + 1L, 0)));
    return ranking;
  }

  /** Amounts are positive, so a sum of 0 had no input, and SQL makes it NULL. */
  private static long toNullableSum(long cents) {
    return cents == 0 ? Row.NULL : cents;
  }
}
