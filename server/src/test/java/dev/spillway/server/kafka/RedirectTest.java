package dev.spillway.server.kafka;

import static dev.spillway.server.kafka.FakeCluster.TABLE;
import static dev.spillway.server.kafka.RawClient.createBatch;
import static dev.spillway.server.kafka.RawClient.createProduce;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.producer.AppendResult.Status;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How producers learn that a partition has another leader. */
@Timeout(60)
class RedirectTest {
  private static final String JAVA_CLIENT = "apache-kafka-java";

  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @BeforeEach
  void startNodes() throws IOException {
    cluster.startNode(0);
    cluster.startNode(1);
  }

  @Test
  void producerFollowsAMovedPartitionWithTheSameBatch() throws Exception {
    cluster.setLive(1, false);
    try (var producer = cluster.createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(TABLE, 1, null, "{}")).get();
      cluster.setLive(1, true);
      while (cluster.appends.getLast().nodeId() != 1) {
        producer.send(new ProducerRecord<>(TABLE, 1, null, "{}")).get();
      }
    }
    var firstAttempts = cluster.appends.subList(0, cluster.appends.size() - 1);
    assertThat(firstAttempts).map(append -> append.batch().key()).doesNotHaveDuplicates();
    assertThat(cluster.appends.getLast().batch()).isEqualTo(firstAttempts.getLast().batch());
  }

  @Test
  void everyBatchOfAnotherClientIsRedirectedUnstored() throws IOException {
    cluster.setRampStep(0, 0);

    assertThat(sendBatches("librdkafka", createBatch(0, 0, 1, "a"), createBatch(0, 1, 1, "b")))
        .containsExactly(Errors.NOT_LEADER_OR_FOLLOWER, Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(cluster.appends).isEmpty();
  }

  @Test
  void allBatchesOfTheJavaClientAreStoredAndOneIsRedirected() throws IOException {
    cluster.setRampStep(0, 0);

    assertThat(sendBatches(JAVA_CLIENT, createBatch(0, 0, 1, "a"), createBatch(0, 1, 1, "b")))
        .containsExactly(Errors.NOT_LEADER_OR_FOLLOWER, Errors.NONE);
    assertThat(cluster.appends).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "REFUSED, NOT_LEADER_OR_FOLLOWER",
    "SEQUENCE_GAP, NOT_LEADER_OR_FOLLOWER",
    "DUPLICATE, NONE",
    "CONFLICT, INVALID_RECORD",
    "RENUMBERED, UNKNOWN_SERVER_ERROR"
  })
  void redirectHidesNoFinalError(Status status, Errors expected) throws IOException {
    cluster.setRampStep(0, 0);
    cluster.sequencer = _ -> completedFuture(AppendResult.reject(status, "rejected"));

    assertThat(sendBatches(JAVA_CLIENT, createBatch(0, 0, 1, "a"))).containsExactly(expected);
  }

  @Test
  void firstAndRedirectedBatchesOfAJavaConnectionArePathChanges() throws IOException {
    try (var client = new RawClient(cluster.getPort(0)).negotiateVersions(JAVA_CLIENT)) {
      for (int sequence = 0; sequence < 4; sequence++) {
        if (sequence == 2) {
          cluster.setRampStep(0, 0);
        }
        client.send(createProduce(createBatch(0, sequence, 1, "a")), 11);
        client.receiveProduce();
      }
    }

    assertThat(cluster.appends)
        .extracting(append -> append.batch().isPathChange())
        .containsExactly(true, false, true, false);
  }

  @Test
  void batchWithoutIdempotenceIsRedirectedUnstored() throws IOException {
    cluster.setRampStep(0, 0);
    var request =
        createProduce(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])));
    request.topicData().forEach(topic -> topic.setName(FakeCluster.AT_LEAST_ONCE_TABLE));

    try (var client = new RawClient(cluster.getPort(0)).negotiateVersions(JAVA_CLIENT)) {
      client.send(request, 11);
      assertThat(client.receiveProduce().getFirst().errorCode())
          .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    }
    assertThat(cluster.appends).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {Member.SILENT_STEP, 0, 3})
  void healthyNodeBrieflyRedirectsTheJavaClientWhenAnotherLosesPartitions(int step)
      throws IOException {
    MemoryRecords batch = createBatch(0, 0, 1, "a");
    assertThat(sendBatches(JAVA_CLIENT, batch)).containsExactly(Errors.NONE);

    int requestCount = 1;
    do {
      cluster.setRampStep(1, Member.WARM_STEP);
      cluster.setRampStep(1, step);
      assertThat(sendBatches("librdkafka", batch)).containsExactly(Errors.NONE);
      requestCount += 2;
    } while (!sendBatches(JAVA_CLIENT, batch).contains(Errors.NOT_LEADER_OR_FOLLOWER));
    do {
      requestCount++;
    } while (!sendBatches(JAVA_CLIENT, batch).contains(Errors.NONE));

    assertThat(cluster.appends).hasSize(requestCount);
  }

  /** Sends one request for partition 0 to node 0, on a new connection. */
  private List<Errors> sendBatches(String softwareName, MemoryRecords... batches)
      throws IOException {
    var request = createProduce(batches);
    request.topicData().forEach(topic -> topic.partitionData().forEach(data -> data.setIndex(0)));
    try (var client = new RawClient(cluster.getPort(0)).negotiateVersions(softwareName)) {
      client.send(request, 11);
      return client.receiveProduce().stream()
          .map(response -> Errors.forCode(response.errorCode()))
          .toList();
    }
  }
}
