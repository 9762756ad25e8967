package dev.spillway.systemtest.fault;

/** A user-defined function whose result is far longer than its argument. */
public final class LongKeyFunction {
  private LongKeyFunction() {}

  public static String createKey(int id) {
    return id + "x".repeat(19_000);
  }
}
