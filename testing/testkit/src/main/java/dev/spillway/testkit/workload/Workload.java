package dev.spillway.testkit.workload;

import java.util.List;
import java.util.stream.Stream;

/** The set of views that the system under test must have deployed. */
public enum Workload {
  /** The views of curio.sql. */
  COUNTS,
  /** The views of curio.sql and fraud.sql. */
  FRAUD,
  /** The views of curio.sql and sellers.sql. */
  SELLERS,
  /** The views of all three files. */
  ALL,
  /** Only this sliding top-k of sellers.sql. Table products stays empty. */
  BESTSELLERS,
  /** Only this cumulative distinct count of sellers.sql. */
  SELLER_TOTALS,
  /** Only this join of sellers.sql. */
  CATEGORY_STATS;

  /** The input table of every workload. */
  public static final String TABLE = "events";

  public boolean hasFraudView() {
    return getViews().contains(View.SUSPICIOUS_PRODUCTS);
  }

  /** If this is true, the table must have had no input before the run. */
  public boolean hasOverlappingWindows() {
    return getViews().stream().anyMatch(view -> view.windows().areOverlapping());
  }

  public List<View> getViews() {
    return switch (this) {
      case COUNTS -> List.of(View.PRODUCT_STATS, View.TOP_PRODUCTS, View.TOP_SELLERS);
      case FRAUD -> COUNTS.listViewsWith(View.SUSPICIOUS_PRODUCTS);
      case SELLERS ->
          COUNTS.listViewsWith(
              View.SELLER_TOTALS,
              View.SHOW_AUDIENCE,
              View.BESTSELLERS,
              View.CATEGORY_STATS,
              View.SHARED_ADDRESSES,
              View.BLOCKED_PURCHASES);
      case ALL -> SELLERS.listViewsWith(View.SUSPICIOUS_PRODUCTS);
      case BESTSELLERS -> List.of(View.BESTSELLERS);
      case SELLER_TOTALS -> List.of(View.SELLER_TOTALS);
      case CATEGORY_STATS -> List.of(View.CATEGORY_STATS);
    };
  }

  public boolean needsEvents() {
    return getViews().stream().anyMatch(View::needsEvents);
  }

  /** Returns the changes of each keyed table that the load writes. */
  public List<TableChanges> createTableChanges(LoadSpec spec) {
    if (!getViews().contains(View.CATEGORY_STATS)) {
      return List.of();
    }
    EventGenerator events = new EventGenerator(spec);
    return getViews().contains(View.BLOCKED_PURCHASES)
        ? List.of(new ProductChanges(events), new BlocklistChanges(events))
        : List.of(new ProductChanges(events));
  }

  /** Returns the view that keyed subscribers follow. */
  public View getKeyedView() {
    return getViews().contains(View.SELLER_TOTALS) ? View.SELLER_TOTALS : getViews().getFirst();
  }

  private List<View> listViewsWith(View... furtherViews) {
    return Stream.concat(getViews().stream(), Stream.of(furtherViews)).toList();
  }
}
