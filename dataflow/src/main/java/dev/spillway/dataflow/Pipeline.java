package dev.spillway.dataflow;

import dev.spillway.dataflow.admission.MemoryUsage;
import dev.spillway.log.state.BatchDescriptor;
import dev.spillway.log.state.CoverUnit;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.Membership;
import dev.spillway.log.state.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** All dataflow state of one incarnation. It is discarded whole when the incarnation ends. */
final class Pipeline implements Exchange.Receiver {
  /** Past this, early pushes are dropped, and pulled once this node has caught up. */
  private static final long MAX_DEFERRED_BYTES = 64 << 20;

  private static final long QUEUE_POLL_NANOS = 5_000_000;

  private final NodeContext context;
  private final long flowControlBytes;
  private final Relay relay;
  private final Exchange exchange;
  private final Outbox outbox;
  private final CombineStage combineStage;
  private final MergeStage mergeStage;
  private final DeliveredUnits delivered = new DeliveredUnits();

  /** Pushes from nodes that have applied more of the log than this node has. */
  private final List<Push> deferredPushes = new ArrayList<>();

  private long deferredBytes;
  private int appliedEpoch = -1;
  private boolean isPullScheduled;

  private record Push(
      int senderId, int epoch, List<Contribution> contributions, boolean isBackup) {}

  Pipeline(NodeContext context, DataflowConfig config) {
    this.context = context;
    flowControlBytes = config.flowControlBytes();
    Dataflow.Environment environment = context.environment();
    relay = new Relay(environment.network(), environment.clock(), context::getLeaderId);
    exchange = new Exchange(relay::send, config.maxMessageBytes());
    outbox = new Outbox(context, exchange, config.getMaxLaneBytes());
    combineStage = new CombineStage(context, outbox, config);
    mergeStage =
        new MergeStage(
            context,
            outbox,
            exchange,
            new ResultSender(environment.log(), config.resultChunkBytes()));
  }

  int getIncarnation() {
    return context.incarnation();
  }

  /** Offers a chunk that has not committed yet to the {@link Speculator}. */
  void speculate(long chunkId, List<BatchDescriptor> batches) {
    for (Slice slice : combineStage.listSlicesWithoutDeadLetters()) {
      context.speculator().startIfDue(slice, context.getTimeMillis(), chunkId, batches);
    }
  }

  void addInput(Slice slice, CoverUnit unit) {
    combineStage.addInput(slice, unit);
  }

  /** Brings every stage in line with the sequencer's state. */
  void applyState() {
    mergeStage.removeCommitted();
    int epoch = context.getState().getMembership().getEpoch();
    if (epoch != appliedEpoch) {
      appliedEpoch = epoch;
      outbox.pushToNewOwners();
      combineStage.openAssignedJobs(delivered);
      mergeStage.applyOwnership();
    }
    combineStage.closeCompleteJobs();
    mergeStage.closeEndedWindows();
    if (!deferredPushes.isEmpty()) {
      List<Push> pushes = List.copyOf(deferredPushes);
      deferredPushes.clear();
      deferredBytes = 0;
      pushes.forEach(this::receivePush);
    }
  }

  /** Frees what has committed, and requests what is overdue. */
  void runMaintenance() {

    context.speculator().cancelDecided(context.getState().getNodes()::isDecided);
    combineStage.removeCommitted();
    outbox.removeCommitted();
    delivered.removeOlderThan(context.getState().getWindows().getSlices());
    mergeStage.limitMemory(flowControlBytes);
    pullOverdueSources();
    Membership membership = context.getState().getMembership();
    relay.sendProbes(nodeId -> membership.findByNodeId(nodeId).filter(Member::isLive).isPresent());
  }

  void receive(int senderId, ByteBuffer message) {
    relay.receive(senderId, message, (originId, body) -> exchange.receive(originId, body, this));
  }

  @Override
  public void onPush(int senderId, int epoch, List<Contribution> contributions) {
    receivePush(new Push(senderId, epoch, contributions, false));
  }

  @Override
  public void onBackup(int senderId, int epoch, List<Contribution> contributions) {
    receivePush(new Push(senderId, epoch, contributions, true));
  }

  @Override
  public void onPull(int senderId, List<ContributionId> ids) {
    outbox.resend(senderId, ids);
    ids.forEach(combineStage::openRequestedJob);
    combineStage.closeCompleteJobs();
  }

  /** Adds all memory that this incarnation holds to {@code usage}. */
  void addMemoryUsage(MemoryUsage usage) {
    usage.addSharedBytes(deferredBytes + context.computeQueue().getQueuedBytes());
    outbox.addMemoryUsage(usage);
    combineStage.addMemoryUsage(usage);
    mergeStage.addMemoryUsage(usage);
  }

  void close() {
    context.computeQueue().close();
    context.speculator().cancelDecided(_ -> true);
    combineStage.cancelAll();
  }

  private void receivePush(Push push) {
    if (isAhead(push)) {
      if (deferredBytes < MAX_DEFERRED_BYTES) {
        deferredPushes.add(push);
        deferredBytes += Contribution.sumRowBytes(push.contributions);
      }
    } else if (push.isBackup) {
      outbox.addBackups(push.contributions);
    } else if (context.computeQueue().canAcceptContributions()) {
      for (Contribution contribution : push.contributions) {
        delivered.add(contribution);
        mergeStage.add(push.senderId, contribution);
      }
    } else {
      push.contributions.forEach(entry -> mergeStage.expirePullTimer(entry.id().target()));
      scheduleRepeatedPull();
    }
  }

  private void scheduleRepeatedPull() {
    if (!isPullScheduled) {
      isPullScheduled = true;
      context.environment().mainLoop().schedule(QUEUE_POLL_NANOS, this::repeatPull);
    }
  }

  /** Requests the dropped contributions again, as soon as the compute queue has space. */
  private void repeatPull() {
    isPullScheduled = false;
    if (context.computeQueue().isClosed()) {
      return;
    }
    if (context.computeQueue().canStartTasks()) {
      pullOverdueSources();
    } else {
      scheduleRepeatedPull();
    }
  }

  private void pullOverdueSources() {
    mergeStage.pullOverdueSources().forEach(relay::suspectLink);
  }

  /** Returns whether the sender has seen a membership or a slice that this node has not. */
  private boolean isAhead(Push push) {
    long timeMillis = context.getState().getTimeMillis();
    return push.epoch > appliedEpoch
        || push.contributions.stream().anyMatch(entry -> entry.sliceEndMillis() > timeMillis);
  }
}
