package dev.spillway.dataflow;

import dev.spillway.dataflow.routing.ExecutorHealth;
import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.Membership;
import dev.spillway.transport.Clock;

/**
 * Gives up the incarnation of a node that cannot compute its input, so that other nodes recompute
 * it, and decides when the node registers again. It still votes and stores chunks meanwhile. Half
 * of the nodes always stay: if no node can run a plan, the cluster must still accept the statement
 * that drops it.
 */
final class Resignation {
  private static final long MIN_ABSENCE_MILLIS = 2_000;
  private static final long MAX_ABSENCE_MILLIS = 60_000;

  private final ReplicatedLog log;
  private final JobRunner jobRunner;
  private final Clock clock;

  /** Doubles with each resignation, because executors that hang in tasks look ready. */
  private long absenceMillis;

  private long absenceEndMillis;

  Resignation(ReplicatedLog log, JobRunner jobRunner, Clock clock) {
    this.log = log;
    this.jobRunner = jobRunner;
    this.clock = clock;
    absenceEndMillis = clock.getMonotonicMillis();
  }

  void resignIfStalled() {
    if (jobRunner.getStatus().executorHealth() != ExecutorHealth.STALLED
        || !log.isServing()
        || !areEnoughOtherNodesActive()) {
      return;
    }
    long nowMillis = clock.getMonotonicMillis();
    boolean isRepeated = nowMillis - absenceEndMillis < MAX_ABSENCE_MILLIS;
    absenceMillis =
        Math.clamp(isRepeated ? 2 * absenceMillis : 0, MIN_ABSENCE_MILLIS, MAX_ABSENCE_MILLIS);
    absenceEndMillis = nowMillis + absenceMillis;
    log.resign("no executor can run the node's tasks", this::shouldRegister);
  }

  private boolean shouldRegister() {
    return !areEnoughOtherNodesActive()
        || (clock.getMonotonicMillis() >= absenceEndMillis
            && jobRunner.getStatus().executorHealth() == ExecutorHealth.READY);
  }

  private boolean areEnoughOtherNodesActive() {
    Membership membership = log.getState().getMembership();
    long otherCount =
        membership.getActiveMembers().stream()
            .filter(member -> member.nodeId() != log.getNodeId())
            .count();
    return 2 * otherCount >= membership.getPermanentCount();
  }
}
