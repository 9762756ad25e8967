package dev.spillway.testkit.workload;

import java.util.List;

/** The set of views that the system under test must have deployed. */
public enum Workload {
  /** The views of curio.sql. */
  COUNTS,
  /** The views of curio.sql and fraud.sql. */
  FRAUD;

  /** The input table of both workloads. */
  public static final String TABLE = "events";

  public List<View> getViews() {
    return this == FRAUD
        ? List.of(View.PRODUCT_STATS, View.TOP_PRODUCTS, View.TOP_SELLERS, View.SUSPICIOUS_PRODUCTS)
        : List.of(View.PRODUCT_STATS, View.TOP_PRODUCTS, View.TOP_SELLERS);
  }
}
