package dev.spillway.server.config;

import static dev.spillway.server.config.Settings.BIND_HOST;
import static dev.spillway.server.config.Settings.CLUSTER_SEEDS;
import static dev.spillway.server.config.Settings.HTTP_ADVERTISED_ADDRESS;
import static dev.spillway.server.config.Settings.HTTP_PORT;
import static dev.spillway.server.config.Settings.KAFKA_ADVERTISED_ADDRESS;
import static dev.spillway.server.config.Settings.KAFKA_PORT;
import static dev.spillway.server.config.Settings.NODE_ADDRESS;
import static dev.spillway.server.config.Settings.TLS_CA_FILE;
import static dev.spillway.server.config.Settings.TLS_CERTIFICATE_FILE;
import static dev.spillway.server.config.Settings.TLS_KEY_FILE;

import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.transport.Address;
import dev.spillway.transport.security.TlsSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A node's three listeners.
 *
 * @param advertised where others reach them; the internal port is also the one that is bound
 * @param tls null for plain TCP
 */
public record ListenerConfig(
    InetAddress bindHost,
    int kafkaPort,
    int httpPort,
    NodeAddresses advertised,
    @Nullable TlsSettings tls,
    Set<String> allowedOrigins,
    Optional<Integer> maxHttpConnections) {
  public static final int DEFAULT_KAFKA_PORT = 9092;
  public static final int DEFAULT_HTTP_PORT = 8080;

  static ListenerConfig read(Configuration configuration, int nodeId) {
    Address internal = readInternalAddress(configuration, nodeId);
    int kafkaPort = configuration.get(KAFKA_PORT, DEFAULT_KAFKA_PORT);
    int httpPort = configuration.get(HTTP_PORT, DEFAULT_HTTP_PORT);
    if (IntStream.of(internal.port(), kafkaPort, httpPort).distinct().count() < 3) {
      configuration.addProblem(
          "the internal port (%d), kafka.port (%d) and http.port (%d) must differ"
              .formatted(internal.port(), kafkaPort, httpPort));
    }
    return new ListenerConfig(
        configuration.find(BIND_HOST).orElseGet(() -> resolveHost(configuration, internal)),
        kafkaPort,
        httpPort,
        new NodeAddresses(
            internal,
            configuration.get(KAFKA_ADVERTISED_ADDRESS, new Address(internal.host(), kafkaPort)),
            configuration.get(HTTP_ADVERTISED_ADDRESS, new Address(internal.host(), httpPort)),
            configuration.get(Settings.NODE_ZONE, NodeAddresses.NO_ZONE)),
        readTls(configuration),
        Set.copyOf(configuration.get(Settings.ALLOWED_ORIGINS, List.of())),
        configuration.find(Settings.HTTP_MAX_CONNECTIONS));
  }

  public boolean isLoopback() {
    return bindHost.isLoopbackAddress();
  }

  public Address getBindAddress(int port) {
    return new Address(bindHost.getHostAddress(), port);
  }

  private static Address readInternalAddress(Configuration configuration, int nodeId) {
    List<Address> seeds = ProcessConfig.readSeeds(configuration);
    if (nodeId >= seeds.size() && !configuration.isSet(NODE_ADDRESS)) {
      configuration.addProblem(
          "%s is required, because node %d is not among the %d of %s"
              .formatted(NODE_ADDRESS.key(), nodeId, seeds.size(), CLUSTER_SEEDS.key()));
    }
    Address address =
        configuration.get(NODE_ADDRESS, seeds.get(nodeId < seeds.size() ? nodeId : 0));
    if (ProcessConfig.parseLiteral(address.host())
        .filter(InetAddress::isAnyLocalAddress)
        .isPresent()) {
      configuration.addProblem(
          "others cannot connect to the node's address "
              + address
              + "; to listen on all interfaces, set "
              + BIND_HOST.key());
    }
    return address;
  }

  private static InetAddress resolveHost(Configuration configuration, Address address) {
    try {
      return ValueParsers.parseLocalHost(address.host());
    } catch (IllegalArgumentException e) {
      configuration.addProblem("the node's address is " + address + ": " + e.getMessage());
      return InetAddress.getLoopbackAddress();
    }
  }

  private static @Nullable TlsSettings readTls(Configuration configuration) {
    List<Setting<Path>> settings = List.of(TLS_CERTIFICATE_FILE, TLS_KEY_FILE, TLS_CA_FILE);
    if (settings.stream().anyMatch(configuration::isSet)) {
      settings.stream()
          .filter(setting -> !configuration.isSet(setting))
          .forEach(missing -> configuration.addProblem(missing.key() + " is required for TLS"));
    }
    List<Path> files =
        settings.stream().map(configuration::find).flatMap(Optional::stream).toList();
    if (files.size() < settings.size()) {
      return null;
    }
    TlsSettings tls = new TlsSettings(files.get(0), files.get(1), files.get(2));
    try {
      tls.createServerContext();
      TlsSettings.createClientContext(tls.caFile());
    } catch (IOException e) {
      configuration.addProblem("tls: " + e.getMessage());
    }
    return tls;
  }
}
