package dev.spillway.cli.cluster;

import dev.spillway.server.config.Configuration;
import dev.spillway.server.config.Settings;
import dev.spillway.server.config.UserTable;
import dev.spillway.transport.Address;
import dev.spillway.transport.DurableFiles;
import dev.spillway.transport.security.ClusterSecret;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;

/** The files that {@code cluster start} keeps in its data directory. */
final class ClusterFiles {
  static final String CONFIG_FILE_NAME = "cluster.properties";

  /** Present if the cluster has users. The supervisor reads the status and drains nodes with it. */
  static final String SUPERVISOR_TOKEN_KEY = "user.cluster-supervisor.token";

  private static final String ZONE_COUNT_FILE_NAME = "zone-count";

  private ClusterFiles() {}

  /** Returns the number of zones with which the cluster in {@code root} last started, or 0. */
  static int readZoneCount(Path root) throws IOException {
    Path file = root.resolve(ZONE_COUNT_FILE_NAME);
    return Files.exists(file) ? Integer.parseInt(Files.readString(file).strip()) : 0;
  }

  /** Returns the internal ports of the cluster in {@code root}, or none if it holds no cluster. */
  static List<Integer> readSeedPorts(Path root) {
    Path file = root.resolve(CONFIG_FILE_NAME);
    if (!Files.exists(file)) {
      return List.of();
    }
    return Configuration.load(file, Map.of()).get(Settings.CLUSTER_SEEDS, List.of()).stream()
        .map(Address::port)
        .toList();
  }

  /** Returns the ids of the nodes that have a directory. */
  static List<Integer> findNodeIds(Path root) {
    if (!Files.isDirectory(root)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(root)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> name.matches(ClusterLayout.NODE_PREFIX + "[1-9]?[0-9]"))
          .map(name -> Integer.valueOf(name.substring(ClusterLayout.NODE_PREFIX.length())))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns seeds that include every node with a directory. The first seeds may have been drained,
   * and would otherwise create a second cluster if they start before the others.
   */
  static String formatCurrentSeeds(ClusterLayout layout) {
    int count =
        findNodeIds(layout.root()).stream().map(id -> id + 1).reduce(layout.seedCount(), Math::max);
    return ClusterLayout.formatAddresses(layout.ports().internalPort(), count);
  }

  /** Writes and returns the configuration that all children read: the user's, and the layout. */
  static Configuration writeConfiguration(ClusterLayout layout, Configuration configuration)
      throws IOException {
    Properties properties = new Properties();
    configuration.getEntries().forEach(properties::setProperty);
    if (Files.exists(layout.getConfigFile())) {
      // After the first start, the supervisor applies the files through the API.
      properties.remove(Settings.SQL_FILES.key());
    }
    properties.setProperty(
        Settings.CLUSTER_SEEDS.key(),
        ClusterLayout.formatAddresses(layout.ports().internalPort(), layout.seedCount()));
    properties.putIfAbsent(Settings.NODE_CORES.key(), Double.toString(layout.getCoresPerNode()));
    properties.putIfAbsent(
        Settings.WORKER_CACHE_DIRECTORY.key(), layout.root().resolve("cache").toString());
    if (!configuration.isSet(Settings.CLUSTER_SECRET_FILE)) {
      Path secretFile = layout.root().resolve("cluster-secret");
      replaceFile(secretFile, ClusterSecret.generateText() + "\n");
      properties.setProperty(Settings.CLUSTER_SECRET_FILE.key(), secretFile.toString());
    }
    if (!UserTable.getUserNames(configuration).isEmpty()) {
      properties.setProperty(SUPERVISOR_TOKEN_KEY, ClusterSecret.generateText());
      properties.setProperty("user.cluster-supervisor.rights", "read,admin");
    }
    if (layout.zoneCount() != readZoneCount(layout.root())) {
      replaceFile(layout.root().resolve(ZONE_COUNT_FILE_NAME), layout.zoneCount() + "\n");
    }
    StringWriter text = new StringWriter();
    properties.store(text, "Written by each run of spillway cluster start. Changes are lost.");
    replaceFile(layout.getConfigFile(), text.toString());
    return Configuration.load(layout.getConfigFile(), Map.of());
  }

  /** Replaces {@code file} atomically with one that only its owner can read. */
  static void replaceFile(Path file, String text) throws IOException {
    Path temporary = Files.createTempFile(Files.createDirectories(file.getParent()), ".", ".tmp");
    Files.writeString(temporary, text, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
    DurableFiles.rename(temporary, file);
  }

  static void deleteDirectory(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
