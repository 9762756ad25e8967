package dev.spillway.log;

import dev.spillway.codec.Release;
import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.Consensus;
import dev.spillway.log.consensus.identity.PeerDirectory;
import dev.spillway.log.consensus.message.FeedEnvelope;
import dev.spillway.log.consensus.message.FeedMessage;
import dev.spillway.log.replication.ChunkReplicator;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.log.state.membership.FeatureLevels;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.membership.UnsupportedLevelException;
import dev.spillway.transport.PeerChannel;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the leader's feed to this node's copy of the {@link SequencerState}, tells the listeners,
 * and begins and ends this node's incarnation as the membership dictates. Main loop only.
 *
 * <p>The invariant is that the copy is always the result of a prefix of the log. An entry is
 * applied only if it is the next one, and a gap is filled by a resend or a snapshot.
 *
 * <p>The node is <em>unregistered</em> while its incarnation is 0, and <em>registered</em> from the
 * entry that gives its token a live incarnation. A fence or a snapshot makes it unregistered again,
 * and fails what was pending. A completed drain makes it <em>removed</em>, which is final.
 *
 * <p>For example, a node is paused and the leader fences it. When it resumes, it applies the fence,
 * tells its producers that their outcomes are unknown, and registers with a new token.
 */
final class FeedFollower {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeedFollower.class);

  private final int nodeId;
  private final Release release;
  private final LogEnvironment environment;
  private final PeerDirectory peers;
  private final Consensus consensus;
  private final LeaderLink link;
  private final InputAppender appender;
  private final ChunkReplicator replicator;
  private final List<LogListener> listeners = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> removal = new CompletableFuture<>();
  private final ClusterTimeEstimate clusterTime = new ClusterTimeEstimate();
  private SequencerState state = new SequencerState();
  private Membership membership = Membership.EMPTY;
  private List<Integer> voterIds = List.of();
  private boolean areVotersSettled;
  private boolean hasRegistered;
  private int featureLevel;
  private volatile int incarnation;

  FeedFollower(
      LogConfig config,
      LogEnvironment environment,
      PeerDirectory peers,
      Consensus consensus,
      LeaderLink link,
      InputAppender appender,
      ChunkReplicator replicator) {
    nodeId = config.nodeId();
    release = config.release();
    this.environment = environment;
    this.peers = peers;
    this.consensus = consensus;
    this.link = link;
    this.appender = appender;
    this.replicator = replicator;
  }

  void addListener(LogListener listener) {
    listeners.add(listener);
  }

  SequencerState getState() {
    return state;
  }

  /** May be called from any thread. */
  int getIncarnation() {
    return incarnation;
  }

  List<Integer> getVoterIds() {
    return voterIds;
  }

  boolean areVotersSettled() {
    return areVotersSettled;
  }

  long getClusterTimeMillis() {
    return Math.max(
        state.getTimeMillis(), clusterTime.getTimeMillis(environment.clock().getMonotonicMillis()));
  }

  CompletableFuture<Void> getRemoval() {
    return removal;
  }

  void onFeed(ByteBuffer bytes) {
    if (removal.isDone()) {
      return;
    }
    FeedEnvelope envelope = FeedEnvelope.decode(bytes);
    envelope.forward(environment.network());
    FeedMessage message = FeedMessage.decode(envelope.message());
    if (message.entryCount() > state.getEntryCount()) {
      message.snapshot().ifPresent(this::installSnapshot);
    }
    long number = message.entryCount() - message.entries().size();
    for (ByteBuffer entry : message.entries()) {
      if (number++ == state.getEntryCount() && !removal.isDone()) {
        apply(SequencerEntry.decode(entry));
      }
    }
    // An older state may have a level that the cluster has since left.
    if (message.entryCount() == state.getEntryCount() && !state.admitsRelease(release)) {
      throw new UnsupportedLevelException(release, featureLevel);
    }
    // An older state may still hold a drain that has been revoked.
    if (message.entryCount() == state.getEntryCount()
        && state.getNodes().isDrained(nodeId)
        && removal.complete(null)) {
      LOGGER.warn(
          "node {} was drained, and may join again only after DELETE /v1/nodes/{}/drain",
          nodeId,
          nodeId);
    }
    if (removal.isDone()) {
      // A heartbeat would now ask for a new incarnation, and so add the node again.
      return;
    }
    if (message.entryCount() >= state.getEntryCount()) {
      voterIds = message.voterIds();
      areVotersSettled = message.areVotersSettled();
    }
    link.onFeed(envelope.leaderId(), message, message.entryCount() > state.getEntryCount());
  }

  private void installSnapshot(ByteBuffer snapshot) {
    state = SequencerState.decodeSnapshot(snapshot);
    followFeatureLevel();
    reset("the node fell too far behind the sequencer");
    finishUpdate();
  }

  private void apply(SequencerEntry entry) {
    EntryEffects effects =
        new EntryEffects(incarnation, appender, link, environment.clock().getMonotonicMillis());
    state.apply(entry, effects);
    followFeatureLevel();
    effects.completeProposals();
    if (incarnation != 0 && state.getNodes().findLive(incarnation).isEmpty()) {
      reset("the node was suspected of failure");
    }
    effects.notifyInput(listeners);
    finishUpdate();
    effects.notifyPublications(listeners);
  }

  private void finishUpdate() {
    clusterTime.recordEntry(state.getTimeMillis(), environment.clock().getMonotonicMillis());
    appender.recordEntryTime(state.getTimeMillis());

    if (state.getMembership().getEpoch() != membership.getEpoch()) {
      updateMembership();
      listeners.forEach(LogListener::onMembershipChanged);
    }
    listeners.forEach(LogListener::onEntryApplied);
  }

  private void followFeatureLevel() {
    FeatureLevels levels = state.getFeatureLevels();
    if (levels.getCommittedLevel() != featureLevel) {
      state.checkLevelNotAbove(release);
      if (incarnation != 0) {
        LOGGER.info("the cluster has committed feature level {}", levels.getCommittedLevel());
      }
      featureLevel = levels.getCommittedLevel();
      listeners.forEach(listener -> listener.onFeatureLevel(featureLevel));
    }
  }

  private void updateMembership() {
    Optional<Member> oldOwn = findOwnMember();
    if (incarnation != 0) {
      logRampSteps(membership, state.getMembership());
    }

    membership = state.getMembership();
    consensus.recordCluster(membership);
    for (Member member : membership.getLiveMembers()) {
      if (member.nodeId() != nodeId) {
        if (incarnation != 0 && member.incarnation() > incarnation) {
          peers.put(member.nodeId(), member.addresses().internal());
        } else {
          // The address may predate a restart of all nodes.
          peers.putUnlessInContact(member.nodeId(), member.addresses().internal());
        }
        // An election should not wait for handshakes.
        environment.network().connect(member.nodeId(), PeerChannel.CONSENSUS);
        environment.network().connect(member.nodeId(), PeerChannel.SEQUENCER);
        environment.network().connect(member.nodeId(), PeerChannel.PROPOSALS);
      }
    }
    Member own = findOwnMember().orElse(null);
    if (own == null && oldOwn.isPresent() && hasRegistered) {
      LOGGER.info("node {} has left the cluster", nodeId);
      removal.complete(null);
    } else if (own != null && own.token() == link.getToken() && incarnation == 0) {
      if (own.isLive()) {
        LOGGER.info("node {} has incarnation {}", nodeId, own.incarnation());
        link.openQueues(own.incarnation());
        incarnation = own.incarnation();
        hasRegistered = true;
        consensus.recordRegistration();
      } else {
        reset("the node was suspected of failure while it registered");
      }
    }
  }

  private static void logRampSteps(Membership previous, Membership current) {
    for (Member member : current.getLiveMembers()) {
      if (previous
          .findByIncarnation(member.incarnation())
          .filter(old -> old.rampStep() != member.rampStep())
          .isPresent()) {
        LOGGER.info(
            "node {} {}",
            member.nodeId(),
            member.isSilent()
                ? "is silent"
                : "takes %d of %d steps of its work"
                    .formatted(member.rampStep(), Member.WARM_STEP));
      }
    }
  }

  private Optional<Member> findOwnMember() {
    return membership.findByNodeId(nodeId);
  }

  void reset(String cause) {
    if (incarnation != 0) {
      LOGGER.warn("node {} gives up incarnation {}: {}", nodeId, incarnation, cause);
    }
    incarnation = 0;
    replicator.cancelAll();
    appender.reset(cause);
    link.closeQueues(new UnavailableException(cause));
    listeners.forEach(LogListener::onReset);
  }
}
