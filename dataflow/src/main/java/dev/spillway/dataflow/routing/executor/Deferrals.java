package dev.spillway.dataflow.routing.executor;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;
import static dev.spillway.dataflow.runtime.Nanos.SECOND;

import dev.spillway.dataflow.routing.task.RoutedPlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The plans of which one executor returns the tasks, because its host lacks the version of a joined
 * table. It gets their tasks again after a delay, which doubles until it completes one.
 */
public final class Deferrals {
  private static final long MIN_DELAY_NANOS = 20 * MILLISECOND;
  private static final long MAX_DELAY_NANOS = 320 * MILLISECOND;

  /** A series ends if its plan has had no task for this long. */
  private static final long SERIES_TIMEOUT_NANOS = 2 * SECOND;

  /** A follower changes to another node within this time. */
  private static final long RECOVERY_TIMEOUT_NANOS = 3 * SECOND / 2;

  private final Map<RoutedPlan, Series> seriesByPlan = new HashMap<>();
  private final Set<RoutedPlan> completedPlans = new HashSet<>();

  /** The consecutive deferrals of one plan. */
  private static final class Series {
    final long firstNanos;
    long lastNanos;
    long delayNanos;
    boolean isDelayed;

    Series(long firstNanos) {
      this.firstNanos = firstNanos;
    }
  }

  void recordDeferral(RoutedPlan plan, long nowNanos) {
    Series series = seriesByPlan.computeIfAbsent(plan, _ -> new Series(nowNanos));
    if (!series.isDelayed) {
      series.delayNanos = Math.clamp(2 * series.delayNanos, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
      series.lastNanos = nowNanos;
      series.isDelayed = true;
    }
  }

  void recordResult(RoutedPlan plan) {
    seriesByPlan.remove(plan);
    completedPlans.add(plan);
  }

  void removePlan(RoutedPlan plan) {
    seriesByPlan.remove(plan);
    completedPlans.remove(plan);
  }

  public void removeExpired(long nowNanos) {
    seriesByPlan.values().removeIf(series -> nowNanos - series.lastNanos > SERIES_TIMEOUT_NANOS);
    for (Series series : seriesByPlan.values()) {
      series.isDelayed &= nowNanos - series.lastNanos < series.delayNanos;
    }
  }

  boolean isDeferred(RoutedPlan plan) {
    Series series = seriesByPlan.get(plan);
    return series != null && series.isDelayed;
  }

  /** Returns whether the host has lacked versions for so long that others must do its work. */
  boolean isPersistent() {
    return !seriesByPlan.isEmpty()
        && seriesByPlan.values().stream().anyMatch(series -> series.delayNanos == MAX_DELAY_NANOS);
  }

  /** Returns whether a mirror that the host had loaded no longer gets its updates. */
  public boolean hasStaleMirror() {
    return !seriesByPlan.isEmpty()
        && seriesByPlan.entrySet().stream()
            .anyMatch(
                entry ->
                    completedPlans.contains(entry.getKey())
                        && entry.getValue().lastNanos - entry.getValue().firstNanos
                            > RECOVERY_TIMEOUT_NANOS);
  }
}
