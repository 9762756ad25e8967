package dev.spillway.testkit.oracle;

import com.carrotsearch.hppc.LongHashSet;
import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.View;
import java.util.List;

/** Each seller's purchases, revenue and distinct buyers since midnight. */
final class SellerTotalsOracle implements ViewOracle {
  private static final int ORDERS = 0;
  private static final int REVENUE = 1;
  private static final int BUYERS = 2;
  private static final int COLUMN_COUNT = 3;

  private final LongHashSet sellerViewerPairs = new LongHashSet();
  private KeyedTotals sellers = new KeyedTotals(COLUMN_COUNT);

  @Override
  public List<Row> addSecond(long secondEnd, SecondEvents events) {
    if (View.SELLER_TOTALS.windows().computeStart(secondEnd) == secondEnd - View.WINDOW_MILLIS) {
      sellerViewerPairs.release();
      sellers = new KeyedTotals(COLUMN_COUNT);
    }
    events.purchases.forEach(this::addPurchase);
    return sellers
        .streamIndexes()
        .mapToObj(
            index ->
                new Row(
                    sellers.getKey(index),
                    sellers.getTotal(index, ORDERS),
                    sellers.getTotal(index, REVENUE),
                    sellers.getTotal(index, BUYERS)))
        .toList();
  }

  private void addPurchase(Event purchase) {
    long sellerId = Event.getSellerId(purchase.productId());
    int index = sellers.addKey(sellerId);
    sellers.addValue(index, ORDERS, 1);
    sellers.addValue(index, REVENUE, purchase.amountCents());
    if (sellerViewerPairs.add((sellerId << Integer.SIZE) | purchase.viewerId())) {
      sellers.addValue(index, BUYERS, 1);
    }
  }
}
