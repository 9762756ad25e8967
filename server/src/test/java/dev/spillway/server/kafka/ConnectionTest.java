package dev.spillway.server.kafka;

import static dev.spillway.server.kafka.FakeCluster.waitUntil;
import static dev.spillway.server.kafka.RawClient.createBatch;
import static dev.spillway.server.kafka.RawClient.createProduce;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.server.kafka.wire.ConnectionLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ConnectionTest {
  private static final int MAX_CONNECTIONS = 3;
  private static final int MAX_FRAME_BYTES = 8192;
  private static final int MAX_REQUEST_BYTES = 10_000;

  @AutoClose private final FakeCluster cluster = new FakeCluster();
  private final List<CompletableFuture<AppendResult>> outcomes = new CopyOnWriteArrayList<>();
  @AutoClose private RawClient client;

  @BeforeEach
  void startNode() throws IOException {
    startNode(Duration.ofMinutes(10));
  }

  private void startNode(Duration stallTimeout) throws IOException {
    var limits =
        new ConnectionLimits(
            MAX_CONNECTIONS,
            MAX_FRAME_BYTES,
            MAX_REQUEST_BYTES,
            1 << 20,
            stallTimeout,
            Duration.ofMinutes(1));
    cluster.startNode(0, FakeSecurity.OPEN, null, limits);
    cluster.sequencer =
        _ -> {
          outcomes.add(new CompletableFuture<>());
          return outcomes.getLast();
        };
    client = new RawClient(cluster.getPort(0));
  }

  @Test
  void startsPipelinedRequestsAtOnceAndAnswersInOrder() throws Exception {
    for (int sequence = 0; sequence < 5; sequence++) {
      client.send(createProduce(createBatch(0, sequence, 1, "a")), 9);
    }
    waitUntil(() -> outcomes.size() == 5);
    for (int index = 4; index >= 0; index--) {
      outcomes.get(index).complete(FakeCluster.commitAt(index));
    }
    for (int index = 0; index < 5; index++) {
      assertThat(client.receiveProduce().getFirst().baseOffset()).isEqualTo(index);
    }
  }

  @Test
  void appendsNoBatchThatMayHaveWaitedThroughAPause() throws Exception {
    client.negotiateVersions();
    var isSent = new CompletableFuture<Void>();
    cluster.sequencer =
        _ -> {
          outcomes.add(new CompletableFuture<>());
          isSent.join();
          cluster.pausedNanos = Duration.ofMinutes(11).toNanos();
          return CompletableFuture.completedFuture(FakeCluster.commitAt(0));
        };
    try (var pausing = new RawClient(cluster.getPort(0))) {
      pausing.send(createProduce(createBatch(0, 0, 1, "a")), 9);
      waitUntil(() -> outcomes.size() == 1);
      client.send(createProduce(createBatch(0, 1, 1, "b")), 9);
      isSent.complete(null);

      assertThat(client.isClosedByServer()).isTrue();
      assertThat(cluster.appends).hasSize(1);
    }
  }

  @Test
  void stopsReadingAtTheMemoryLimitAndResumes() throws Exception {
    var peakPendingCount = new AtomicLong();
    var sequencer = cluster.sequencer;
    cluster.sequencer =
        batch -> {
          long pendingCount = 1 + outcomes.stream().filter(v -> !v.isDone()).count();
          peakPendingCount.accumulateAndGet(pendingCount, Math::max);
          return sequencer.apply(batch);
        };
    for (int sequence = 0; sequence < 10; sequence++) {
      client.send(createProduce(createBatch(0, sequence, 1, "a".repeat(4000))), 9);
    }
    for (int index = 0; index < 10; index++) {
      int expectedCount = Math.min(10, index + 3);
      waitUntil(() -> outcomes.size() >= expectedCount);
      outcomes.get(index).complete(FakeCluster.commitAt(index));
      assertThat(client.receiveProduce().getFirst().baseOffset()).isEqualTo(index);
    }
    assertThat(peakPendingCount).hasValue(3);
  }

  @Test
  void servesSmallRequestsAtTheMemoryLimitAndLargeOnesAfterADisconnect() throws Exception {
    try (var other = new RawClient(cluster.getPort(0))) {
      other.send(createProduce(createBatch(0, 0, 1, "a".repeat(6000))), 9);
      other.send(createProduce(createBatch(0, 1, 1, "a".repeat(6000))), 9);
      waitUntil(() -> outcomes.size() == 2);
      client.send(new MetadataRequestData(), 12);
      assertThat(((MetadataResponseData) client.receive()).brokers()).hasSize(1);
      client.send(createProduce(createBatch(0, 2, 1, "a".repeat(6000))), 9);
    }
    waitUntil(() -> outcomes.size() == 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, MAX_FRAME_BYTES + 1})
  void closesOnAnInvalidLength(int length) throws Exception {
    assertClosedAfterLength(length);
  }

  @Test
  void closesOnAFrameThatStaysIncomplete() throws Exception {
    client.close();
    cluster.stopNode(0);
    startNode(Duration.ofMillis(500));

    assertClosedAfterLength(100);
  }

  @Test
  void closesStalledSendersWhoseMemoryAProducerNeeds() throws Exception {
    cluster.sequencer = _ -> CompletableFuture.completedFuture(FakeCluster.commitAt(0));
    try (var first = new RawClient(cluster.getPort(0));
        var second = new RawClient(cluster.getPort(0))) {
      for (RawClient stalled : List.of(first, second)) {
        stalled.negotiateVersions();
        stalled.sendBytes(ByteBuffer.allocate(4).putInt(MAX_FRAME_BYTES));
      }
      client.negotiateVersions();
      client.send(createProduce(createBatch(0, 0, 1, "a".repeat(4000))), 9);
      waitUntil(() -> cluster.appends.size() == 1);
      assertThat(client.receiveProduce().getFirst().errorCode()).isZero();
    }
  }

  private void assertClosedAfterLength(int length) throws IOException {
    client.sendBytes(ByteBuffer.allocate(4).putInt(length));
    assertThat(client.isClosedByServer()).isTrue();
  }

  @Test
  void refusesConnectionsAboveTheLimit() throws Exception {
    try (var _ = new RawClient(cluster.getPort(0)).negotiateVersions();
        var _ = new RawClient(cluster.getPort(0)).negotiateVersions();
        var excess = new RawClient(cluster.getPort(0))) {
      assertThat(excess.isClosedByServer()).isTrue();
    }
  }

  @Test
  void answersAnUnknownApiVersionsVersionInVersionZero() throws Exception {
    client.sendBytes(
        ByteBuffer.allocate(15).putInt(11).putShort(ApiKeys.API_VERSIONS.id).putShort((short) 99));
    ByteBuffer frame = client.receiveFrame().position(Integer.BYTES);
    var response = new ApiVersionsResponseData(new ByteBufferAccessor(frame), (short) 0);
    assertThat(response.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
    client.send(new ApiVersionsRequestData(), 2);
    var versions = ((ApiVersionsResponseData) client.receive()).apiKeys();
    assertThat(versions.find(ApiKeys.PRODUCE.id).minVersion()).isZero();
  }

  @Test
  void describesAllTopicsInEveryMetadataVersion() throws Exception {
    for (int version = 0; version <= 12; version++) {
      client.send(new MetadataRequestData().setTopics(version == 0 ? List.of() : null), version);
      assertThat(((MetadataResponseData) client.receive()).topics())
          .map(topic -> topic.name())
          .containsExactly("events", "logs", "totals", "dead_letters", "window_receipts");
    }
  }

  /** sarama 1.22 sends this version whatever the node advertises. */
  @Test
  void storesTheOffsetsOfOffsetCommit1() throws Exception {
    ByteBuffer request = ByteBuffer.allocate(66).putInt(62);
    request.putShort(ApiKeys.OFFSET_COMMIT.id).putShort((short) 1).putInt(7).putShort((short) 0);
    request.putShort((short) 1).put((byte) 'g').putInt(-1).putShort((short) 0);
    request.putInt(1).putShort((short) 6).put(Utils.utf8(FakeCluster.VIEW));
    request
        .putInt(1)
        .putInt(0)
        .putLong(42)
        .putLong(-1)
        .putShort((short) 5)
        .put(Utils.utf8("notes"));
    waitUntil(
        () -> {
          try {
            client.sendBytes(request);
            ByteBuffer response = client.receiveFrame();
            return response.getShort(response.limit() - Short.BYTES) == Errors.NONE.code();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });

    var partition = new TopicPartition(FakeCluster.VIEW, 0);
    try (var consumer = cluster.createConsumer(Map.of("group.id", "g"))) {
      client.close();
      assertThat(consumer.committed(Set.of(partition)))
          .containsEntry(partition, new OffsetAndMetadata(42, "notes"));
    }
  }

  /** Input behind a pending Fetch stays in its socket buffer, of 64 KiB. */
  @Test
  void closesAHolderOfUnprocessedInputAtTheMemoryLimit() throws Exception {
    Duration timeout = Duration.ofMinutes(10);
    cluster.startNode(
        1,
        FakeSecurity.OPEN,
        null,
        new ConnectionLimits(100, 1 << 20, 1 << 20, 1_000, timeout, timeout));
    ByteBuffer fetch =
        RequestUtils.serialize(
            new RequestHeader(ApiKeys.FETCH, (short) 11, "test", 0).data(),
            (short) 1,
            RawClient.createFetch(0, 30_000),
            (short) 11);
    ByteBuffer input = ByteBuffer.allocate(4_000).putInt(fetch.remaining()).put(fetch);
    try (var first = new RawClient(cluster.getPort(1));
        var second = new RawClient(cluster.getPort(1))) {
      first.sendBytes(input);
      waitUntil(() -> cluster.streams.fetchCount.get() == 1);
      second.sendBytes(input);
      waitUntil(() -> cluster.streams.fetchCount.get() == 2);
      cluster.streams.publishRows(0, 1, "a");

      assertThat(List.of(first.isClosedByServer(), second.isClosedByServer()))
          .containsExactlyInAnyOrder(true, false);
    }
  }

  /** The kernel's default send buffer would take this response whole, outside every limit. */
  @Test
  void disconnectsAClientWhoseOnlyResponseIsStuckInItsSocket() throws Exception {
    byte[] row = new byte[600 << 10];
    new Random(1).nextBytes(row);
    cluster.streams.publishRows(0, 1, Base64.getEncoder().encodeToString(row));
    client.negotiateVersions().send(RawClient.createFetch(0, 0), 11);
    waitUntil(
        () -> {
          try {
            client.send(new MetadataRequestData(), 12);
            return false;
          } catch (IOException reset) {
            return true;
          }
        });
  }

  @Test
  void disconnectsAClientThatDoesNotReadAndServesOthers() throws Exception {
    var random = new Random(1);
    String row =
        random
            .ints(4 << 20, 'a', 'z')
            .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
            .toString();
    cluster.streams.publishRows(0, 1, row);
    try (var other = new RawClient(cluster.getPort(0))) {
      assertThatThrownBy(
              () -> {
                while (true) {
                  client.send(RawClient.createFetch(0, 0), 11);
                  other.send(RawClient.createFetch(1, 10), 11);
                  assertThat(other.receiveFetch().highWatermark()).isEqualTo(1);
                }
              })
          .isInstanceOf(IOException.class);
      other.send(RawClient.createFetch(0, 0), 11);
      assertThat(other.receiveFetch().records().sizeInBytes()).isGreaterThan(row.length());
    }
  }

  /** Each Fetch has a frame of 3 KB, and its objects exceed MAX_REQUEST_BYTES. */
  @Test
  void requestWaitsWhileParsedRequestsExceedTheMemoryLimit() throws Exception {
    Duration maxWait = Duration.ofSeconds(2);
    long startNanos = System.nanoTime();
    client.send(createWideFetch(maxWait), 11);
    waitUntil(() -> cluster.streams.fetchCount.get() > 0);
    try (var other = new RawClient(cluster.getPort(0))) {
      other.send(createWideFetch(Duration.ZERO), 11);
      assertThat(other.receiveFetch().errorCode()).isZero();
    }
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(maxWait);
  }

  @Test
  void waitingFetchDelaysNoProducerAndFreesItsObjectsAtADisconnect() throws Exception {
    try (var consumer = new RawClient(cluster.getPort(0))) {
      consumer.send(createWideFetch(Duration.ofSeconds(30)), 11);
      waitUntil(() -> cluster.streams.fetchCount.get() > 0);
      client.negotiateVersions().send(createWideProduce(0), 9);
      waitUntil(() -> outcomes.size() == 1);
      assertThat(cluster.streams.fetchCount).hasValue(1);
    }
    outcomes.getFirst().complete(FakeCluster.commitAt(0));
    client.receive();
    client.send(createWideFetch(Duration.ZERO), 11);
    assertThat(client.receiveFetch().errorCode()).isZero();
  }

  @Test
  void produceKeepsItsPositionWhileItWaitsForTheMemoryOfItsObjects() throws Exception {
    client.negotiateVersions();
    client.send(createWideProduce(0), 9);
    client.send(createWideProduce(1), 9);
    client.send(createProduce(createBatch(0, 2, 1, "a")), 9);
    waitUntil(() -> !outcomes.isEmpty());
    try (var other = new RawClient(cluster.getPort(0)).negotiateVersions()) {
      other.negotiateVersions();
      assertThat(outcomes).hasSize(1);
    }
    outcomes.getFirst().complete(FakeCluster.commitAt(0));
    waitUntil(() -> outcomes.size() == 3);
    assertThat(cluster.appends)
        .map(append -> append.batch().key().sequence())
        .containsExactly(0, 1, 2);
  }

  private static FetchRequestData createWideFetch(Duration maxWait) {
    var fetch = RawClient.createFetch(0, (int) maxWait.toMillis());
    var topic = fetch.topics().getFirst();
    topic.setPartitions(Collections.nCopies(100, topic.partitions().getFirst()));
    return fetch;
  }

  /** Only the first of its partitions has a batch. */
  private static ProduceRequestData createWideProduce(int sequence) {
    var batches = new MemoryRecords[400];
    Arrays.fill(batches, MemoryRecords.EMPTY);
    batches[0] = createBatch(0, sequence, 1, "a");
    return createProduce(batches);
  }
}
