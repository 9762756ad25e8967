package dev.spillway.log.consensus;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.consensus.ConsensusMessage.Heartbeat;
import dev.spillway.transport.Clock;

/**
 * Counts the recent stalls of the link between the leader and one node. Heavy packet loss, or a
 * disk that blocks a consensus loop, causes many stalls that each end before the failure timeout. A
 * pause of the node's process is not a stall. See journal/unstable-links.md.
 */
final class LinkMonitor {
  private static final int UNSTABLE_STALL_COUNT = 3;

  /** A fence costs a recomputation, so it needs more evidence than any other reaction. */
  private static final int UNUSABLE_STALL_COUNT = 10;

  /** The stalls are forgotten after this many failure timeouts without another. */
  private static final int MEMORY_TIMEOUT_COUNT = 10;

  private static final int MAX_MEMORY_DOUBLINGS = 2;

  private final Clock clock;
  private final LogConfig.Timing timing;
  private long lastHeartbeatMillis;

  /** The time for which the heartbeats have reported a late feed, without the node's pauses. */
  private long lateFeedMillis;

  private long lastPauseMillis;
  private long millisSinceStall;
  private int stallCount;

  /** Each time that the link becomes unstable again, it needs twice as long to prove stable. */
  private int recoveryCount;

  LinkMonitor(Clock clock, LogConfig.Timing timing) {
    this.clock = clock;
    this.timing = timing;
    lastHeartbeatMillis = clock.getMonotonicMillis();
    lastPauseMillis = lastHeartbeatMillis - getMemoryMillis();
  }

  void record(Heartbeat heartbeat) {
    long pauseMillis = Math.max(0, heartbeat.sendGapMillis() - timing.getHeartbeatMillis());
    long silenceMillis = Math.max(0, getSilenceMillis() - pauseMillis);
    lastHeartbeatMillis = clock.getMonotonicMillis();
    if (pauseMillis >= timing.nodeTimeoutMillis() / 2) {
      lastPauseMillis = lastHeartbeatMillis;
    }
    long waitMillis = lateFeedMillis + silenceMillis;
    boolean isFeedLate = !heartbeat.hasLeader() || heartbeat.getFeedDelayMillis(timing) > 0;
    if (isFeedLate && silenceMillis < timing.nodeTimeoutMillis()) {
      lateFeedMillis = waitMillis;
      return;
    }
    lateFeedMillis = 0;
    millisSinceStall += waitMillis;
    if (waitMillis >= timing.nodeTimeoutMillis()) {
      // A stall counts once per timeout. One alone, as in a partition, makes no link unstable.
      stallCount +=
          (int) Math.min(waitMillis / timing.nodeTimeoutMillis(), UNSTABLE_STALL_COUNT - 1);
      millisSinceStall = 0;
    } else if (hasProvenStable()) {
      recoveryCount += stallCount >= UNSTABLE_STALL_COUNT ? 1 : 0;
      stallCount = 0;
    }
  }

  /** Takes over the verdict that a previous leader reached about its own links. */
  void markUnstable() {
    stallCount = UNSTABLE_STALL_COUNT;
  }

  /** Returns whether the link has not yet worked for two timeouts since its last stall. */
  boolean hasJustStalled() {
    return stallCount > 0 && millisSinceStall < 2 * timing.nodeTimeoutMillis();
  }

  boolean isUnusable() {
    return stallCount >= UNUSABLE_STALL_COUNT && !hasNodePausedRecently();
  }

  boolean isUnstable() {
    return stallCount >= UNSTABLE_STALL_COUNT && !isDown();
  }

  boolean hasStalledRecently() {
    return stallCount > 0 || lateFeedMillis + getSilenceMillis() >= timing.nodeTimeoutMillis();
  }

  boolean hasProvenStable() {
    int doublingCount = isUnstable() ? Math.min(recoveryCount, MAX_MEMORY_DOUBLINGS) : 0;
    return millisSinceStall >= getMemoryMillis() << doublingCount;
  }

  /**
   * Returns whether the node's main loop has paused recently, as it does when it lacks CPU time.
   */
  boolean hasNodePausedRecently() {
    return clock.getMonotonicMillis() - lastPauseMillis < getMemoryMillis();
  }

  /** Returns whether the node has been silent for so long that its link is no evidence. */
  boolean isDown() {
    return getSilenceMillis() >= getMemoryMillis();
  }

  private long getMemoryMillis() {
    return MEMORY_TIMEOUT_COUNT * timing.nodeTimeoutMillis();
  }

  private long getSilenceMillis() {
    return clock.getMonotonicMillis() - lastHeartbeatMillis;
  }
}
