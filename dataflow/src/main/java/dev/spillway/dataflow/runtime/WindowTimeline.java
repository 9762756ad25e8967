package dev.spillway.dataflow.runtime;

import dev.spillway.dataflow.runtime.DelayTrace.Step;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * When this node finished each step of the latest windows. Histograms show how long a step takes in
 * general, and the timelines of all nodes show which step and node delayed one window. Thread-safe.
 */
public final class WindowTimeline {
  static final int MAX_WINDOW_END_COUNT = 120;

  /** Bounds the memory with thousands of views. The slowest ones are kept. */
  static final int MAX_VIEW_COUNT = 32;

  /**
   * The work on all windows that end at one time.
   *
   * @param stepEndMillis the time from {@code endMillis} until this node last finished each step
   * @param criticalPaths by view, the trace of the last result that this node committed
   */
  public record Entry(
      long endMillis, Map<Step, Long> stepEndMillis, Map<String, DelayTrace> criticalPaths) {}

  private final NavigableMap<Long, Entry> entriesByEnd = new TreeMap<>();

  /** Notes that {@code step} has ended at the time of {@code trace}. */
  public synchronized void recordStep(Step step, DelayTrace trace) {
    getEntry(trace).stepEndMillis.merge(step, trace.getDelayMillis(), Math::max);
  }

  /** Notes that a result of {@code viewName} has committed at the time of {@code trace}. */
  public synchronized void recordResult(String viewName, DelayTrace trace) {
    recordStep(Step.RESULT_COMMIT, trace);
    Map<String, DelayTrace> paths = getEntry(trace).criticalPaths;
    paths.put(viewName, trace);
    if (paths.size() > MAX_VIEW_COUNT) {
      paths.values().stream()
          .reduce((first, second) -> first.timeMillis() <= second.timeMillis() ? first : second)
          .ifPresent(paths.values()::remove);
    }
  }

  /** Returns copies of the latest {@code limit} entries, oldest first. */
  public synchronized List<Entry> listLatestEntries(int limit) {
    return entriesByEnd.values().stream()
        .skip(Math.max(0, entriesByEnd.size() - limit))
        .map(
            entry ->
                new Entry(
                    entry.endMillis,
                    new EnumMap<>(entry.stepEndMillis),
                    new TreeMap<>(entry.criticalPaths)))
        .toList();
  }

  private Entry getEntry(DelayTrace trace) {
    Entry entry =
        entriesByEnd.computeIfAbsent(
            trace.windowEndMillis(),
            endMillis -> new Entry(endMillis, new EnumMap<>(Step.class), new TreeMap<>()));
    if (entriesByEnd.size() > MAX_WINDOW_END_COUNT) {
      entriesByEnd.pollFirstEntry();
    }
    return entry;
  }
}
