package dev.spillway.systemtest.upgrade;

/** The UDF of the archived catalog, which refers to it by name. */
public final class OrderFunctions {
  private OrderFunctions() {}

  public static long triple(long amount) {
    return 3 * amount;
  }
}
