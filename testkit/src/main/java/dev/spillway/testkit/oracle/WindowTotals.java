package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.View;
import dev.spillway.testkit.workload.Viewers;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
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
  private static final int PRODUCT_BYTES = (1 + TOTAL_COUNT) * Long.BYTES;

  private final KeyIndex products = new KeyIndex();

  /** {@link #TOTAL_COUNT} totals for each index of {@link #products}. */
  private long[] totals = new long[0];

  private final List<Long> badEventIndexes = new ArrayList<>();

  /** Counts an event. A null {@code scorer} leaves the fraud view empty. */
  public void addEvent(Event event, @Nullable FraudScorer scorer) {
    if (event.isBad()) {
      badEventIndexes.add(event.index());
      return;
    }
    int offset = addProduct(event.productId());
    totals[offset + EVENTS]++;
    if (event.type() == Event.Type.CLICK) {
      totals[offset + CLICKS]++;
    } else if (event.type() == Event.Type.PURCHASE) {
      totals[offset + PURCHASES]++;
      totals[offset + REVENUE] += event.amountCents();
    }
    long viewerId = event.viewerId();
    if (scorer != null
        && scorer.computeScore(
                viewerId,
                Viewers.getIp(viewerId),
                Viewers.getUserAgent(viewerId),
                event.dwellMillis())
            >= SUSPICIOUS_SCORE) {
      totals[offset + SUSPICIOUS_EVENTS]++;
      totals[offset + AMOUNT_AT_RISK] += event.amountCents();
    }
  }

  public void addAll(WindowTotals other) {
    badEventIndexes.addAll(other.badEventIndexes);
    for (int index = 0; index < other.products.getSize(); index++) {
      int offset = addProduct(other.products.getKey(index));
      for (int column = 0; column < TOTAL_COUNT; column++) {
        totals[offset + column] += other.getTotal(index, column);
      }
    }
  }

  /** Returns the number of valid events. */
  public long countProcessedEvents() {
    return streamProducts().mapToLong(index -> getTotal(index, EVENTS)).sum();
  }

  public List<Long> getBadEventIndexes() {
    return List.copyOf(badEventIndexes);
  }

  public List<Row> computeRows(View view) {
    return switch (view) {
      case PRODUCT_STATS -> computeProductStats().toList();
      case TOP_PRODUCTS ->
          rank(
              streamProducts()
                  .mapToObj(
                      index -> new Row(products.getKey(index), getTotal(index, EVENTS), 0, 0)));
      case TOP_SELLERS -> rank(computeSellerRevenue());
      case SUSPICIOUS_PRODUCTS ->
          streamProducts()
              .filter(index -> getTotal(index, SUSPICIOUS_EVENTS) > 0)
              .mapToObj(
                  index ->
                      new Row(
                          products.getKey(index),
                          getTotal(index, SUSPICIOUS_EVENTS),
                          toNullableSum(getTotal(index, AMOUNT_AT_RISK)),
                          0))
              .toList();
    };
  }

  public void writeTo(DataOutput output) throws IOException {
    output.writeInt(badEventIndexes.size());
    for (long index : badEventIndexes) {
      output.writeLong(index);
    }
    ByteBuffer buffer = ByteBuffer.allocate(products.getSize() * PRODUCT_BYTES);
    for (int index = 0; index < products.getSize(); index++) {
      buffer.putLong(products.getKey(index));
      for (int column = 0; column < TOTAL_COUNT; column++) {
        buffer.putLong(getTotal(index, column));
      }
    }
    output.writeInt(products.getSize());
    output.write(buffer.array());
  }

  /** Adds totals that {@link #writeTo} wrote. */
  public void addFrom(DataInput input) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      badEventIndexes.add(input.readLong());
    }
    ByteBuffer buffer = ByteBuffer.allocate(PRODUCT_BYTES);
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      input.readFully(buffer.clear().array());
      int offset = addProduct(buffer.getLong());
      for (int column = 0; column < TOTAL_COUNT; column++) {
        totals[offset + column] += buffer.getLong();
      }
    }
  }

  /** Returns the offset of the product's totals. */
  private int addProduct(long productId) {
    int offset = products.addKey(productId) * TOTAL_COUNT;
    if (offset == totals.length) {
      totals = Arrays.copyOf(totals, 2 * offset + TOTAL_COUNT);
    }
    return offset;
  }

  private IntStream streamProducts() {
    return IntStream.range(0, products.getSize());
  }

  private long getTotal(int productIndex, int column) {
    return totals[productIndex * TOTAL_COUNT + column];
  }

  private Stream<Row> computeProductStats() {
    return streamProducts()
        .mapToObj(
            index ->
                new Row(
                    products.getKey(index),
                    getTotal(index, CLICKS),
                    getTotal(index, PURCHASES),
                    toNullableSum(getTotal(index, REVENUE))));
  }

  private Stream<Row> computeSellerRevenue() {
    Map<Integer, Long> revenueBySeller = new HashMap<>();
    for (int index = 0; index < products.getSize(); index++) {
      if (getTotal(index, PURCHASES) > 0) {
        int sellerId = Event.getSellerId((int) products.getKey(index));
        revenueBySeller.merge(sellerId, getTotal(index, REVENUE), Long::sum);
      }
    }
    return revenueBySeller.entrySet().stream()
        .map(entry -> new Row(entry.getKey(), entry.getValue(), 0, 0));
  }

  /** Orders by the first value descending, then by key, and sets the row number. */
  private static List<Row> rank(Stream<Row> rows) {
    Comparator<Row> order =
        Comparator.comparingLong(Row::first).reversed().thenComparingLong(Row::key);
    NavigableSet<Row> best = new TreeSet<>(order);
    rows.forEach(
        row -> {
          if (best.add(row) && best.size() > TOP_COUNT) {
            best.removeLast();
          }
        });
    List<Row> ranking = new ArrayList<>();
    best.forEach(row -> ranking.add(new Row(row.key(), row.first(), ranking.size() + 1L, 0)));
    return ranking;
  }

  /** Amounts are positive, so a sum of 0 had no input, and SQL makes it NULL. */
  private static long toNullableSum(long cents) {
    return cents == 0 ? Row.NULL : cents;
  }
}
