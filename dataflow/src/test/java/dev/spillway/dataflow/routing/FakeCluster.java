package dev.spillway.dataflow.routing;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.dataflow.routing.task.RoutedPlan;
import dev.spillway.dataflow.routing.task.RouterEnvironment;
import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.transport.Address;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** The log as the first of eight nodes sees it, with one table of one partition. */
final class FakeCluster implements RouterEnvironment {
  BiConsumer<Integer, InputChunk> inputListener;
  int peerWorkerCount;

  byte[] chunkBytes = new byte[RouterFixture.MAX_BATCH_BYTES];

  static final int NODE_COUNT = 8;
  static final TablePlan PLAN =
      new TablePlan(new TableDefinition(1, "events", "", false, List.of(), List.of()), List.of());

  static final TablePlan OTHER_PLAN =
      new TablePlan(new TableDefinition(2, "lookups", "", false, List.of(), List.of()), List.of());

  final NavigableMap<Long, Map<Integer, String>> poisonReasons = new TreeMap<>();
  final List<Command.MarkPoisonRecord> proposedPoisonMarks = new ArrayList<>();
  boolean isCommittingPoisonMarks = true;
  long queuedRecordCount;

  int incarnation = 1;
  int readCount;

  /** The ids of the chunks that only other nodes hold. */
  final Set<Long> remoteChunkIds = new HashSet<>();

  int failingReadCount;

  private final FakeTime time;
  private final Catalog catalog = new Catalog(2, List.of(PLAN.table()), List.of(), List.of());
  private Membership membership = createMembership(Member.WARM_STEP, NODE_COUNT);

  FakeCluster(FakeTime time) {
    this.time = time;
  }

  void setRampStep(int rampStep) {
    membership = createMembership(rampStep, NODE_COUNT);
  }

  void setLiveNodeCount(int liveCount) {
    membership = createMembership(Member.WARM_STEP, liveCount);
  }

  private static Membership createMembership(int ownRampStep, int liveCount) {
    return new Membership(
        1,
        IntStream.range(0, NODE_COUNT)
            .mapToObj(
                nodeId ->
                    createMember(
                        nodeId, nodeId == 0 ? ownRampStep : Member.WARM_STEP, nodeId < liveCount))
            .toList());
  }

  private static Member createMember(int nodeId, int rampStep, boolean isLive) {
    Address address = new Address("node" + nodeId, 1);
    return new Member(
        nodeId,
        nodeId + 1,
        0,
        new NodeAddresses(address, address, address),
        isLive,
        false,
        0,
        rampStep);
  }

  @Override
  public int getIncarnation() {
    return incarnation;
  }

  @Override
  public long getTimeMillis() {
    return time.getWallMillis();
  }

  @Override
  public Catalog getCatalog() {
    return catalog;
  }

  @Override
  public long getClusterId() {
    return 1;
  }

  @Override
  public Membership getMembership() {
    return membership;
  }

  @Override
  public int getPeerWorkerCount() {
    return peerWorkerCount;
  }

  @Override
  public long getQueuedRecordCount() {
    return queuedRecordCount;
  }

  @Override
  public void followInput(BiConsumer<Integer, InputChunk> listener) {
    inputListener = listener;
  }

  /** Every other read is asynchronous. */
  @Override
  public CompletableFuture<ByteBuffer> readChunk(long chunkId) {
    if (failingReadCount > 0) {
      failingReadCount--;
      return CompletableFuture.failedFuture(new IllegalStateException("injected read failure"));
    }
    CompletableFuture<ByteBuffer> read = new CompletableFuture<>();
    if (remoteChunkIds.contains(chunkId)) {
      time.schedule(25 * Nanos.MILLISECOND, () -> read.complete(ByteBuffer.wrap(chunkBytes)));
    } else if (readCount++ % 2 == 0) {
      read.complete(ByteBuffer.wrap(chunkBytes));
    } else {
      time.schedule(100_000, () -> read.complete(ByteBuffer.wrap(chunkBytes)));
    }
    return read;
  }

  @Override
  public void validatePartial(RoutedPlan plan, ByteBuffer partial, long recordCount) {
    if (new WireReader(partial).readVarLong() != recordCount) {
      throw new FormatException("the partial does not have " + recordCount + " records");
    }
  }

  @Override
  public NavigableMap<Long, Map<Integer, String>> getPoisonReasons(int tableId, int partition) {
    return poisonReasons;
  }

  @Override
  public void proposePoisonMark(Command.MarkPoisonRecord mark) {
    proposedPoisonMarks.add(mark);
    if (isCommittingPoisonMarks) {
      time.schedule(
          20 * Nanos.MILLISECOND,
          () -> {
            var reasons = poisonReasons.computeIfAbsent(mark.offset(), _ -> new TreeMap<>());
            mark.outputIds().forEach(id -> reasons.put(id, mark.reason()));
          });
    }
  }
}
