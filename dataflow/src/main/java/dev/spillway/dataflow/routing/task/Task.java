package dev.spillway.dataflow.routing.task;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Record ranges of one job that are computed together, by any number of attempts. */
public final class Task {
  public final long id;
  public final TaskTracker tracker;
  public final List<RecordRange> ranges;
  public final long recordCount;

  /** Whether the task is suspected of ending executors. It is then never hedged. */
  public boolean isIsolated;

  public boolean isQueued;

  /** Whether its one record has exceeded the limit of an ordinary partial. */
  public boolean isLarge;

  /** Whether the next attempt is speculative. */
  public boolean isHedge;

  public int runningAttemptCount;
  public int totalAttemptCount;

  /** Attempts that ended with their executor. */
  public int failureCount;

  /** Those of them whose fresh executor reported a hang, an exit or a crash. */
  public int reportedFailureCount;

  /** By view id, the fresh executors that this task's only record is known to have ended. */
  public final Map<Integer, Integer> evidenceCountByViewId = new HashMap<>();

  /** The fresh executors that ended while they ran its only record, for an unknown cause. */
  public int unexplainedExitCount;

  /** Whether the state of a worker has failed it, which may differ on the node's host. */
  public boolean prefersResident;

  /** Whether an executor has held it while it initialized a UDF, as another one might. */
  public boolean prefersInitializedExecutor;

  /** How long an executor must have been ready before it gets this task. */
  public long minExecutorAgeNanos;

  Task(long id, TaskTracker tracker, List<RecordRange> ranges) {
    this.id = id;
    this.tracker = tracker;
    this.ranges = ranges;
    long count = 0;
    for (RecordRange range : ranges) {
      count += range.recordCount();
    }
    recordCount = count;
  }

  /** Returns whether the job still needs this task's partial. */
  public boolean isOpen() {
    return tracker.isOpen(this);
  }

  public boolean isSuspect() {
    return isIsolated && tracker.plan.suspects.contains(this);
  }

  /**
   * Returns whether it must wait for an earlier suspect, whose outcome can spare it an executor: by
   * a longer timeout, or by a stall.
   */
  public boolean waitsForSuspect() {
    return isIsolated
        && !tracker.plan.suspects.isEmpty()
        && !tracker.plan.suspects.getFirst().equals(this);
  }

  public IsolationGroup getIsolationGroup() {
    return isSuspect() ? IsolationGroup.forSuspects(tracker.plan) : tracker.plan.isolationGroup;
  }

  public long estimateNanos() {
    return tracker.plan.estimateNanos(recordCount);
  }
}
