package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.View;
import java.util.List;

/** Restates one view of sellers.sql in plain Java. Implementations are not thread-safe. */
public interface ViewOracle {
  /**
   * Adds the valid events of the second after that of the previous call.
   *
   * @return the exact rows of the window that ends at {@code secondEnd}
   */
  List<Row> addSecond(long secondEnd, SecondEvents events);

  /** The caller advances {@code tables} to each second before it adds that. */
  static ViewOracle create(View view, JoinedTables tables) {
    return switch (view.topic()) {
      case "seller_totals" -> new SellerTotalsOracle();
      case "show_audience" -> new ShowAudienceOracle();
      case "bestsellers" -> new BestsellersOracle(tables);
      case "category_stats" -> new CategoryStatsOracle(tables);
      case "blocked_purchases" -> new BlockedPurchasesOracle(tables);
      case "shared_addresses" -> new SharedAddressesOracle();
      default -> throw new IllegalArgumentException("the oracle has no view " + view.topic());
    };
  }
}
