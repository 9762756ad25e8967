package dev.spillway.testkit.http;

import java.net.URI;
import java.util.List;

/**
 * The clients of one run against the Curio schema. Each has a connection of its own.
 *
 * @param nodes plain HTTP addresses without authentication; clients are spread over them
 * @param requestRate requests per second of all producers together
 * @param warmUpSeconds the start of the run, which is checked but not timed
 */
public record HttpLoadSpec(
    List<URI> nodes,
    long seed,
    int warmUpSeconds,
    int measuredSeconds,
    int producerCount,
    int requestRate,
    int eventsPerRequest,
    List<Subscribers> subscribers) {

  /** What a subscriber reads. */
  public enum SubscriberKind {
    /** All of {@code top_products}. */
    TOP_K,
    /** One product of {@code product_stats}, a different one for each subscriber. */
    FILTERED,
    /** All of {@code product_stats}. */
    FULL,
    /** Requests all of {@code product_stats} and reads nothing. */
    STALLED
  }

  /** A number of like subscribers. */
  public record Subscribers(SubscriberKind kind, int count) {}

  public HttpLoadSpec {
    if (nodes.isEmpty()
        || nodes.stream()
            .anyMatch(node -> !"http".equals(node.getScheme()) || node.getPort() < 0)) {
      throw new IllegalArgumentException("nodes must have the form http://HOST:PORT, got " + nodes);
    }
    if (warmUpSeconds < 0
        || producerCount < 0
        || subscribers.stream().anyMatch(group -> group.count() < 0)) {
      throw new IllegalArgumentException("warmUpSeconds and client counts must not be negative");
    }
    if (measuredSeconds < 1 || requestRate < 1 || eventsPerRequest < 1) {
      throw new IllegalArgumentException(
          "measuredSeconds, requestRate and eventsPerRequest must be positive");
    }
  }

  int getTotalSeconds() {
    return warmUpSeconds + measuredSeconds;
  }

  long getRequestCount() {
    return producerCount == 0 ? 0 : (long) requestRate * getTotalSeconds();
  }
}
