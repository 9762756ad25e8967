package dev.spillway.dataflow.routing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Record ranges of one job that are computed together, by any number of attempts. */
final class Task {
  final long id;
  final Ledger ledger;
  final List<RecordRange> ranges;
  final long recordCount;

  /** Whether the task is suspected of ending executors. It is then never hedged. */
  boolean isIsolated;

  boolean isQueued;

  /** Whether the next attempt is speculative. */
  boolean isHedge;

  int runningAttemptCount;
  int totalAttemptCount;

  /** Attempts that ended with their executor. */
  int failureCount;

  /** Those of them whose executor reported a hang, an exit or a crash. */
  int reportedFailureCount;

  /** By view id, the executors that are known to have been ended by this task's only record. */
  final Map<Integer, Integer> evidenceCountByViewId = new HashMap<>();

  /**
   * Whether a worker vanished or ran out of heap with it. Only a resident executor shows the cause.
   */
  boolean prefersResident;

  /** How long an executor must have been ready before it gets this task. */
  long minExecutorAgeNanos;

  Task(long id, Ledger ledger, List<RecordRange> ranges) {
    this.id = id;
    this.ledger = ledger;
    this.ranges = ranges;
    long count = 0;
    for (RecordRange range : ranges) {
      count += range.recordCount();
    }
    recordCount = count;
  }

  /** Returns whether the job still needs this task's partial. */
  boolean isOpen() {
    return ledger.isOpen(this);
  }

  long estimateNanos() {
    return ledger.plan.estimateNanos(recordCount);
  }
}
