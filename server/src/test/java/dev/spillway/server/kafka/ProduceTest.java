package dev.spillway.server.kafka;

import static dev.spillway.server.kafka.FakeCluster.TABLE;
import static dev.spillway.server.kafka.FakeCluster.waitUntil;
import static dev.spillway.server.kafka.RawClient.createBatch;
import static dev.spillway.server.kafka.RawClient.createProduce;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.codec.BatchFormat;
import dev.spillway.engine.batch.DecompressedSize;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.producer.AppendResult.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ProduceTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @BeforeEach
  void startNode() throws IOException {
    cluster.startNode(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void appendsTheBatchUnopenedAndReturnsTheArrivalTime(String codec) throws Exception {
    cluster.sequencer = _ -> completedFuture(FakeCluster.commitAt(40));
    try (var producer = cluster.createProducer(Map.of("compression.type", codec))) {
      RecordMetadata ack = producer.send(new ProducerRecord<>(TABLE, 1, null, "{}")).get();
      assertThat(ack.offset()).isEqualTo(40);
      assertThat(ack.timestamp()).isEqualTo(FakeCluster.ARRIVAL_MILLIS);
    }
    ProducerBatch batch = cluster.appends.getFirst().batch();
    assertThat(batch.key()).isEqualTo(ProducerKey.forKafka(1, 0, 0));
    assertThat(batch.partition()).isEqualTo(1);
    var stored = MemoryRecords.readableRecords(batch.batch()).firstBatch();
    assertThat(stored.compressionType().name).isEqualTo(codec);
    assertThat(Utils.utf8(stored.iterator().next().value())).isEqualTo("{}");
  }

  @Test
  void acceptsAProducerWithoutIdempotenceOnlyForAtLeastOnceTables() throws Exception {
    try (var producer = cluster.createProducer(Map.of("enable.idempotence", false))) {
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>(TABLE, "{}")).get())
          .hasMessageContaining("enable.idempotence=true");
      producer.send(new ProducerRecord<>(FakeCluster.AT_LEAST_ONCE_TABLE, "{}")).get();
    }
    assertThat(cluster.appends).map(a -> a.batch().key()).containsExactly(ProducerKey.ANONYMOUS);
  }

  @Test
  void storesTheValidBatchesOfAProducerWithoutAcknowledgements() throws Exception {
    cluster.startNode(1);
    try (var client = new RawClient(cluster.getPort(0))) {
      client.send(createProduce(MemoryRecords.EMPTY, createAnonymous("a")).setAcks((short) 0), 7);
      client.send(createProduce(createAnonymous("b")).setAcks((short) 0), 7);
      client.shutdownOutput();
      assertThat(client.isClosedByServer()).isTrue();
    }
    assertThat(cluster.appends).map(append -> append.batch().partition()).containsExactly(1, 0);
  }

  @Test
  void refusalPausesAProducerWithoutAcknowledgementsAndLosesNothingAtItsDisconnect()
      throws Exception {
    cluster.sequencer = _ -> completedFuture(AppendResult.reject(Status.REFUSED, "full"));
    List<Long> storedDigests = new CopyOnWriteArrayList<>();
    try (var client = new RawClient(cluster.getPort(0))) {
      client.send(createProduce(createAnonymous("first")).setAcks((short) 0), 7);
      waitUntil(() -> cluster.appends.size() > 1);
      for (int index = 1; index < 100; index++) {
        client.send(createProduce(createAnonymous("v" + index)).setAcks((short) 0), 7);
      }
      client.shutdownOutput();
      int attemptCount = cluster.appends.size();
      waitUntil(() -> cluster.appends.size() > attemptCount + 1);
      assertThat(cluster.appends.stream().map(a -> a.batch().digest()).distinct()).hasSize(1);

      cluster.sequencer =
          batch -> {
            storedDigests.add(batch.digest());
            return completedFuture(FakeCluster.commitAt(0));
          };
      assertThat(client.isClosedByServer()).isTrue();
    }
    assertThat(storedDigests).hasSize(100).doesNotHaveDuplicates();
  }

  private static MemoryRecords createAnonymous(String value) {
    return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, Utils.utf8(value)));
  }

  @Test
  void explainsThatViewsAreReadOnlyAndTransactionsUnsupported() {
    try (var producer = cluster.createProducer(Map.of())) {
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>(FakeCluster.VIEW, "{}")).get())
          .hasMessageContaining("read-only");
    }
    try (var producer = cluster.createProducer(Map.of("transactional.id", "t"))) {
      assertThatThrownBy(producer::initTransactions)
          .hasStackTraceContaining("does not support transactions");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "PAST_SEQUENCE, OUT_OF_ORDER_SEQUENCE_NUMBER",
    "RENUMBERED, UNKNOWN_SERVER_ERROR",
    "REFUSED, NOT_ENOUGH_REPLICAS",
    "SEQUENCE_GAP, NOT_ENOUGH_REPLICAS",
    "OUT_OF_ORDER, OUT_OF_ORDER_SEQUENCE_NUMBER",
    "STALE_EPOCH, INVALID_PRODUCER_EPOCH",
    "CONFLICT, INVALID_RECORD",
    "UNKNOWN_TABLE, UNKNOWN_TOPIC_OR_PARTITION",
    "UNAVAILABLE, REQUEST_TIMED_OUT"
  })
  void mapsEachOutcomeAndKeepsItsCause(Status status, Errors expected) throws Exception {
    cluster.sequencer = _ -> completedFuture(AppendResult.reject(status, "the cause"));
    try (var client = new RawClient(cluster.getPort(0)).negotiateVersions()) {
      client.send(createProduce(createBatch(0, 0, 1, "a")), 9);
      var response = client.receiveProduce().getFirst();
      assertThat(Errors.forCode(response.errorCode())).isEqualTo(expected);
      assertThat(response.errorMessage()).isEqualTo("the cause");
    }
  }

  @ParameterizedTest
  @CsvSource({"REFUSED, NOT_ENOUGH_REPLICAS", "SEQUENCE_GAP, SEQUENCE_GAP"})
  void countsGapsSeparatelyFromRefusals(Status status, String expectedLabel) throws Exception {
    cluster.startNode(1);
    cluster.setLive(0, false);
    cluster.sequencer = _ -> completedFuture(AppendResult.reject(status, "the cause"));
    try (var client = new RawClient(cluster.getPort(1)).negotiateVersions()) {
      client.send(createProduce(createBatch(0, 0, 1, "a")), 9);
      client.receiveProduce();
    }
    assertThat(
            cluster
                .registry
                .scrape("spillway_kafka_produced_batches"::equals)
                .get(0)
                .getDataPoints())
        .extracting(point -> point.getLabels().get("error"))
        .containsExactlyInAnyOrder("NONE", expectedLabel);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 8, 9, 10, 11})
  void servesEveryAdvertisedVersion(int version) throws Exception {
    try (var client = new RawClient(cluster.getPort(0))) {
      client.send(createProduce(createBatch(0, 5, 1, "a")), version);
      assertThat(client.receiveProduce().getFirst().baseOffset()).isEqualTo(5);
    }
  }

  @Test
  void digestIgnoresRenumberingAndCoversValuesAndCreateTime() throws Exception {
    try (var client = new RawClient(cluster.getPort(0)).negotiateVersions()) {
      long digest = getDigest(client, createBatch(0, 9, 1000, "a"));
      assertThat(getDigest(client, createBatch(1, 0, 1000, "a"))).isEqualTo(digest);
      assertThat(getDigest(client, createBatch(0, 9, 1000, "b"))).isNotEqualTo(digest);
      assertThat(getDigest(client, createBatch(0, 9, 1001, "a"))).isNotEqualTo(digest);
    }
  }

  @Test
  void valueDigestIgnoresCreateTimesOfClientsThatEncodeRetriesAgain() throws Exception {
    try (var client = new RawClient(cluster.getPort(0))) {
      ProducerBatch first = append(client, createPair(1000, 1000, "a", "bc"));
      ProducerBatch restamped = append(client, createPair(2000, 2300, "a", "bc"));
      assertThat(restamped.valueDigest()).isEqualTo(first.valueDigest());
      assertThat(append(client, createPair(2000, 2000, "a", "bc")).digest())
          .isNotEqualTo(first.digest());
      assertThat(append(client, createPair(1000, 1000, "ab", "c")).valueDigest())
          .isNotEqualTo(first.valueDigest());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"apache-kafka-java", "confluent-kafka-python", "kgo", "sarama", "other"})
  void uncomparedBatchIsAnErrorForEveryClient(String software) throws Exception {
    cluster.sequencer = _ -> completedFuture(AppendResult.reject(Status.PAST_SEQUENCE, "used"));
    try (var client = new RawClient(cluster.getPort(0)).negotiateVersions(software)) {
      client.send(createProduce(createBatch(0, 0, 1, "a")), 9);
      assertThat(Errors.forCode(client.receiveProduce().getFirst().errorCode()))
          .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }
  }

  /** Without a final error, it would resend a batch that precedes an acknowledged one for ever. */
  @Test
  void javaClientReportsAnUncomparedRetryAsPerhapsStored() throws Exception {
    var firstOutcome = new CompletableFuture<AppendResult>();
    cluster.sequencer =
        batch ->
            batch.key().sequence() == 0
                ? firstOutcome
                : completedFuture(FakeCluster.commitAt(batch.key().sequence()));
    try (var producer = cluster.createProducer(Map.of())) {
      var firstAck = producer.send(new ProducerRecord<>(TABLE, 0, null, "a"));
      waitUntil(() -> cluster.appends.size() == 1);
      var secondAck = producer.send(new ProducerRecord<>(TABLE, 0, null, "b"));
      waitUntil(() -> cluster.appends.size() == 2);
      var pastSequence = completedFuture(AppendResult.reject(Status.PAST_SEQUENCE, "used"));
      cluster.sequencer = _ -> pastSequence;
      firstOutcome.complete(AppendResult.reject(Status.REFUSED, "full"));

      assertThat(secondAck.get().offset()).isEqualTo(1);
      assertThatThrownBy(firstAck::get).hasMessageContaining("perhaps stored");
    }
  }

  /** kafkajs negotiates with ApiVersions 2, and only with its seed. */
  @Test
  void olderClientGetsOneStableLeaderThatIsNotItsSeed() throws Exception {
    cluster.startNode(1);
    try (var seed = new RawClient(cluster.getPort(0));
        var leader = new RawClient(cluster.getPort(1));
        var modern = new RawClient(cluster.getPort(0)).negotiateVersions()) {
      seed.send(new ApiVersionsRequestData(), 2);
      seed.receive();
      assertThat(listLeaderIds(seed)).containsExactly(1, 1);
      assertThat(listLeaderIds(leader)).containsExactly(1, 1);
      assertThat(listLeaderIds(modern)).containsExactly(0, 1);

      cluster.setLive(1, false);
      assertThat(listLeaderIds(seed)).containsExactly(0, 0);
    }
  }

  private static List<Integer> listLeaderIds(RawClient client) throws IOException {
    client.send(new MetadataRequestData().setTopics(null), 6);
    return ((MetadataResponseData) client.receive())
        .topics().find(TABLE).partitions().stream().map(partition -> partition.leaderId()).toList();
  }

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void rejectsOnlyABatchThatAnExecutorCannotDecompress(CompressionType codec) throws Exception {
    int maxBytes =
        codec == CompressionType.NONE ? ProducerBatch.MAX_BYTES : DecompressedSize.MAX_BYTES;
    try (var client = new RawClient(cluster.getPort(0)).negotiateVersions()) {
      for (int valueBytes : List.of(maxBytes - 100, maxBytes + (4 << 20), maxBytes)) {
        var record = new SimpleRecord(new byte[valueBytes]);
        client.send(
            createProduce(
                MemoryRecords.withIdempotentRecords(
                    Compression.of(codec).build(), 7, (short) 0, 0, record)),
            9);
        assertThat(Errors.forCode(client.receiveProduce().getFirst().errorCode()))
            .isEqualTo(valueBytes < maxBytes ? Errors.NONE : Errors.MESSAGE_TOO_LARGE);
      }
    }
    assertThat(cluster.appends).hasSize(1);
  }

  @Test
  void producerSplitsAnOversizedBatchAsFarAsNeeded() throws Exception {
    cluster.sequencer = batch -> completedFuture(FakeCluster.commitAt(batch.key().sequence()));
    String value = "x".repeat(DecompressedSize.MAX_BYTES / 16);
    int batchBytes = 17 * value.length() + (8 << 20);
    try (var producer =
        cluster.createProducer(
            Map.of(
                "linger.ms",
                60_000,
                "compression.type",
                "zstd",
                "batch.size",
                batchBytes,
                "max.request.size",
                batchBytes,
                "buffer.memory",
                2L * batchBytes))) {
      var acks =
          IntStream.range(0, 17)
              .mapToObj(_ -> producer.send(new ProducerRecord<>(TABLE, 0, null, value)))
              .toList();
      producer.flush();
      for (int index = 0; index < acks.size(); index++) {
        assertThat(acks.get(index).get().offset()).isEqualTo(index);
      }
    }
    assertThat(cluster.appends).hasSizeGreaterThan(1);
  }

  @Test
  void thirdAttemptOfAnOversizedBatchGetsAFinalError() throws Exception {
    var oversizedRecord = new SimpleRecord(new byte[DecompressedSize.MAX_BYTES]);
    var request =
        createProduce(
            MemoryRecords.withIdempotentRecords(
                Compression.zstd().build(), 7, (short) 0, 0, oversizedRecord),
            patchBatch(b -> b.putInt(BatchFormat.RECORD_COUNT, 1 << 30)));
    try (var client = new RawClient(cluster.getPort(0)).negotiateVersions("apache-kafka-java")) {
      for (Errors expected :
          List.of(
              Errors.MESSAGE_TOO_LARGE, Errors.MESSAGE_TOO_LARGE, Errors.RECORD_LIST_TOO_LARGE)) {
        client.send(request, 9);
        assertThat(client.receiveProduce())
            .map(response -> Errors.forCode(response.errorCode()))
            .containsExactly(expected, expected);
      }
    }
  }

  @Test
  void rejectsMalformedBatches() throws Exception {
    MemoryRecords corrupt = createBatch(0, 0, 1, "a");
    corrupt.buffer().put(BatchFormat.HEADER_BYTES + 2, (byte) 99);
    assertRejected(corrupt, Errors.CORRUPT_MESSAGE);
    assertRejected(MemoryRecords.EMPTY, Errors.INVALID_RECORD);
    assertRejected(patchBatch(b -> b.put(BatchFormat.MAGIC, (byte) 1)), Errors.INVALID_RECORD);
    assertRejected(patchBatch(b -> b.putInt(BatchFormat.LENGTH, 50)), Errors.INVALID_RECORD);
    assertRejected(patchBatch(b -> b.putInt(BatchFormat.RECORD_COUNT, 0)), Errors.INVALID_RECORD);
    assertRejected(patchBatch(b -> b.putInt(BatchFormat.RECORD_COUNT, 2)), Errors.INVALID_RECORD);
    assertRejected(patchBatch(b -> b.putInt(BatchFormat.BASE_SEQUENCE, -1)), Errors.INVALID_RECORD);
    assertRejected(
        patchBatch(b -> b.putInt(BatchFormat.RECORD_COUNT, 1 << 30)), Errors.MESSAGE_TOO_LARGE);
    assertRejected(
        patchBatch(b -> b.putShort(BatchFormat.ATTRIBUTES, (short) 7)),
        Errors.UNSUPPORTED_COMPRESSION_TYPE);
    assertRejected(
        patchBatch(b -> b.putShort(BatchFormat.ATTRIBUTES, (short) BatchFormat.LINES_FLAG)),
        Errors.INVALID_RECORD);
    assertThat(cluster.appends).isEmpty();
  }

  @Test
  void disconnectsWithoutAppendingIfARequestNamesTooManyPartitions() throws Exception {
    var batches = new MemoryRecords[8193];
    Arrays.fill(batches, createBatch(0, 0, 1, "a"));
    try (var client = new RawClient(cluster.getPort(0))) {
      client.send(createProduce(batches), 9);
      assertThat(client.isClosedByServer()).isTrue();
    }
    assertThat(cluster.appends).isEmpty();
  }

  @Test
  void rejectsTheWholeRequestOnlyOfAClientThatRewindsIt() throws Exception {
    var request = createProduce(createBatch(0, 0, 1, "a"), MemoryRecords.EMPTY);
    try (var legacy = new RawClient(cluster.getPort(0));
        var modern = new RawClient(cluster.getPort(0)).negotiateVersions()) {
      legacy.send(request, 7);
      assertThat(legacy.receiveProduce())
          .map(response -> Errors.forCode(response.errorCode()))
          .containsExactly(Errors.INVALID_RECORD, Errors.NOT_ENOUGH_REPLICAS);
      modern.send(request, 7);
      assertThat(modern.receiveProduce())
          .map(response -> Errors.forCode(response.errorCode()))
          .containsExactly(Errors.NONE, Errors.INVALID_RECORD);
    }
    assertThat(cluster.appends).hasSize(1);
  }

  @Test
  void producerLeavesANodeThatCannotReachTheSequencer() throws Exception {
    cluster.startNode(1);
    try (var producer = cluster.createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(TABLE, 1, null, "{}")).get();
      cluster.isolatedNodeIds.add(1);
      cluster.setLive(1, false);
      cluster.sequencer = _ -> completedFuture(AppendResult.reject(Status.UNAVAILABLE, "isolated"));
      var ack = producer.send(new ProducerRecord<>(TABLE, 1, null, "{}"));
      waitUntil(() -> cluster.appends.getLast().nodeId() == 0);
      cluster.sequencer = _ -> completedFuture(FakeCluster.commitAt(1));
      assertThat(ack.get().offset()).isEqualTo(1);
    }
    List<FakeCluster.Append> attempts = cluster.appends.subList(1, cluster.appends.size());
    assertThat(attempts).map(a -> a.batch().key()).containsOnly(ProducerKey.forKafka(1, 0, 1));
  }

  private long getDigest(RawClient client, MemoryRecords batch) throws IOException {
    return append(client, batch).digest();
  }

  private ProducerBatch append(RawClient client, MemoryRecords batch) throws IOException {
    client.send(createProduce(batch), 7);
    client.receive();
    return cluster.appends.getLast().batch();
  }

  private static MemoryRecords createPair(
      long firstMillis, long secondMillis, String first, String second) {
    return MemoryRecords.withIdempotentRecords(
        Compression.gzip().build(),
        7,
        (short) 0,
        0,
        new SimpleRecord(firstMillis, Utils.utf8(first)),
        new SimpleRecord(secondMillis, Utils.utf8(second)));
  }

  private static MemoryRecords patchBatch(Consumer<ByteBuffer> patch) {
    ByteBuffer bytes = createBatch(0, 0, 1, "a").buffer();
    patch.accept(bytes);
    bytes.putInt(BatchFormat.CHECKSUM, BatchFormat.computeChecksum(bytes));
    return MemoryRecords.readableRecords(bytes);
  }

  private void assertRejected(MemoryRecords batch, Errors expected) throws IOException {
    try (var client = new RawClient(cluster.getPort(0))) {
      client.send(createProduce(batch), 9);
      assertThat(Errors.forCode(client.receiveProduce().getFirst().errorCode()))
          .isEqualTo(expected);
    }
  }
}
