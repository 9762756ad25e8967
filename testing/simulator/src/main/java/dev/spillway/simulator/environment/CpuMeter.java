package dev.spillway.simulator.environment;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * Measures the real CPU time of one simulated thread's tasks. A run that charges this time is not
 * deterministic. Garbage collection and the simulator's checkers are not included.
 */
public final class CpuMeter {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final double chargeFactor;
  private long totalNanos;
  private long maxTaskNanos;
  private long excludedNanos;

  /**
   * @param chargeFactor the virtual time for which a task blocks its thread, per unit of its CPU
   *     time. A factor of 2 simulates a machine that is half as fast as this one
   */
  public CpuMeter(double chargeFactor) {
    this.chargeFactor = chargeFactor;
  }

  public long getTotalNanos() {
    return totalNanos;
  }

  public long getMaxTaskNanos() {
    return maxTaskNanos;
  }

  /** Runs {@code action}, which is part of the current task, without counting its CPU time. */
  public void runExcluded(Runnable action) {
    excludedNanos += measureNanos(action);
  }

  /** Runs {@code task}, and returns the virtual nanoseconds for which it blocks its thread. */
  long runTask(Runnable task) {
    excludedNanos = 0;
    long taskNanos = measureNanos(task) - excludedNanos;
    totalNanos += taskNanos;
    maxTaskNanos = Math.max(maxTaskNanos, taskNanos);
    return (long) (chargeFactor * taskNanos);
  }

  private static long measureNanos(Runnable action) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    action.run();
    return THREADS.getCurrentThreadCpuTime() - startNanos;
  }
}
