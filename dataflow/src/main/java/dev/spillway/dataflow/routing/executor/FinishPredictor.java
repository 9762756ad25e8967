package dev.spillway.dataflow.routing.executor;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;

import java.util.Deque;

/**
 * Predicts when the results of one executor will arrive.
 *
 * <p>The executor's speed comes from the durations that it reports itself, and the round trip is
 * counted separately. So a router that lacks CPU time does not take all its workers for slow ones.
 *
 * <p>For example, a worker with a slowdown of 2 gets two attempts of 10 ms at time 0, and the round
 * trip is 30 ms. The results are due at times 50 and 70. If none has arrived at time 60, the first
 * is overdue by 10 ms. It is then predicted to take another 10 ms, and the second 20 ms more.
 */
final class FinishPredictor {
  /** Keeps the fixed costs of a small task out of the slowdown. */
  private static final long TASK_OVERHEAD_NANOS = 3 * MILLISECOND;

  private final Deque<Attempt> attempts;
  private final RoundTripEstimate roundTrip;
  private double slowdown;

  /** The time at which the executor finished its last attempt, on the router's clock. */
  private long lastFinishNanos;

  /**
   * {@code attempts} are those without a result, in order of execution. The caller updates them.
   */
  FinishPredictor(
      Deque<Attempt> attempts, RoundTripEstimate roundTrip, double slowdown, long nowNanos) {
    this.attempts = attempts;
    this.roundTrip = roundTrip;
    this.slowdown = slowdown;
    lastFinishNanos = nowNanos;
  }

  /** Returns the recent ratio of a task's duration on the executor to its estimated CPU time. */
  double getSlowdown() {
    return slowdown;
  }

  void setSlowdown(double value) {
    slowdown = value;
  }

  /**
   * Learns from the result of {@code attempt}.
   *
   * @param elapsedNanos its duration on the executor
   * @param riseWeight the share of the slowdown that a higher sample replaces
   * @param fallWeight the same for a lower sample
   */
  void recordResult(
      Attempt attempt,
      long elapsedNanos,
      double riseWeight,
      double fallWeight,
      double maxSlowdown,
      long nowNanos) {
    double sample =
        (double) (elapsedNanos + TASK_OVERHEAD_NANOS)
            / (attempt.expectedNanos + TASK_OVERHEAD_NANOS);
    slowdown +=
        (sample > slowdown ? riseWeight : fallWeight) * (Math.min(maxSlowdown, sample) - slowdown);
    recordFinish(nowNanos);
  }

  /** Notes the arrival of a result, without learning from it. */
  void recordFinish(long nowNanos) {
    lastFinishNanos = nowNanos - roundTrip.getNanos();
  }

  /** Takes a pause of the router itself out of the current attempt's duration. */
  void discountPause(long pauseNanos, long nowNanos) {
    if (!attempts.isEmpty()) {
      lastFinishNanos = nowNanos - Math.max(0, getRunningNanos(nowNanos) - pauseNanos);
    }
  }

  /** Returns whether the current attempt has taken twice its predicted time. */
  boolean isLate(long nowNanos) {
    return !attempts.isEmpty()
        && getOverdueNanos(nowNanos) > getDurationNanos(attempts.getFirst()) + TASK_OVERHEAD_NANOS;
  }

  /** Returns the time until the result of {@code last}, which is one of the attempts. */
  long predictResultNanos(Attempt last, long nowNanos) {
    // An overdue result is predicted to be missing for as long again.
    long finishNanos = 2 * Math.max(0, getOverdueNanos(nowNanos)) - getRunningNanos(nowNanos);
    for (Attempt attempt : attempts) {
      finishNanos =
          Math.max(finishNanos, attempt.earliestStartNanos - nowNanos) + getDurationNanos(attempt);
      if (attempt.equals(last)) {
        break;
      }
    }
    return finishNanos + roundTrip.getNanos();
  }

  /**
   * Returns the time until the result of a further attempt.
   *
   * @param minWaitNanos how long that attempt waits for the tasks of other routers
   */
  long predictNextResultNanos(long expectedNanos, long minWaitNanos, long nowNanos) {
    long queueNanos = attempts.isEmpty() ? 0 : predictResultNanos(attempts.getLast(), nowNanos);
    return Math.max(queueNanos, minWaitNanos + roundTrip.getNanos())
        + (long) (slowdown * expectedNanos);
  }

  /** Returns for how long the first result has been missing, which is negative before it is due. */
  private long getOverdueNanos(long nowNanos) {
    return getRunningNanos(nowNanos) - getDurationNanos(attempts.getFirst()) - roundTrip.getNanos();
  }

  /** Returns the time since the predicted start of the first attempt. */
  private long getRunningNanos(long nowNanos) {
    return Math.min(nowNanos - lastFinishNanos, nowNanos - attempts.getFirst().earliestStartNanos);
  }

  private long getDurationNanos(Attempt attempt) {
    return (long) (slowdown * attempt.expectedNanos);
  }
}
