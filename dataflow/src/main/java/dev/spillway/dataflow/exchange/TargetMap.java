package dev.spillway.dataflow.exchange;

import dev.spillway.log.state.WindowTable;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingStage;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Values by {@link MergeTarget}, in the order of their insertion, and indexed by interval. A
 * backlog of windows with many key groups has some 100,000 targets, so the search for committed
 * ones visits only the intervals that have changed. See journal/scale-simulation.md.
 */
public final class TargetMap<V> {
  private final Map<MergeTarget, V> valuesByTarget = new LinkedHashMap<>();
  private final Map<PendingInterval, Bucket> bucketsByInterval = new LinkedHashMap<>();
  private final Consumer<V> onRemoved;

  private final class Bucket {
    final Map<MergeTarget, V> values = new LinkedHashMap<>();

    /** The state of the interval at the last visit of its values, or null before the first. */
    @Nullable ResultState visitedState;

    /** Returns whether no value is left. */
    boolean removeValues(Predicate<V> isObsolete) {
      for (var iterator = values.entrySet().iterator(); iterator.hasNext(); ) {
        var entry = iterator.next();
        if (isObsolete.test(entry.getValue())) {
          valuesByTarget.remove(entry.getKey());
          onRemoved.accept(entry.getValue());
          iterator.remove();
        }
      }
      return values.isEmpty();
    }
  }

  /** All that decides which merges an interval still needs. */
  private record ResultState(
      boolean exists,
      List<PendingStage> stages,
      int generation,
      int resultCount,
      boolean isComplete) {
    static ResultState create(PendingInterval interval, WindowTable windows) {
      return new ResultState(
          interval.equals(windows.findInterval(interval.getId()).orElse(null)),
          interval.getStages(),
          interval.getGeneration(),
          interval.getResultCount(),
          interval.isComplete());
    }
  }

  /** {@code onRemoved} must not change this map. */
  public TargetMap(Consumer<V> onRemoved) {
    this.onRemoved = onRemoved;
  }

  public @Nullable V find(MergeTarget target) {
    return valuesByTarget.get(target);
  }

  public Collection<V> getAll() {
    return Collections.unmodifiableCollection(valuesByTarget.values());
  }

  /** Requires that {@code interval} has a value. */
  public Collection<V> getAll(PendingInterval interval) {
    return Collections.unmodifiableCollection(
        Objects.requireNonNull(bucketsByInterval.get(interval)).values.values());
  }

  /** Returns the intervals that have a value. */
  public List<PendingInterval> listIntervals() {
    return List.copyOf(bucketsByInterval.keySet());
  }

  /** Requires that {@code target}, which belongs to {@code interval}, has no value. */
  public void add(MergeTarget target, PendingInterval interval, V value) {
    valuesByTarget.put(target, value);
    bucketsByInterval.computeIfAbsent(interval, _ -> new Bucket()).values.put(target, value);
  }

  public void removeIf(Predicate<V> isObsolete) {
    bucketsByInterval.values().removeIf(bucket -> bucket.removeValues(isObsolete));
  }

  /**
   * As {@link #removeIf}, but only for the intervals whose results or stages have changed in {@code
   * windows} since the last call.
   */
  public void removeFromChangedIntervals(WindowTable windows, Predicate<V> isObsolete) {
    for (var iterator = bucketsByInterval.entrySet().iterator(); iterator.hasNext(); ) {
      var entry = iterator.next();
      Bucket bucket = entry.getValue();
      ResultState state = ResultState.create(entry.getKey(), windows);
      if (!state.equals(bucket.visitedState)) {
        bucket.visitedState = state;
        if (bucket.removeValues(isObsolete)) {
          iterator.remove();
        }
      }
    }
  }
}
