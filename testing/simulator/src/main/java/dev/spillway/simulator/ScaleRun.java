package dev.spillway.simulator;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.PublishedWindows;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.TrafficCounter.Totals;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Runs a large healthy cluster in a steady burst, and measures the traffic of each node. */
final class ScaleRun {
  private static final int START_MILLIS = 8000;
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
   */
  record Report(
      int workerCount,
      long maxWindowDelayMillis,
      long entryCount,
      int snapshotBytes,
      Map<String, List<Totals>> trafficByKind,
      Map<String, Totals> leaderTrafficByKind) {
    /** Returns the statistics over nodes of one kind of traffic, per second. */
    LongSummaryStatistics getRate(String kind, ToLongFunction<Totals> quantity) {
      return trafficByKind.getOrDefault(kind, List.of()).stream()
          .mapToLong(totals -> quantity.applyAsLong(totals) / MEASURED_SECONDS)
          .summaryStatistics();
    }

    String formatTable() {
      StringBuilder table = new StringBuilder();
      table.append(
          "%d workers; worst window %d ms; %d entries/s; snapshot of %d bytes%n"
              .formatted(
                  workerCount, maxWindowDelayMillis, entryCount / MEASURED_SECONDS, snapshotBytes));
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
      return table.toString();
    }
  }

  static Report run(int nodeCount, int workerCount) {
    Simulation simulation = new Simulation(createScenario(nodeCount, workerCount));
    Measurement measurement = new Measurement(simulation);
    int endMillis = START_MILLIS + MEASURED_SECONDS * 1000;
    simulation.getWorld().history().addChecker(measurement);
    simulation.getWorld().runAfter(START_MILLIS, START_MILLIS, measurement::start);
    simulation.getWorld().runAfter(endMillis, endMillis, measurement::stop);
    simulation.run(null);
    return new Report(
        measurement.workerCount,
        measurement.maxWindowDelayMillis,
        measurement.entryCount,
        measurement.snapshotBytes,
        measurement.trafficByKind,
        measurement.leaderTrafficByKind);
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
    private final Map<String, List<Totals>> trafficByKind = new TreeMap<>();
    private Map<String, Totals> leaderTrafficByKind = Map.of();
    private long entryCount;
    private int snapshotBytes;
    private int workerCount;
    private long maxWindowDelayMillis;
    private boolean isRunning;

    Measurement(Simulation simulation) {
      this.simulation = simulation;
    }

    void start() {
      isRunning = true;
      entryCount = -getLeader().getLog().getState().getEntryCount();
      simulation.getCluster().listNodes().forEach(node -> node.getProcess().getTraffic().reset());
    }

    void stop() {
      isRunning = false;
      NodeProcess leader = getLeader();
      entryCount += leader.getLog().getState().getEntryCount();
      snapshotBytes = leader.getLog().getState().encodeSnapshot().remaining();
      leaderTrafficByKind = Map.copyOf(leader.getProcess().getTraffic().getTotals());
      for (NodeProcess node : simulation.getCluster().listNodes()) {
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
