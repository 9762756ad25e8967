package dev.spillway.dataflow.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * How long each table's oldest window has waited for its result. A wait excludes the duration of
 * each outage, because windows that an outage delayed are no sign of overload. It is at least the
 * duration of the input after that window, which no outage or restart resets.
 */
final class WindowDelays {
  /** A working sequencer commits many entries in this time. */
  private static final long OUTAGE_MILLIS = 1_000;

  /** A table counts as recovering for this long after its delay was past the limit. */
  private static final long RECOVERY_MILLIS = 10_000;

  private final long maxDelayMillis;
  private final Map<Integer, Long> recoveryEndByTableId = new HashMap<>();
  private Map<Integer, Long> oldestEndByTableId = Map.of();
  private Map<Integer, Long> laterInputMillisByTableId = Map.of();
  private long timeMillis;

  /** The outages since the end of the oldest window, in order. */
  private final Deque<Outage> outages = new ArrayDeque<>();

  private record Outage(long startMillis, long endMillis) {}

  WindowDelays(long maxDelayMillis) {
    this.maxDelayMillis = maxDelayMillis;
  }

  /**
   * {@code nowMillis} is the sequencer's time, and {@code isServing} whether this node has work.
   * {@code laterInputMillis} has, by table id, the total length of the closed slices after its
   * oldest window.
   */
  void update(
      Map<Integer, Long> oldestEnds,
      Map<Integer, Long> laterInputMillis,
      long nowMillis,
      boolean isServing) {
    if (isOutage(nowMillis, isServing)) {
      boolean isContinued = !outages.isEmpty() && outages.getLast().endMillis == timeMillis;
      outages.add(
          new Outage(isContinued ? outages.removeLast().startMillis : timeMillis, nowMillis));
    }
    // A window can lose its results again, so recent outages are kept even if none is waiting.
    long oldestEndMillis =
        oldestEnds.values().stream().reduce(nowMillis - maxDelayMillis, Math::min);
    outages.removeIf(outage -> outage.endMillis < oldestEndMillis);
    timeMillis = nowMillis;
    oldestEndByTableId = oldestEnds;
    laterInputMillisByTableId = laterInputMillis;
    recoveryEndByTableId.values().removeIf(endMillis -> endMillis <= nowMillis);
    for (int tableId : oldestEnds.keySet()) {
      if (computeDelayMillis(tableId) > maxDelayMillis) {
        recoveryEndByTableId.put(tableId, nowMillis + RECOVERY_MILLIS);
      }
    }
  }

  /** Returns whether an outage has lasted since the previous {@link #update}. */
  boolean isOutage(long nowMillis, boolean isServing) {
    return !isServing || nowMillis - timeMillis > OUTAGE_MILLIS;
  }

  long computeDelayMillis(int tableId) {
    long endMillis = oldestEndByTableId.getOrDefault(tableId, timeMillis);
    long waitMillis = timeMillis - endMillis;
    for (Outage outage : outages) {
      waitMillis -= Math.max(0, outage.endMillis - Math.max(outage.startMillis, endMillis));
    }
    return Math.max(laterInputMillisByTableId.getOrDefault(tableId, 0L), waitMillis);
  }

  boolean isRecovering(int tableId) {
    return recoveryEndByTableId.containsKey(tableId);
  }
}
