package dev.spillway.cli.load;

import static java.util.stream.Collectors.joining;

import dev.spillway.cli.cluster.PortPlan;
import dev.spillway.cli.installation.Installation;
import dev.spillway.testkit.context.Target;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A local cluster with the Curio example, in a temporary directory. */
final class DemoCluster implements AutoCloseable {
  static final int MIN_START_DELAY_MILLIS = 100;
  static final int MAX_START_DELAY_MILLIS = 300;

  private static final String HOST = "127.0.0.1";

  private final Path directory;
  private final Process process;
  private final Target target;

  private DemoCluster(Installation installation, int nodeCount, int kafkaPort, int httpPort)
      throws IOException {
    directory = Files.createTempDirectory("spillway-demo-");
    List<String> arguments =
        List.of(
            "cluster",
            "start",
            "--nodes=" + nodeCount,
            "--data-dir=" + directory,
            "--kafka-port=" + kafkaPort,
            "--http-port=" + httpPort,
            "--set=launcher.min-start-delay-ms=" + MIN_START_DELAY_MILLIS,
            "--set=launcher.max-start-delay-ms=" + MAX_START_DELAY_MILLIS,
            "--sql=" + installation.getExampleFile("curio.sql"),
            "--sql=" + installation.getExampleFile("fraud.sql"),
            "--sql=" + installation.getExampleFile("sellers.sql"),
            "--udf-jar=" + installation.getExampleUdfJar());
    process = installation.createProcess(arguments).redirectErrorStream(true).start();
    target =
        Target.of(
            listAddresses(kafkaPort, nodeCount).collect(joining(",")),
            listAddresses(httpPort, nodeCount)
                .map(address -> URI.create("http://" + address))
                .toList());
  }

  /**
   * Returns when the cluster is ready. It is also stopped if this process is interrupted. A null
   * port selects a free one.
   */
  static DemoCluster start(
      Installation installation,
      int nodeCount,
      @Nullable Integer kafkaPort,
      @Nullable Integer httpPort)
      throws IOException {
    int freePort = PortPlan.findFreeRange(2 * nodeCount);
    DemoCluster cluster =
        new DemoCluster(
            installation,
            nodeCount,
            Objects.requireNonNullElse(kafkaPort, freePort),
            Objects.requireNonNullElse(httpPort, freePort + nodeCount));
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
    BufferedReader output = cluster.process.inputReader();
    StringBuilder earlierLines = new StringBuilder();
    for (String line; (line = output.readLine()) != null; ) {
      if (line.startsWith("ready")) {
        Thread.startVirtualThread(() -> discardOutput(output));
        return cluster;
      }
      earlierLines.append('\n').append(line);
    }
    throw new IOException("the cluster did not start:" + earlierLines);
  }

  Target getTarget() {
    return target;
  }

  private static Stream<String> listAddresses(int firstPort, int count) {
    return IntStream.range(firstPort, firstPort + count).mapToObj(port -> HOST + ":" + port);
  }

  /** A full pipe would block the cluster's supervisor. */
  private static void discardOutput(BufferedReader output) {
    try {
      output.transferTo(Writer.nullWriter());
    } catch (IOException ignored) {
      // The pipe is closed when the cluster stops.
    }
  }

  /** Stops the cluster and deletes its directory. Idempotent. */
  @Override
  public synchronized void close() {
    process.toHandle().destroy();
    process.onExit().join();
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      } catch (IOException e) {
        System.err.println("cannot delete " + directory + ": " + e);
      }
    }
  }
}
