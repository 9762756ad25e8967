package dev.spillway.log.consensus.leader;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.consensus.health.AdaptiveTimeout;
import dev.spillway.log.consensus.health.HealthSample;
import dev.spillway.log.consensus.health.NodeHealth;
import dev.spillway.log.consensus.health.NodeSession;
import dev.spillway.log.consensus.health.NodeSessions;
import dev.spillway.log.consensus.health.StepBudget;
import dev.spillway.log.consensus.message.ConsensusMessage.Heartbeat;
import dev.spillway.log.consensus.message.NodePhase;
import dev.spillway.log.consensus.raft.RaftReplica;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Command.SetRampStep;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.transport.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides on the leader which nodes are healthy, and so each one's {@link Member#rampStep}. A node
 * that is silent or terminating loses its work at once, and a slow one as much as its {@link
 * NodeHealth} requires. One that has recovered gets it back in steps. The {@link StepBudget} limits
 * what all of them lose together. See journal/leadership.md.
 */
final class HealthMonitor {
  /** The time between the steps of a node whose JVM is cold. Others get one step per second. */
  private static final long COLD_STEP_SECONDS = 4;

  /** An incarnation counts as cold for this long. */
  private static final long COLD_MILLIS = 30_000;

  /**
   * After a failure, the others drain a backlog for this long, which makes some of them look slow.
   */
  private static final long CATCH_UP_MILLIS = 2_000;

  /** A node's measurements keep rising for this long after it has become slow. */
  private static final long EXCHANGE_MILLIS = 1_000;

  /** After that, it exchanges one step with another slow node at most this often. */
  private static final long EXCHANGE_INTERVAL_SECONDS = 5;

  /** Work returns at this offset in a second, when the previous window is normally published. */
  private static final long STEP_OFFSET_MILLIS = 600;

  /** A cold node handles this many events per second without delaying a window. */
  private static final long LOW_EVENT_RATE = 50_000;

  private static final class Tracker {
    final NodeHealth health;
    long nextStepSecond;
    long millisSinceWarm = EXCHANGE_MILLIS;
    int requestedStep = Member.WARM_STEP;
    boolean wasSilent;

    Tracker(NodeHealth health) {
      this.health = health;
    }
  }

  private final int ownId;
  private final Clock clock;
  private final LogConfig.Timing timing;
  private final NodeSessions sessions;
  private final RaftReplica replica;
  private final AdaptiveTimeout silenceTimeout;
  private final Map<Integer, Tracker> trackersByIncarnation = new HashMap<>();
  private long second;
  private long eventCount;
  private boolean isLoadHigh = true;
  private long responsiveCount;
  private long catchUpMillis;

  /**
   * A node without all its work at the start of the term must prove its health to this leader too.
   */
  HealthMonitor(
      int ownId, Clock clock, LogConfig.Timing timing, NodeSessions sessions, RaftReplica replica) {
    SequencerState state = replica.getState();
    this.ownId = ownId;
    this.clock = clock;
    this.replica = replica;
    this.timing = timing;
    this.sessions = sessions;
    silenceTimeout = new AdaptiveTimeout(clock, timing.nodeTimeoutMillis());
    if (replica.isRecovering()) {
      silenceTimeout.expectStalls();
    }
    second = getSecond(state.getTimeMillis());
    eventCount = state.getEventCount();
    responsiveCount = state.getMembership().getResponsiveMembers().size();
    for (Member member : state.getMembership().getLiveMembers()) {
      trackersByIncarnation.put(member.incarnation(), createTracker(member, !member.isWarm()));
    }
  }

  /** Measures the last {@code elapsedMillis}, and returns the steps that should change. */
  List<SetRampStep> update(SequencerState state, long clusterTimeMillis, long elapsedMillis) {
    Membership membership = state.getMembership();
    measure(membership, elapsedMillis);
    boolean isStepDue = advanceSecond(state, clusterTimeMillis);
    boolean isCatchingUp = trackFailures(membership, elapsedMillis);
    // Moving work from a slow node would lower a capacity that is already exhausted.
    boolean isOverloaded =
        isCatchingUp
            || state.getNodes().getReports().stream()
                .anyMatch(report -> report.findOverloadReason().isPresent());

    List<SetRampStep> changes = new ArrayList<>();
    List<Member> candidates = new ArrayList<>();
    List<StepBudget.Request> requests = new ArrayList<>();
    for (Member member : membership.getLiveMembers()) {
      if (isSilent(member)) {
        addChange(changes, member, Member.SILENT_STEP);
      } else if (!canWork(member)) {
        addChange(changes, member, isTerminating(member) ? 0 : Member.WARM_STEP);
      } else if (member.nodeId() == ownId && membership.hasDedicatedLeader()) {
        addChange(changes, member, 0);
      } else {
        candidates.add(member);
        int requestedStep =
            replica.isRecovering()
                ? Member.WARM_STEP
                : chooseRampStep(member, isStepDue, isOverloaded);
        getTracker(member).requestedStep = requestedStep;
        requests.add(
            new StepBudget.Request(
                member.rampStep(),
                requestedStep,
                getMinExchangeStep(member, isStepDue),
                getTracker(member).health.getPeakStallPercent()));
      }
    }

    int[] steps =
        StepBudget.allocateSteps(requests, Member.WARM_STEP * membership.getMinWorkingCount());
    // Key groups that moved right after a failure would need the failed node's delivered slices
    // again.
    boolean mayBecomeWarm =
        (isStepDue && !isCatchingUp)
            || !isLoadHigh
            || replica.isRecovering()
            || membership.getWarmMembers().isEmpty();
    for (int index = 0; index < steps.length; index++) {
      Member member = candidates.get(index);
      int maxStep =
          member.isWarm() || mayBecomeWarm ? Member.WARM_STEP : Member.ALL_PARTITIONS_STEP;
      addChange(changes, member, Math.min(steps[index], maxStep));
    }
    return changes;
  }

  /** Returns whether the leader is too slow to keep its partitions, whether or not it has any. */
  boolean isLeaderSlow(Membership membership) {
    Member own = membership.findByNodeId(ownId).orElse(null);
    if (own == null || !own.isLive()) {
      return own != null;
    }
    int step =
        membership.hasDedicatedLeader()
            ? getTracker(own).health.getMaxStep()
            : Math.min(own.rampStep(), getTracker(own).requestedStep);
    // The leader's own duties can cost it the first step, and would cost its successor the same.
    return step < Member.ALL_PARTITIONS_STEP;
  }

  private static void addChange(List<SetRampStep> changes, Member member, int step) {
    if (step != member.rampStep()) {
      changes.add(new SetRampStep(member.incarnation(), step));
    }
  }

  /** Returns whether the nodes are draining the backlog of a failure under high load. */
  private boolean trackFailures(Membership membership, long elapsedMillis) {
    long previousCount = responsiveCount;
    responsiveCount = membership.getResponsiveMembers().size();
    catchUpMillis =
        responsiveCount < previousCount ? CATCH_UP_MILLIS : catchUpMillis - elapsedMillis;
    return catchUpMillis > 0 && isLoadHigh;
  }

  private void measure(Membership membership, long elapsedMillis) {
    List<Member> members = membership.getLiveMembers();
    if (trackersByIncarnation.size() > members.size()) {
      trackersByIncarnation.keySet().removeIf(key -> membership.findByIncarnation(key).isEmpty());
    }
    List<HealthSample> samples = members.stream().map(this::takeSample).toList();
    HealthSample limits = HealthSample.computeLimits(samples);
    boolean canSpareWarmNode = membership.canCarryLoad(membership.getWarmMembers().size() - 1);
    for (int index = 0; index < members.size(); index++) {
      Member member = members.get(index);
      Tracker tracker = getTracker(member);
      tracker.health.record(
          member.rampStep(), samples.get(index), limits, canSpareWarmNode, elapsedMillis);
      if (tracker.wasSilent && !member.isSilent()) {
        silenceTimeout.recordStall();
      }
      tracker.wasSilent = member.isSilent();
      tracker.millisSinceWarm = member.isWarm() ? 0 : tracker.millisSinceWarm + elapsedMillis;
    }
  }

  private HealthSample takeSample(Member member) {
    NodeSession session = sessions.get(member.nodeId());
    Optional<Heartbeat> heartbeat = sessions.findHeartbeat(member);
    return new HealthSample(
        Math.max(
            session.getRoundTripMillis() + replica.getProbes().getPeerLossMillis(member.nodeId()),
            session.getIncarnationSilenceMillis() - timing.getHeartbeatMillis()),
        heartbeat.map(Heartbeat::inputDelayMillis).orElse(0L),
        heartbeat.map(Heartbeat::stallPercent).orElse(0));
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

  private int chooseRampStep(Member member, boolean isStepDue, boolean isOverloaded) {
    Tracker tracker = getTracker(member);
    NodeHealth health = tracker.health;
    int step = Math.max(0, member.rampStep());
    if (health.getMaxStep() < step && !isOverloaded) {
      return health.getMaxStep();
    }
    if (member.isWarm()
        || !isStepDue
        || !(isOverloaded ? health.isHealthy() : health.hasRecovered())
        || !hasPhase(member, NodePhase.READY)) {
      return step;
    }
    if (!isLoadHigh) {
      return Member.WARM_STEP;
    }
    if (second < tracker.nextStepSecond) {
      return step;
    }
    boolean isCold = replica.getState().getTimeMillis() - member.sinceMillis() < COLD_MILLIS;
    tracker.nextStepSecond = second + (isCold ? COLD_STEP_SECONDS : 1);
    return step + 1;
  }

  /**
   * The stalls of equally starved nodes overtake each other several times a second. So only a node
   * that has just become slow takes the steps of others at once.
   */
  private int getMinExchangeStep(Member member, boolean isStepDue) {
    if (getTracker(member).millisSinceWarm < EXCHANGE_MILLIS) {
      return 0;
    }
    return member.rampStep() - (isStepDue && second % EXCHANGE_INTERVAL_SECONDS == 0 ? 1 : 0);
  }

  private boolean canWork(Member member) {
    return !member.isDraining() && !isSilent(member) && !isTerminating(member);
  }

  private boolean isSilent(Member member) {
    return sessions.get(member.nodeId()).getIncarnationSilenceMillis()
        >= (member.isSilent() ? timing.nodeTimeoutMillis() : silenceTimeout.getMillis());
  }

  private boolean isTerminating(Member member) {
    return hasPhase(member, NodePhase.TERMINATING);
  }

  private boolean hasPhase(Member member, NodePhase phase) {
    return sessions.findHeartbeat(member).filter(last -> last.phase() == phase).isPresent();
  }

  private Tracker getTracker(Member member) {
    return trackersByIncarnation.computeIfAbsent(
        member.incarnation(), _ -> createTracker(member, false));
  }

  private Tracker createTracker(Member member, boolean isSlow) {
    return new Tracker(
        new NodeHealth(clock, timing.nodeTimeoutMillis(), member.rampStep(), isSlow));
  }

  private static long getSecond(long clusterTimeMillis) {
    return Math.floorDiv(clusterTimeMillis - STEP_OFFSET_MILLIS, 1_000);
  }
}
