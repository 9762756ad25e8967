package dev.spillway.dataflow.routing;

/**
 * The settings of a router.
 *
 * @param residentCount resident executors that the node runs
 * @param nodeCores the cores of the node and those executors
 * @param minWorkers the workers that the whole cluster keeps at any load
 * @param maxWorkers the most workers in the whole cluster; 0 turns reshaping off
 * @param forcedWorkers if above 0, the cluster's number of workers during any burst. It wastes
 *     workers and exists to measure fan-in and stragglers; see journal/hedging.md
 * @param isHedgingEnabled false only to measure what hedging gains; see journal/hedging.md
 * @param warmUpMillis CPU time that a new executor spends on synthetic input before its first task
 */
public record RouterConfig(
    int residentCount,
    double nodeCores,
    int minWorkers,
    int maxWorkers,
    int forcedWorkers,
    boolean isHedgingEnabled,
    int warmUpMillis) {
  public static final int DEFAULT_MAX_WORKERS = 400;

  private static final int DEFAULT_WARM_UP_MILLIS = 15;
  private static final int MAX_RESIDENT_COUNT = 8;

  public RouterConfig {
    if (residentCount < 1 || !(nodeCores > 0)) {
      throw new IllegalArgumentException(
          "residentCount %d and nodeCores %s must be positive".formatted(residentCount, nodeCores));
    }
    if (maxWorkers < 0 || forcedWorkers < 0 || warmUpMillis < 0) {
      throw new IllegalArgumentException(
          "maxWorkers %d, forcedWorkers %d and warmUpMillis %d must not be negative"
              .formatted(maxWorkers, forcedWorkers, warmUpMillis));
    }
  }

  public static RouterConfig forNodeCores(double nodeCores) {
    int residentCount = Math.clamp(Math.round(nodeCores / 2), 1, MAX_RESIDENT_COUNT);
    return new RouterConfig(
        residentCount, nodeCores, 0, DEFAULT_MAX_WORKERS, 0, true, DEFAULT_WARM_UP_MILLIS);
  }

  /** Returns the cores that the resident executors can use if I/O and merging take half. */
  public double getLocalCores() {
    return Math.min(nodeCores / 2, 0.8 * residentCount);
  }

  public RouterConfig withMinWorkers(int count) {
    return new RouterConfig(
        residentCount, nodeCores, count, maxWorkers, forcedWorkers, isHedgingEnabled, warmUpMillis);
  }

  public RouterConfig withMaxWorkers(int count) {
    return new RouterConfig(
        residentCount, nodeCores, minWorkers, count, forcedWorkers, isHedgingEnabled, warmUpMillis);
  }

  public RouterConfig withForcedWorkers(int count) {
    return new RouterConfig(
        residentCount, nodeCores, minWorkers, maxWorkers, count, isHedgingEnabled, warmUpMillis);
  }

  public RouterConfig withHedging(boolean isEnabled) {
    return new RouterConfig(
        residentCount, nodeCores, minWorkers, maxWorkers, forcedWorkers, isEnabled, warmUpMillis);
  }

  public RouterConfig withWarmUpMillis(int millis) {
    return new RouterConfig(
        residentCount, nodeCores, minWorkers, maxWorkers, forcedWorkers, isHedgingEnabled, millis);
  }
}
