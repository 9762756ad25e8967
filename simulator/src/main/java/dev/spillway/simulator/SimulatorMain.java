package dev.spillway.simulator;

import dev.spillway.simulator.Simulation.Summary;
import dev.spillway.simulator.cluster.Scenario;
import java.time.Duration;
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

  @Command(name = "scale", description = "Runs a large cluster and prints each node's traffic.")
  void runAtScale(
      @Option(names = "--nodes", defaultValue = "64") int nodeCount,
      @Option(names = "--workers", defaultValue = "2000") int workerCount) {
    System.out.print(ScaleRun.run(nodeCount, workerCount).formatTable());
  }

  @Command(name = "replay", description = "Runs one seed and prints its faults and node logs.")
  void replaySeed(@Parameters(paramLabel = "SEED") long seed) {
    Scenario scenario = Scenario.fromSeed(seed);
    System.out.println(scenario);
    System.out.println(new Simulation(scenario).run(System.out::println));
  }
}
