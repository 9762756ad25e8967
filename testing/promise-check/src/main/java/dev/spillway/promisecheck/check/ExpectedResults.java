package dev.spillway.promisecheck.check;

import dev.spillway.promisecheck.history.View;
import dev.spillway.promisecheck.history.Workload;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Evaluates the views of {@code schema.sql} over the counted events. */
final class ExpectedResults {
  private static final int TOP_COUNT = 10;

  static final class Totals {
    long eventCount;
    long deadLetterCount;
    private long risk;
    private final Map<Integer, ProductTotals> products = new HashMap<>();

    private void addEvent(Workload.Event event) {
      eventCount++;
      risk += event.getRisk();
      ProductTotals product = products.computeIfAbsent(event.productId(), ProductTotals::new);
      product.eventCount++;
      product.cents += event.cents();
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

  private final Map<View, Map<Long, Totals>> windowsByView = new EnumMap<>(View.class);

  /** {@code sliceStart} is that of a {@code request_events} window, whose length divides all. */
  void addEvent(Workload.Event event, long sliceStart) {
    for (View view : View.values()) {
      Totals totals =
          getWindows(view).computeIfAbsent(view.getWindowStart(sliceStart), _ -> new Totals());
      if (event.isDeadLetterOf(view)) {
        totals.deadLetterCount++;
      } else {
        totals.addEvent(event);
      }
    }
  }

  /** Returns the start of each window of {@code view} that has events. */
  Set<Long> getWindowStarts(View view) {
    return Set.copyOf(getWindows(view).keySet());
  }

  Totals getTotals(View view, long windowStart) {
    return getWindows(view).getOrDefault(windowStart, new Totals());
  }

  private Map<Long, Totals> getWindows(View view) {
    return windowsByView.computeIfAbsent(view, _ -> new HashMap<>());
  }

  /** Returns each row as the JSON members that follow the window bounds. */
  List<String> computeRows(View view, long windowStart) {
    Totals totals = getTotals(view, windowStart);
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
