package dev.spillway.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.producer.AppendResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The check of KIP-1242, against node 0 of the cluster {@code spillway-2a}. */
class ApiVersionsTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @ParameterizedTest
  @CsvSource({
    ",            -1, NONE",
    "spillway-2a,  0, NONE",
    "spillway-2a, -1, INVALID_REQUEST",
    ",             0, INVALID_REQUEST"
  })
  void checksTheClusterAndNodeThatTheClientExpects(String clusterId, int nodeId, Errors expected)
      throws IOException {
    cluster.startNode(0);
    try (var client = new RawClient(cluster.getPort(0))) {
      client.send(createRequest(clusterId, nodeId), 5);

      var response = (ApiVersionsResponseData) client.receive();

      assertThat(Errors.forCode(response.errorCode())).isEqualTo(expected);
      assertThat(response.apiKeys().isEmpty()).isEqualTo(expected != Errors.NONE);
    }
  }

  @ParameterizedTest
  @CsvSource({"spillway-2b, 0", "spillway-2a, 1"})
  void disconnectsAClientOfAnotherClusterOrNode(String clusterId, int nodeId) throws IOException {
    cluster.startNode(0);
    try (var client = new RawClient(cluster.getPort(0))) {
      client.send(createRequest(clusterId, nodeId), 5);

      assertThat(client.isClosedByServer()).isTrue();
    }
  }

  /** The client must get both nodes' responses in one poll, so the test has many rounds. */
  @Test
  void javaProducerCompletesItsSendsWhenANewConnectionFindsAnotherCluster() throws Exception {
    cluster.startNode(0);
    cluster.startNode(1);
    for (int round = 0; round < 30; round++) {
      var producer = cluster.createProducer(createProducerSettings());
      try {
        producer.partitionsFor(FakeCluster.TABLE);
        List<Future<RecordMetadata>> sends = new ArrayList<>();
        for (int index = 0; index < 60; index++) {
          if (index == 20) {
            sends.getFirst().get();
            cluster.setClusterId(100 + round);
          }
          var record = new ProducerRecord<>(FakeCluster.TABLE, index == 20 ? 1 : 0, "k", "{}");
          // A slow callback lets responses accumulate.
          sends.add(producer.send(record, (_, _) -> LockSupport.parkNanos(1_000_000)));
        }
        sends.forEach(send -> assertThat(send).succeedsWithin(FakeCluster.TIMEOUT));
      } finally {
        producer.close(Duration.ZERO);
      }
    }
  }

  @Test
  void javaProducerReturnsToItsBootstrapServersWhenAllNodesAreOfAnotherCluster() throws Exception {
    cluster.startNode(0);
    cluster.startNode(1);
    try (var producer = cluster.createProducer(createProducerSettings())) {
      Set<Integer> pendingPartitions = ConcurrentHashMap.newKeySet();
      var outcome = new CompletableFuture<AppendResult>();
      cluster.sequencer =
          batch -> {
            pendingPartitions.add(batch.partition());
            return outcome;
          };
      var first = producer.send(new ProducerRecord<>(FakeCluster.TABLE, 0, "k", "{}"));
      var second = producer.send(new ProducerRecord<>(FakeCluster.TABLE, 1, "k", "{}"));
      FakeCluster.waitUntil(() -> pendingPartitions.size() == 2);
      cluster.sequencer = _ -> CompletableFuture.completedFuture(FakeCluster.commitAt(0));
      cluster.setClusterId(100);

      // Both nodes close their connections after this outcome.
      outcome.complete(AppendResult.reject(AppendResult.Status.UNAVAILABLE, "stopping"));

      assertThat(first).succeedsWithin(FakeCluster.TIMEOUT);
      assertThat(second).succeedsWithin(FakeCluster.TIMEOUT);
    }
  }

  private static Map<String, Integer> createProducerSettings() {
    return Map.of(
        "delivery.timeout.ms", Integer.MAX_VALUE,
        "batch.size", 0,
        "retry.backoff.ms", 20,
        "reconnect.backoff.ms", 20,
        "retry.backoff.max.ms", 200,
        "reconnect.backoff.max.ms", 500);
  }

  @Test
  void disconnectsWhileTheClusterIsUnknown() throws IOException {
    cluster.clearClusterId();
    cluster.startNode(0);
    try (var client = new RawClient(cluster.getPort(0))) {
      client.send(createRequest("spillway-2a", 0), 5);

      assertThat(client.isClosedByServer()).isTrue();
    }
  }

  private static ApiVersionsRequestData createRequest(String clusterId, int nodeId) {
    return new ApiVersionsRequestData()
        .setClientSoftwareName("apache-kafka-java")
        .setClientSoftwareVersion("1")
        .setClusterId(clusterId)
        .setNodeId(nodeId);
  }
}
