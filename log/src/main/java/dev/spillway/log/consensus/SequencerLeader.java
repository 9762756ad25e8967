package dev.spillway.log.consensus;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.ConsensusMessage.Heartbeat;
import dev.spillway.log.consensus.ConsensusMessage.LogQuery;
import dev.spillway.log.consensus.ConsensusMessage.Registration;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.Incarnation;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.Membership;
import dev.spillway.log.state.NodeAddresses;
import dev.spillway.log.state.Proposal;
import dev.spillway.log.state.SequencerState;
import dev.spillway.transport.PeerChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's duties for one term: it sequences proposals, and registers and fences nodes. */
final class SequencerLeader {
  private static final Logger LOGGER = LoggerFactory.getLogger(SequencerLeader.class);

  /** The least time between repetitions of a command whose effect is not visible yet. */
  private static final long REPEAT_MILLIS = 100;

  private static final long REMOVAL_CHECK_MILLIS = 500;
  private static final long LOCATION_MILLIS = 1_000;

  private final LogConfig config;
  private final LogEnvironment environment;
  private final RandomGenerator random;
  private final PeerDirectory peers;
  private final RaftReplica replica;
  private final int term;
  private final long tickMillis;
  private final NodeSessions sessions = new NodeSessions();
  private final VoterManager voters;
  private final EntryAppender appender;
  private final EntryFeed feed;
  private final Map<String, Long> nextCommandMillis = new HashMap<>();
  private long lastTickMillis;
  private int knownEpoch;
  private long epochEntryCount;

  SequencerLeader(
      LogConfig config,
      LogEnvironment environment,
      RandomGenerator random,
      PeerDirectory peers,
      RaftReplica replica) {
    this.config = config;
    this.environment = environment;
    this.random = random;
    this.peers = peers;
    this.replica = replica;
    term = replica.getNode().getTerm().getTerm();
    tickMillis = Math.max(1, config.timing().getHeartbeatMillis() / 2);
    voters = new VoterManager(config, environment, replica, sessions);
    appender = new EntryAppender(config, environment, replica, sessions);
    feed = new EntryFeed(config, environment, replica, sessions, voters);
  }

  void start() {
    LOGGER.info("node {} leads the sequencer in term {}", config.nodeId(), term);
    replica.setOnApplied(this::onApplied);
    learnAddresses();
    // The previous leader has already been silent for an election timeout, or has exited.
    if (replica.getPreviousLeaderId() >= 0) {
      onDisconnect(replica.getPreviousLeaderId());
    }
    replica
        .getState()
        .getMembership()
        .getLiveMembers()
        .forEach(member -> sessions.get(member.nodeId()));
    feed.announce(peers.getAddresses().keySet());
    lastTickMillis = environment.clock().getMonotonicMillis();
    scheduleTick();
  }

  void onHeartbeat(int nodeId, Heartbeat heartbeat) {
    if (!replica.isLeader(term)) {
      return;
    }
    NodeSession session = sessions.get(nodeId);
    session.record(heartbeat, environment.clock().getMonotonicMillis());
    if (heartbeat.needsResend() || !heartbeat.hasLeader()) {
      feed.catchUp(nodeId, heartbeat.entryCount());
    }
    SequencerState state = replica.getState();
    Member member = state.getMembership().findByNodeId(nodeId).orElse(null);
    if (member != null && member.token() == heartbeat.token()) {
      state
          .getNodes()
          .findLive(member.incarnation())
          .ifPresent(incarnation -> accept(session, heartbeat, incarnation));
    } else if (heartbeat.hasLeader() && !heartbeat.needsResend() && state.getClusterId() != 0) {
      heartbeat.registration().ifPresent(request -> register(session, heartbeat, request));
    }
    appender.appendIfDue();
  }

  /** A closed connection usually means an exit. A live node has time for two more heartbeats. */
  void onDisconnect(int nodeId) {
    LogConfig.Timing timing = config.timing();
    long silenceMillis = timing.nodeTimeoutMillis() - 2 * timing.getHeartbeatMillis();
    sessions.get(nodeId).raiseIncarnationSilence(silenceMillis * getBackoffFactor());
  }

  private int getBackoffFactor() {
    SequencerState state = replica.getState();
    long sinceMillis = state.getTimeMillis() - TimeoutBackoff.MEMORY_MILLIS;
    return TimeoutBackoff.getFactor(
        state.getMembership().getMembers().stream()
            .filter(member -> member.sinceMillis() > sinceMillis)
            .count());
  }

  /** A request that predates the last change of membership could bring back a removed node. */
  private void register(NodeSession session, Heartbeat heartbeat, Registration request) {
    int nodeId = session.getNodeId();
    if (request.isReady() && heartbeat.entryCount() >= epochEntryCount) {
      session.confirmIncarnation();
      issue(
          "register " + nodeId,
          new Command.Register(
              nodeId, heartbeat.token(), request.previousIncarnation(), request.addresses()));
    }
  }

  private void accept(NodeSession session, Heartbeat heartbeat, Incarnation incarnation) {
    if (heartbeat.hasLeader()) {
      session.confirmIncarnation();
    }
    for (Proposal proposal : heartbeat.proposals()) {
      if (session.enqueue(proposal.id(), incarnation)) {
        appender.add(proposal);
      }
    }
  }

  private void onApplied() {
    if (replica.isLeader(term)) {
      learnAddresses();
      feed.sendLatestEntry();
    }
  }

  private void learnAddresses() {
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
    environment.consensusLoop().schedule(TimeUnit.MILLISECONDS.toNanos(tickMillis), this::tick);
  }

  private void tick() {
    if (!replica.isLeader(term)) {
      return;
    }
    long nowMillis = environment.clock().getMonotonicMillis();
    long elapsedMillis = Math.min(nowMillis - lastTickMillis, tickMillis * 3 / 2);
    lastTickMillis = nowMillis;
    sessions.getAll().forEach(session -> session.addSilence(elapsedMillis));
    voters.step();
    if (replica.getState().getClusterId() == 0 && voters.isComplete()) {
      initialize();
    }
    int backoffFactor = getBackoffFactor();
    for (Member member : replica.getState().getMembership().getMembers()) {
      supervise(member, backoffFactor);
    }
    feed.sendStatusIfIdle(config.timing().electionTimeoutMillis() / 4);
    appender.appendIfDue();
    scheduleTick();
  }

  private void initialize() {
    List<Member> seeds = new ArrayList<>();
    config
        .seeds()
        .forEach(
            (nodeId, address) ->
                seeds.add(
                    new Member(
                        nodeId,
                        0,
                        0,
                        new NodeAddresses(address, address, address),
                        false,
                        false,
                        0,
                        Member.WARM_STEP)));
    issue("initialize", new Command.Initialize(random.nextLong() | 1, config.settings(), seeds));
  }

  private void supervise(Member member, int backoffFactor) {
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
      if (isDue("locate " + nodeId, LOCATION_MILLIS)) {
        // A node with an empty disk knows only the seeds, which may all have left.
        LogQuery query = new LogQuery(0, 0, -1, config.addresses().internal());
        environment.network().send(nodeId, PeerChannel.CONSENSUS, query.encode());
      }
      return;
    }
    NodeSession session = sessions.get(nodeId);
    long timeoutMillis = config.timing().nodeTimeoutMillis() * backoffFactor;
    if (session.getIncarnationSilenceMillis() >= timeoutMillis) {
      if (issue("fence " + nodeId, new Command.Fence(member.incarnation()))) {
        LOGGER.warn(
            "fencing node {} (incarnation {}): no heartbeat for {} ms",
            nodeId,
            member.incarnation(),
            session.getSilenceMillis());
      }
      return;
    }
    session
        .findHeartbeat(timeoutMillis)
        .filter(heartbeat -> heartbeat.token() == member.token())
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
      nextCommandMillis.put(subject, nowMillis + intervalMillis);
    }
    return isDue;
  }
}
