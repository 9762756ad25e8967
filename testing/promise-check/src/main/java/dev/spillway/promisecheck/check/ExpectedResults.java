package dev.spillway.promisecheck.check;

import dev.spillway.promisecheck.history.View;
import dev.spillway.promisecheck.history.Workload;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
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

    private void addEvent(Workload.Event event, View view) {
      eventCount++;
      risk += event.getRisk();
      ProductTotals product = products.computeIfAbsent(event.productId(), ProductTotals::new);
      product.eventCount++;
      product.cents += event.cents();
      if (view.hasViewerCount()) {
        product.viewerIds.set(event.viewerId());
      }
    }

    private void addStep(Totals step) {
      eventCount += step.eventCount;
      deadLetterCount += step.deadLetterCount;
      risk += step.risk;
      for (ProductTotals part : step.products.values()) {
        ProductTotals product = products.computeIfAbsent(part.productId, ProductTotals::new);
        product.eventCount += part.eventCount;
        product.cents += part.cents;
        product.viewerIds.or(part.viewerIds);
      }
    }
  }

  private static final class ProductTotals {
    final int productId;
    final BitSet viewerIds = new BitSet(0);
    long eventCount;
    long cents;

    ProductTotals(int productId) {
      this.productId = productId;
    }
  }

  private final Map<View, NavigableMap<Long, Totals>> stepsByView = new EnumMap<>(View.class);

  /** {@code sliceStart} is that of a {@code request_events} window, whose length divides all. */
  void addEvent(Workload.Event event, long sliceStart) {
    for (View view : View.values()) {
      Totals totals =
          getSteps(view).computeIfAbsent(view.getStepStart(sliceStart), _ -> new Totals());
      if (event.isDeadLetterOf(view)) {
        totals.deadLetterCount++;
      } else {
        totals.addEvent(event, view);
      }
    }
  }

  /** Returns the start of each step of {@code view} that has events. */
  Set<Long> getStepStarts(View view) {
    return Set.copyOf(getSteps(view).keySet());
  }

  /** Returns the totals of the window whose last step begins at {@code stepStart}. */
  Totals computeTotals(View view, long stepStart) {
    var totals = new Totals();
    getSteps(view)
        .subMap(view.getWindowStart(stepStart), true, stepStart, true)
        .values()
        .forEach(totals::addStep);
    return totals;
  }

  private NavigableMap<Long, Totals> getSteps(View view) {
    return stepsByView.computeIfAbsent(view, _ -> new TreeMap<>());
  }

  /** Returns each row as the JSON members that follow the window bounds. */
  List<String> computeRows(View view, long stepStart) {
    Totals totals = computeTotals(view, stepStart);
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
      } else if (view.hasViewerCount()) {
        rows.add(prefix + ",\"viewer_count\":" + product.viewerIds.cardinality() + "}");
      }
    }
    if (view == View.RISK_TOTALS && totals.eventCount > 0) {
      rows.add("{\"event_count\":" + totals.eventCount + ",\"risk\":" + totals.risk + "}");
    }
    return rows;
  }
}
