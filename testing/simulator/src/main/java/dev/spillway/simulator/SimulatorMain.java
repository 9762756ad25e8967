package dev.spillway.simulator;

import dev.spillway.simulator.Simulation.Summary;
import dev.spillway.simulator.cluster.NodeFault;
import dev.spillway.simulator.cluster.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The simulator's command line. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    description = "Runs the production cluster logic under seeded faults, in virtual time.")
public final class SimulatorMain {
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulatorMain()).execute(arguments));
  }

  @Command(name = "run", description = "Runs a range of seeds and lists those that fail.")
  int runSeeds(
      @Option(names = "--first-seed", defaultValue = "0") long firstSeed,
      @Option(names = "--seeds", defaultValue = "1000") long seedCount) {
    long startNanos = System.nanoTime();
    Campaign.Result result =
        Campaign.run(
            firstSeed,
            seedCount,
            Runtime.getRuntime().availableProcessors(),
            (seed, failure) ->
                System.out.println("seed " + seed + " failed: " + failure.getMessage()));
    Summary total = result.total();
    System.out.printf(
        "%d seeds from %d in %d s: %d failed. The others simulated %d s with %d faults, %d"
            + " acknowledged batches, %d refusals and %d workers.%n",
        seedCount,
        firstSeed,
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
        result.failures().size(),
        total.simulatedMillis() / 1000,
        total.faultCount(),
        total.batchCount(),
        total.refusalCount(),
        total.workerCount());
    return result.failures().isEmpty() ? 0 : 1;
  }

  @Command(
      name = "scale",
      mixinStandardHelpOptions = true,
      showDefaultValues = true,
      description = "Runs a large cluster and prints each node's traffic and CPU time.")
  void runAtScale(
      @Option(names = "--nodes", defaultValue = "64") int nodeCount,
      @Option(
              names = "--workers",
              defaultValue = "0",
              description = "Runs a burst on this many workers, and charges no CPU time")
          int workerCount,
      @Option(
              names = "--cpu-factor",
              defaultValue = "1",
              description =
                  "Charges this multiple of their measured CPU time to the main and consensus"
                      + " loops; 0 makes the run deterministic")
          double cpuFactor,
      @Option(names = "--chunk-interval-ms", defaultValue = "10") long chunkIntervalMillis) {
    ScaleRun.Report report =
        workerCount > 0
            ? ScaleRun.run(nodeCount, workerCount)
            : ScaleRun.runOnNodes(nodeCount, cpuFactor, chunkIntervalMillis);
    System.out.print(report.formatTable());
  }

  @Command(
      name = "delay",
      mixinStandardHelpOptions = true,
      showDefaultValues = true,
      description = "Prints the worst window at the subscribers for each fault of one node.")
  void measureDelay(
      @Option(names = "--first-seed", defaultValue = "0") long firstSeed,
      @Option(names = "--seeds", defaultValue = "3") long seedCount,
      @Option(names = "--faults", split = ",", description = "Default: ${COMPLETION-CANDIDATES}")
          @Nullable List<NodeFault> faults,
      @Option(
              names = "--leader",
              arity = "1",
              split = ",",
              defaultValue = "false,true",
              description = "Whether the fault hits the leader")
          List<Boolean> roles,
      @Option(names = "--nodes", defaultValue = "" + DelayRun.NODE_COUNT) int nodeCount,
      @Option(
              names = "--zones",
              defaultValue = "0",
              description = "With zones, a fault hits a whole zone")
          int zoneCount,
      @Option(
              names = "--record-micros",
              defaultValue = "" + DelayRun.RECORD_MICROS,
              description = "The CPU time per record; 100 needs no workers")
          int recordMicros,
      @Option(names = "--log", description = "Prints each run's node logs and windows")
          boolean printsLog) {
    List<DelayRun.Setup> setups = new ArrayList<>();
    for (boolean hitsLeader : roles) {
      for (NodeFault fault : faults == null ? List.of(NodeFault.values()) : faults) {
        for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
          setups.add(
              new DelayRun.Setup(fault, hitsLeader, seed, nodeCount, recordMicros, zoneCount));
        }
      }
    }
    if (printsLog) {
      setups.forEach(setup -> System.out.println(DelayRun.run(setup, System.out::println)));
    } else {
      System.out.print(DelayReport.run(setups).formatTable());
    }
  }

  @Command(
      name = "burst",
      mixinStandardHelpOptions = true,
      showDefaultValues = true,
      description = "Prints the delay of a full-size burst, with cold workers and stalled CPUs.")
  void measureBurst(
      @Option(names = "--first-seed", defaultValue = "0") long firstSeed,
      @Option(names = "--seeds", defaultValue = "3") long seedCount,
      @Option(names = "--shapes", split = ",", defaultValue = "RAMP,STEP,KILL")
          List<BurstRun.Shape> shapes,
      @Option(names = "--machines", split = ",", defaultValue = "QUIET,BUSY")
          List<BurstRun.Machines> machineSets,
      @Option(names = "--log", description = "Prints each run's node logs and windows")
          boolean printsLog) {
    List<BurstRun.Setup> setups = new ArrayList<>();
    for (BurstRun.Shape shape : shapes) {
      for (BurstRun.Machines machines : machineSets) {
        for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
          setups.add(new BurstRun.Setup(shape, machines, seed));
        }
      }
    }
    if (printsLog) {
      setups.forEach(setup -> System.out.println(BurstRun.run(setup, System.out::println)));
    } else {
      System.out.print(BurstReport.run(setups).formatTable());
    }
  }

  @Command(name = "replay", description = "Runs one seed and prints its faults and node logs.")
  void replaySeed(@Parameters(paramLabel = "SEED") long seed) {
    Scenario scenario = Scenario.fromSeed(seed);
    System.out.println(scenario);
    System.out.println(new Simulation(scenario).run(System.out::println));
  }
}
