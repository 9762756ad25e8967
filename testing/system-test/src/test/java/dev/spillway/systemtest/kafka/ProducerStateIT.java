package dev.spillway.systemtest.kafka;

import static dev.spillway.systemtest.kafka.EventTable.TABLE;
import static dev.spillway.systemtest.kafka.EventTable.assertCountedOnce;
import static dev.spillway.systemtest.kafka.EventTable.createEvent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.ClientProcess;
import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.FrameSocket;
import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Batches that do not continue what the cluster remembers of their producer. */
class ProducerStateIT {
  private static final Set<Errors> TRANSIENT_ERRORS =
      Set.of(Errors.NOT_ENOUGH_REPLICAS, Errors.REQUEST_TIMED_OUT);

  /**
   * Runs its arguments with its standard input, and then with the file {@code $0} once it exists.
   */
  private static final String TWO_PART_INPUT_SCRIPT =
      "{ cat; until [ -f \"$0\" ]; do sleep 0.1; done; cat \"$0\"; } | \"$@\"";

  @TempDir private Path directory;
  @AutoClose private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = EventTable.defineCluster(directory).withNodes(1).start();
  }

  @Test
  void onlyAnEqualBatchSucceedsAtStoredSequences() throws Exception {
    try (var node = FrameSocket.connect(cluster.getKafkaPort(0))) {
      node.exchange(
          new RequestHeader(ApiKeys.API_VERSIONS, (short) 3, "test", 0),
          new ApiVersionsRequestData()
              .setClientSoftwareName("sarama")
              .setClientSoftwareVersion("1"));
      assertThat(sendRange(node, 0, 10)).isEqualTo(Errors.NONE);
      assertThat(sendRange(node, 0, 10)).isEqualTo(Errors.NONE);
      assertThat(sendRange(node, 0, 5)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
      assertThat(sendRange(node, 5, 15)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
      assertThat(sendRange(node, 10, 15)).isEqualTo(Errors.NONE);
    }
    assertCountedOnce(cluster, "regrouped", 15);
  }

  @ParameterizedTest
  @EnumSource(names = {"JAVA_4", "JAVA_3", "KCAT"})
  void producerContinuesInARecreatedTable(StockClient client) throws Exception {
    Path laterInput = directory.resolve(client + ".ndjson");
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", TWO_PART_INPUT_SCRIPT, laterInput.toString()));
    command.addAll(client.createProduceCommand(cluster.getBootstrapServers()));
    // kcat reads its input in blocks, so blank lines push the last event through.
    List<String> lines = new ArrayList<>(EventTable.createEvents("dropped", 20_000));
    lines.add(client == StockClient.KCAT ? "\n".repeat(1 << 16) : "{}");
    try (var producer = ClientProcess.start(directory, command, lines)) {
      cluster.awaitStatus(status -> status.required("event_count").asLong() >= 20_000);
      cluster.executeSql(0, "DROP VIEW " + EventTable.VIEW + "; DROP TABLE " + TABLE);
      cluster.executeSql(0, EventTable.createSql());
      Path staged =
          Files.write(directory.resolve("staged"), EventTable.createEvents(client.name(), 20_000));
      Files.move(staged, laterInput);
      ClientProcess.Result result = producer.awaitResult();
      assertThat(result.exitCode()).as(result.errors()).isZero();
    }
    // The receipts include the dropped view's, so they do not tell the number of rows.
    EventTable.assertIds(
        EventTable.readRows(cluster, EventTable.VIEW, rows -> rows.size() >= 20_000),
        client.name(),
        20_000);
  }

  @Test
  void javaProducerSplitsABatchThatDecompressesPastTheLimit() throws Exception {
    Map<String, Object> settings =
        Map.of(
            "compression.type",
            "zstd",
            "batch.size",
            100 << 20,
            "buffer.memory",
            400 << 20,
            "linger.ms",
            60_000);
    List<Future<RecordMetadata>> acks = new ArrayList<>();
    try (var producer = EventTable.createProducer(cluster.getBootstrapServers(), settings)) {
      for (String event : EventTable.createEvents("compressible", 100)) {
        acks.add(producer.send(new ProducerRecord<>(TABLE, 0, null, event + " ".repeat(900_000))));
      }
    }
    for (Future<RecordMetadata> ack : acks) {
      assertThat(ack.get().hasOffset()).isTrue();
    }
    assertCountedOnce(cluster, "compressible", 100);
  }

  @Test
  void statusListsAProducerWithoutIdempotence() throws Exception {
    Map<String, Object> settings = Map.of("enable.idempotence", false, "client.id", "checkout");
    try (var producer = EventTable.createProducer(cluster.getBootstrapServers(), settings)) {
      for (int count = 0; count < 2; count++) {
        assertThatThrownBy(producer.send(new ProducerRecord<>(TABLE, "{}"))::get)
            .hasMessageContaining("enable.idempotence");
      }
    }
    JsonNode table =
        cluster
            .awaitStatus(
                status ->
                    status.at("/producers/0/non_idempotent_clients/0/rejected_batch_count").asInt()
                        == 2)
            .at("/producers/0");
    assertThat(table.required("table").asText()).isEqualTo(TABLE);
    assertThat(table.at("/non_idempotent_clients/0/client_id").asText()).isEqualTo("checkout");
    await()
        .untilAsserted(
            () ->
                assertThat(
                        CommandProcess.run(
                                cluster.getDirectory(), "status", "--url=" + cluster.getHttpUri(0))
                            .output())
                    .contains("rejected: 2 batches of client \"checkout\""));
  }

  /** Sends the events with ids and sequences from {@code start} to {@code end}, with new times. */
  private static Errors sendRange(FrameSocket node, int start, int end) {
    SimpleRecord[] records =
        IntStream.range(start, end)
            .mapToObj(
                id -> new SimpleRecord(System.nanoTime(), Utils.utf8(createEvent("regrouped", id))))
            .toArray(SimpleRecord[]::new);
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(Compression.NONE, 1, (short) 0, start, records);
    var request = new ProduceRequestData().setAcks((short) -1);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(TABLE)
                .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));
    var header = new RequestHeader(ApiKeys.PRODUCE, (short) 9, "test", 0);
    return await("an answer that is not transient")
        .atMost(LocalCluster.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () -> {
              var response = (ProduceResponseData) node.exchange(header, request);
              return Errors.forCode(
                  response
                      .responses()
                      .iterator()
                      .next()
                      .partitionResponses()
                      .getFirst()
                      .errorCode());
            },
            error -> !TRANSIENT_ERRORS.contains(error));
  }
}
