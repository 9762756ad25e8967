package dev.spillway.cli.cluster;

import dev.spillway.cli.installation.Installation;
import dev.spillway.cli.node.ConfigurationOptions;
import dev.spillway.server.catalog.StartupScripts;
import dev.spillway.server.config.Configuration;
import dev.spillway.server.config.NodeConfig;
import dev.spillway.server.config.Settings;
import dev.spillway.server.config.WorkerHostConfig;
import dev.spillway.server.node.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spillway cluster start}: nodes and a launcher on loopback, under one supervisor. */
@Command(
    name = "start",
    header = "Start nodes and a launcher on loopback, and stay in the foreground.",
    description = {
      "Prints a line that starts with 'ready'. A process that exits is restarted after 0.5 s. SIGTERM stops every process, and a second start on the same directory resumes. Logs are in DIR/logs.",
      ""
    },
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true)
public final class ClusterStartCommand implements Callable<Integer> {
  static final int MAX_NODE_COUNT = 64;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The number of nodes. Default: 3, or the number with which DIR was created.")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description = "Puts node i into zone-(i mod N). Default: as in the last start, or no zones.")
  private @Nullable Integer zoneCount;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Where the cluster keeps its data. Default: data.")
  private Path directory = Path.of("data");

  @Option(
      names = "--sql",
      paramLabel = "FILE",
      description =
          "A SQL file to apply, unless the last start applied the same content. Repeatable.")
  private List<Path> sqlFiles = new ArrayList<>();

  @Option(
      names = "--kafka-port",
      paramLabel = "P",
      description = "Node i listens for Kafka clients on P + i. Default: 9092.")
  private @Nullable Integer kafkaPort;

  @Option(
      names = "--http-port",
      paramLabel = "P",
      description = "Node i serves HTTP on P + i. Default: 8080.")
  private @Nullable Integer httpPort;

  @Option(
      names = "--max-workers",
      paramLabel = "N",
      description =
          "The most short-lived workers; 0 turns reshaping off. Default: 3 per worker CPU.")
  private @Nullable Integer maxWorkers;

  @Option(
      names = "--max-nodes",
      paramLabel = "N",
      description =
          "In a lasting burst, add nodes up to N after 60 s, and drain them afterwards. Default: no more than --nodes.")
  private @Nullable Integer maxNodeCount;

  @Option(
      names = "--node-cpus",
      paramLabel = "LIST",
      description =
          "Pins nodes to CPUs, such as 0-7. If the list divides equally among them,"
              + " each node gets its own.")
  private @Nullable String nodeCpus;

  @Option(
      names = "--worker-cpus",
      paramLabel = "LIST",
      description = "Pins the launcher and its workers to CPUs, such as 8-25.")
  private @Nullable String workerCpus;

  @Mixin private ConfigurationOptions options = new ConfigurationOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path root = directory.toAbsolutePath().normalize();
    Configuration configuration =
        options
            .override(Settings.KAFKA_PORT, kafkaPort)
            .override(Settings.HTTP_PORT, httpPort)
            .override(Settings.ROUTER_MAX_WORKERS, maxWorkers)
            .override(Settings.LAUNCHER_MAX_WORKERS, maxWorkers)
            .overrideFiles(Settings.SQL_FILES, sqlFiles)
            .load();
    ClusterLayout layout = createLayout(root, configuration);
    try (DataDirectory _ = DataDirectory.lock(root, "cluster")) {
      Configuration generated = ClusterFiles.writeConfiguration(layout, configuration);
      // The children would find the same problems, but each would report them again.
      NodeConfig.read(Configuration.load(layout.getConfigFile(), layout.getNodeSettings(0)), false);
      WorkerHostConfig.read(generated);
      Supervisor supervisor =
          new Supervisor(
              Installation.findCurrent(),
              layout,
              generated,
              StartupScripts.readFiles(configuration.get(Settings.SQL_FILES, List.of())),
              System.out);
      Thread shutdownHook = new Thread(() -> stopAndHalt(supervisor), "shutdown");
      Runtime.getRuntime().addShutdownHook(shutdownHook);
      try {
        supervisor.run();
      } finally {
        supervisor.close();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
      }
    }
    return ExitCode.OK;
  }

  /** A signal is the normal way to end this command, so the exit code is 0, not 128 + signal. */
  private static void stopAndHalt(Supervisor supervisor) {
    supervisor.close();
    Runtime.getRuntime().halt(ExitCode.OK);
  }

  private ClusterLayout createLayout(Path root, Configuration configuration) throws IOException {
    ClusterLayout.checkNoManagedSetting(configuration);
    List<Integer> previousPorts = ClusterFiles.readSeedPorts(root);
    int count =
        Objects.requireNonNullElse(nodeCount, previousPorts.isEmpty() ? 3 : previousPorts.size());
    int maxCount = Objects.requireNonNullElse(maxNodeCount, count);
    checkRange(
        configuration,
        "--nodes",
        count,
        Math.max(1, previousPorts.size()),
        previousPorts.isEmpty()
            ? ""
            : "; the cluster in " + root + " was created with " + previousPorts.size());
    if (maxNodeCount != null) {
      checkRange(configuration, "--max-nodes", maxCount, count, "");
    }
    if (zoneCount != null && (zoneCount < 1 || zoneCount > count)) {
      configuration.addProblem(
          "--zones is %d, expected 1 to the %d of --nodes".formatted(zoneCount, count));
    }
    CpuList nodeCpuList = CpuList.parseOption(configuration, "--node-cpus", nodeCpus);
    CpuList workerCpuList = CpuList.parseOption(configuration, "--worker-cpus", workerCpus);
    configuration.checkValid();
    int slotCount =
        ClusterFiles.findNodeIds(root).stream().map(id -> id + 1).reduce(maxCount, Math::max);
    return new ClusterLayout(
        root,
        previousPorts.isEmpty() ? count : previousPorts.size(),
        count,
        maxCount,
        zoneCount == null ? ClusterFiles.readZoneCount(root) : zoneCount,
        PortPlan.create(configuration, slotCount, previousPorts),
        nodeCpuList,
        workerCpuList);
  }

  private static void checkRange(
      Configuration configuration, String option, int value, int minimum, String note) {
    if (value < minimum || value > MAX_NODE_COUNT) {
      configuration.addProblem(
          "%s is %d, expected %d to %d%s".formatted(option, value, minimum, MAX_NODE_COUNT, note));
    }
  }
}
