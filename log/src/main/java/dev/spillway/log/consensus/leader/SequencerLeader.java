package dev.spillway.log.consensus.leader;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.health.NodeSession;
import dev.spillway.log.consensus.health.NodeSessions;
import dev.spillway.log.consensus.identity.PeerDirectory;
import dev.spillway.log.consensus.message.ConsensusMessage.Heartbeat;
import dev.spillway.log.consensus.message.ConsensusMessage.Registration;
import dev.spillway.log.consensus.raft.MicroRaftInternals;
import dev.spillway.log.consensus.raft.RaftReplica;
import dev.spillway.log.consensus.store.VoterId;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.log.state.membership.Incarnation;
import dev.spillway.log.state.membership.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's duties for one term: it sequences proposals, and registers, supervises and fences
 * nodes.
 */
public final class SequencerLeader {
  private static final Logger LOGGER = LoggerFactory.getLogger(SequencerLeader.class);

  /** The least time between repetitions of a command whose effect is not visible yet. */
  private static final long REPEAT_MILLIS = 100;

  private static final long REMOVAL_CHECK_MILLIS = 500;

  private final LogConfig config;
  private final LogEnvironment environment;
  private final long clusterId;
  private final PeerDirectory peers;
  private final RaftReplica replica;
  private final int term;
  private final long tickMillis;
  private final NodeSessions sessions;
  private final HealthMonitor health;
  private final HandoverPolicy handover;
  private final VoterManager voters;
  private final EntryAppender appender;
  private final EntryFeed feed;
  private final IntPredicate hasExited;
  private final IntPredicate mayRegister;
  private final Map<String, Long> nextCommandMillis = new HashMap<>();
  private long lastTickMillis;
  private int knownEpoch;
  private long epochEntryCount;

  /**
   * @param hasExited whether the process of an incarnation is known to have exited
   * @param mayRegister whether the node with an id may be a member
   */
  public SequencerLeader(
      LogConfig config,
      LogEnvironment environment,
      long clusterId,
      PeerDirectory peers,
      RaftReplica replica,
      IntPredicate hasExited,
      IntPredicate mayRegister) {
    this.mayRegister = mayRegister;
    this.hasExited = hasExited;
    this.config = config;
    this.environment = environment;
    this.clusterId = clusterId;
    this.peers = peers;
    this.replica = replica;
    term = replica.getTerm();
    tickMillis = config.timing().getTickMillis();
    sessions = new NodeSessions();
    health =
        new HealthMonitor(config.nodeId(), environment.clock(), config.timing(), sessions, replica);
    handover = new HandoverPolicy(config, replica, sessions);
    voters = new VoterManager(config, environment, replica, sessions);
    appender = new EntryAppender(config, environment, replica, sessions);
    feed = new EntryFeed(config, environment, replica, sessions, voters);
  }

  public void start(List<EarlyHeartbeats.Received> earlyHeartbeats) {
    LOGGER.info("node {} leads the sequencer in term {}", config.nodeId(), term);
    replica.getStateMachine().setOnApplied(this::onApplied);
    updatePeerAddresses();
    replica.getElections().getDetector().transferSilence(sessions);
    replica
        .getState()
        .getMembership()
        .getLiveMembers()
        .forEach(member -> sessions.get(member.nodeId()));
    feed.announce(peers.getAddresses().keySet());
    lastTickMillis = environment.clock().getMonotonicMillis();
    earlyHeartbeats.forEach(
        early -> handleHeartbeat(early.nodeId(), early.heartbeat(), early.receivedMillis()));
    superviseMembers();
    appender.appendIfDue();
    scheduleTick();
  }

  /**
   * Runs the decisions of a tick and discards them, on an instance that is never started. That
   * links about 100 classes and lambdas, which would otherwise delay this node's first commit as a
   * leader. See journal/leadership.md.
   */
  public void warmUp() {
    SequencerState state = replica.getState();
    var _ = MicroRaftInternals.loadElectionClasses();
    var _ = handover.update(0, health.isLeaderSlow(state.getMembership()));
    var _ = health.update(state, state.getTimeMillis(), 0);
    var _ = feed.encodeStatus();
    var _ = sessions.getClockOffsetMillis(1, OptionalLong.empty());
    var _ = sessions.isClockDisputed(0, 1, OptionalLong.empty());
    var _ = new SequencerEntry(0, List.of()).encode();
    superviseMembers();
  }

  public void onHeartbeat(int nodeId, Heartbeat heartbeat) {
    if (replica.isLeader(term)) {
      handleHeartbeat(nodeId, heartbeat, environment.clock().getMonotonicMillis());
      appender.appendIfDue();
    }
  }

  private void handleHeartbeat(int nodeId, Heartbeat heartbeat, long receivedMillis) {
    NodeSession session = sessions.get(nodeId);
    session.record(heartbeat, term, receivedMillis);
    if (heartbeat.needsResend() || !heartbeat.hasLeader()) {
      feed.catchUp(nodeId, heartbeat.entryCount());
    } else if (heartbeat.getFeedDelayMillis(config.timing()) > 0) {
      // The node's relay may have failed.
      feed.announce(Set.of(nodeId));
    }
    SequencerState state = replica.getState();
    Member member = state.getMembership().findByNodeId(nodeId).orElse(null);
    if (member != null && member.token() == heartbeat.token()) {
      state
          .getNodes()
          .findLive(member.incarnation())
          .ifPresent(incarnation -> accept(session, heartbeat, incarnation));

    } else if (heartbeat.hasLeader() && !heartbeat.needsResend() && isAcceptingRegistrations()) {
      heartbeat.registration().ifPresent(request -> register(session, heartbeat, request));
    }
  }

  /** No node of a new or restored cluster serves before all its voters hold the first state. */
  private boolean isAcceptingRegistrations() {
    SequencerState state = replica.getState();
    return state.getClusterId() != 0
        && (voters.hasTargetCount()
            || state.getMembership().getMembers().stream()
                .anyMatch(member -> member.incarnation() != 0));
  }

  /** Fences the incarnations that have exited, without waiting for the next tick. */
  public void onExit() {
    if (replica.isLeader(term)) {
      superviseMembers();
      appender.appendIfDue();
    }
  }

  private void fence(Member member, String cause) {
    if (issue("fence " + member.nodeId(), new Command.Fence(member.incarnation()))) {
      LOGGER.warn(
          "fencing node {} (incarnation {}): {}", member.nodeId(), member.incarnation(), cause);
    }
  }

  /** A request that predates the last change of membership could bring back a removed node. */
  private void register(NodeSession session, Heartbeat heartbeat, Registration request) {
    int nodeId = session.getNodeId();
    if (heartbeat.entryCount() >= epochEntryCount && mayRegister.test(nodeId)) {
      session.confirmIncarnation(0);
      issue(
          "register " + nodeId,
          new Command.Register(
              nodeId,
              heartbeat.token(),
              request.previousIncarnation(),
              request.addresses(),
              replica.isRecovering(),
              request.release()));
    }
  }

  private void accept(NodeSession session, Heartbeat heartbeat, Incarnation incarnation) {
    if (heartbeat.hasLeader()) {
      session.confirmIncarnation(heartbeat.getFeedDelayMillis(config.timing()));
    }
    for (Proposal proposal : heartbeat.proposals()) {
      if (session.enqueue(proposal.id(), incarnation)) {
        appender.add(proposal);
      }
    }
  }

  private void onApplied() {
    if (replica.isLeader(term)) {
      updatePeerAddresses();
      feed.sendLatestEntry();
    }
  }

  private void updatePeerAddresses() {
    Membership membership = replica.getState().getMembership();
    if (membership.getEpoch() != knownEpoch) {
      knownEpoch = membership.getEpoch();
      epochEntryCount = replica.getState().getEntryCount();
      membership
          .getMembers()
          .forEach(member -> peers.putIfAbsent(member.nodeId(), member.addresses().internal()));
    }
  }

  private void scheduleTick() {
    environment.consensusLoop().scheduleTick(tickMillis, this::tick);
  }

  private void tick() {
    if (!replica.isLeader(term)) {
      return;
    }
    long nowMillis = environment.clock().getMonotonicMillis();
    long elapsedMillis = nowMillis - lastTickMillis;
    long runningMillis = Math.min(elapsedMillis, tickMillis * 3 / 2);
    lastTickMillis = nowMillis;
    sessions.getAll().forEach(session -> session.addSilence(runningMillis));
    // MicroRaft never ends a transfer whose target is removed, so the two exclude each other.
    if (!appender.isHandingOver()) {
      voters.step();
    }
    if (replica.getState().getClusterId() == 0 && voters.isComplete()) {
      initialize();
    }
    // A disk that blocks this loop must count, but one pause of the whole host must not suffice.
    Optional<VoterId> successor =
        handover
            .update(
                Math.min(elapsedMillis, config.timing().nodeTimeoutMillis() / 4),
                health.isLeaderSlow(replica.getState().getMembership()))
            .filter(_ -> !voters.isChanging());
    updateRampSteps(nowMillis, runningMillis);
    superviseMembers();
    reportInputDelay();
    successor.ifPresent(appender::handOver);
    feed.sendStatusIfIdle(config.timing().getIdleMillis());
    appender.appendIfDue();
    scheduleTick();
  }

  private void initialize() {
    List<Member> seeds = new ArrayList<>();
    config
        .seeds()
        .forEach(
            (nodeId, address) ->
                seeds.add(Member.forSeed(nodeId, new NodeAddresses(address, address, address), 0)));
    issue("initialize", new Command.Initialize(clusterId, config.settings(), seeds));
  }

  private void updateRampSteps(long nowMillis, long runningMillis) {
    SequencerState state = replica.getState();
    long timeMillis =
        nowMillis + replica.getStateMachine().getClockOffsetMillis().orElse(-nowMillis);
    // A leader that only sends would leave a demotion of every node for its successor to commit.
    if (replica.getElections().hasHeardQuorumWithin(config.timing().nodeTimeoutMillis() / 2)) {
      for (Command.SetRampStep change : health.update(state, timeMillis, runningMillis)) {
        issue("step " + change.step() + " of " + change.incarnation(), change);
      }
    }
  }

  /** A node can send heartbeats although its disk or its links keep it from committing input. */
  private void reportInputDelay() {
    SequencerState state = replica.getState();
    if (state.getFeatureLevels().getCommittedLevel() < 2
        || state.getWindows().getEventSteps().isEmpty()) {
      return;
    }
    long delayMillis = 0;
    for (Member member : state.getMembership().getResponsiveMembers()) {
      delayMillis =
          Math.max(
              delayMillis,
              sessions.findHeartbeat(member).map(Heartbeat::inputDelayMillis).orElse(0L));
    }
    if (delayMillis >= Command.ReportInputDelay.MIN_DELAY_MILLIS) {
      issue("input delay", new Command.ReportInputDelay(delayMillis));
    }
  }

  private void superviseMembers() {
    replica.getState().getMembership().getMembers().forEach(this::supervise);
  }

  private void supervise(Member member) {
    int nodeId = member.nodeId();
    if (member.isDraining()
        && isDue("check " + nodeId, REMOVAL_CHECK_MILLIS)
        && !voters.hasMemberOn(nodeId)
        && replica.getState().isRemovable(member)) {
      appender.add(new Command.Remove(nodeId));
    }
    Incarnation incarnation =
        replica.getState().getNodes().findLive(member.incarnation()).orElse(null);
    if (incarnation == null) {
      return;
    }
    long silenceMillis = sessions.get(nodeId).getIncarnationSilenceMillis();
    if (hasExited.test(member.incarnation())) {
      fence(member, "it refuses connections");
    } else if (silenceMillis >= config.timing().getFenceTimeoutMillis()) {
      fence(member, "silent for " + silenceMillis + " ms");
    }
    sessions
        .findHeartbeat(member)
        .filter(
            heartbeat ->
                !heartbeat.report().equals(incarnation.getReport())
                    || heartbeat.isDiskFull() != incarnation.isDiskFull())
        .ifPresent(
            heartbeat ->
                issue(
                    "report " + nodeId,
                    new Command.Report(
                        member.incarnation(), heartbeat.report(), heartbeat.isDiskFull())));
  }

  private boolean issue(String subject, Command command) {
    boolean isDue = isDue(subject, REPEAT_MILLIS);
    if (isDue) {
      appender.add(command);
    }
    return isDue;
  }

  private boolean isDue(String subject, long intervalMillis) {
    long nowMillis = environment.clock().getMonotonicMillis();
    boolean isDue = nowMillis >= nextCommandMillis.getOrDefault(subject, nowMillis);
    if (isDue) {
      nextCommandMillis.values().removeIf(millis -> millis <= nowMillis);
      nextCommandMillis.put(subject, nowMillis + intervalMillis);
    }
    return isDue;
  }
}
