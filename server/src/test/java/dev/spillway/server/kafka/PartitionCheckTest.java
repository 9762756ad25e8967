package dev.spillway.server.kafka;

import static dev.spillway.server.kafka.RawClient.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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
