package dev.spillway.cli.load;

import dev.spillway.testkit.RunOptions;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.generator.GeneratorProcess;
import dev.spillway.testkit.generator.OracleWorker;
import dev.spillway.testkit.oracle.FraudScorer;
import dev.spillway.testkit.report.LoadReport;
import dev.spillway.transport.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code spillway load}. */
@Command(
    name = "load",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    header = "Run a workload, check every result row and report the delay.",
    description = "The exit code is 0 only if every row is right. See docs/benchmarking.md.%n",
    subcommands = {NexmarkCommand.class, PlotCommand.class})
public final class LoadCommand implements Callable<Integer> {
  /** Each core of each machine connects to the oracle. */
  private static final int LISTEN_BACKLOG = 4096;

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec command;

  @Mixin private final TargetOptions targetOptions = new TargetOptions();
  @Mixin private final SpecOptions specOptions = new SpecOptions();
  @Mixin private final KeyedOptions keyedOptions = new KeyedOptions();

  @Option(
      names = "--udf-jar",
      paramLabel = "JAR",
      description = "The fraud model, which the oracle of the fraud workload needs.")
  private @Nullable Path udfJar;

  @Option(
      names = "--stall-timeout",
      paramLabel = "SECONDS",
      description =
          "Fails the run after this long without an awaited generator, acknowledgement or row"
              + " (default: ${DEFAULT-VALUE}).")
  private int stallTimeoutSeconds = 120;

  @Option(
      names = "--consumers-per-view",
      paramLabel = "N",
      description = "Consumers that share the partitions of a view (default: ${DEFAULT-VALUE}).")
  private int consumersPerView = 1;

  @Option(
      names = "--tables",
      paramLabel = "N",
      description =
          "Plays the whole load on each of the tables events, events_1 and so on, whose views have"
              + " the same suffix, and reports the worst (default: ${DEFAULT-VALUE}).")
  private int tableCount = 1;

  @Option(
      names = "--fault-second",
      paramLabel = "SECOND",
      description = "Also reports the delays before and after a fault that you inject then.")
  private @Nullable Double faultSecond;

  @Option(names = "--report", paramLabel = "FILE", description = "Also writes the report as JSON.")
  private @Nullable Path reportFile;

  @Option(
      names = "--generators",
      paramLabel = "N",
      description = "Leaves the sending to N processes that use --join, and only subscribes.")
  private int generatorCount;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where the generators join (default: ${DEFAULT-VALUE}).")
  private String listenAddress = "127.0.0.1:7070";

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT",
      description = "Acts as a generator of the run at that address, which defines the workload.")
  private @Nullable String coordinatorAddress;

  @Option(
      names = "--oracle",
      paramLabel = "HOST:PORT",
      description =
          "Helps the run at that --listen address to compute its expected rows, if it still needs help.")
  private @Nullable String oracleAddress;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try {
      return runLoad();
    } catch (IllegalArgumentException | KafkaException e) {
      throw toParameterException(command, e);
    }
  }

  static CommandLine.ParameterException toParameterException(
      CommandSpec command, RuntimeException failure) {
    Throwable cause =
        failure instanceof KafkaException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    return new CommandLine.ParameterException(command.commandLine(), cause.getMessage(), failure);
  }

  private int runLoad() throws IOException, InterruptedException {
    if (tableCount > 1 && (generatorCount > 0 || coordinatorAddress != null)) {
      throw new IllegalArgumentException("--tables cannot be used with --generators or --join");
    }
    Duration stallTimeout = Duration.ofSeconds(stallTimeoutSeconds);
    FraudScorer scorer = udfJar == null ? null : FraudScorer.load(udfJar);
    if (oracleAddress != null) {
      long eventCount = OracleWorker.run(resolveAddress(oracleAddress), scorer);
      command
          .commandLine()
          .getErr()
          .printf(Locale.ROOT, "computed the totals of %,d events%n", eventCount);
      return 0;
    }
    if (coordinatorAddress != null) {
      GeneratorProcess.runShard(
          resolveAddress(coordinatorAddress), stallTimeout, targetOptions.toTarget(), scorer);
      return 0;
    }
    CommandLine commandLine = command.commandLine();
    String arguments = String.join(" ", commandLine.getParseResult().originalArgs());
    Target target = targetOptions.toTarget();
    RunOptions options =
        new RunOptions(
            scorer,
            stallTimeout,
            null,
            consumersPerView,
            keyedOptions.toSpec(target),
            faultSecond,
            "spillway " + arguments);
    try (ServerSocket listener = new ServerSocket()) {
      if (generatorCount > 0) {
        listener.bind(resolveAddress(listenAddress), LISTEN_BACKLOG);
        options =
            options.withRemoteGenerators(new RunOptions.RemoteGenerators(listener, generatorCount));
      }
      LoadReport report =
          LoadConsole.runLoad(
              specOptions.toSpec(), target.listTables(tableCount), options, commandLine.getErr());
      commandLine.getOut().println(report);
      commandLine.getOut().flush();
      if (reportFile != null) {
        report.writeTo(reportFile);
      }
      return report.check().exact() ? 0 : 1;
    }
  }

  private static InetSocketAddress resolveAddress(String text) {
    Address address = Address.parse(text);
    return new InetSocketAddress(address.host(), address.port());
  }
}
