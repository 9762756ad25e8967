package dev.spillway.cli.cluster;

import dev.spillway.server.config.Configuration;
import dev.spillway.server.config.ConfigurationException;
import dev.spillway.server.config.ListenerConfig;
import dev.spillway.server.config.Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The first port of each kind. Node {@code i} listens on these plus {@code i}. */
public record PortPlan(int kafkaPort, int httpPort, int internalPort) {
  /** Below the ephemeral ports, one of which a client could take while its node restarts. */
  private static final int MIN_CHOSEN_PORT = 10_000;

  private static final int MAX_CHOSEN_PORT = 20_000;
  private static final int MAX_ATTEMPTS = 200;

  /** Keeps the internal ports of the previous start if they are free. */
  static PortPlan create(Configuration configuration, int nodeCount, List<Integer> previousPorts) {
    int kafkaPort = configuration.get(Settings.KAFKA_PORT, ListenerConfig.DEFAULT_KAFKA_PORT);
    int httpPort = configuration.get(Settings.HTTP_PORT, ListenerConfig.DEFAULT_HTTP_PORT);
    if (isOverlapping(kafkaPort, httpPort, nodeCount)
        || Math.max(kafkaPort, httpPort) + nodeCount > 65_536) {
      throw new ConfigurationException(
          "--kafka-port %d and --http-port %d must each start a separate range of %d ports"
              .formatted(kafkaPort, httpPort, nodeCount));
    }
    IntStream candidates =
        IntStream.concat(
            previousPorts.stream().limit(1).mapToInt(port -> port), generateCandidates());
    return new PortPlan(
        kafkaPort,
        httpPort,
        findFirstFree(
            candidates.filter(
                port ->
                    !isOverlapping(port, kafkaPort, nodeCount)
                        && !isOverlapping(port, httpPort, nodeCount)),
            nodeCount));
  }

  /** Returns the first of {@code count} consecutive loopback ports that are free now. */
  public static int findFreeRange(int count) {
    return findFirstFree(generateCandidates(), count);
  }

  private static IntStream generateCandidates() {
    return ThreadLocalRandom.current().ints(MAX_ATTEMPTS, MIN_CHOSEN_PORT, MAX_CHOSEN_PORT);
  }

  private static int findFirstFree(IntStream candidates, int count) {
    return candidates
        .filter(first -> IntStream.range(first, first + count).allMatch(PortPlan::isFree))
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigurationException(
                    "found no %d free consecutive ports from %d to %d"
                        .formatted(count, MIN_CHOSEN_PORT, MAX_CHOSEN_PORT)));
  }

  private static boolean isOverlapping(int firstPort, int otherFirstPort, int count) {
    return Math.abs(firstPort - otherFirstPort) < count;
  }

  static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
