package dev.spillway.cli.cluster;

import dev.spillway.cli.node.ConfigurationOptions;
import dev.spillway.server.backup.RestoreSource;
import dev.spillway.server.backup.RestoredCluster;
import dev.spillway.server.config.Configuration;
import dev.spillway.server.config.ConfigurationException;
import dev.spillway.server.config.NodeConfig;
import dev.spillway.server.config.ProcessConfig;
import dev.spillway.server.config.Settings;
import dev.spillway.server.node.DataDirectory;
import dev.spillway.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code spillway restore}: fills the data directories of a new cluster from a backup. */
@Command(
    name = "restore",
    header = "Prepare the nodes of a new cluster from a backup.",
    description = {
      "Run it for node 0 first, and then with the printed --cluster-id for each other seed. With --nodes, it prepares a whole directory for cluster start. See docs/backup.md.",
      ""
    },
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Success.",
      "1:The source is damaged or incomplete, or the data directory cannot be used.",
      "2:The arguments or the configuration are invalid."
    })
public final class RestoreCommand implements Callable<Integer> {
  /** Exists in the directory of {@code --nodes} until all its nodes are prepared. */
  private static final String UNFINISHED_FILE_NAME = "unfinished-restore";

  @Parameters(
      paramLabel = "SOURCE",
      arity = "1..*",
      description =
          "A backup, or copies of the data directories of all nodes of a stopped cluster.")
  private List<Path> sources = new ArrayList<>();

  @Option(names = "--data-dir", paramLabel = "DIR", description = "The empty directory to fill.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--id",
      paramLabel = "N",
      description = "The node's index in --seeds. Default: 0.")
  private @Nullable Integer nodeId;

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT,...",
      description = "Internal addresses of all nodes of the new cluster. Default: 127.0.0.1:7070.")
  private @Nullable String seeds;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "For each node but node 0: the id that the restore of node 0 has printed.")
  private @Nullable String clusterId;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Prepare DIR for cluster start, with this many nodes.")
  private @Nullable Integer nodeCount;

  @Option(names = "--check", description = "Verify every checksum of SOURCE, and exit.")
  private boolean isCheckOnly;

  @Mixin private ConfigurationOptions options = new ConfigurationOptions();

  @Override
  public Integer call() throws IOException {
    if (isCheckOnly) {
      openSource();
    } else if (nodeCount != null) {
      prepareLocalCluster(nodeCount);
    } else {
      prepareNode();
    }
    return ExitCode.OK;
  }

  private void prepareNode() throws IOException {
    Configuration configuration =
        options
            .override(Settings.NODE_ID, nodeId)
            .override(Settings.DATA_DIRECTORY, dataDirectory)
            .override(Settings.CLUSTER_SEEDS, seeds)
            .load();
    int id = configuration.get(Settings.NODE_ID, RestoredCluster.FIRST_NODE_ID);
    List<Address> addresses = ProcessConfig.readSeeds(configuration);
    Path directory = configuration.get(Settings.DATA_DIRECTORY, Path.of(""));
    if (!configuration.isSet(Settings.DATA_DIRECTORY)) {
      configuration.addProblem(Settings.DATA_DIRECTORY.key() + " is required");
    }
    if (id >= addresses.size()) {
      configuration.addProblem(
          "node %d is none of the %d seeds; start it empty once the cluster runs"
              .formatted(id, addresses.size()));
    } else if (id == RestoredCluster.FIRST_NODE_ID && clusterId != null) {
      configuration.addProblem("node 0 takes no --cluster-id, because each restore gets a new id");
    } else if (id != RestoredCluster.FIRST_NODE_ID && clusterId == null) {
      configuration.addProblem(
          "node " + id + " needs the --cluster-id that the restore of node 0 prints");
    }
    if (clusterId != null && !clusterId.matches("\\p{XDigit}{16}")) {
      configuration.addProblem("--cluster-id is '" + clusterId + "', expected 16 hex digits");
    }
    configuration.checkValid();
    RestoredCluster.checkTarget(directory);
    RestoredCluster cluster =
        new RestoredCluster(
            openSource(),
            NodeConfig.indexByNodeId(addresses),
            Optional.ofNullable(clusterId).map(HexFormat::fromHexDigitsToLong));
    cluster.prepareNode(id, directory);
    System.out.printf(
        "prepared node %d of cluster %016x in %s%n", id, cluster.getClusterId(), directory);
    if (id == RestoredCluster.FIRST_NODE_ID && addresses.size() > 1) {
      System.out.printf(
          "prepare each other seed with --cluster-id %016x%n", cluster.getClusterId());
    }
  }

  private void prepareLocalCluster(int count) throws IOException {
    if (dataDirectory == null || nodeId != null || seeds != null || clusterId != null) {
      throw new ConfigurationException(
          "--nodes needs --data-dir, and excludes --id, --seeds and --cluster-id");
    }
    if (count < 1 || count > ClusterStartCommand.MAX_NODE_COUNT) {
      throw new ConfigurationException(
          "--nodes is %d, expected 1 to %d".formatted(count, ClusterStartCommand.MAX_NODE_COUNT));
    }
    Path root = dataDirectory.toAbsolutePath().normalize();
    Path marker = root.resolve(UNFINISHED_FILE_NAME);
    if (Files.exists(marker)) {
      // No cluster has formed while node 0 is unfinished.
      RestoredCluster.checkTarget(
          root.resolve(ClusterLayout.NODE_PREFIX + RestoredCluster.FIRST_NODE_ID));
    } else if (!ClusterFiles.findNodeIds(root).isEmpty()) {
      throw new IOException(root + " holds nodes; move it away, or choose another directory");
    }
    RestoreSource source = openSource();
    int firstPort = PortPlan.findFreeRange(count);
    Map<Integer, Address> addresses = new TreeMap<>();
    for (int id = 0; id < count; id++) {
      addresses.put(id, new Address(ClusterLayout.HOST, firstPort + id));
    }
    RestoredCluster cluster = new RestoredCluster(source, addresses, Optional.empty());
    try (DataDirectory _ = DataDirectory.lock(root, "cluster")) {
      Files.writeString(marker, "");
      for (int id : ClusterFiles.findNodeIds(root)) {
        ClusterFiles.deleteDirectory(root.resolve(ClusterLayout.NODE_PREFIX + id));
      }
      // From this file, cluster start takes the number of nodes and their ports.
      ClusterFiles.replaceFile(
          root.resolve(ClusterFiles.CONFIG_FILE_NAME),
          Settings.CLUSTER_SEEDS.key()
              + "="
              + ClusterLayout.formatAddresses(firstPort, count)
              + "\n");
      // Node 0 has the state and comes last, so an interrupted restore forms no cluster.
      for (int id = count - 1; id >= 0; id--) {
        cluster.prepareNode(id, root.resolve(ClusterLayout.NODE_PREFIX + id));
      }
      Files.delete(marker);
    }
    System.out.printf(
        "prepared %d nodes of cluster %016x in %s%n", count, cluster.getClusterId(), root);
  }

  /** A directory of {@code cluster start} stands for those of its nodes. */
  private RestoreSource openSource() throws IOException {
    List<Path> directories = new ArrayList<>();
    for (Path path : sources) {
      List<Integer> nodeIds = ClusterFiles.findNodeIds(path);
      if (nodeIds.isEmpty()) {
        directories.add(path);
      }
      nodeIds.forEach(id -> directories.add(path.resolve(ClusterLayout.NODE_PREFIX + id)));
    }
    RestoreSource source = RestoreSource.open(directories);
    System.out.println("verified " + source.getSummary().formatText());
    return source;
  }
}
