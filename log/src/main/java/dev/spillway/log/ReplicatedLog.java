package dev.spillway.log;

import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.backup.SnapshotExchange;
import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.Consensus;
import dev.spillway.log.consensus.identity.ClusterNetwork;
import dev.spillway.log.consensus.identity.PeerDirectory;
import dev.spillway.log.consensus.message.VoterStatus;
import dev.spillway.log.relay.RelayNetwork;
import dev.spillway.log.replication.ChunkFetcher;
import dev.spillway.log.replication.ChunkProtocol;
import dev.spillway.log.replication.ChunkRepair;
import dev.spillway.log.replication.ChunkReplicator;
import dev.spillway.log.replication.CopyConfirmations;
import dev.spillway.log.replication.ResponseMonitor;
import dev.spillway.log.state.InitRefusal;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.UnavailableData;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.storage.ChunkStore;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.Scheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One node's access to the log: it appends input, commits results, reads chunks, and keeps a copy
 * of the {@link SequencerState}. Methods and futures run on the main loop unless stated otherwise.
 */
public final class ReplicatedLog {
  private static final long REPAIR_INTERVAL_MILLIS = 250;

  /**
   * Clients wait out an election. After this many election timeouts they are told to go elsewhere.
   */
  private static final int SERVING_TIMEOUT_FACTOR = 14;

  /** A draining node accepts input for this long, while clients learn of its partitions' move. */
  private static final long DRAIN_GRACE_MILLIS = 5_000;

  private static final int MAX_PENDING_COMMANDS = 10_000;

  /** Above the ids of releases before 0.3.0, which were made of the incarnation and a counter. */
  private static final long MIN_PRODUCER_ID = 1L << 56;

  private static final long MAX_FIRST_PRODUCER_ID = Long.MAX_VALUE - MIN_PRODUCER_ID;

  private final LogConfig config;
  private final LogEnvironment environment;
  private final StageMetrics stages;
  private final PeerDirectory peers;
  private final RelayNetwork relay;
  private final ClusterNetwork network;
  private final Consensus consensus;
  private final ChunkStore store;
  private final ChunkProtocol chunkProtocol;
  private final ChunkReplicator replicator;
  private final ChunkFetcher fetcher;
  private final CopyConfirmations confirmations;
  private final ChunkRepair repair;
  private final LeaderLink link;
  private final InputAppender appender;
  private final ResultCommitter results;
  private final FeedFollower follower;
  private final SnapshotExchange snapshots;
  private final AtomicLong nextProducerId;
  private volatile boolean isHandingOverInput;
  private long handoverStartMillis;
  private boolean wasServing;
  private volatile Optional<String> startUpUnreadyReason = Optional.of("the node is starting");

  public ReplicatedLog(LogConfig config, LogEnvironment host) {
    this.config = config;
    peers = new PeerDirectory(config, host, this::hasLeader);
    relay = new RelayNetwork(config.nodeId(), host.network(), this::getNetworkClusterId);
    network = new ClusterNetwork(config, relay, peers);
    environment = host.withNetwork(network);
    int nodeId = config.nodeId();
    nextProducerId = new AtomicLong(host.random().nextLong(MIN_PRODUCER_ID, MAX_FIRST_PRODUCER_ID));
    stages = new StageMetrics(environment.registry());
    consensus = new Consensus(config, environment, network);
    snapshots = new SnapshotExchange(environment, consensus);
    store = new ChunkStore(config, environment);
    ResponseMonitor monitor = new ResponseMonitor(environment.clock());
    chunkProtocol =
        new ChunkProtocol(nodeId, environment.network(), store, monitor, new ChunkReplies());
    replicator =
        new ChunkReplicator(
            config, environment, chunkProtocol, monitor, this::getLeaderId, this::getState);
    fetcher = new ChunkFetcher(nodeId, environment, chunkProtocol, monitor, this::getState);
    confirmations = new CopyConfirmations(chunkProtocol);
    repair =
        new ChunkRepair(
            nodeId,
            environment,
            store,
            fetcher,
            confirmations,
            this::getState,
            command -> {
              var _ = submit(command);
            });
    link =
        new LeaderLink(
            config, environment, network, this::getState, consensus::getStatus, store::isFull);
    appender =
        new InputAppender(
            config, environment, link, store, replicator, stages, this::isServing, this::getState);
    link.setInputDelay(appender::getOldestPendingMillis);
    results =
        new ResultCommitter(environment.clock(), link, store, replicator, stages, this::getState);
    follower = new FeedFollower(config, environment, peers, consensus, link, appender, replicator);
  }

  /**
   * Indexes the stored chunks on the calling thread, which may be any. Call it before the start.
   */
  public void loadChunks() throws IOException {
    store.start();
  }

  /** Reads the Raft log on the calling thread, which may be any, and then joins the cluster. */
  public void start() throws IOException {
    addListener(
        new PublicationTimer(
            environment.clock(),
            stages,
            id ->
                getState()
                    .getCatalog()
                    .findView(id)
                    .filter(ViewDefinition::isByEventTime)
                    .isEmpty()));
    consensus.start();
    Scheduler mainLoop = environment.mainLoop();
    chunkProtocol.listen(environment);
    environment.network().listen(PeerChannel.SEQUENCER, mainLoop, (_, bytes) -> applyFeed(bytes));
    environment.network().listen(PeerChannel.BACKUP, mainLoop, snapshots);
    mainLoop.repeat(config.timing().getTickMillis(), this::tick);
    link.startStallMeter();
    mainLoop.repeat(REPAIR_INTERVAL_MILLIS, this::stepRepair);
    mainLoop.repeat(RelayNetwork.BEACON_INTERVAL_MILLIS, this::exchangeBeacons);
  }

  /** See {@link Consensus#requestInit}. */
  public CompletableFuture<Optional<InitRefusal>> requestInit() {
    return consensus.requestInit();
  }

  /** Returns the network for all messages between nodes, which excludes other clusters. */
  public PeerNetwork getNetwork() {
    return network;
  }

  public int getNodeId() {
    return config.nodeId();
  }

  /** Returns the current state. A reset may replace the object. */
  public SequencerState getState() {
    return follower.getState();
  }

  public StageMetrics getStages() {
    return stages;
  }

  /** Returns 0 while this node has none. May be called from any thread. */
  public int getIncarnation() {
    return follower.getIncarnation();
  }

  /** Returns whether this node has an incarnation and hears a leader. Any thread may call. */
  public boolean isServing() {
    return getIncarnation() != 0
        && !consensus.isDisplaced()
        && link.hasHeardLeaderWithin(
            SERVING_TIMEOUT_FACTOR * config.timing().electionTimeoutMillis());
  }

  /**
   * Returns why this node is not ready. After a start, or a failure of its Raft replica, it is
   * ready once the cluster has its voters and the node its replicas again, so that the next node
   * may be stopped. Any thread may call.
   */
  public Optional<String> getUnreadyReason() {
    return isServing()
        ? startUpUnreadyReason
        : Optional.of(
            "the node is not in contact with the sequencer"
                + consensus.findLeaderlessReason().map(reason -> ": " + reason).orElse(""));
  }

  /** Returns the leader's node id, or -1. */
  public int getLeaderId() {
    return hasLeader() ? link.getLeaderId() : -1;
  }

  /** Returns the time until the leader's next message is overdue, or 0 or less once it is. */
  public long getMillisUntilLeaderOverdue() {
    return link.getMillisUntilFeedOverdue();
  }

  /** Returns the node whose feed arrived last. */
  public Leadership getLeadership() {
    return link.getLeadership();
  }

  public List<Integer> getVoterIds() {
    return follower.getVoterIds();
  }

  /** Estimates the sequencer's present time. It is low by the time of the fastest commit. */
  public long getClusterTimeMillis() {
    return follower.getClusterTimeMillis();
  }

  /** Returns whether this node is draining, and another can take its input. Any thread may call. */
  public boolean isHandingOverInput() {
    return isHandingOverInput;
  }

  /** Returns a future that completes when this node has been drained and removed. */
  public CompletableFuture<Void> getRemoval() {
    return follower.getRemoval();
  }

  /** Returns the records admitted so far, committed or not. May be called from any thread. */
  public long getQueuedRecordCount() {
    return appender.getQueuedRecordCount();
  }

  /**
   * Returns an unused id. Each process counts from a random number, because a restored or new
   * cluster does not know the ids of producers that are still running. May be called from any
   * thread.
   */
  public OptionalLong allocateProducerId() {
    return getIncarnation() == 0
        ? OptionalLong.empty()
        : OptionalLong.of(nextProducerId.getAndIncrement());
  }

  public void addListener(LogListener listener) {
    follower.addListener(listener);
  }

  /** Refuses all input while {@code reason} is present, because the result index is too large. */
  public void setIndexRefusalReason(Optional<String> reason) {
    appender.setIndexRefusalReason(reason);
  }

  public void setAdmission(Admission admission) {
    appender.setAdmission(admission);
  }

  /** Returns the disk space that the results of this node's unfinished windows may take. */
  public ResultSpace computeResultSpace() {
    return new ResultSpace(
        config.reservedDiskBytes(),
        getState().getNodes().computeMajorityFreeDiskBytes(),
        Math.clamp(
            getState().getMembership().getPermanentCount(), 1, ChunkDescriptor.REPLICA_COUNT));
  }

  /** See {@link ChunkReplicator#getResultWaitNanos}. */
  public long getResultWaitNanos() {
    return replicator.getResultWaitNanos();
  }

  /** Returns whether the free disk space is below what is reserved. */
  public boolean isDiskFull() {
    return store.isFull();
  }

  /** Returns whether this node's disk has a synced copy of the chunk. */
  public boolean storesChunk(long chunkId) {
    return getState()
        .getChunks()
        .find(chunkId)
        .filter(chunk -> store.contains(chunkId, chunk.checksum()))
        .isPresent();
  }

  /** Keeps work away from the node until {@code isWarmedUp} holds, if the others can carry it. */
  public void setStartCondition(BooleanSupplier isWarmedUp) {
    link.setWarmUpCondition(isWarmedUp);
  }

  /**
   * Has the node's partitions, key groups and leadership moved, permanently. It keeps serving. The
   * future completes once they have moved, or if no other node can take them.
   */
  public CompletableFuture<Void> shutDown() {
    link.announceTermination();
    return waitWhileNeeded(own -> own.hasWork() || getLeaderId() == config.nodeId());
  }

  /** Returns a future that completes once an exit of this node would discard no aggregation. */
  public CompletableFuture<Void> awaitFinishedUnits() {
    return waitWhileNeeded(own -> getState().hasUnfinishedUnit(own));
  }

  private CompletableFuture<Void> waitWhileNeeded(Predicate<Member> isNeeded) {
    Membership membership = getState().getMembership();
    boolean mustWait =
        isServing()
            && !getRemoval().isDone()
            && membership.findByIncarnation(getIncarnation()).filter(isNeeded).isPresent()
            && membership.getWarmMembers().stream()
                .anyMatch(other -> other.nodeId() != config.nodeId());
    if (!mustWait) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> tick = new CompletableFuture<>();
    environment.mainLoop().scheduleTick(config.timing().getTickMillis(), () -> tick.complete(null));
    return tick.thenCompose(_ -> waitWhileNeeded(isNeeded));
  }

  public void setReport(Supplier<NodeReport> report) {
    link.setReport(() -> report.get().withFreeDiskBytes(store.getFreeBytes()));
  }

  /** Appends in call order. The future never fails. May be called from any thread. */
  public CompletableFuture<AppendResult> append(ProducerBatch batch) {
    return appender.append(batch);
  }

  /**
   * Has {@code command} applied once, and returns whether the sequencer accepted it. Fails with
   * {@link UnavailableException} if this node loses its incarnation or its leader first.
   */
  public CompletableFuture<Boolean> submit(Command command) {
    if (!isServing() || link.getQueue(ProposalKind.COMMAND).size() >= MAX_PENDING_COMMANDS) {
      return CompletableFuture.failedFuture(
          new UnavailableException("the node cannot reach the sequencer"));
    }
    return link.proposeCommand(command);
  }

  /**
   * Replicates and proposes one chunk of a result, and returns whether it was accepted. Only then
   * may the next one follow. After a reset the future fails with {@link UnavailableException}.
   *
   * @param batches Kafka record batches whose offsets count from 0
   */
  public CompletableFuture<Boolean> commitResultChunk(ResultHeader header, ByteBuffer batches) {
    return commitIfRegistered(() -> results.commit(header, batches));
  }

  /** As {@link #commitResultChunk}, for a chunk that another command takes into the state. */
  public CompletableFuture<Boolean> commitChunk(
      ByteBuffer content, Function<ChunkDescriptor, Command> command) {
    return commitIfRegistered(() -> results.commit(content, false, command));
  }

  private CompletableFuture<Boolean> commitIfRegistered(
      Supplier<CompletableFuture<Boolean>> commit) {
    return getIncarnation() == 0
        ? CompletableFuture.failedFuture(new UnavailableException("the node has no incarnation"))
        : commit.get();
  }

  /**
   * Returns the content of a committed chunk or of a pending one of this node, possibly at once.
   * Fails with {@link java.util.NoSuchElementException} if the chunk is deleted first.
   */
  public CompletableFuture<ByteBuffer> readChunk(long chunkId) {
    Optional<ByteBuffer> content =
        appender
            .findPendingContent(chunkId)
            .or(() -> findCachedResult(chunkId).map(DiskRecord::getContent));
    if (content.isPresent()) {
      return CompletableFuture.completedFuture(content.get());
    }
    return fetcher.fetch(chunkId).thenApply(DiskRecord::getContent);
  }

  /**
   * Returns an encoded state that is at least as recent as {@link #getState}. The leader encodes it
   * in the background. Fails with {@link UnavailableException} if it sends none.
   */
  public CompletableFuture<ByteBuffer> fetchSnapshot() {
    return snapshots
        .fetchSnapshot(link.getLeaderId(), getState().getEntryCount())
        .thenApply(
            snapshot ->
                snapshot.orElseThrow(
                    () -> new UnavailableException("the sequencer has sent no snapshot")));
  }

  private Optional<DiskRecord> findCachedResult(long chunkId) {
    return getState()
        .getChunks()
        .find(chunkId)
        .flatMap(chunk -> store.findCachedResult(chunkId, chunk.checksum()));
  }

  /** See {@link ChunkRepair#getReplicatedUntilMillis}. */
  public long getReplicatedUntilMillis() {
    return repair.getReplicatedUntilMillis();
  }

  public Optional<UnavailableData> findUnavailableData() {
    return UnavailableData.find(getState(), getNodeId(), repair.streamMissingChunkIds());
  }

  private void applyFeed(ByteBuffer message) {
    follower.onFeed(message);
    if (getState().getEntryCount() > 0) {
      network.bindToFeed();
    }
  }

  private long getNetworkClusterId() {
    return network.getClusterId();
  }

  private void exchangeBeacons() {
    List<Member> members = getState().getMembership().getMembers();
    relay.exchangeBeacons(
        members.isEmpty() ? peers.listNodeIds() : members.stream().map(Member::nodeId).toList());
  }

  private boolean hasLeader() {
    return link.hasLeader();
  }

  private void tick() {
    if (getRemoval().isDone()) {
      return;
    }
    link.tick();
    closeInputIfDraining();
    if (getIncarnation() == 0) {
      // Under its first input, a cold node needs up to a second for a handshake's round trips.
      chunkProtocol.connect(peers::connectAll);
      peers.connectAll(PeerChannel.EXCHANGE);
    }
    appender.refuseUnstorableChunks();
    appender.releaseExpiredBatches(getState().getMembership());
    boolean isServing = isServing();
    if (wasServing && !isServing && getIncarnation() != 0) {
      String cause = "the node lost contact with the sequencer";
      appender.failPending(cause);
      link.getQueue(ProposalKind.COMMAND).failAll(new UnavailableException(cause));
    }
    wasServing = isServing;
    if (isServing && (startUpUnreadyReason.isPresent() || hasLostVote())) {
      if (!repair.isRestored()) {
        stepRepair();
      }
      startUpUnreadyReason = findStartUpUnreadyReason();
    }
  }

  /** A drain cannot be cancelled, so the input stays open while no other node could take it. */
  private void closeInputIfDraining() {
    Membership membership = getState().getMembership();
    long nowMillis = environment.clock().getMonotonicMillis();
    boolean wasHandingOver = isHandingOverInput;
    isHandingOverInput =
        membership.findByNodeId(config.nodeId()).filter(Member::isDraining).isPresent()
            && membership.getActiveMembers().stream().anyMatch(Member::isResponsive);
    if (!wasHandingOver) {
      handoverStartMillis = nowMillis;
    }
    appender.setClosedForDrain(
        isHandingOverInput && nowMillis - handoverStartMillis >= DRAIN_GRACE_MILLIS);
  }

  /** Returns whether the group counts on a vote that this node cannot give. */
  private boolean hasLostVote() {
    return getVoterIds().contains(config.nodeId())
        && (consensus.findFailure().isPresent()
            || (!consensus.getStatus().isRunning() && consensus.getStatus().id().isPresent()));
  }

  private Optional<String> findStartUpUnreadyReason() {
    VoterStatus voter = consensus.getStatus();
    boolean isVoter = getVoterIds().contains(config.nodeId());
    Optional<String> failure = consensus.findFailure();
    if (isVoter && failure.isPresent()) {
      return failure;
    }
    // The feed names nodes, so the vote that it shows may be that of this node's previous id.
    if (!follower.areVotersSettled()
        || isVoter != consensus.hasVote()
        || isVoter != voter.isRunning()
        || isVoter != voter.id().isPresent()) {
      return Optional.of("the Raft group is replacing a voter");
    }
    if (repair.hasMovableChunksInOneZone()) {
      return Optional.of("chunks with all their copies in one zone are being moved");
    }
    return repair.isRestored()
        ? Optional.empty()
        : Optional.of(
            "the node is fetching its missing replicas"
                + (store.isFull() ? ", and its disk is full" : "")
                + (getState().getChunks().hasUnavailableChunks()
                    ? "; see unavailable_data in /v1/status"
                    : ""));
  }

  private void stepRepair() {
    if (isServing()) {
      repair.step();
      consensus.getLossDetector().submitFindings(getState(), this::submit);
    }
  }

  private final class ChunkReplies implements ChunkProtocol.Replies {
    @Override
    public void onStored(int nodeId, long chunkId, OptionalLong answerNanos) {
      replicator.onStored(nodeId, chunkId, answerNanos);
    }

    @Override
    public void onFetched(int nodeId, long chunkId, Optional<DiskRecord> chunk) {
      if (ProposalId.getKind(chunkId) == ProposalKind.RESULT) {
        chunk.ifPresent(store::cacheResult);
      }
      fetcher.onFetched(nodeId, chunkId, chunk);
    }

    @Override
    public void onConfirmed(int nodeId, List<Long> chunkIds) {
      confirmations.onConfirmed(nodeId, chunkIds);
    }
  }
}
