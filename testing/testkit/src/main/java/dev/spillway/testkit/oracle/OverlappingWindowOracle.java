package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.View;
import java.util.List;

/** Restates one view of sellers.sql in plain Java. Implementations are not thread-safe. */
public interface OverlappingWindowOracle {
  /**
   * Adds the valid events of the second after that of the previous call.
   *
   * @return the exact rows of the window that ends at {@code secondEnd}
   */
  List<Row> addSecond(long secondEnd, List<Event> events);

  static OverlappingWindowOracle create(View view) {
    return switch (view.topic()) {
      case "seller_totals" -> new SellerTotalsOracle();
      case "show_audience" -> new ShowAudienceOracle();
      case "bestsellers" -> new BestsellersOracle();
      case "shared_addresses" -> new SharedAddressesOracle();
      default -> throw new IllegalArgumentException("the oracle has no view " + view.topic());
    };
  }
}
