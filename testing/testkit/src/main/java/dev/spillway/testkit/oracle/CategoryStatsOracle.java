package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.ProductChanges;
import dev.spillway.testkit.workload.TableChanges;
import java.util.List;

/** The events and commission of each category. That of a product without a row is NULL. */
record CategoryStatsOracle(JoinedTables tables) implements ViewOracle {
  private static final int EVENTS = 0;
  private static final int COMMISSION = 1;
  private static final int COLUMN_COUNT = 2;

  @Override
  public List<Row> addSecond(long secondEnd, SecondEvents events) {
    KeyedTotals categories = new KeyedTotals(COLUMN_COUNT);
    KeyedTotals products = events.products;
    for (int productIndex : products.streamIndexes().toArray()) {
      long productId = products.getKey(productIndex);
      long revision = tables.getRevision(ProductChanges.TABLE_NAME, productId);
      boolean hasRow = revision != TableChanges.DELETED;
      int index =
          categories.addKey(hasRow ? ProductChanges.getCategory(productId, revision) : Row.NULL);
      categories.addValue(index, EVENTS, products.getTotal(productIndex, SecondEvents.EVENTS));
      long rate = hasRow ? ProductChanges.getCommissionPerMille(productId, revision) : 0;
      categories.addValue(
          index, COMMISSION, products.getTotal(productIndex, SecondEvents.AMOUNT) * rate);
    }
    return categories
        .streamIndexes()
        .mapToObj(
            index ->
                new Row(
                    categories.getKey(index),
                    categories.getTotal(index, EVENTS),
                    WindowTotals.toNullableSum(categories.getTotal(index, COMMISSION)),
                    0))
        .toList();
  }
}
