package dev.spillway.transport.netty;

import static java.util.Objects.requireNonNull;

import dev.spillway.transport.PeerChannel;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** Counters of the traffic between nodes, by channel. */
final class TransportMetrics {
  private final Map<PeerChannel, CounterDataPoint> receivedMessages;
  private final Map<PeerChannel, CounterDataPoint> receivedBytes;
  private final Map<PeerChannel, CounterDataPoint> droppedMessages;

  TransportMetrics(PrometheusRegistry registry) {
    receivedMessages = register(registry, "received_messages", "Messages from other nodes");
    receivedBytes = register(registry, "received_bytes", "Message bytes from other nodes");
    droppedMessages = register(registry, "dropped_messages", "Messages dropped at a full queue");
  }

  void countReceived(PeerChannel channel, int length) {
    requireNonNull(receivedMessages.get(channel)).inc();
    requireNonNull(receivedBytes.get(channel)).inc(length);
  }

  void countDropped(PeerChannel channel) {
    requireNonNull(droppedMessages.get(channel)).inc();
  }

  private static Map<PeerChannel, CounterDataPoint> register(
      PrometheusRegistry registry, String name, String help) {
    Counter counter =
        Counter.builder()
            .name("spillway_peer_" + name + "_total")
            .help(help)
            .labelNames("channel")
            .withoutExemplars()
            .register(registry);
    Map<PeerChannel, CounterDataPoint> points = new EnumMap<>(PeerChannel.class);
    for (PeerChannel channel : PeerChannel.values()) {
      points.put(channel, counter.labelValues(channel.name().toLowerCase(Locale.ROOT)));
    }
    return points;
  }
}
