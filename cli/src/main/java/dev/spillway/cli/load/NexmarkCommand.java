package dev.spillway.cli.load;

import dev.spillway.testkit.nexmark.NexmarkReport;
import dev.spillway.testkit.nexmark.NexmarkRun;
import dev.spillway.testkit.nexmark.NexmarkSpec;
import dev.spillway.testkit.nexmark.Query;
import dev.spillway.testkit.workload.RateProfile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code spillway load nexmark}. */
@Command(
    name = "nexmark",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    header = "Run the Nexmark workload, check every result row and report the delay.",
    description =
        "It needs examples/nexmark/nexmark.sql, on tables without earlier input. The exit code is 0"
            + " only if every row is right. See docs/nexmark.md.%n")
final class NexmarkCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec command;

  @Mixin private final TargetOptions targetOptions = new TargetOptions();

  @Option(
      names = "--queries",
      split = ",",
      paramLabel = "NAME",
      description = "The views to check, such as q0,q5. Default: all.")
  private List<Query> queries = new ArrayList<>();

  @Option(names = "--seed", paramLabel = "N", description = "Default: a new one for each run.")
  private long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Events per second (default: ${DEFAULT-VALUE}).")
  private int rate = 10_000;

  @Option(
      names = "--burst-rate",
      paramLabel = "N",
      description = "Events per second in the middle third of the timed period. Default: no burst.")
  private @Nullable Integer burstRate;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "A period that is checked but not timed (default: ${DEFAULT-VALUE}).")
  private int warmUpSeconds = 10;

  @Option(names = "--seconds", description = "The timed period (default: ${DEFAULT-VALUE}).")
  private int timedSeconds = 30;

  @Option(
      names = "--producers",
      paramLabel = "N",
      description = "Each keeps to one partition (default: ${DEFAULT-VALUE}).")
  private int producerCount = 8;

  @Option(
      names = "--stall-timeout",
      paramLabel = "SECONDS",
      description =
          "Fails the run after this long without an awaited acknowledgement or row"
              + " (default: ${DEFAULT-VALUE}).")
  private int stallTimeoutSeconds = 60;

  @Option(names = "--report", paramLabel = "FILE", description = "Also writes the report as JSON.")
  private @Nullable Path reportFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try {
      return runLoad();
    } catch (IllegalArgumentException | KafkaException e) {
      throw LoadCommand.toParameterException(command, e);
    }
  }

  private int runLoad() throws IOException, InterruptedException {
    double thirdSeconds = timedSeconds / 3.0;
    RateProfile rates =
        new RateProfile(
            rate,
            burstRate == null ? rate : burstRate,
            warmUpSeconds,
            thirdSeconds,
            0,
            thirdSeconds,
            thirdSeconds,
            1);
    NexmarkSpec spec =
        new NexmarkSpec(
            queries.isEmpty() ? List.of(Query.values()) : queries, seed, rates, producerCount);
    PrintWriter progress = command.commandLine().getErr();
    NexmarkReport report =
        new NexmarkRun(spec, targetOptions.toTarget(), Duration.ofSeconds(stallTimeoutSeconds))
            .execute(clock -> LoadConsole.printStart(progress, "nexmark", rates, seed, clock));
    command.commandLine().getOut().println(report);
    command.commandLine().getOut().flush();
    if (reportFile != null) {
      report.writeTo(reportFile);
    }
    return report.isExact() ? 0 : 1;
  }
}
