package dev.spillway.dataflow.routing.executor;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;

import dev.spillway.dataflow.routing.task.RoutedPlan;
import java.util.HashSet;
import java.util.Set;

/**
 * The plans of which one executor has returned a task, because its host lacks the version of a
 * joined table. It gets their tasks again after a delay, which doubles while that repeats.
 */
public final class Deferrals {
  private static final long MIN_DELAY_NANOS = 20 * MILLISECOND;
  private static final long MAX_DELAY_NANOS = 320 * MILLISECOND;

  private final Set<RoutedPlan> plans = new HashSet<>();
  private long delayNanos;
  private long startNanos;

  void addPlan(RoutedPlan plan, long nowNanos) {
    if (plans.isEmpty()) {
      boolean isRepeated = nowNanos - startNanos < 2 * MAX_DELAY_NANOS;
      delayNanos = Math.clamp(isRepeated ? 2 * delayNanos : 0, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
      startNanos = nowNanos;
    }
    plans.add(plan);
  }

  public void removeExpired(long nowNanos) {
    if (!plans.isEmpty() && nowNanos - startNanos >= delayNanos) {
      plans.clear();
    }
  }

  boolean isDeferred(RoutedPlan plan) {
    return !plans.isEmpty() && plans.contains(plan);
  }

  /** Returns whether the host has lacked versions for so long that others must do its work. */
  boolean isPersistent() {
    return !plans.isEmpty() && delayNanos == MAX_DELAY_NANOS;
  }
}
