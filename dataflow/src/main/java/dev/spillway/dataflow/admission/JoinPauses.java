package dev.spillway.dataflow.admission;

import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.ReaderBackpressure;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * When each inner view was last paused for the other side of its join. A view that is ahead resumes
 * briefly for each window that the join takes, and the wait before that is no overload.
 */
final class JoinPauses {
  /** A view that keeps pace with its join is paused again within this time. */
  private static final long MAX_RESUME_MILLIS = 5_000;

  private final Map<OutputId, Long> pauseMillisByView = new HashMap<>();
  private long timeMillis;

  /** Takes a sample at the sequencer's time {@code nowMillis}, and forgets dropped views. */
  void update(Set<OutputId> views, Map<OutputId, ReaderBackpressure.Cause> causes, long nowMillis) {
    timeMillis = nowMillis;
    pauseMillisByView.keySet().retainAll(views);
    causes.forEach(
        (view, cause) -> {
          if (cause == ReaderBackpressure.Cause.JOINED_VIEW) {
            pauseMillisByView.put(view, nowMillis);
          }
        });
  }

  /** Returns the time from which a step that closed at {@code closeMillis} counts as delayed. */
  long getDelayStartMillis(OutputId view, long closeMillis) {
    return Math.max(closeMillis, pauseMillisByView.getOrDefault(view, closeMillis));
  }

  boolean isWaitingForJoinedView(OutputId view) {
    Long pauseMillis = pauseMillisByView.get(view);
    return pauseMillis != null && timeMillis - pauseMillis <= MAX_RESUME_MILLIS;
  }
}
