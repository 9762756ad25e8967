package dev.spillway.simulator;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.checker.WorkCounter;
import dev.spillway.simulator.cluster.Cluster;
import dev.spillway.simulator.cluster.NodeFault;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.cluster.World;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import dev.spillway.simulator.workload.OpenLoopProducer;
import dev.spillway.simulator.workload.TimedSubscriber;
import dev.spillway.transport.PeerChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures the delay at the subscribers of a cluster in a steady burst, first without a fault and
 * then with one that hits one node just before a window ends.
 */
final class DelayRun implements Checker {
  static final int NODE_COUNT = 8;

  /** A batch then takes 7 ms, and a node needs 1.4 cores, so most tasks run on workers. */
  static final int RECORD_MICROS = 2000;

  /** A reaction to a degraded node may take so long. */
  static final int REACTION_MILLIS = 2000;

  private static final int BATCHES_PER_NODE_SECOND = 200;
  private static final int WORKER_SLOTS_PER_NODE = 5;

  /** A new cluster has longer failure timeouts. */
  private static final int IDLE_MILLIS = 7000;

  private static final int WARM_UP_MILLIS = 3000;
  private static final int HEALTHY_MILLIS = 3000;
  private static final int FAULT_MILLIS = NodeFault.DURATION_MILLIS + 4000;
  private static final int MIN_LEAD_MILLIS = 10;
  private static final int MAX_LEAD_MILLIS = 150;
  private static final NetworkConditions NETWORK =
      new NetworkConditions(DelayDistribution.uniform(800_000, 1_600_000), 0, 0, 0, 0);

  private final Setup setup;
  private final Simulation simulation;
  private final World world;
  private final WorkCounter work = new WorkCounter();
  private final NavigableMap<Long, Long> delayByWindowEnd = new TreeMap<>();
  private final NavigableMap<Long, Long> publicationDelayByWindowEnd = new TreeMap<>();
  private final Set<NodeProcess> processes = new HashSet<>();
  private final Set<PublishedWindows> publishedWindows = new HashSet<>();
  private final List<Sample> samples = new ArrayList<>();

  /** What a run injects, and into which cluster. With zones, the fault hits a whole zone. */
  record Setup(
      NodeFault fault,
      boolean hitsLeader,
      long seed,
      int nodeCount,
      int recordMicros,
      int zoneCount) {
    Setup(NodeFault fault, boolean hitsLeader, long seed, int nodeCount, int recordMicros) {
      this(fault, hitsLeader, seed, nodeCount, recordMicros, 0);
    }
  }

  /**
   * The figures of an interval.
   *
   * @param delayMillis from each window's end to its last row, by the time of that end in the
   *     interval
   * @param maxPublicationMillis the longest time from a window's end until some node knew its
   *     result
   * @param repeatedMillis the records that were sent to an executor again, in time of the cluster's
   *     input
   * @param bytesPerSecond what a node sent to its peers on average, by channel
   */
  record Phase(
      NavigableMap<Long, Long> delayMillis,
      long maxPublicationMillis,
      long repeatedMillis,
      long durationMillis,
      Map<PeerChannel, Long> bytesPerSecond) {
    /**
     * Returns the longest delay of the windows that end {@code fromMillis} or more into the phase.
     */
    long getMaxDelayMillis(long fromMillis) {
      return Collections.max(delayMillis.tailMap(fromMillis).values());
    }
  }

  record Result(Setup setup, Phase healthy, Phase faulty) {}

  private record Sample(long wallMillis, long repeatedCount, Map<PeerChannel, Long> sentBytes) {}

  private DelayRun(Setup setup) {
    this.setup = setup;
    var workers =
        new Scenario.Workers(
            1000L * setup.recordMicros(), WORKER_SLOTS_PER_NODE, 0, DelayDistribution.NONE);
    int loadMillis = IDLE_MILLIS + WARM_UP_MILLIS + HEALTHY_MILLIS + FAULT_MILLIS + 1000;
    simulation =
        new Simulation(
            Scenario.withoutFaults(
                    setup.seed(),
                    Schema.BASIC,
                    NETWORK,
                    setup.nodeCount(),
                    0,
                    1,
                    workers,
                    DataflowConfig.DEFAULT,
                    loadMillis)
                .withZoneCount(setup.zoneCount()));
    world = simulation.getWorld();
  }

  static Result run(Setup setup, @Nullable Consumer<String> logOutput) {
    return new DelayRun(setup).measure(logOutput);
  }

  @Override
  public void onProcessStarted(int nodeId) {
    processes.addAll(simulation.getCluster().listNodes());
  }

  @Override
  public void onPublished(PublishedWindows windows) {
    if (publishedWindows.add(windows)) {
      long endMillis = windows.startMillis() + windows.windowMillis();
      publicationDelayByWindowEnd.merge(
          endMillis, world.getTrueWallMillis() - endMillis, Math::max);
    }
  }

  private Result measure(@Nullable Consumer<String> logOutput) {
    Cluster cluster = simulation.getCluster();
    cluster.getMachines().forEach(machine -> machine.getClock().setSkewMillis(0));
    world.history().addChecker(this);
    world.history().addChecker(work);
    simulation.addClient(
        new OpenLoopProducer(
            world, cluster, BATCHES_PER_NODE_SECOND * setup.nodeCount(), IDLE_MILLIS));
    for (ViewDefinition view : Schema.BASIC.getCatalog().views()) {
      simulation.addClient(new TimedSubscriber(world, cluster, view, delayByWindowEnd));
    }
    simulation.addStartAction(this::scheduleTimeline);
    simulation.run(logOutput);
    return new Result(
        setup,
        createPhase(samples.get(0), samples.get(1)),
        createPhase(samples.get(1), samples.get(2)));
  }

  private void scheduleTimeline() {
    long windowEndMillis =
        Math.ceilDiv(
                world.getTrueWallMillis() + IDLE_MILLIS + WARM_UP_MILLIS + HEALTHY_MILLIS, 1000)
            * 1000;
    long faultMillis = windowEndMillis - world.random().nextInt(MIN_LEAD_MILLIS, MAX_LEAD_MILLIS);
    for (long millis :
        List.of(faultMillis - HEALTHY_MILLIS, faultMillis, faultMillis + FAULT_MILLIS)) {
      world.runAt(millis, this::takeSample);
    }
    world.runAt(
        faultMillis,
        () -> {
          Cluster cluster = simulation.getCluster();
          cluster
              .listZone(cluster.pickMachine(setup.hitsLeader()))
              .forEach(machine -> setup.fault().inject(world, machine));
        });
  }

  private void takeSample() {
    Map<PeerChannel, Long> sentBytes = new EnumMap<>(PeerChannel.class);
    for (PeerChannel channel : PeerChannel.values()) {
      sentBytes.put(
          channel,
          processes.stream()
              .map(node -> node.getProcess().getTraffic().getTotals().get(channel.name()))
              .mapToLong(totals -> totals == null ? 0 : totals.byteCount())
              .sum());
    }
    samples.add(new Sample(world.getTrueWallMillis(), work.getRepeatedCount(), sentBytes));
  }

  private Phase createPhase(Sample first, Sample last) {
    long durationMillis = last.wallMillis() - first.wallMillis();
    NavigableMap<Long, Long> delayMillis = new TreeMap<>();
    delayByWindowEnd
        .subMap(first.wallMillis(), last.wallMillis())
        .forEach((endMillis, delay) -> delayMillis.put(endMillis - first.wallMillis(), delay));
    Map<PeerChannel, Long> bytesPerSecond = new EnumMap<>(last.sentBytes());
    bytesPerSecond.replaceAll(
        (channel, byteCount) ->
            1000
                * (byteCount - first.sentBytes().getOrDefault(channel, 0L))
                / durationMillis
                / setup.nodeCount());
    double recordsPerSecond =
        OpenLoopProducer.RECORDS_PER_BATCH * BATCHES_PER_NODE_SECOND * setup.nodeCount();
    return new Phase(
        delayMillis,
        Collections.max(
            publicationDelayByWindowEnd.subMap(first.wallMillis(), last.wallMillis()).values()),
        Math.round(1000 * (last.repeatedCount() - first.repeatedCount()) / recordsPerSecond),
        durationMillis,
        bytesPerSecond);
  }
}
