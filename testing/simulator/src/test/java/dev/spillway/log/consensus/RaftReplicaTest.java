package dev.spillway.log.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.identity.ClusterFile;
import dev.spillway.log.consensus.identity.ClusterIdentity;
import dev.spillway.log.consensus.identity.ClusterNetwork;
import dev.spillway.log.consensus.identity.PeerDirectory;
import dev.spillway.log.consensus.message.ConsensusMessage;
import dev.spillway.log.consensus.message.LogSummary;
import dev.spillway.log.consensus.message.MemberAddresses;
import dev.spillway.log.consensus.message.RaftMessageCodec;
import dev.spillway.log.consensus.message.VoterStatus;
import dev.spillway.log.consensus.raft.RaftReplica;
import dev.spillway.log.consensus.store.LogPosition;
import dev.spillway.log.consensus.store.RaftFileStore;
import dev.spillway.log.consensus.store.RaftImage;
import dev.spillway.log.consensus.store.RaftLogCodec;
import dev.spillway.log.consensus.store.Snapshot;
import dev.spillway.log.consensus.store.SnapshotFiles;
import dev.spillway.log.consensus.store.VoterId;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.SimulatedClock;
import dev.spillway.simulator.environment.SimulatedDisk;
import dev.spillway.simulator.environment.SimulatedNetwork;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.simulator.environment.VirtualTime;
import dev.spillway.transport.Address;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.Scheduler;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.SnapshotChunk;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Elections and recovery of two voters that start from prepared logs. */
class RaftReplicaTest {
  private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();
  private static final Address ADDRESS = new Address("node", 1);
  private static final VoterId BEHIND = VoterId.create(0, 1, 1);
  private static final VoterId AHEAD = VoterId.create(1, 1, 2);
  private static final ClusterIdentity IDENTITY = ClusterIdentity.forNewCluster(1);
  private static final int TERM = 2;
  private static final Map<Integer, Address> SEEDS =
      Map.of(BEHIND.nodeId(), ADDRESS, AHEAD.nodeId(), ADDRESS);

  private final VirtualTime time = new VirtualTime();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedNetwork network = new SimulatedNetwork(time, random.split());
  private final List<RaftReplica> leaders = new ArrayList<>();
  private final List<RaftEndpoint> voters = new ArrayList<>(List.of(BEHIND, AHEAD));

  @Test
  void electsTheBestLogAfterACandidateBelowTheFloorHasRaisedItsTerm() throws IOException {
    network.blockLink(AHEAD.nodeId(), BEHIND.nodeId());
    RaftReplica behind = startReplica(createImage(BEHIND, 1));
    RaftReplica ahead = startReplica(createImage(AHEAD, 2));
    time.runFor(TimeUnit.MILLISECONDS.toNanos(500));
    // Granted before the sender's log grew, and delayed since.
    behind.receive(
        MODELS
            .createPreVoteResponseBuilder()
            .setGroupId(RaftMessageCodec.GROUP_ID)
            .setSender(AHEAD)
            .setTerm(TERM + 1)
            .setGranted(true)
            .build());
    time.runFor(TimeUnit.SECONDS.toNanos(3));
    assertThat(behind.getTerm()).isGreaterThan(TERM + 1);
    assertThat(ahead.getTerm()).isEqualTo(TERM);

    network.healPartitions();
    time.runFor(TimeUnit.SECONDS.toNanos(20));

    assertThat(leaders).containsExactly(ahead);
  }

  @Test
  void learnerThatStoppedBetweenASnapshotAndItsPromotionResumesAsAVoter() throws IOException {
    RaftImage learner = new RaftImage(AHEAD);
    learner.setTerm(TERM, Optional.of(AHEAD));
    learner.setSnapshot(createSnapshot(2));

    RaftReplica ahead = startReplica(learner);
    startReplica(createImage(BEHIND, 1));
    time.runFor(TimeUnit.SECONDS.toNanos(5));

    assertThat(leaders).containsExactly(ahead);
  }

  /** Release 0.1.0 took a snapshot every 8,192 entries. */
  @ParameterizedTest
  @CsvSource({"2509, 2509", "8191, 8191", "8195, 8195", "100, 8191", "30000, 30000"})
  void commitsRestoredLogThatIsLongerThanTheSnapshotInterval(int behindCount, int aheadCount)
      throws IOException {
    RaftImage behind = createImage(BEHIND, behindCount);
    RaftImage ahead = createImage(AHEAD, aheadCount);
    for (RaftImage image : List.of(behind, ahead)) {
      image.setTerm(aheadCount, Optional.of(image.getId()));
      startReplica(image);
    }

    time.runFor(TimeUnit.SECONDS.toNanos(30));

    assertThat(leaders).hasSize(1);
    assertThat(List.of(behind, ahead))
        .allSatisfy(
            image ->
                assertThat(image.getSnapshotIndex())
                    .isGreaterThan(aheadCount - LogConfig.DEFAULT_SNAPSHOT_INTERVAL));
  }

  @Test
  void followerCatchesUpFromARestoredSnapshotJustBeforeTheNextOne() throws IOException {
    VoterId thirdId = VoterId.create(2, 1, 3);
    voters.add(thirdId);
    RaftImage ahead = createImage(AHEAD, 2_100);
    for (RaftImage image : List.of(ahead, createImage(thirdId, 2_100))) {
      image.setSnapshot(createSnapshot(2_000));
      image.setTerm(2_100, Optional.empty());
      startReplica(image);
    }
    time.runFor(TimeUnit.SECONDS.toNanos(5));

    RaftImage behind = createImage(BEHIND, 1_900);
    startReplica(behind);
    time.runFor(TimeUnit.SECONDS.toNanos(10));

    assertThat(behind.getLastPosition()).isEqualTo(ahead.getLastPosition());
  }

  @Test
  void stoppedReplicaIsNotRetainedByItsTimers() throws IOException {
    RaftImage image = createImage(BEHIND, 1);
    WeakReference<RaftReplica> reference =
        new WeakReference<>(
            new RaftReplica(
                createConfig(0), createEnvironment(0), random, image, LogPosition.EMPTY, _ -> {}));
    time.runFor(TimeUnit.SECONDS.toNanos(1));

    reference.get().stop();
    time.runFor(TimeUnit.SECONDS.toNanos(60));

    System.gc();
    assertThat(reference.get()).isNull();
  }

  @Test
  void stoppedReplicaHandlesNoQueuedMessage() throws IOException {
    RaftImage image = createImage(BEHIND, 1);
    RaftReplica replica = startReplica(image);
    time.runFor(TimeUnit.MILLISECONDS.toNanos(10));

    replica.receive(
        RaftMessageCodec.createVoteRequest(AHEAD, TERM + 1, image.getLastPosition(), false));
    replica.stop();
    time.runFor(TimeUnit.SECONDS.toNanos(1));

    assertThat(image.toRestoredState().getTermPersistentState().getTerm()).isEqualTo(TERM);
    assertThat(replica.isTerminated()).isTrue();
  }

  @Test
  void voterThatIsRemovedDuringTheComparisonDoesNotResume() throws IOException {
    LogEnvironment environment = createEnvironment(BEHIND.nodeId());
    new RaftFileStore(
            environment.consensusDisk(),
            new SnapshotFiles(environment, random),
            createImage(BEHIND, 1))
        .close();
    Consensus consensus = startConsensus(environment);
    answerQueries(query -> query.minTerm() > 0, new ConsensusMessage.RemoveVoterRequest(BEHIND));

    time.runFor(TimeUnit.SECONDS.toNanos(1));

    assertThat(consensus.getStatus())
        .isEqualTo(new VoterStatus(Optional.empty(), false, getStartNanos(consensus)));
  }

  @Test
  void voterWithAnEmptyDiskResumesAfterAnOutdatedInvitation() throws IOException {
    Consensus consensus = startConsensus(createEnvironment(BEHIND.nodeId()));
    VoterId outdated = new VoterId(BEHIND.nodeId(), BEHIND.generation() - 1);
    AtomicBoolean isFirstQuery = new AtomicBoolean(true);
    answerQueries(
        _ -> isFirstQuery.getAndSet(false),
        new ConsensusMessage.Invitation(outdated, getStartNanos(consensus)));

    time.runFor(TimeUnit.SECONDS.toNanos(1));

    assertThat(consensus.getStatus())
        .isEqualTo(new VoterStatus(Optional.of(BEHIND), true, getStartNanos(consensus)));
  }

  private static long getStartNanos(Consensus consensus) {
    return consensus.getStatus().startNanos();
  }

  private static Consensus startConsensus(LogEnvironment environment) throws IOException {
    LogConfig config = createConfig(BEHIND.nodeId());
    ClusterFile file = new ClusterFile(environment.consensusDisk(), SEEDS);
    file.recordIdentity(IDENTITY);
    file.recordMembers(new MemberAddresses(1, SEEDS));
    ClusterNetwork clusterNetwork = createClusterNetwork(config, environment);
    Consensus consensus =
        new Consensus(config, environment.withNetwork(clusterNetwork), clusterNetwork);
    consensus.start();
    consensus.recordRegistration();
    return consensus;
  }

  private static ClusterNetwork createClusterNetwork(LogConfig config, LogEnvironment environment) {
    return new ClusterNetwork(
        config, environment.network(), new PeerDirectory(config, environment, () -> false));
  }

  /** Acts as a stopped {@link #AHEAD}. A {@code delayed} message precedes the chosen answers. */
  private void answerQueries(
      Predicate<ConsensusMessage.LogQuery> isChosen, ConsensusMessage delayed) {
    LogEnvironment host = createEnvironment(AHEAD.nodeId());
    ClusterNetwork clusterNetwork = createClusterNetwork(createConfig(AHEAD.nodeId()), host);
    clusterNetwork.bindIdentity(IDENTITY);
    LogEnvironment peer = host.withNetwork(clusterNetwork);
    RaftImage image = createImage(AHEAD, 2);
    peer.network()
        .listen(
            PeerChannel.CONSENSUS,
            peer.consensusLoop(),
            (senderId, bytes) -> {
              if (ConsensusMessage.decode(bytes) instanceof ConsensusMessage.LogQuery query) {
                if (isChosen.test(query)) {
                  peer.network().send(senderId, PeerChannel.CONSENSUS, delayed.encode());
                }
                ConsensusMessage reply =
                    new ConsensusMessage.LogReply(
                        query.nonce(),
                        false,
                        true,
                        false,
                        Optional.of(LogSummary.of(image)),
                        Optional.of(image.encode()),
                        -1,
                        new MemberAddresses(1, SEEDS),
                        SEEDS,
                        SEEDS);
                peer.network().send(senderId, PeerChannel.CONSENSUS, reply.encode());
              }
            });
  }

  /** Starts a replica whose floor is the end of its own log. */
  private RaftReplica startReplica(RaftImage image) throws IOException {
    int nodeId = image.getId().nodeId();
    LogEnvironment environment = createEnvironment(nodeId);
    RaftReplica replica =
        new RaftReplica(
            createConfig(nodeId),
            environment,
            random.split(),
            image,
            image.getLastPosition(),
            leaders::add);
    environment
        .network()
        .listen(
            PeerChannel.CONSENSUS,
            environment.consensusLoop(),
            (_, bytes) -> {
              if (ConsensusMessage.decode(bytes) instanceof ConsensusMessage.Raft raft) {
                replica.receive(raft.message());
              }
            });
    return replica;
  }

  private LogEnvironment createEnvironment(int nodeId) {
    SimulatedProcess process = new SimulatedProcess("node " + nodeId, time, random.split());
    Scheduler loop = process.createScheduler(DelayDistribution.uniform(0, 100_000));
    SimulatedDisk disk = new SimulatedDisk(random.split());
    PeerNetwork peers = network.attachNode(nodeId, process);
    VoterId.castAll(voters).forEach(id -> peers.setAddress(id.nodeId(), ADDRESS));
    return new LogEnvironment(
        new SimulatedClock(time, 0),
        peers,
        random.split(),
        loop,
        loop,
        loop,
        loop,
        loop,
        loop,
        loop,
        disk.mount(process, "raft"),
        disk.mount(process, "chunks"),
        new PrometheusRegistry());
  }

  private static LogConfig createConfig(int nodeId) {
    return LogConfig.withDefaults(nodeId, new NodeAddresses(ADDRESS, ADDRESS, ADDRESS), SEEDS);
  }

  private SnapshotChunk createSnapshot(int index) {
    return MODELS
        .createSnapshotChunkBuilder()
        .setIndex(index)
        .setTerm(index)
        .setGroupMembersView(
            MODELS
                .createRaftGroupMembersViewBuilder()
                .setLogIndex(1)
                .setMembers(voters)
                .setVotingMembers(voters)
                .build())
        .setOperation(new Snapshot(new SequencerState().encodeSnapshot(), List.of()))
        .setSnapshotChunkCount(1)
        .build();
  }

  private RaftImage createImage(VoterId id, int lastIndex) {
    RaftImage image = new RaftImage(id);
    image.setVoting(true);
    image.setTerm(TERM, Optional.of(id));
    Object configuration =
        MODELS
            .createUpdateRaftGroupMembersOpBuilder()
            .setMembers(voters)
            .setVotingMembers(voters)
            .setEndpoint(AHEAD)
            .setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
            .build();
    for (int index = 1; index <= lastIndex; index++) {
      image.append(
          MODELS
              .createLogEntryBuilder()
              .setIndex(index)
              .setTerm(index)
              .setOperation(index == 1 ? configuration : new RaftLogCodec.NewTerm(index))
              .build());
    }
    return image;
  }
}
