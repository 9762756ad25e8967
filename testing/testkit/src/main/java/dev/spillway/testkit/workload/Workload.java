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
  /** Only this sliding top-k of sellers.sql. */
  BESTSELLERS,
  /** Only this cumulative distinct count of sellers.sql. */
  SELLER_TOTALS;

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
              View.SELLER_TOTALS, View.SHOW_AUDIENCE, View.BESTSELLERS, View.SHARED_ADDRESSES);
      case ALL -> SELLERS.listViewsWith(View.SUSPICIOUS_PRODUCTS);
      case BESTSELLERS -> List.of(View.BESTSELLERS);
      case SELLER_TOTALS -> List.of(View.SELLER_TOTALS);
    };
  }

  /** Returns the view that keyed subscribers follow. */
  public View getKeyedView() {
    return getViews().contains(View.SELLER_TOTALS) ? View.SELLER_TOTALS : getViews().getFirst();
  }

  private List<View> listViewsWith(View... furtherViews) {
    return Stream.concat(getViews().stream(), Stream.of(furtherViews)).toList();
  }
}
