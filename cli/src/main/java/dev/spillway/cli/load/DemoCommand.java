package dev.spillway.cli.load;

import dev.spillway.cli.installation.Installation;
import dev.spillway.testkit.RunOptions;
import dev.spillway.testkit.oracle.FraudScorer;
import dev.spillway.testkit.report.LoadReport;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.ProducerSettings;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code spillway demo}. */
@Command(
    name = "demo",
    mixinStandardHelpOptions = true,
    header = "Start a local cluster, play a burst sized to this machine and check every row.")
public final class DemoCommand implements Callable<Integer> {
  private static final int BURST_FACTOR = 15;
  private static final int NODE_COUNT = 3;

  /** Scoring these events takes about a fifth of a core, which leaves room for everything else. */
  private static final int BURST_RATE_PER_CORE = 9_000;

  private static final int MAX_BURST_RATE = 450_000;
  private static final int EVENTS_PER_SECOND_PER_PRODUCER = 12_000;

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec command;

  @Option(
      names = "--burst-rate",
      paramLabel = "N",
      description = "Events per second in the burst (default: by the number of cores).")
  private @Nullable Integer burstRate;

  @Option(
      names = "--hold",
      paramLabel = "SECONDS",
      description = "Length of the burst (default: ${DEFAULT-VALUE}).")
  private int holdSeconds = 15;

  @Option(
      names = "--kafka-port",
      paramLabel = "P",
      description = "Node i listens for Kafka clients on P + i (default: free ports).")
  private @Nullable Integer kafkaPort;

  @Option(
      names = "--http-port",
      paramLabel = "P",
      description = "Node i serves HTTP and the dashboard on P + i (default: free ports).")
  private @Nullable Integer httpPort;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = command.commandLine().getOut();
    Installation installation = Installation.findCurrent();
    LoadSpec spec = createSpec();
    output.printf(
        Locale.ROOT,
        "Starting %d nodes with examples/curio. The input will jump from %,.0f to %,.0f events/s,%n"
            + "and each event is scored by a fraud model. The views have windows from a second to a day.%n"
            + "Each worker starts after an injected %d to %d ms, as on a function platform.%n",
        NODE_COUNT,
        spec.rates().baseRate(),
        spec.rates().burstRate(),
        DemoCluster.MIN_START_DELAY_MILLIS,
        DemoCluster.MAX_START_DELAY_MILLIS);
    output.flush();
    try (DemoCluster cluster = DemoCluster.start(installation, NODE_COUNT, kafkaPort, httpPort)) {
      output.printf("Dashboard: %s/%n%n", cluster.getTarget().httpAddresses().getFirst());
      output.printf(
          Locale.ROOT,
          "Loading %,d products, which the views join...%n",
          spec.events().productCount());
      output.flush();
      FraudScorer scorer = FraudScorer.load(installation.getExampleUdfJar());
      RunOptions options =
          new RunOptions(
              scorer, RunOptions.DEFAULT.stallTimeout(), null, 1, null, null, "spillway demo");
      LoadReport report = LoadConsole.runLoad(spec, List.of(cluster.getTarget()), options, output);
      output.printf("%n%s%n", report);
      output.flush();
      return report.check().exact() ? 0 : 1;
    }
  }

  private LoadSpec createSpec() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int rate =
        burstRate != null ? burstRate : Math.min(MAX_BURST_RATE, coreCount * BURST_RATE_PER_CORE);
    try {
      RateProfile rates =
          new RateProfile((double) rate / BURST_FACTOR, rate, 8, 4, 2, holdSeconds, 12, 1);
      int producerCount = Math.max(NODE_COUNT, rate / EVENTS_PER_SECOND_PER_PRODUCER);
      return LoadSpec.of(Workload.ALL, ThreadLocalRandom.current().nextLong(1_000_000_000), rates)
          .withProducers(ProducerSettings.of(producerCount, ProducerSettings.Protocol.KAFKA));
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
  }
}
