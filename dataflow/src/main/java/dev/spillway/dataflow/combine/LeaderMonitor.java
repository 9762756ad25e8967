package dev.spillway.dataflow.combine;

import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.log.Leadership;
import dev.spillway.log.state.command.Member;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Has the open units of the sequencer's leader computed again while its feed is overdue, so that
 * this overlaps the election instead of following it. See journal/leadership.md.
 */
public final class LeaderMonitor {
  private static final long POLL_MILLIS = 5;

  private final NodeContext context;
  private final UnitCoordinator units;

  /** The leader whose feed was overdue at the previous poll. */
  private @Nullable Leadership overdueLeadership;

  private boolean hasStartedShards;

  public LeaderMonitor(NodeContext context, UnitCoordinator units) {
    this.context = context;
    this.units = units;
  }

  /** Polls until the incarnation ends. */
  public void start() {
    schedulePoll(POLL_MILLIS);
  }

  private void schedulePoll(long delayMillis) {
    context.mainLoop().schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), this::poll);
  }

  /**
   * Two polls must agree, because after a stall of this node the feed can wait behind the timer.
   */
  private void poll() {
    if (context.computeQueue().isClosed()) {
      return;
    }

    Leadership leadership = context.log().getLeadership();
    long remainingMillis = context.log().getMillisUntilLeaderOverdue();
    boolean isOverdue = remainingMillis <= 0 && context.getLeaderId() >= 0;
    if (!leadership.equals(overdueLeadership)) {
      hasStartedShards = false;
    } else if (!isOverdue && hasStartedShards) {
      hasStartedShards = false;
      units.cancelEarlyShards();
    } else if (isOverdue && !hasStartedShards && leadership.nodeId() != context.getNodeId()) {
      hasStartedShards = true;
      context
          .getMembership()
          .findByNodeId(leadership.nodeId())
          .filter(Member::isLive)
          .ifPresent(units::startEarlyShards);
    }

    overdueLeadership = isOverdue ? leadership : null;
    schedulePoll(Math.max(POLL_MILLIS, remainingMillis));
  }
}
