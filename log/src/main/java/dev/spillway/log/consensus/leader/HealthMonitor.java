package dev.spillway.log.consensus.leader;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.consensus.health.AdaptiveTimeout;
import dev.spillway.log.consensus.health.NodeSession;
import dev.spillway.log.consensus.health.NodeSessions;
import dev.spillway.log.consensus.health.SlownessDetector;
import dev.spillway.log.consensus.message.ConsensusMessage.Heartbeat;
import dev.spillway.log.consensus.message.NodePhase;
import dev.spillway.log.consensus.raft.RaftReplica;
import dev.spillway.log.state.Command.SetRampStep;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.Membership;
import dev.spillway.log.state.NodeReport;
import dev.spillway.log.state.SequencerState;
import dev.spillway.transport.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides on the leader which nodes are healthy, and so each one's {@link Member#rampStep}. A node
 * that is silent, slow or terminating loses its work at once. One that is healthy again gets it
 * back in steps. See journal/leadership.md.
 */
final class HealthMonitor {
  private static final long STEP_SECONDS = 4;

  /** Work returns at this offset in a second, when the previous window is normally published. */
  private static final long STEP_OFFSET_MILLIS = 600;

  /** A cold node handles this many events per second without delaying a window. */
  private static final long LOW_EVENT_RATE = 50_000;

  private static final class Health {
    final SlownessDetector slowness;
    long nextStepSecond;
    boolean wasSilent;

    Health(SlownessDetector slowness) {
      this.slowness = slowness;
    }
  }

  private final LogConfig.Timing timing;
  private final NodeSessions sessions;
  private final RaftReplica replica;
  private final AdaptiveTimeout silenceTimeout;
  private final Map<Integer, Health> healthByIncarnation = new HashMap<>();
  private long second;
  private long eventCount;
  private boolean isLoadHigh = true;

  /** A node that has no work at the start of the term must prove its health to this leader too. */
  HealthMonitor(Clock clock, LogConfig.Timing timing, NodeSessions sessions, RaftReplica replica) {
    SequencerState state = replica.getState();
    this.replica = replica;
    this.timing = timing;
    this.sessions = sessions;
    silenceTimeout = new AdaptiveTimeout(clock, timing.nodeTimeoutMillis());
    if (replica.isRecovering()) {
      silenceTimeout.expectStalls();
    }
    second = getSecond(state.getTimeMillis());
    eventCount = state.getEventCount();
    for (Member member : state.getMembership().getLiveMembers()) {
      healthByIncarnation.put(member.incarnation(), createHealth(!member.hasWork()));
    }
  }

  /** Measures the last {@code elapsedMillis}, and returns the steps that should change. */
  List<SetRampStep> update(SequencerState state, long clusterTimeMillis, long elapsedMillis) {
    Membership membership = state.getMembership();
    measure(membership, elapsedMillis);
    boolean isStepDue = advanceSecond(state, clusterTimeMillis);
    // Moving work from a slow node would lower a capacity that is already exhausted.
    boolean isOverloaded =
        state.getNodes().getReports().stream()
            .anyMatch(report -> report.findOverloadReason().isPresent());

    // If the cluster cannot spare every node that should have less work, the first ones are spared.
    List<Member> members = new ArrayList<>(membership.getLiveMembers());
    members.sort(
        Comparator.comparing((Member member) -> !isSlow(member))
            .thenComparingInt(Member::rampStep));
    long workingCount = members.stream().filter(this::canWork).count();
    List<SetRampStep> changes = new ArrayList<>();
    for (Member member : members) {
      int step;
      if (isSilent(member)) {
        step = Member.SILENT_STEP;
      } else if (!canWork(member)) {
        step = member.isDraining() && !isTerminating(member) ? Member.WARM_STEP : 0;
      } else if (replica.isRecovering() || !membership.canCarryLoad(workingCount - 1)) {
        step = Member.WARM_STEP;
      } else {
        step = isSlow(member) && !isOverloaded ? 0 : chooseRampStep(member, isStepDue);
        workingCount -= step == Member.WARM_STEP ? 0 : 1;
      }
      if (step != member.rampStep()) {
        changes.add(new SetRampStep(member.incarnation(), step));
      }
    }
    return changes;
  }

  private void measure(Membership membership, long elapsedMillis) {
    List<Member> members = membership.getLiveMembers();
    if (healthByIncarnation.size() > members.size()) {
      healthByIncarnation.keySet().removeIf(key -> membership.findByIncarnation(key).isEmpty());
    }
    long roundTripLimitMillis =
        SlownessDetector.computeLimit(members.stream().mapToLong(this::getRoundTripMillis));
    long inputLimitMillis =
        SlownessDetector.computeLimit(
            members.stream().mapToLong(this::getInputDelayMillis).filter(millis -> millis > 0));
    long stallLimitPercent =
        SlownessDetector.computeLimit(members.stream().mapToLong(this::getStallPercent));
    for (Member member : members) {
      boolean isOutlier =
          getRoundTripMillis(member) > roundTripLimitMillis
              || getInputDelayMillis(member) > inputLimitMillis
              || getStallPercent(member) > stallLimitPercent;
      Health health = getHealth(member);
      health.slowness.record(isOutlier, elapsedMillis);
      if (health.wasSilent && !member.isSilent()) {
        silenceTimeout.recordStall();
      }
      health.wasSilent = member.isSilent();
    }
  }

  /** Returns true once per second. */
  private boolean advanceSecond(SequencerState state, long clusterTimeMillis) {
    long nowSecond = getSecond(clusterTimeMillis);
    if (nowSecond <= second) {
      return false;
    }
    long eventRate = (state.getEventCount() - eventCount) / (nowSecond - second);
    isLoadHigh =
        eventRate > LOW_EVENT_RATE * state.getMembership().getWarmMembers().size()
            || state.getNodes().getReports().stream().anyMatch(NodeReport::isReshaped);
    second = nowSecond;
    eventCount = state.getEventCount();
    return true;
  }

  private int chooseRampStep(Member member, boolean isStepDue) {
    Health health = getHealth(member);
    int step = Math.max(0, member.rampStep());
    if (member.isWarm() || !isStepDue || isSlow(member) || !hasPhase(member, NodePhase.READY)) {
      return step;
    }
    if (!isLoadHigh) {
      return Member.WARM_STEP;
    }
    if (second < health.nextStepSecond) {
      return step;
    }
    health.nextStepSecond = second + STEP_SECONDS;
    return step + 1;
  }

  private boolean canWork(Member member) {
    return !member.isDraining() && !isSilent(member) && !isTerminating(member);
  }

  private boolean isSilent(Member member) {
    return sessions.get(member.nodeId()).getIncarnationSilenceMillis()
        >= (member.isSilent() ? timing.nodeTimeoutMillis() : silenceTimeout.getMillis());
  }

  private boolean isSlow(Member member) {
    return getHealth(member).slowness.isSlow();
  }

  private boolean isTerminating(Member member) {
    return hasPhase(member, NodePhase.TERMINATING);
  }

  private boolean hasPhase(Member member, NodePhase phase) {
    return sessions.findHeartbeat(member).filter(last -> last.phase() == phase).isPresent();
  }

  private long getRoundTripMillis(Member member) {
    NodeSession session = sessions.get(member.nodeId());
    return Math.max(
        session.getRoundTripMillis() + replica.getProbes().getPeerLossMillis(member.nodeId()),
        session.getIncarnationSilenceMillis() - timing.getHeartbeatMillis());
  }

  private long getInputDelayMillis(Member member) {
    return sessions.findHeartbeat(member).map(Heartbeat::inputDelayMillis).orElse(0L);
  }

  private int getStallPercent(Member member) {
    return sessions.findHeartbeat(member).map(Heartbeat::stallPercent).orElse(0);
  }

  private Health getHealth(Member member) {
    return healthByIncarnation.computeIfAbsent(member.incarnation(), _ -> createHealth(false));
  }

  private Health createHealth(boolean isSlow) {
    return new Health(new SlownessDetector(timing.nodeTimeoutMillis(), isSlow));
  }

  private static long getSecond(long clusterTimeMillis) {
    return Math.floorDiv(clusterTimeMillis - STEP_OFFSET_MILLIS, 1_000);
  }
}
