package dev.spillway.simulator.cluster;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A UDF that fails in only some of the calls for the same event. */
public final class UnreliableFunction {
  private static final int AFFECTED_AMOUNT_DIVISOR = 16;

  /** A run stays on one thread. */
  private static final ThreadLocal<RandomGenerator> RANDOM = new ThreadLocal<>();

  private UnreliableFunction() {}

  static void setSeed(long seed) {
    RANDOM.set(new SplittableRandom(seed));
  }

  /** Returns true, or throws. */
  public static boolean check(long amount) {
    if (amount % AFFECTED_AMOUNT_DIVISOR == 0 && RANDOM.get().nextBoolean()) {
      throw new IllegalStateException("unavailable");
    }
    return true;
  }
}
