package dev.spillway.simulator;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.dataflow.runtime.DelayTrace;
import dev.spillway.dataflow.runtime.WindowTimeline;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.simulator.cluster.Cluster;
import dev.spillway.simulator.cluster.Machine;
import dev.spillway.simulator.cluster.NodeFault;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.cluster.WorkerHosts;
import dev.spillway.simulator.cluster.World;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.Host;
import dev.spillway.simulator.environment.NetworkConditions;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.simulator.workload.BurstProducers;
import dev.spillway.simulator.workload.TimedSubscriber;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Measures each window of the fraud example's burst on the reference cluster: 8 nodes of 4 cores,
 * 16 worker hosts of 8, and cold workers. One record stands for 32 events.
 */
final class BurstRun {
  private static final int NODE_COUNT = 8;
  private static final Scenario.Hardware HARDWARE = new Scenario.Hardware(4, 16, 8);
  private static final int EVENTS_PER_RECORD = 32;
  private static final long NANOS_PER_EVENT = 22_000;
  private static final double NORMAL_RATE = 200_000.0 / EVENTS_PER_RECORD;
  private static final double PEAK_RATE = 15 * NORMAL_RATE;

  /** The CPU that a node needs for ingest, replication and the network. */
  private static final double NORMAL_NODE_CORES = 1.2;

  private static final double PEAK_NODE_CORES = 2.2;

  /** A new cluster has longer failure timeouts. */
  private static final int IDLE_MILLIS = 5000;

  private static final int NORMAL_MILLIS = 5000;
  private static final int RAMP_MILLIS = 2000;
  private static final int KILL_LEAD_MILLIS = 70;
  private static final NetworkConditions NETWORK =
      new NetworkConditions(DelayDistribution.uniform(800_000, 1_200_000), 0, 0, 0, 0);

  private final Setup setup;
  private final Simulation simulation;
  private final World world;
  private final Cluster cluster;
  private final NavigableMap<Long, Long> delayByWindowEnd = new TreeMap<>();
  private final NavigableMap<Long, Long> exchangeDelayByWindowEnd = new TreeMap<>();

  /** Depends on the seed alone, so that two builds meet the same machines and onset. */
  private final RandomGenerator random;

  private long onsetMillis = Long.MAX_VALUE;
  private Costs costs = new Costs(0, 0, 0, 0);

  enum Shape {
    RAMP(10_000),
    STEP(4000),
    /** A ramp, after which all workers are killed just before a window ends. */
    KILL(9000),

    /** The same with a stall of the leader. */
    STALL_LEADER(9000),

    /** The same with a kill of the leader. */
    KILL_LEADER(9000);

    private static final int KILL_MILLIS = 5000;

    private final int burstMillis;

    Shape(int burstMillis) {
      this.burstMillis = burstMillis;
    }

    private boolean hasFault() {
      return this != RAMP && this != STEP;
    }
  }

  /** The steal time of each machine at full load, in percent, as measured on real ones. */
  enum Machines {
    QUIET(List.of(0), List.of(0)),
    BUSY(
        List.of(50, 40, 22, 18, 12, 8, 3, 1),
        List.of(62, 50, 42, 35, 30, 22, 18, 12, 10, 8, 4, 3, 2, 1, 1, 0));

    @SuppressWarnings("ImmutableEnumChecker") // Made by List.of.
    private final List<Integer> nodeStealPercents;

    @SuppressWarnings("ImmutableEnumChecker") // Made by List.of.
    private final List<Integer> hostStealPercents;

    Machines(List<Integer> nodeStealPercents, List<Integer> hostStealPercents) {
      this.nodeStealPercents = nodeStealPercents;
      this.hostStealPercents = hostStealPercents;
    }
  }

  record Setup(Shape shape, Machines machines, long seed) {}

  /** The routers' counters at the end of the burst. */
  record Costs(
      double workerSeconds, double workerCpuSeconds, double wastedCpuSeconds, double taskCount) {}

  /**
   * The windows from the onset or the kill.
   *
   * @param delayMillis from each window's end to its last row
   * @param exchangeMillis from each window's end until its owners had all contributions
   */
  record Result(Setup setup, List<Long> delayMillis, List<Long> exchangeMillis, Costs costs) {}

  private BurstRun(Setup setup) {
    this.setup = setup;
    random = new SplittableRandom(~setup.seed());
    var workers =
        new Scenario.Workers(
            EVENTS_PER_RECORD * NANOS_PER_EVENT, 400, 0, DelayDistribution.NONE, HARDWARE);
    simulation =
        new Simulation(
            Scenario.withoutFaults(
                setup.seed(),
                Schema.ONE_SECOND_VIEWS,
                NETWORK,
                NODE_COUNT,
                0,
                1,
                workers,
                DataflowConfig.DEFAULT,
                IDLE_MILLIS + NORMAL_MILLIS + setup.shape().burstMillis + 1500));
    world = simulation.getWorld();
    cluster = simulation.getCluster();
  }

  static Result run(Setup setup, @Nullable Consumer<String> logOutput) {
    return new BurstRun(setup).measure(logOutput);
  }

  private Result measure(@Nullable Consumer<String> logOutput) {
    cluster.getMachines().forEach(machine -> machine.getClock().setSkewMillis(0));
    simulation.addClient(new BurstProducers(world, cluster, this::getRate));
    for (ViewDefinition view : Schema.ONE_SECOND_VIEWS.getCatalog().views()) {
      simulation.addClient(new TimedSubscriber(world, cluster, view, delayByWindowEnd));
    }
    simulation.addStartAction(this::scheduleTimeline);
    simulation.run(logOutput);
    for (NodeProcess node : cluster.listNodes()) {
      node.getTimeline().listLatestEntries(Integer.MAX_VALUE).forEach(this::recordExchange);
    }
    return new Result(
        setup, listMeasured(delayByWindowEnd), listMeasured(exchangeDelayByWindowEnd), costs);
  }

  private List<Long> listMeasured(NavigableMap<Long, Long> millisByWindowEnd) {
    long startMillis = onsetMillis + (setup.shape().hasFault() ? Shape.KILL_MILLIS : 0);
    return List.copyOf(
        millisByWindowEnd.subMap(startMillis, onsetMillis + setup.shape().burstMillis).values());
  }

  /** Follows the critical paths, because a node whose work was hedged may finish later. */
  private void recordExchange(WindowTimeline.Entry entry) {
    for (DelayTrace trace : entry.criticalPaths().values()) {
      long millis =
          trace.spans().stream()
              .takeWhile(span -> span.step().compareTo(DelayTrace.Step.EXCHANGE) < 0)
              .mapToLong(DelayTrace.Span::millis)
              .sum();
      exchangeDelayByWindowEnd.merge(entry.endMillis(), millis, Math::max);
    }
  }

  private double getRate(long wallMillis) {
    if (wallMillis < onsetMillis) {
      return wallMillis < onsetMillis - NORMAL_MILLIS ? 0 : NORMAL_RATE;
    }
    double rampShare =
        setup.shape() == Shape.STEP
            ? 1
            : Math.min(1, (wallMillis - onsetMillis) / (double) RAMP_MILLIS);
    return NORMAL_RATE + rampShare * (PEAK_RATE - NORMAL_RATE);
  }

  private void scheduleTimeline() {
    long secondMillis = Math.ceilDiv(world.getTrueWallMillis(), 1000) * 1000;
    onsetMillis = secondMillis + IDLE_MILLIS + NORMAL_MILLIS - random.nextInt(1000);
    List<Host> nodeHosts =
        new ArrayList<>(cluster.getMachines().stream().map(Machine::getHost).toList());
    List<Host> workerHosts = new ArrayList<>(cluster.getWorkerHosts().getSharedHosts());
    Collections.shuffle(nodeHosts, random);
    Collections.shuffle(workerHosts, random);
    List<Integer> nodeSteals = setup.machines().nodeStealPercents;
    setContention(workerHosts, HARDWARE.workerHostCores(), setup.machines().hostStealPercents, 0.2);
    setContention(nodeHosts, HARDWARE.nodeCores(), nodeSteals, NORMAL_NODE_CORES);
    world.runAt(
        onsetMillis + (setup.shape() == Shape.STEP ? 0 : RAMP_MILLIS / 4),
        () -> setContention(nodeHosts, HARDWARE.nodeCores(), nodeSteals, PEAK_NODE_CORES));
    if (setup.shape().hasFault()) {
      long endMillis = Math.ceilDiv(onsetMillis + Shape.KILL_MILLIS, 1000) * 1000;
      world.runAt(endMillis - KILL_LEAD_MILLIS, this::injectFault);
    }
    world.runAt(onsetMillis + setup.shape().burstMillis, this::readCosts);
  }

  private static void setContention(
      List<Host> hosts, int coreCount, List<Integer> stealPercents, double fixedLoadCores) {
    for (int index = 0; index < hosts.size(); index++) {
      double stealShare = stealPercents.get(index % stealPercents.size()) / 100.0;
      hosts.get(index).getCpus().setContention(coreCount, stealShare, fixedLoadCores);
    }
  }

  private void injectFault() {
    switch (setup.shape()) {
      case STALL_LEADER -> NodeFault.STALL.inject(world, cluster.pickMachine(true));
      case KILL_LEADER -> NodeFault.KILL.inject(world, cluster.pickMachine(true));
      default -> killWorkers();
    }
  }

  private void killWorkers() {
    WorkerHosts hosts = cluster.getWorkerHosts();
    hosts
        .getSharedHosts()
        .forEach(host -> hosts.listProcesses(host).forEach(SimulatedProcess::kill));
  }

  private void readCosts() {
    List<NodeProcess> nodes = cluster.listNodes();
    costs =
        new Costs(
            NodeCounters.sumCounter(nodes, "spillway_router_worker_seconds"),
            NodeCounters.sumCounter(nodes, "spillway_router_task_cpu_seconds", "worker"),
            NodeCounters.sumCounter(nodes, "spillway_router_wasted_cpu_seconds"),
            NodeCounters.sumCounter(nodes, "spillway_router_tasks"));
  }
}
