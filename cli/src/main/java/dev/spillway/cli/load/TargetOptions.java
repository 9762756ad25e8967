package dev.spillway.cli.load;

import dev.spillway.testkit.context.Target;
import java.io.IOException;
import java.io.Reader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to reach the system under test. */
final class TargetOptions {
  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT,...",
      description = "Kafka addresses (default: ${DEFAULT-VALUE}).")
  private String bootstrapServers = "127.0.0.1:9092";

  @Option(
      names = "--http",
      split = ",",
      paramLabel = "URL",
      description =
          "The HTTP address of every node, for worker counts, node CPU and --protocol http. The"
              + " bearer token is read from SPILLWAY_TOKEN.")
  private List<String> httpAddresses = new ArrayList<>();

  @Option(
      names = "--client-properties",
      paramLabel = "FILE",
      description =
          "Kafka client properties, such as SASL and TLS settings. The prefix producer. or"
              + " consumer. limits a property to one kind of client.")
  private @Nullable Path clientPropertiesFile;

  @Option(
      names = "--request-timeout-ms",
      paramLabel = "N",
      description =
          "How long a silent node can hold a producer; 0.3 times that for a consumer"
              + " (default: ${DEFAULT-VALUE}).")
  private int requestTimeoutMillis = Target.DEFAULT_REQUEST_TIMEOUT_MILLIS;

  @Option(
      names = "--peer",
      description = "The target is another stream processor behind Apache Kafka, without receipts.")
  private boolean isPeer;

  Target toTarget() throws IOException {
    return new Target(
        bootstrapServers,
        httpAddresses.stream()
            .map(address -> URI.create(address.contains("://") ? address : "http://" + address))
            .toList(),
        readClientProperties(),
        System.getenv("SPILLWAY_TOKEN"),
        requestTimeoutMillis,
        isPeer,
        "");
  }

  private Map<String, String> readClientProperties() throws IOException {
    Properties properties = new Properties();
    if (clientPropertiesFile != null) {
      try (Reader reader = Files.newBufferedReader(clientPropertiesFile)) {
        properties.load(reader);
      }
    }
    Map<String, String> values = new HashMap<>();
    properties
        .stringPropertyNames()
        .forEach(name -> values.put(name, properties.getProperty(name)));
    return values;
  }
}
