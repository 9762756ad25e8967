package dev.spillway.dataflow;

import dev.spillway.codec.WireReader;
import dev.spillway.dataflow.combine.LeaderMonitor;
import dev.spillway.dataflow.combine.UnitCoordinator;
import dev.spillway.dataflow.exchange.Assignment;
import dev.spillway.dataflow.exchange.BlockId;
import dev.spillway.dataflow.exchange.BlockServer;
import dev.spillway.dataflow.exchange.Contribution;
import dev.spillway.dataflow.exchange.ContributionId;
import dev.spillway.dataflow.exchange.Exchange;
import dev.spillway.dataflow.exchange.Outbox;
import dev.spillway.dataflow.exchange.Source;
import dev.spillway.dataflow.memory.MemoryUsage;
import dev.spillway.dataflow.merge.Compactor;
import dev.spillway.dataflow.merge.MergeCoordinator;
import dev.spillway.dataflow.running.StateRegistry;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.input.SliceInput;
import dev.spillway.log.state.window.PendingStage;
import dev.spillway.log.state.window.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** All dataflow state of one incarnation. It is discarded whole when the incarnation ends. */
final class Pipeline implements Exchange.Receiver {
  /** Past this, early pushes are dropped, and requested once this node has caught up. */
  private static final long MAX_DEFERRED_BYTES = 64 << 20;

  private final NodeContext context;
  private final long flowControlBytes;
  private final Exchange exchange;
  private final Outbox outbox;
  private final BlockServer blockServer;
  private final UnitCoordinator units;
  private final MergeCoordinator merges;
  private final StateRegistry states;
  private final Compactor compactor;

  /** Pushes from nodes that have applied more of the log than this node has. */
  private final List<Push> deferredPushes = new ArrayList<>();

  private long deferredBytes;
  private int appliedEpoch = -1;

  private record Push(
      int senderId, int epoch, List<Contribution> contributions, boolean isBackup) {}

  Pipeline(
      NodeContext context,
      Dataflow.Environment environment,
      Exchange exchange,
      DataflowConfig config) {
    this.context = context;
    flowControlBytes = config.flowControlBytes();
    this.exchange = exchange;
    outbox = new Outbox(context, exchange, config.getMaxEagerMergeCount());
    blockServer = new BlockServer(context, exchange, outbox);
    units =
        new UnitCoordinator(context, environment.jobRunner(), outbox, config.maxKeysPerWindow());
    new LeaderMonitor(context, units).start();
    states = new StateRegistry(context);
    merges =
        new MergeCoordinator(
            context,
            outbox,
            exchange,
            states,
            config.resultChunkBytes(),
            config.getMaxEagerMergeCount());
    compactor = new Compactor(context, config.resultChunkBytes());
  }

  int getIncarnation() {
    return context.incarnation();
  }

  void speculate(long chunkId, List<BatchDescriptor> batches) {
    units.speculate(chunkId, batches);
  }

  void addInput(Slice slice, SliceInput unit, InputChunk chunk) {
    units.addInput(slice, unit, chunk);
  }

  /** Brings the units and merges in line with the sequencer's state. */
  void applyState() {
    int epoch = context.getMembership().getEpoch();
    boolean isNewMembership = epoch != appliedEpoch;
    appliedEpoch = epoch;
    units.applyState();
    merges.applyState(isNewMembership);
    states.applyState();
    if (merges.isOverMemoryLimit()) {
      // A commit frees memory, and the next merge must not wait for the maintenance.
      merges.limitMemory(flowControlBytes);
    }
    if (isNewMembership) {
      outbox.pushToNewOwners();
      units.cancelMovedShards();
    }
    if (!deferredPushes.isEmpty()) {
      List<Push> pushes = List.copyOf(deferredPushes);
      deferredPushes.clear();
      deferredBytes = 0;
      pushes.forEach(this::receivePush);
    }
  }

  /** Frees what has committed, and keeps the rest within the memory limit. */
  void runMaintenance() {
    units.runMaintenance();
    outbox.removeCommitted();
    states.runMaintenance();
    compactor.runMaintenance();
    merges.runMaintenance();
    merges.limitMemory(flowControlBytes);
  }

  void receive(int senderId, ByteBuffer message) {
    exchange.receive(senderId, message, this);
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
  public void onRequest(int senderId, List<ContributionId> ids) {
    Set<ContributionId> declinedIds = new HashSet<>();
    for (ContributionId id : outbox.answer(senderId, ids)) {
      if (!compute(id)) {
        declinedIds.add(id);
      }
    }
    Assignment assignment = new Assignment(context.getState());
    List<ContributionId> acceptedIds =
        ids.stream()
            .filter(id -> !declinedIds.contains(id) && assignment.isPending(id.target()))
            .toList();
    if (!acceptedIds.isEmpty()) {
      exchange.acknowledge(senderId, acceptedIds);
    }
  }

  @Override
  public void onAcknowledgement(int senderId, List<ContributionId> ids) {
    ids.forEach(id -> merges.acknowledge(senderId, id));
  }

  @Override
  public void onHeartbeat(int senderId, long timeMillis) {
    merges.recordHeartbeat(senderId, timeMillis);
  }

  @Override
  public void onBlockRequest(int senderId, BlockId id) {
    blockServer.answerRequest(senderId, id);
  }

  @Override
  public void onBlock(int senderId, BlockId id, ByteBuffer rows) {
    merges.addBlock(senderId, id, rows);
  }

  @Override
  public void onTableMessage(int senderId, WireReader message) {
    context.tables().receiveMessage(senderId, message);
  }

  /** Adds all memory that this incarnation holds to {@code usage}. */
  void addMemoryUsage(MemoryUsage usage) {
    usage.addSharedBytes(deferredBytes + context.computeQueue().getQueuedBytes());
    context.memory().pool().addUsage(usage);
    units.addMemoryUsage(usage);
    merges.addMemoryUsage(usage);
    compactor.addMemoryUsage(usage);
  }

  void close() {
    context.computeQueue().close();
    units.cancelAll();
    states.close();
  }

  /** Starts to compute a contribution. Returns whether that is under way. */
  private boolean compute(ContributionId id) {
    PendingStage stage = new Assignment(context.getState()).findPendingStage(id.target());
    return stage != null
        && switch (id.source()) {
          case Source.UnitPart part -> units.compute(stage.getInterval(), part);
          case Source.StageOutput(int stageIndex, int group) ->
              merges.hedge(id.target().withStage(stageIndex, group));
        };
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
      push.contributions.forEach(contribution -> merges.add(push.senderId, contribution));
    } else {
      push.contributions.forEach(contribution -> merges.repeatRequest(contribution.id()));
    }
  }

  /** Returns whether the sender has seen a membership or a slice that this node has not. */
  private boolean isAhead(Push push) {
    return push.epoch > appliedEpoch || push.contributions.stream().anyMatch(this::isAhead);
  }

  /** Any entry can close the input of a derived view, and several can have the same time. */
  private boolean isAhead(Contribution contribution) {
    long timeMillis = context.getState().getTimeMillis();
    if (contribution.sliceEndMillis() != timeMillis) {
      return contribution.sliceEndMillis() > timeMillis;
    }
    ContributionId id = contribution.id();
    return context
        .getState()
        .getWindows()
        .findInterval(id.target().intervalId())
        .filter(
            interval ->
                id.source() instanceof Source.UnitPart part
                    ? interval.isComplete()
                        || interval.getSlices().stream()
                            .anyMatch(slice -> slice.startMillis() == part.sliceStartMillis())
                    : interval.isClosed(timeMillis))
        .isEmpty();
  }
}
