package dev.spillway.server.kafka;

import static dev.spillway.server.kafka.FakeCluster.TIMEOUT;
import static dev.spillway.server.kafka.FakeCluster.VIEW;
import static dev.spillway.server.kafka.FakeCluster.waitUntil;
import static dev.spillway.server.kafka.RawClient.createFetch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.log.Leadership;
import dev.spillway.log.state.result.DeletedRows.Deletion;
import dev.spillway.server.kafka.wire.ConnectionLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class FetchTest {
  private static final TopicPartition PARTITION = new TopicPartition(VIEW, 0);
  private static final int LONG_WAIT_MILLIS = 30_000;

  @AutoClose private final FakeCluster cluster = new FakeCluster();
  @AutoClose private RawClient client;

  @BeforeEach
  void publishRows() throws IOException {
    cluster.startNode(0);
    cluster.streams.publishRows(0, 999, "a", "b");
    cluster.streams.publishRows(0, 1999, "c");
    client = new RawClient(cluster.getPort(0));
  }

  @Test
  void consumerReadsFromTheMiddleOfABatchAndFindsOffsets() {
    try (var consumer = cluster.createConsumer(Map.of("fetch.max.wait.ms", 20))) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 1);
      assertThat(consumer.poll(TIMEOUT)).map(ConsumerRecord::value).containsExactly("b", "c");
      assertThat(consumer.beginningOffsets(List.of(PARTITION))).containsEntry(PARTITION, 0L);
      assertThat(consumer.endOffsets(List.of(PARTITION))).containsEntry(PARTITION, 3L);
      var found = consumer.offsetsForTimes(Map.of(PARTITION, 1000L)).get(PARTITION);
      assertThat(found.offset()).isEqualTo(2);
      assertThat(found.timestamp()).isEqualTo(1999);
      assertThat(consumer.offsetsForTimes(Map.of(PARTITION, 2000L)).get(PARTITION)).isNull();
    }
  }

  @Test
  void offsetLookupsIncludeRowsThatThisNodeHasNotAppliedYet() {
    try (var consumer = cluster.createConsumer(Map.of())) {
      publishAtNextBarrier(2999);
      assertThat(consumer.offsetsForTimes(Map.of(PARTITION, 2000L)).get(PARTITION))
          .isNotNull()
          .returns(3L, found -> found.offset());
      publishAtNextBarrier(3999);
      assertThat(consumer.endOffsets(List.of(PARTITION))).containsEntry(PARTITION, 5L);
    }
  }

  private void publishAtNextBarrier(long timestampMillis) {
    cluster.valueSequencer =
        barrier -> {
          cluster.valueSequencer = Runnable::run;
          cluster.streams.publishRows(0, timestampMillis, "late");
          barrier.run();
        };
  }

  /** librdkafka fetches past a batch without rows, but commits only past records. */
  @Test
  void gapIsAControlRecordAlsoForAClientWithCompression() throws Exception {
    cluster.streams.publishGap();
    client.negotiateVersions().send(createFetch(3, 0), 11);

    var gap = ((MemoryRecords) client.receiveFetch().records()).firstBatch();

    assertThat(gap.isControlBatch()).isTrue();
    assertThat(gap.lastOffset()).isEqualTo(3);
  }

  @Test
  void oldClientGetsOnlyTheRowsAroundGaps() throws Exception {
    var fetch = createFetch(3, 0);
    fetch.topics().getFirst().partitions().getFirst().setPartitionMaxBytes(1);
    cluster.streams.publishGap();
    client.send(fetch, 4);
    assertThat(client.receiveFetch().records().sizeInBytes()).isZero();

    cluster.streams.publishGap();
    cluster.streams.publishRows(0, 2999, "d");
    client.send(fetch, 4);
    assertThat(((MemoryRecords) client.receiveFetch().records()).records())
        .map(record -> record.offset())
        .containsExactly(5L);
  }

  @Test
  void consumerThatIsBehindInADroppedViewContinuesAtTheFirstRowOfItsSuccessor() throws Exception {
    cluster.streams.publishRows(0, 5999, "first");
    long initialOffset = cluster.streams.getOffsetRange(0, 0).join().endOffset() - 1;
    while (cluster.streams.getOffsetRange(0, 0).join().startOffset() < initialOffset) {
      cluster.streams.deleteOldestBatch();
    }
    cluster.streams.initialOffset = initialOffset;
    try (var consumer = cluster.createConsumer(Map.of())) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 1);
      assertThat(consumer.poll(TIMEOUT)).map(ConsumerRecord::value).containsExactly("first");
    }
  }

  @Test
  void consumerThatIsBehindInADroppedViewReachesTheEndOfAnEmptySuccessor() throws Exception {
    cluster.streams.deleteOldestBatch();
    cluster.streams.deleteOldestBatch();
    cluster.streams.initialOffset = 3;
    try (var consumer = cluster.createConsumer(Map.of("auto.offset.reset", "none"))) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 1);
      waitUntil(
          () ->
              consumer.poll(Duration.ofMillis(10)).isEmpty() && consumer.position(PARTITION) == 3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "earliest", "latest"})
  void consumerOfDeadLettersLearnsOfDeletedRowsAndSkipsNoRetainedOne(String resetPolicy)
      throws Exception {
    cluster.streams.publishRows(0, 2999, "deleted");
    cluster.streams.publishRows(0, 3999, "d");
    cluster.streams.publishGap();
    cluster.streams.publishRows(0, 4999, "e");
    cluster.streams.deleteBatch(2);
    cluster.streams.deletions = List.of(new Deletion(4, 3000, 0));
    var partition = new TopicPartition("dead_letters", 0);
    List<String> rows = new ArrayList<>();
    try (var consumer = cluster.createConsumer(Map.of("auto.offset.reset", resetPolicy))) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 2);
      while (!rows.contains("e")) {
        consumer.poll(TIMEOUT).forEach(record -> rows.add(record.value()));
      }
    }
    assertThat(rows).hasSize(4).startsWith("c").endsWith("d", "e");
    assertThat(rows.get(1)).contains("deleted dead letters between offsets 3 and 3");
  }

  @Test
  void refusesToReadATable() {
    try (var consumer = cluster.createConsumer(Map.of())) {
      consumer.assign(List.of(new TopicPartition(FakeCluster.TABLE, 0)));
      assertThatThrownBy(() -> consumer.poll(TIMEOUT))
          .isInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void publicationCompletesAPendingFetch() throws Exception {
    client.send(createFetch(3, LONG_WAIT_MILLIS), 12);
    waitUntil(() -> cluster.streams.fetchCount.get() == 1);
    cluster.streams.publishRows(1, 2999, "another partition");
    waitUntil(() -> cluster.streams.fetchCount.get() == 2);
    cluster.streams.publishRows(0, 2999, "d");
    assertValues(client.receiveFetch(), "d");
  }

  @Test
  void timeoutReturnsEmptyRecordsAndAStableOffset() throws Exception {
    client.send(createFetch(3, 10), 11);
    PartitionData response = client.receiveFetch();
    assertValues(response);
    assertThat(response.lastStableOffset()).isEqualTo(3);
    assertThat(response.preferredReadReplica()).isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 12, zstd",
    "true, 10, zstd",
    "true, 9, none",
    "false, 11, none",
    "false, 4, none"
  })
  void decompressesOnlyForClientsWithoutZstd(boolean modern, int version, String expectedCodec)
      throws Exception {
    if (modern) {
      client.negotiateVersions();
    }
    client.send(createFetch(0, 0), version);
    PartitionData response = client.receiveFetch();
    assertValues(response, "a", "b", "c");
    for (RecordBatch batch : ((MemoryRecords) response.records()).batches()) {
      batch.ensureValid();
      assertThat(batch.compressionType().name).isEqualTo(expectedCodec);
    }
  }

  @Test
  void laggingNodeCatchesUpBeforeItReportsAnOffsetOutOfRange() throws Exception {
    client.send(createFetch(4, LONG_WAIT_MILLIS), 12);
    assertThat(client.receiveFetch().errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
    cluster.onReadBarrier = () -> cluster.streams.publishRows(0, 2999, "d", "e");
    client.send(createFetch(4, LONG_WAIT_MILLIS), 12);
    assertValues(client.receiveFetch(), "d", "e");
  }

  @Test
  void reportsADeletedOffset() throws Exception {
    cluster.streams.deleteOldestBatch();
    client.send(createFetch(1, LONG_WAIT_MILLIS), 12);
    PartitionData response = client.receiveFetch();
    assertThat(response.errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
    assertThat(response.logStartOffset()).isEqualTo(2);
  }

  /** As with Kafka, only {@code auto.offset.reset=none} reports the deleted rows. */
  @Test
  void defaultConsumerSkipsDeletedRowsWithoutAnError() throws InterruptedException {
    cluster.streams.deleteOldestBatch();
    try (var consumer = cluster.createConsumer(Map.of())) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 1);
      waitUntil(
          () -> {
            assertThat(consumer.poll(Duration.ofMillis(10))).allMatch(row -> row.offset() > 1);
            return consumer.position(PARTITION) > 1;
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readersOfALargeRowTakeTurnsAndDelayNoOtherReader(boolean isModernClient) throws Exception {
    Duration timeout = Duration.ofMinutes(10);
    cluster.startNode(
        1,
        FakeSecurity.OPEN,
        null,
        new ConnectionLimits(100, 1 << 20, 1 << 20, 1 << 20, timeout, timeout));
    byte[] incompressible = new byte[2 << 20];
    new Random(1).nextBytes(incompressible);
    cluster.streams.publishRows(0, 2999, Base64.getEncoder().encodeToString(incompressible));
    cluster.streams.publishRows(1, 2999, "small");
    cluster.streams.delivery = new CompletableFuture<>();
    List<RawClient> readers = new ArrayList<>();
    try (var other = new RawClient(cluster.getPort(1))) {
      for (int index = 0; index < 5; index++) {
        var reader = new RawClient(cluster.getPort(1));
        readers.add(isModernClient ? reader.negotiateVersions() : reader);
        reader.send(createFetch(3, LONG_WAIT_MILLIS), 11);
      }
      waitUntil(() -> cluster.streams.fetchCount.get() == 5);
      assertThat(cluster.streams.copyCount).hasValue(1);

      FetchRequestData smallFetch = createFetch(0, 0);
      smallFetch.topics().getFirst().partitions().getFirst().setPartition(1);
      other.send(smallFetch, 11);
      assertValues(other.receiveFetch(), "small");

      // No reader reads, so each is disconnected in its turn.
      cluster.streams.delivery.complete(null);
      waitUntil(() -> cluster.streams.copyCount.get() == 6);
    } finally {
      for (RawClient reader : readers) {
        reader.close();
      }
    }
  }

  @Test
  void unavailablePartitionEndsNoPollAndHidesNoOtherPartition() throws Exception {
    cluster.streams.unavailablePartition = 1;
    FetchRequestData request = createFetch(3, LONG_WAIT_MILLIS);
    var topic = request.topics().getFirst();
    topic.setPartitions(
        List.of(
            topic.partitions().getFirst(), new FetchRequestData.FetchPartition().setPartition(1)));
    client.send(request, 12);
    waitUntil(() -> cluster.streams.fetchCount.get() == 1);
    cluster.streams.publishRows(0, 2999, "d");

    var partitions = ((FetchResponseData) client.receive()).responses().getFirst().partitions();
    assertValues(partitions.getFirst(), "d");
    assertThat(partitions.getLast().errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void isolatedNodeServesItsRowsAndThenRedirects() throws Exception {
    cluster.isolatedNodeIds.add(0);
    client.send(createFetch(2, 0), 12);
    assertValues(client.receiveFetch(), "c");
    client.send(createFetch(3, 0), 12);
    assertThat(client.receiveFetch().errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @ParameterizedTest
  @CsvSource({"12, 1", "11, -1"})
  @Timeout(20) // Shorter than the fetch's wait.
  void deposedLeaderRedirectsAPendingFetch(int version, int expectedLeaderId) throws Exception {
    cluster.startNode(1);
    client.send(createFetch(3, LONG_WAIT_MILLIS), version);
    waitUntil(() -> cluster.streams.fetchCount.get() == 1);

    cluster.electLeader(1);

    PartitionData response = client.receiveFetch();
    assertThat(response.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(response.currentLeader().leaderId()).isEqualTo(expectedLeaderId);
  }

  @Test
  void laggingNodeDoesNotRedirectAConsumerWithANewerEpoch() throws Exception {
    cluster.startNode(1);
    cluster.electLeader(1);
    FetchRequestData request = createFetch(3, 10);
    request.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(100);

    client.send(request, 12);

    assertValues(client.receiveFetch());
  }

  @Test
  void consumerFollowsTheSequencersLeader() throws Exception {
    cluster.startNode(1);
    try (var consumer = cluster.createConsumer(Map.of("auto.offset.reset", "earliest"))) {
      consumer.assign(List.of(PARTITION));
      assertThat(consumer.poll(TIMEOUT)).hasSize(3);
      assertThat(consumer.partitionsFor(VIEW)).map(info -> info.leader().id()).containsOnly(0);

      cluster.electLeader(1);

      waitUntil(
          () ->
              consumer.poll(Duration.ofMillis(10)).isEmpty()
                  && consumer.partitionsFor(VIEW).getFirst().leader().id() == 1);
      cluster.streams.publishRows(0, 2999, "d");
      assertThat(consumer.poll(TIMEOUT)).map(ConsumerRecord::value).containsExactly("d");
    }
  }

  @Test
  void leaderSendsConsumersOfLargeResultsToTheReadReplica() throws Exception {
    cluster.startNode(1);
    byte[] incompressible = new byte[5 << 20];
    new Random(1).nextBytes(incompressible);
    String row = Base64.getEncoder().encodeToString(incompressible);
    cluster.streams.publishRows(0, 2999, row);

    var fetch = createFetch(3, 0);
    fetch.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(1);
    client.send(fetch, 11);
    PartitionData response = client.receiveFetch();
    assertValues(response);
    assertThat(response.preferredReadReplica()).isEqualTo(1);

    client.send(createFetch(3, 0), 11);
    assertThat(client.receiveFetch().records().sizeInBytes())
        .as("rows for a consumer without a leader epoch")
        .isGreaterThan(incompressible.length);
    client.send(fetch, 10);
    assertThat(client.receiveFetch().records().sizeInBytes()).isGreaterThan(incompressible.length);
    try (var consumer = cluster.createConsumer(Map.of())) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 3);
      assertThat(consumer.poll(TIMEOUT))
          .map(record -> record.value().length())
          .containsExactly(row.length());
    }
  }

  @Test
  void leaderLeavesAWindowWithManyRowsToItsMergeOwner() throws Exception {
    cluster.startNode(1);
    int rowCount = Leadership.MAX_SERVED_WINDOW_ROWS + 1;
    String[] rows = Collections.nCopies(rowCount, "r").toArray(String[]::new);
    cluster.streams.publishRows(0, 2999, rows);
    cluster.streams.publishRows(1, 2999, rows);

    List<Integer> replicaIds = new ArrayList<>();
    for (int partition = 0; partition < 2; partition++) {
      var fetch = createFetch(3, 30_000);
      fetch
          .topics()
          .getFirst()
          .partitions()
          .getFirst()
          .setPartition(partition)
          .setCurrentLeaderEpoch(1);
      client.send(fetch, 11);
      PartitionData response = client.receiveFetch();
      replicaIds.add(response.preferredReadReplica());
      assertThat(response.records().sizeInBytes() == 0).isEqualTo(replicaIds.getLast() == 1);

      client.send(fetch, 10);
      assertThat(((MemoryRecords) client.receiveFetch().records()).records()).hasSize(rowCount);
    }
    assertThat(replicaIds).containsExactlyInAnyOrder(-1, 1);
  }

  private static void assertValues(PartitionData response, String... expected) {
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    assertThat(((MemoryRecords) response.records()).records())
        .map(row -> Utils.utf8(row.value()))
        .containsExactly(expected);
  }
}
