package dev.spillway.simulator;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.cluster.World;
import dev.spillway.simulator.environment.CpuMeter;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import dev.spillway.simulator.environment.SimulatedScheduler;
import dev.spillway.simulator.environment.TrafficCounter.Totals;
import dev.spillway.simulator.workload.Producer;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Runs a large healthy cluster in a steady burst, and measures the traffic and the CPU time of each
 * node.
 */
final class ScaleRun {
  private static final int START_MILLIS = 8000;
  private static final int WARM_UP_MILLIS = 1500;
  private static final long RESIDENT_NANOS_PER_RECORD = 20_000;
  private static final int MEASURED_SECONDS = 4;
  private static final int PRODUCERS_PER_NODE = 4;
  private static final int BATCH_INTERVAL_MILLIS = 20;
  private static final double RECORDS_PER_NODE_SECOND = 700;
  private static final double WORKER_UTILIZATION = 0.6;

  private ScaleRun() {}

  /**
   * The measured interval.
   *
   * @param trafficByKind the totals of each node that had such traffic
   * @param loopUsages one for each kind of loop, or none if no CPU time was charged
   */
  record Report(
      int workerCount,
      long maxWindowDelayMillis,
      long entryCount,
      long eventCount,
      int snapshotBytes,
      Map<String, List<Totals>> trafficByKind,
      Map<String, Totals> leaderTrafficByKind,
      List<LoopUsage> loopUsages) {
    /** Returns the statistics over nodes of one kind of traffic, per second. */
    LongSummaryStatistics getRate(String kind, ToLongFunction<Totals> quantity) {
      return trafficByKind.getOrDefault(kind, List.of()).stream()
          .mapToLong(totals -> quantity.applyAsLong(totals) / MEASURED_SECONDS)
          .summaryStatistics();
    }

    String formatTable() {
      StringBuilder table = new StringBuilder();
      table.append(
          "%d workers; worst window %d ms; %d entries/s; %d events/s; snapshot of %d bytes%n"
              .formatted(
                  workerCount,
                  maxWindowDelayMillis,
                  entryCount / MEASURED_SECONDS,
                  eventCount / MEASURED_SECONDS,
                  snapshotBytes));
      table.append(
          "%-16s %5s %14s %13s %14s %13s %16s %13s%n"
              .formatted(
                  "traffic",
                  "nodes",
                  "mean message/s",
                  "max message/s",
                  "mean byte/s",
                  "max byte/s",
                  "leader message/s",
                  "leader byte/s"));
      for (String kind : trafficByKind.keySet()) {
        LongSummaryStatistics messages = getRate(kind, Totals::messageCount);
        LongSummaryStatistics bytes = getRate(kind, Totals::byteCount);
        Totals leader = leaderTrafficByKind.getOrDefault(kind, new Totals(0, 0));
        table.append(
            "%-16s %5d %14.0f %13d %14.0f %13d %16d %13d%n"
                .formatted(
                    kind,
                    messages.getCount(),
                    messages.getAverage(),
                    messages.getMax(),
                    bytes.getAverage(),
                    bytes.getMax(),
                    leader.messageCount() / MEASURED_SECONDS,
                    leader.byteCount() / MEASURED_SECONDS));
      }
      if (!loopUsages.isEmpty()) {
        table.append(
            "%-16s %13s %13s %13s %16s%n"
                .formatted("loop", "mean CPU %", "max CPU %", "leader CPU %", "longest task ms"));
        loopUsages.forEach(usage -> table.append(usage.formatRow()));
      }
      return table.toString();
    }
  }

  /** The measured CPU time of one loop on all nodes. */
  record LoopUsage(String name, List<CpuMeter> meters, CpuMeter leaderMeter) {
    String formatRow() {
      double nanosPerPercent = MEASURED_SECONDS * 1e7;
      LongSummaryStatistics totalNanos =
          meters.stream().mapToLong(CpuMeter::getTotalNanos).summaryStatistics();
      return "%-16s %13.1f %13.1f %13.1f %16.1f%n"
          .formatted(
              name,
              totalNanos.getAverage() / nanosPerPercent,
              totalNanos.getMax() / nanosPerPercent,
              leaderMeter.getTotalNanos() / nanosPerPercent,
              meters.stream().mapToLong(CpuMeter::getMaxTaskNanos).max().orElseThrow() / 1e6);
    }
  }

  /** Runs a burst on workers deterministically, with nodes that spend no CPU time. */
  static Report run(int nodeCount, int workerCount) {
    Simulation simulation = new Simulation(createScenario(nodeCount, workerCount));
    return measure(
        simulation, 0, start -> simulation.getWorld().runAfter(START_MILLIS, START_MILLIS, start));
  }

  /**
   * Runs Kafka producers and views of 1 s without workers, as {@code counts} does.
   *
   * @param cpuFactor the {@code chargeFactor} of each {@link CpuMeter}; with 0 nothing is measured
   */
  static Report runOnNodes(int nodeCount, double cpuFactor, long chunkIntervalMillis) {
    Simulation simulation =
        new Simulation(
            Scenario.withoutFaults(
                    /* seed= */ 0,
                    Schema.COUNTS,
                    NetworkConditions.RELIABLE,
                    nodeCount,
                    /* producerCount= */ 0,
                    BATCH_INTERVAL_MILLIS,
                    new Scenario.Workers(RESIDENT_NANOS_PER_RECORD, 0, 0, DelayDistribution.NONE),
                    new DataflowConfig(
                        30_000,
                        1 << 30,
                        1_000_000,
                        1 << 30,
                        1 << 30,
                        8 << 20,
                        2 << 20,
                        /* warmUpRoundCount= */ 0),
                    WARM_UP_MILLIS + MEASURED_SECONDS * 1000)
                .withChunkIntervalMillis(chunkIntervalMillis));
    World world = simulation.getWorld();
    world.history().removeEntryCheckers();
    simulation.addStartAction(
        () -> {
          for (int index = 0; index < PRODUCERS_PER_NODE * nodeCount; index++) {
            Producer producer =
                new Producer(
                    world, simulation.getCluster(), index, Schema.TABLE_ID, ProducerKey.Kind.KAFKA);
            simulation.addClient(producer);
            producer.start();
          }
        });
    return measure(
        simulation,
        cpuFactor,
        start ->
            simulation.addStartAction(() -> world.runAfter(WARM_UP_MILLIS, WARM_UP_MILLIS, start)));
  }

  /** {@code scheduleStart} gets the action that starts the measured interval. */
  private static Report measure(
      Simulation simulation, double cpuFactor, Consumer<Runnable> scheduleStart) {
    Measurement measurement = new Measurement(simulation, cpuFactor);
    simulation.getWorld().history().addChecker(measurement);
    scheduleStart.accept(measurement::start);
    simulation.run(null);
    return new Report(
        measurement.workerCount,
        measurement.maxWindowDelayMillis,
        measurement.entryCount,
        measurement.eventCount,
        measurement.snapshotBytes,
        measurement.trafficByKind,
        measurement.leaderTrafficByKind,
        measurement.loopUsages);
  }

  private static Scenario createScenario(int nodeCount, int workerCount) {
    double busyCores = WORKER_UTILIZATION * workerCount / nodeCount;
    Scenario.Workers workers =
        new Scenario.Workers(
            (long) (1e9 * busyCores / RECORDS_PER_NODE_SECOND),
            Math.ceilDiv(workerCount, nodeCount),
            workerCount,
            DelayDistribution.NONE);
    return Scenario.withoutFaults(
        nodeCount,
        PRODUCERS_PER_NODE * nodeCount,
        BATCH_INTERVAL_MILLIS,
        workers,
        DataflowConfig.DEFAULT,
        START_MILLIS + MEASURED_SECONDS * 1000);
  }

  private static final class Measurement implements Checker {
    private final Simulation simulation;
    private final double cpuFactor;
    private final List<LoopUsage> loopUsages = new ArrayList<>();
    private final Map<String, List<Totals>> trafficByKind = new TreeMap<>();
    private Map<String, Totals> leaderTrafficByKind = Map.of();
    private long entryCount;
    private long eventCount;
    private int snapshotBytes;
    private int workerCount;
    private long maxWindowDelayMillis;
    private boolean isRunning;

    Measurement(Simulation simulation, double cpuFactor) {
      this.cpuFactor = cpuFactor;
      this.simulation = simulation;
    }

    void start() {
      isRunning = true;
      simulation.getWorld().runAfter(MEASURED_SECONDS * 1000, MEASURED_SECONDS * 1000, this::stop);
      entryCount = -getLeader().getLog().getState().getEntryCount();
      eventCount = -getLeader().getLog().getState().getEventCount();
      simulation.getCluster().listNodes().forEach(node -> node.getProcess().getTraffic().reset());
      if (cpuFactor > 0) {
        loopUsages.add(startMeters("main", NodeProcess::getMainLoop));
        loopUsages.add(startMeters("consensus", NodeProcess::getConsensusLoop));
      }
    }

    private LoopUsage startMeters(String name, Function<NodeProcess, SimulatedScheduler> getLoop) {
      List<NodeProcess> nodes = simulation.getCluster().listNodes();
      List<CpuMeter> meters = new ArrayList<>();
      for (NodeProcess node : nodes) {
        meters.add(new CpuMeter(cpuFactor));
        getLoop.apply(node).setCpuMeter(meters.getLast());
      }
      return new LoopUsage(name, meters, meters.get(nodes.indexOf(getLeader())));
    }

    void stop() {
      isRunning = false;
      NodeProcess leader = getLeader();
      entryCount += leader.getLog().getState().getEntryCount();
      eventCount += leader.getLog().getState().getEventCount();
      snapshotBytes = leader.getLog().getState().encodeSnapshot().remaining();
      leaderTrafficByKind = Map.copyOf(leader.getProcess().getTraffic().getTotals());
      for (NodeProcess node : simulation.getCluster().listNodes()) {
        node.getMainLoop().setCpuMeter(null);
        node.getConsensusLoop().setCpuMeter(null);
        workerCount += node.getWorkerCount();
        node.getProcess()
            .getTraffic()
            .getTotals()
            .forEach(
                (kind, totals) ->
                    trafficByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(totals));
      }
    }

    private NodeProcess getLeader() {
      return simulation.getCluster().pickMachine(true).findNode().orElseThrow();
    }

    @Override
    public void onPublished(PublishedWindows windows) {
      if (isRunning) {
        long delayMillis = windows.publishedMillis() - windows.getEndMillis();
        maxWindowDelayMillis = Math.max(maxWindowDelayMillis, delayMillis);
      }
    }
  }
}
