package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.Release;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.config.SoleNodePolicy;
import dev.spillway.log.consensus.identity.ClusterFounder;
import dev.spillway.log.consensus.store.StoredLog;
import dev.spillway.log.state.InitRefusal;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.SimulatedClock;
import dev.spillway.simulator.environment.SimulatedDisk;
import dev.spillway.simulator.environment.SimulatedNetwork;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.simulator.environment.SimulatedScheduler;
import dev.spillway.simulator.environment.VirtualTime;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.transport.Address;
import dev.spillway.transport.Disk;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A simulated cluster of logs without a dataflow, for scripted scenarios. No input is ever deleted.
 */
final class LogCluster {
  private static final Catalog CATALOG =
      new SqlPlanner(LogCluster.class.getClassLoader())
          .apply(
              Catalog.EMPTY,
              "CREATE TABLE events (id BIGINT, arrival_time AS PROCTIME()) WITH ('format' = 'json')");

  final VirtualTime time;
  final SplittableRandom random;
  final SimulatedNetwork network;
  final Map<Integer, SimulatedDisk> disks = new TreeMap<>();
  final Map<Integer, SimulatedProcess> processes = new TreeMap<>();
  final Map<Integer, ReplicatedLog> logs = new TreeMap<>();
  final Map<Integer, SimulatedClock> clocks = new TreeMap<>();
  final Map<Integer, SimulatedScheduler> consensusLoops = new TreeMap<>();
  final Map<Integer, Address> seeds = new TreeMap<>();

  /** The host of each node whose host id is not its node id. */
  final Map<Integer, Integer> hostIds = new TreeMap<>();

  /** The zone with which each node starts next, if any. */
  final Map<Integer, String> zones = new TreeMap<>();

  /** The release with which each node starts next, unless it is the current one. */
  final Map<Integer, Release> releases = new TreeMap<>();

  UnaryOperator<Disk> raftDiskDecorator = UnaryOperator.identity();
  SoleNodePolicy soleNodePolicy = SoleNodePolicy.FOLLOW_SEEDS;
  boolean isAutoInitEnabled;
  private final long reservedDiskBytes;
  private final Map<Integer, Long> skewMillisByNodeId;
  private int nextSequence;
  private long nextOffset;

  LogCluster(int nodeCount, long seed) {
    this(nodeCount, seed, 0);
  }

  LogCluster(int nodeCount, long seed, long reservedDiskBytes) {
    this(nodeCount, seed, reservedDiskBytes, Map.of());
  }

  LogCluster(
      int nodeCount, long seed, long reservedDiskBytes, Map<Integer, Long> skewMillisByNodeId) {
    this.reservedDiskBytes = reservedDiskBytes;
    this.skewMillisByNodeId = skewMillisByNodeId;
    time = new VirtualTime();
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(time, random.split());
    create(nodeCount);
  }

  /** Describes another cluster on the network of {@code neighbor}, and starts nothing. */
  LogCluster(LogCluster neighbor, int firstHostId) {
    reservedDiskBytes = 0;
    skewMillisByNodeId = Map.of();
    time = neighbor.time;
    random = neighbor.random;
    network = neighbor.network;
    IntStream.range(0, 10).forEach(nodeId -> hostIds.put(nodeId, firstHostId + nodeId));
  }

  void create(int nodeCount) {
    IntStream.range(0, nodeCount).forEach(nodeId -> seeds.put(nodeId, getAddress(nodeId)));
    seeds.keySet().forEach(this::start);
    for (int attempt = 0; !isAutoInitEnabled && requestInit(0).isPresent(); attempt++) {
      assertThat(attempt).as("refused attempts of init").isLessThan(100);
      runForMillis(50);
    }
    waitUntilReady();
    assertThat(await(logs.get(0).submit(new Command.UpdateCatalog(0, CATALOG)))).isTrue();
  }

  Optional<InitRefusal> requestInit(int nodeId) {
    return await(logs.get(nodeId).requestInit());
  }

  void start(int nodeId) {
    start(nodeId, false);
  }

  void start(int nodeId, boolean isRecoveryForced) {
    SimulatedProcess process = new SimulatedProcess("node " + nodeId, time, random.split());
    SimulatedDisk disk = disks.computeIfAbsent(nodeId, _ -> new SimulatedDisk(random.split()));
    DelayDistribution fast = DelayDistribution.uniform(0, 100_000);
    DelayDistribution slow = DelayDistribution.uniform(200_000, 2_000_000);
    Address address = getAddress(nodeId);
    clocks.put(nodeId, new SimulatedClock(time, random.nextLong(-1L << 50, 1L << 50)));
    clocks.get(nodeId).setSkewMillis(skewMillisByNodeId.getOrDefault(nodeId, 0L));
    consensusLoops.put(nodeId, process.createScheduler(fast));
    ReplicatedLog log =
        new ReplicatedLog(
            new LogConfig(
                nodeId,
                releases.getOrDefault(nodeId, Release.CURRENT),
                new NodeAddresses(
                    address, address, address, zones.getOrDefault(nodeId, NodeAddresses.NO_ZONE)),
                seeds,
                ClusterSettings.forNodeCount(seeds.size()),
                LogConfig.Timing.DEFAULT,
                reservedDiskBytes,
                LogConfig.DEFAULT_MAX_EAGER_COPY_BYTES,
                4_096,
                64,
                soleNodePolicy,
                isAutoInitEnabled,
                isRecoveryForced),
            new LogEnvironment(
                clocks.get(nodeId),
                new AddressedNetwork(
                    nodeId, network.attachNode(SimulatedNetwork.parseNodeId(address), process)),
                random.split(),
                process.createScheduler(fast),
                consensusLoops.get(nodeId),
                process.createScheduler(fast),
                process.createWriterLoop(fast, slow),
                process.createWriterLoop(fast, slow),
                process.createScheduler(slow),
                process.createScheduler(slow),
                raftDiskDecorator.apply(disk.mount(process, "raft")),
                disk.mount(process, "chunks"),
                new PrometheusRegistry()));
    processes.put(nodeId, process);
    logs.put(nodeId, log);
    try {
      log.loadChunks();
      log.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Restarts a sole node so that it admits others, and leaves the seeds unchanged. Later starts are
   * then those of a cluster that has grown under an earlier release, with the least protection.
   */
  void allowGrowth() {
    if (logs.size() == 1) {
      int nodeId = getAnyLog().getNodeId();
      kill(nodeId);
      soleNodePolicy = SoleNodePolicy.RESUME_ALONE;
      start(nodeId);
      soleNodePolicy = SoleNodePolicy.FOLLOW_SEEDS;
      waitUntilReady();
    }
  }

  void cutPower(int nodeId) {
    processes.remove(nodeId).cutPower();
    logs.remove(nodeId);
  }

  void kill(int nodeId) {
    processes.remove(nodeId).kill();
    logs.remove(nodeId);
  }

  void loseDisks(int nodeId) {
    disks.remove(nodeId);
  }

  /** Gives the stopped seeds a new cluster id, and the state that the disk of node 0 holds. */
  void prepareRestore() throws IOException {
    SimulatedProcess tool = new SimulatedProcess("restore", time, random.split());
    SequencerState state =
        StoredLog.readFrom(disks.get(0).mount(tool, "raft")).orElseThrow().getState();
    long clusterId = ClusterFounder.createClusterId(random);
    state.continueAsNewCluster(clusterId, state.getTimeMillis());
    nextSequence = Math.toIntExact(state.getEventCount());
    for (int nodeId : seeds.keySet()) {
      Disk disk = disks.get(nodeId).mount(tool, "raft");
      for (String name : disk.listFiles()) {
        disk.delete(name);
      }
      ClusterFounder.prepareDisk(
          disk, nodeId, clusterId, seeds, Optional.of(state).filter(_ -> nodeId == 0));
      disks.put(nodeId, disks.get(nodeId).copyDurableContent());
    }
  }

  void cutAllPower() {
    List.copyOf(logs.keySet()).forEach(this::cutPower);
  }

  ReplicatedLog getAnyLog() {
    return logs.values().iterator().next();
  }

  void waitUntilReady() {
    waitUntil(() -> logs.values().stream().allMatch(log -> log.getUnreadyReason().isEmpty()));
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(time.runUntil(condition, TimeUnit.SECONDS.toNanos(30)))
        .as(
            () ->
                logs.values().stream()
                    .map(log -> log.getUnreadyReason() + " " + log.getVoterIds())
                    .toList()
                    .toString())
        .isTrue();
  }

  void runForMillis(long millis) {
    time.runFor(TimeUnit.MILLISECONDS.toNanos(millis));
  }

  <T> T await(CompletableFuture<T> future) {
    waitUntil(future::isDone);
    return future.join();
  }

  /**
   * Appends a new batch of one record, trying the running nodes in turn until it is acknowledged.
   */
  AppendResult appendNext() {
    int sequence = nextSequence++;
    ProducerBatch batch =
        new ProducerBatch(
            1,
            0,
            ProducerKey.forKafka(7, 0, sequence),
            1,
            sequence,
            ByteBuffer.allocate(300).putInt(0, sequence));
    for (int attempt = 0; attempt < 200; attempt++) {
      List<ReplicatedLog> running = List.copyOf(logs.values());
      ReplicatedLog log = running.get((sequence + attempt) % running.size());
      AppendResult result = await(log.append(batch));
      if (result.isAcknowledged()) {
        long minOffset = log.getState().getResults().getLostHistory().minOffset();
        assertThat(result.baseOffset())
            .isEqualTo(minOffset == 0 ? sequence : Math.max(nextOffset, minOffset));
        nextOffset = result.baseOffset() + 1;
        return result;
      }
      runForMillis(50);
    }
    throw new AssertionError("sequence " + sequence + " was not acknowledged");
  }

  void append(int batchCount) {
    IntStream.range(0, batchCount).forEach(_ -> appendNext());
  }

  static List<InputChunk> listInputChunks(ReplicatedLog log) {
    return log.getState().getWindows().getSlices().stream()
        .flatMap(slice -> slice.getUnits().stream())
        .flatMap(unit -> unit.getChunks().stream())
        .toList();
  }

  /** Asserts that every running node can read each acknowledged batch, once. */
  void assertNothingLost() {
    waitUntilReady();
    runForMillis(200);
    for (ReplicatedLog log : logs.values()) {
      List<Integer> sequences = new ArrayList<>();
      for (InputChunk chunk : listInputChunks(log)) {
        ByteBuffer content = await(log.readChunk(chunk.chunkId()));
        chunk.getBatches().forEach(batch -> sequences.add(content.getInt(batch.byteOffset())));
      }
      assertThat(sequences)
          .containsExactlyInAnyOrderElementsOf(IntStream.range(0, nextSequence).boxed().toList());
    }
  }

  Address getAddress(int nodeId) {
    return new Address("node-" + hostIds.getOrDefault(nodeId, nodeId), 7_000);
  }
}
