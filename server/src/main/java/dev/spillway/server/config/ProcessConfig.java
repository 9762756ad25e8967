package dev.spillway.server.config;

import static dev.spillway.server.config.Settings.CLUSTER_SECRET_FILE;
import static dev.spillway.server.config.Settings.CLUSTER_SEEDS;
import static dev.spillway.server.config.Settings.TLS_CA_FILE;
import static dev.spillway.server.config.Settings.TLS_INTERNAL;
import static dev.spillway.server.config.Settings.UDF_JARS;
import static dev.spillway.server.config.Settings.WORKER_CACHE_DIRECTORY;

import dev.spillway.transport.Address;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.worker.jar.JarCache;
import dev.spillway.worker.process.WorkerCommand;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;

/**
 * The settings that nodes and launchers share.
 *
 * @param seeds the internal addresses of the nodes that create the cluster, by node id
 * @param internalCaFile null if internal connections do not use TLS
 */
public record ProcessConfig(
    List<Address> seeds,
    ClusterSecret secret,
    @Nullable Path internalCaFile,
    List<Path> udfJars,
    Path cacheDirectory) {
  private static final Address DEFAULT_SEED = new Address("127.0.0.1", 7070);

  /** {@code isLoopback} says whether the process's own listeners, if any, are on loopback. */
  static ProcessConfig read(
      Configuration configuration, boolean isLoopback, Path defaultCacheDirectory) {
    List<Address> seeds = readSeeds(configuration);
    if (Set.copyOf(seeds).size() < seeds.size()) {
      configuration.addProblem(CLUSTER_SEEDS.key() + " lists an address twice");
    }
    boolean isLocalCluster = isLoopback && seeds.stream().allMatch(seed -> isLoopback(seed.host()));
    if (!isLocalCluster && !configuration.isSet(CLUSTER_SECRET_FILE)) {
      configuration.addProblem(
          CLUSTER_SECRET_FILE.key()
              + " is required off loopback; create the file with: openssl rand -hex 32");
    }
    List<Path> udfJars = configuration.get(UDF_JARS, List.of());
    udfJars.forEach(jar -> checkJar(configuration, jar));
    return new ProcessConfig(
        seeds,
        readSecret(configuration),
        configuration.get(TLS_INTERNAL, true) ? configuration.find(TLS_CA_FILE).orElse(null) : null,
        udfJars,
        configuration.get(WORKER_CACHE_DIRECTORY, defaultCacheDirectory));
  }

  public static List<Address> readSeeds(Configuration configuration) {
    return configuration
        .find(CLUSTER_SEEDS)
        .filter(seeds -> !seeds.isEmpty())
        .orElse(List.of(DEFAULT_SEED));
  }

  public WorkerCommand createWorkerCommand() throws IOException {
    return new WorkerCommand(udfJars, cacheDirectory, secret, internalCaFile);
  }

  public JarCache getJarCache() {
    return JarCache.createIn(cacheDirectory);
  }

  /** Looks up no name, so the answer does not depend on a name server. */
  static boolean isLoopback(String host) {
    return host.equalsIgnoreCase("localhost")
        || parseLiteral(host).filter(InetAddress::isLoopbackAddress).isPresent();
  }

  static Optional<InetAddress> parseLiteral(String host) {
    try {
      return Optional.of(InetAddress.ofLiteral(host));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  private static ClusterSecret readSecret(Configuration configuration) {
    try {
      return configuration
          .find(CLUSTER_SECRET_FILE)
          .map(TextFiles::read)
          .map(ClusterSecret::of)
          .orElse(ClusterSecret.LOOPBACK_DEFAULT);
    } catch (IllegalArgumentException | ConfigurationException e) {
      configuration.addProblem(CLUSTER_SECRET_FILE.key() + ": " + e.getMessage());
      return ClusterSecret.LOOPBACK_DEFAULT;
    }
  }

  private static void checkJar(Configuration configuration, Path jar) {
    try {
      new JarFile(jar.toFile()).close();
    } catch (IOException e) {
      configuration.addProblem(UDF_JARS.key() + ": " + jar + " is not a jar file");
    }
  }
}
