package dev.spillway.cli.node;

import dev.spillway.server.catalog.StartupScripts;
import dev.spillway.server.config.Configuration;
import dev.spillway.server.config.NodeConfig;
import dev.spillway.server.config.Settings;
import dev.spillway.server.node.ClassArchive;
import dev.spillway.server.node.FeatureLevelFile;
import dev.spillway.server.node.Node;
import dev.spillway.transport.FatalErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spillway node}: one long-running node. */
@Command(
    name = "node",
    header = "Run one node, for a cluster on several machines.",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:The node was drained and has left the cluster.",
      "1:A port or the data directory is not available.",
      "2:The configuration or a SQL file is invalid, or the data directory needs a newer release.",
      "70:An internal error. Start the node again.",
      "143:SIGTERM, after a graceful shutdown."
    })
public final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--id",
      paramLabel = "N",
      description = "The node's id: its index in --seeds, or an unused one to join. Default: 0.")
  private @Nullable Integer nodeId;

  @Option(names = "--data-dir", paramLabel = "DIR", description = "Where the node keeps its data.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT,...",
      description =
          "Internal addresses of the first nodes, in the same order on every node. Off loopback, spillway init creates the cluster. Default: 127.0.0.1:7070.")
  private @Nullable String seeds;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description = "This node's internal address. Default: its entry in --seeds.")
  private @Nullable String address;

  @Option(names = "--kafka-port", paramLabel = "PORT", description = "Default: 9092.")
  private @Nullable Integer kafkaPort;

  @Option(names = "--http-port", paramLabel = "PORT", description = "Default: 8080.")
  private @Nullable Integer httpPort;

  @Option(
      names = "--sql",
      paramLabel = "FILE",
      description = "A SQL file that a new cluster applies. Repeatable.")
  private List<Path> sqlFiles = new ArrayList<>();

  @Option(
      names = "--check",
      description = "Validate the configuration and the SQL files, and exit.")
  private boolean isCheckOnly;

  @Option(
      names = "--force-recovery",
      description =
          "After losing a majority of voters for good, give this to every survivor. They continue as a new cluster from their best log. Commits that it lacks are lost; read docs/operations.md first.")
  private boolean isRecoveryForced;

  @Mixin private ConfigurationOptions options = new ConfigurationOptions();
  @Mixin private ParentWatch parentWatch = new ParentWatch();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Configuration configuration =
        options
            .override(Settings.NODE_ID, nodeId)
            .override(Settings.DATA_DIRECTORY, dataDirectory)
            .override(Settings.CLUSTER_SEEDS, seeds)
            .override(Settings.NODE_ADDRESS, address)
            .override(Settings.KAFKA_PORT, kafkaPort)
            .override(Settings.HTTP_PORT, httpPort)
            .overrideFiles(Settings.SQL_FILES, sqlFiles)
            .load();
    NodeConfig config = NodeConfig.read(configuration, isRecoveryForced);
    new FeatureLevelFile(config.dataDirectory()).checkLevel();
    if (isCheckOnly) {
      new StartupScripts(config)
          .checkFiles(!Files.exists(config.dataDirectory().resolve(Node.RAFT_DIRECTORY)))
          .ifPresent(System.out::println);
      System.out.println("the configuration is valid");
      return ExitCode.OK;
    }
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> FatalErrors.halt(error));
    HeapPopulator.startThreads();
    parentWatch.start();
    CompilerPriority.lowerPriority();
    ClassArchive.buildInBackgroundIfRequested();
    Node node = new Node(config);
    Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
    node.run();
    return ExitCode.OK;
  }
}
