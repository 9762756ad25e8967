package dev.spillway.testkit.context;

import dev.spillway.testkit.workload.Workload;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The system under test, and how this process connects to it.
 *
 * @param httpAddresses the base URL of each node; empty if status and metrics are not sampled
 * @param clientProperties Kafka client properties that override the defaults, such as SASL and TLS
 *     settings; a name with the prefix {@code producer.} or {@code consumer.} applies to one kind
 * @param requestTimeoutMillis how long a silent node can hold a producer; a consumer gets 40% of it
 * @param isPeer whether the system is a stream processor behind Apache Kafka: it has no receipts or
 *     dead letters, its offsets have gaps, and only later events close a window
 * @param nameSuffix follows the name of the table and of each view, to select a copy of them
 */
public record Target(
    String bootstrapServers,
    List<URI> httpAddresses,
    Map<String, String> clientProperties,
    @Nullable String bearerToken,
    int requestTimeoutMillis,
    boolean isPeer,
    String nameSuffix) {

  public static final int DEFAULT_REQUEST_TIMEOUT_MILLIS = 1000;

  public Target {
    if (requestTimeoutMillis < 1) {
      throw new IllegalArgumentException(
          "requestTimeoutMillis must be positive, got " + requestTimeoutMillis);
    }
  }

  /** Returns a Spillway cluster that needs no credentials. */
  public static Target of(String bootstrapServers, List<URI> httpAddresses) {
    return new Target(
        bootstrapServers, httpAddresses, Map.of(), null, DEFAULT_REQUEST_TIMEOUT_MILLIS, false, "");
  }

  /** Returns the target of the tables {@code events}, {@code events_1} and so on. */
  public List<Target> listTables(int tableCount) {
    if (tableCount < 1) {
      throw new IllegalArgumentException("tableCount must be positive, got " + tableCount);
    }
    return IntStream.range(0, tableCount)
        .mapToObj(
            index ->
                new Target(
                    bootstrapServers,
                    httpAddresses,
                    clientProperties,
                    bearerToken,
                    requestTimeoutMillis,
                    isPeer,
                    index == 0 ? "" : "_" + index))
        .toList();
  }

  public String getTableName() {
    return Workload.TABLE + nameSuffix;
  }

  /**
   * Returns the configuration of a Kafka client.
   *
   * @param kind {@code producer} or {@code consumer}
   */
  public Map<String, Object> createKafkaConfig(String kind, Map<String, Object> defaults) {
    Map<String, Object> config = new HashMap<>();
    config.put("bootstrap.servers", bootstrapServers);
    config.put("request.timeout.ms", requestTimeoutMillis);
    config.put("socket.connection.setup.timeout.ms", Math.max(1000, requestTimeoutMillis));
    config.put("socket.connection.setup.timeout.max.ms", Math.max(3000, requestTimeoutMillis));
    config.put("retry.backoff.ms", 20);
    config.put("retry.backoff.max.ms", 200);
    config.put("reconnect.backoff.ms", 20);
    config.put("reconnect.backoff.max.ms", 500);
    config.put("metadata.max.age.ms", 10_000);
    config.put("send.buffer.bytes", -1);
    config.put("receive.buffer.bytes", -1);
    config.put("enable.metrics.push", false);
    config.put("metric.reporters", "");
    config.putAll(defaults);
    config.putAll(clientProperties);
    clientProperties.forEach(
        (name, value) -> {
          if (name.startsWith(kind + ".")) {
            config.put(name.substring(kind.length() + 1), value);
          }
        });
    return config;
  }

  /** Starts a request to the node with this index modulo the number of HTTP addresses. */
  public HttpRequest.Builder createHttpRequest(int nodeIndex, String path) {
    URI address = httpAddresses.get(Math.floorMod(nodeIndex, httpAddresses.size()));
    HttpRequest.Builder request =
        HttpRequest.newBuilder(address.resolve(path))
            .timeout(Duration.ofMillis(requestTimeoutMillis));
    return bearerToken == null ? request : request.header("Authorization", "Bearer " + bearerToken);
  }

  /** Omits the credentials. */
  @Override
  public String toString() {
    return bootstrapServers;
  }
}
