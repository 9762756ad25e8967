package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.ProductChanges;
import dev.spillway.testkit.workload.TableChanges;
import dev.spillway.testkit.workload.View;
import java.util.List;

/** The products with the most events in the window, and their titles. */
final class BestsellersOracle implements ViewOracle {
  private static final int TOP_COUNT = 100;

  private final SlidingSeconds<Multiset> seconds = new SlidingSeconds<>(View.BESTSELLERS);
  private final Multiset productIds = new Multiset();
  private final JoinedTables tables;

  BestsellersOracle(JoinedTables tables) {
    this.tables = tables;
  }

  @Override
  public List<Row> addSecond(long secondEnd, SecondEvents events) {
    Multiset added = new Multiset();
    KeyedTotals products = events.products;
    products
        .streamIndexes()
        .forEach(
            index ->
                added.addValue(
                    (int) products.getKey(index),
                    (int) products.getTotal(index, SecondEvents.EVENTS)));
    productIds.addAll(added, 1);
    seconds.addSecond(added).ifPresent(expired -> productIds.addAll(expired, -1));
    return Ranking.selectTop(TOP_COUNT, productIds.streamRows()).stream()
        .map(this::addTitle)
        .toList();
  }

  private Row addTitle(Row row) {
    long revision = tables.getRevision(ProductChanges.TABLE_NAME, row.key());
    long title =
        revision == TableChanges.DELETED ? Row.NULL : ProductChanges.getTitle(row.key(), revision);
    return new Row(row.key(), row.first(), row.second(), title);
  }
}
