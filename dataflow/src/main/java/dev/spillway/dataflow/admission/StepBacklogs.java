package dev.spillway.dataflow.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Tells the views that are catching up on the steps of an outage from those that cannot keep up. A
 * long window has rows for each step of an outage, which can take minutes, and refusing input would
 * not shorten that.
 *
 * <p>A view is catching up while its lag keeps reaching a new minimum since the last outage. One
 * that has been on time since then can reach none, so its delay always counts.
 */
final class StepBacklogs {
  private final long maxDelayMillis;
  private final Map<Integer, Minimum> minimumByViewId = new HashMap<>();
  private Map<Integer, Long> sealedMillisByViewId = Map.of();
  private long outageEndMillis;
  private long timeMillis;

  private record Minimum(long lagMillis, long reachedMillis) {}

  StepBacklogs(long maxDelayMillis) {
    this.maxDelayMillis = maxDelayMillis;
  }

  /**
   * Takes a sample at the sequencer's time {@code nowMillis}.
   *
   * @param lagMillisByViewId how long ago each view's first unpublished step ended, or 0
   * @param isOutage whether the sequencer has stood still since the last sample
   */
  void update(Map<Integer, Long> lagMillisByViewId, long nowMillis, boolean isOutage) {
    timeMillis = nowMillis;
    outageEndMillis = isOutage ? nowMillis : outageEndMillis;
    minimumByViewId.keySet().retainAll(isOutage ? Set.of() : lagMillisByViewId.keySet());
    lagMillisByViewId.forEach(
        (viewId, lagMillis) ->
            minimumByViewId.merge(
                viewId,
                new Minimum(lagMillis, nowMillis),
                (old, sample) -> sample.lagMillis < old.lagMillis ? sample : old));
  }

  /**
   * Must precede {@link #update}. By event time, the steps of an outage close only as the watermark
   * passes them, so each such advance starts the view's minimum again.
   *
   * @param nextSealedMillisByViewId the time up to which the steps of each such view are closed
   */
  void followWatermarks(Map<Integer, Long> nextSealedMillisByViewId) {
    sealedMillisByViewId.forEach(
        (viewId, sealedMillis) -> {
          if (sealedMillis < outageEndMillis
              && sealedMillis < nextSealedMillisByViewId.getOrDefault(viewId, 0L)) {
            minimumByViewId.remove(viewId);
          }
        });
    sealedMillisByViewId = nextSealedMillisByViewId;
  }

  boolean isCatchingUp(int viewId) {
    Minimum minimum = minimumByViewId.get(viewId);
    return minimum != null
        && minimum.lagMillis > 0
        && timeMillis - minimum.reachedMillis <= maxDelayMillis;
  }
}
