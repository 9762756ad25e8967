package dev.spillway.server.kafka;

import static dev.spillway.server.kafka.RawClient.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The requests are those of kafkajs: no ApiVersions, and batches with leader epoch 0. */
@Timeout(60)
class PartitionCheckTest {
  private static final SimpleRecord KEYED = new SimpleRecord(Utils.utf8("k"), Utils.utf8("a"));
  private static final SimpleRecord UNKEYED = new SimpleRecord(Utils.utf8("b"));

  @AutoClose private final FakeCluster cluster = new FakeCluster();
  @AutoClose private RawClient client;

  @BeforeEach
  void connectClient() throws IOException {
    cluster.startNode(0);
    client = new RawClient(cluster.getPort(0));
  }

  @Test
  void neverStoresAMessageThatMoves() throws IOException {
    for (int round = 0; round < 3; round++) {
      assertThat(sendRecords(0, UNKEYED)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
      assertThat(sendRecords(1, UNKEYED)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
      assertThat(sendRecords(0, UNKEYED)).isEqualTo(Errors.POLICY_VIOLATION);
    }
    assertThat(cluster.appends).isEmpty();
  }

  @Test
  void neverStoresOverlappingSendsThatMove() throws IOException {
    long timestamp = 0;
    for (int attempt = 0; attempt < 3; attempt++) {
      for (String value : List.of("a", "b", "c")) {
        assertThat(sendRecords((int) (timestamp % 2), createUnkeyed(timestamp++, value)))
            .isEqualTo(attempt < 2 ? Errors.NOT_ENOUGH_REPLICAS : Errors.POLICY_VIOLATION);
      }
    }
    assertThat(cluster.appends).isEmpty();
  }

  /** kafka-python 2.2 sends other partitions' batches while one waits for its retry. */
  @ParameterizedTest
  @CsvSource({"a, 1, b, 1", "a, 1, a, 2"})
  void storesInterleavedRetriesOfTheSameBytes(
      String firstValue, long firstTimestamp, String secondValue, long secondTimestamp)
      throws IOException {
    for (Errors expected : List.of(Errors.NOT_ENOUGH_REPLICAS, Errors.NONE)) {
      assertThat(sendRecords(0, createUnkeyed(firstTimestamp, firstValue))).isEqualTo(expected);
      assertThat(sendRecords(1, createUnkeyed(secondTimestamp, secondValue))).isEqualTo(expected);
    }
    assertThat(cluster.appends).hasSize(2);
  }

  @Test
  void storesRetriesThatAreCombinedInOneRequest() throws IOException {
    assertThat(sendRecords(0, createUnkeyed(1, "a"))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendRecords(1, createUnkeyed(2, "b"))).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    var combined =
        createProduce(createBatch(createUnkeyed(1, "a")), createBatch(createUnkeyed(2, "b")));

    assertThat(sendRequest(combined)).isEqualTo(Errors.NONE);
    assertThat(cluster.appends).hasSize(2);
  }

  @Test
  void storesInterleavedRetriesWithNewCreateTimesThatKeepTheirPartitions() throws IOException {
    for (int attempt = 0; attempt < 5; attempt++) {
      Errors expected = attempt < 4 ? Errors.NOT_ENOUGH_REPLICAS : Errors.NONE;
      assertThat(sendRecords(0, createUnkeyed(attempt, "a"))).isEqualTo(expected);
      assertThat(sendRecords(1, createUnkeyed(attempt, "b"))).isEqualTo(expected);
    }
  }

  /** kafka-python 2.3 differs from kafkajs only by its version of Produce. */
  @Test
  void storesAtOnceWhatHasAVersionThatKafkaJsLacks() throws IOException {
    client.send(createProduce(createBatch(UNKEYED), MemoryRecords.EMPTY), 8);

    assertThat(client.receiveProduce())
        .map(partition -> Errors.forCode(partition.errorCode()))
        .containsExactly(Errors.NONE, Errors.INVALID_RECORD);
  }

  @Test
  void validBatchBesideARejectedOneIsRetriableAndListedLast() throws IOException {
    client.send(createProduce(createBatch(KEYED), MemoryRecords.EMPTY), 7);

    assertThat(client.receiveProduce())
        .map(partition -> partition.index() + " " + Errors.forCode(partition.errorCode()))
        .containsExactly("1 INVALID_RECORD", "0 NOT_ENOUGH_REPLICAS");
    assertThat(cluster.appends).isEmpty();
  }

  @Test
  void storesNoKeyedMessageBesideOneThatMoves() throws IOException {
    var together = createProduce(createBatch(KEYED, UNKEYED));
    var separate = createProduce(createBatch(KEYED), createBatch(UNKEYED));

    assertThat(sendRequest(together)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendRequest(separate)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendRequest(together)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(cluster.appends).isEmpty();
  }

  @Test
  void storesAMessageThatNamesItsPartitionAtItsSecondAttempt() throws IOException {
    for (int partition : new int[] {1, 1, 0}) {
      assertThat(sendRecords(partition, UNKEYED)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
      assertThat(sendRecords(partition, UNKEYED)).isEqualTo(Errors.NONE);
    }
    assertThat(cluster.appends).map(append -> append.batch().partition()).containsExactly(1, 1, 0);
  }

  @Test
  void storesAtOnceWhatCannotHaveBeenAssignedInTurn() throws IOException {
    assertThat(sendRecords(0, KEYED)).isEqualTo(Errors.NONE);
    assertThat(sendRecords(1, UNKEYED, UNKEYED)).isEqualTo(Errors.NONE);
  }

  @Test
  void atLeastOnceTableStoresAMessageThatMoves() throws IOException {
    var request = createProduce(createBatch(UNKEYED));
    var topic = request.topicData().iterator().next();
    request.topicData().clear();
    request.topicData().add(topic.duplicate().setName(FakeCluster.AT_LEAST_ONCE_TABLE));

    assertThat(sendRequest(request)).isEqualTo(Errors.NONE);
  }

  private static SimpleRecord createUnkeyed(long timestampMillis, String value) {
    return new SimpleRecord(timestampMillis, Utils.utf8(value));
  }

  private static MemoryRecords createBatch(SimpleRecord... records) {
    return MemoryRecords.withIdempotentRecords(0, Compression.NONE, 7, (short) 0, 0, 0, records);
  }

  private Errors sendRecords(int partition, SimpleRecord... records) throws IOException {
    var request = createProduce(createBatch(records));
    request.topicData().iterator().next().partitionData().getFirst().setIndex(partition);
    return sendRequest(request);
  }

  private Errors sendRequest(ProduceRequestData request) throws IOException {
    client.send(request, 7);
    return Errors.forCode(client.receiveProduce().getFirst().errorCode());
  }
}
