package dev.spillway.promisecheck.check;

import dev.spillway.promisecheck.history.View;
import dev.spillway.promisecheck.history.Workload;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Evaluates the views of {@code schema.sql} over the counted events. */
final class ExpectedResults {
  private static final int TOP_COUNT = 10;

  static final class Totals {
    long eventCount;
    long deadLetterCount;
    private long risk;
    private final Map<Integer, ProductTotals> products = new HashMap<>();

    private ProductTotals getProduct(int productId) {
      return products.computeIfAbsent(productId, ProductTotals::new);
    }
  }

  private static final class ProductTotals {
    final int productId;
    long eventCount;
    long cents;

    ProductTotals(int productId) {
      this.productId = productId;
    }
  }

  /** By the start of a {@code request_events} window, whose length divides all others. */
  private final NavigableMap<Long, Totals> slices = new TreeMap<>();

  void addEvent(Workload.Event event, long sliceStart) {
    Totals totals = slices.computeIfAbsent(sliceStart, _ -> new Totals());
    if (event.isBad()) {
      totals.deadLetterCount++;
      return;
    }
    totals.eventCount++;
    totals.risk += event.getRisk();
    ProductTotals product = totals.getProduct(event.productId());
    product.eventCount++;
    product.cents += event.cents();
  }

  /** Returns the start of each window of {@code view} that has events. */
  Set<Long> getWindowStarts(View view) {
    return Set.copyOf(slices.keySet().stream().map(view::getWindowStart).toList());
  }

  Totals computeTotals(View view, long windowStart) {
    var totals = new Totals();
    for (Totals slice : slices.subMap(windowStart, windowStart + view.getWindowMillis()).values()) {
      totals.eventCount += slice.eventCount;
      totals.deadLetterCount += slice.deadLetterCount;
      totals.risk += slice.risk;
      for (ProductTotals part : slice.products.values()) {
        ProductTotals product = totals.getProduct(part.productId);
        product.eventCount += part.eventCount;
        product.cents += part.cents;
      }
    }
    return totals;
  }

  /** Returns each row as the JSON members that follow the window bounds. */
  List<String> computeRows(View view, long windowStart) {
    Totals totals = computeTotals(view, windowStart);
    List<ProductTotals> ranking =
        totals.products.values().stream()
            .sorted(
                Comparator.<ProductTotals>comparingLong(product -> -product.eventCount)
                    .thenComparingInt(product -> product.productId))
            .toList();
    var rows = new ArrayList<String>();
    for (ProductTotals product : ranking) {
      String prefix =
          "{\"product_id\":" + product.productId + ",\"event_count\":" + product.eventCount;
      if (view == View.PRODUCT_TOTALS) {
        rows.add(prefix + ",\"revenue\":" + BigDecimal.valueOf(product.cents, 2) + "}");
      } else if (view == View.RANKED_PRODUCTS && rows.size() < TOP_COUNT) {
        rows.add(prefix + ",\"row_num\":" + (rows.size() + 1) + "}");
      }
    }
    if (view == View.RISK_TOTALS && totals.eventCount > 0) {
      rows.add("{\"event_count\":" + totals.eventCount + ",\"risk\":" + totals.risk + "}");
    }
    return rows;
  }
}
