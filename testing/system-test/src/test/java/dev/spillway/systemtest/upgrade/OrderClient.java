package dev.spillway.systemtest.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.systemtest.FrameSocket;
import dev.spillway.systemtest.LocalCluster;
import dev.spillway.systemtest.UdfJar;
import dev.spillway.systemtest.upgrade.Recording.Acknowledgement;
import dev.spillway.systemtest.upgrade.Recording.Protocol;
import dev.spillway.systemtest.upgrade.Recording.Row;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Sends the same bytes to the released build and to this one, and reads their results. */
final class OrderClient {
  static final ObjectMapper JSON = new ObjectMapper();
  static final String RECORDING_FILE = "recording.json";

  private static final long CREATE_MILLIS = 1_700_000_000_000L;
  private static final int KAFKA_PARTITION = 1;

  private final LocalCluster cluster;

  OrderClient(LocalCluster cluster) {
    this.cluster = cluster;
  }

  static Path getArchive(String release) {
    return Path.of("src/test/resources/upgrade", release + ".tar.gz").toAbsolutePath();
  }

  static LocalCluster.Builder defineCluster(Path directory) throws IOException {
    return LocalCluster.builder(directory)
        .withOptions("--max-workers", "0")
        .withOptions("--udf-jar", UdfJar.write(directory, OrderFunctions.class).toString());
  }

  /** Sends an order whose amount is {@code sequence}, with retries. */
  Acknowledgement sendOrder(Protocol protocol, int sequence) throws IOException {
    String order = "{\"source\":\"%s\",\"amount\":%d}".formatted(protocol, sequence);
    if (protocol == Protocol.KAFKA || protocol == Protocol.KAFKA_WITHOUT_API_VERSIONS) {
      PartitionProduceResponse response = produce(protocol, sequence, order);
      assertThat(Errors.forCode(response.errorCode())).as("%s", response).isEqualTo(Errors.NONE);
      return new Acknowledgement(
          protocol, sequence, response.baseOffset(), response.logAppendTimeMs());
    }
    JsonNode response =
        protocol == Protocol.HTTP_KEY
            ? post(order, "Idempotency-Key", "order-" + sequence)
            : post(order, "Producer-Id", "shop", "Producer-Sequence", Integer.toString(sequence));
    long arrivalMillis = Instant.parse(response.required("arrival_time").asText()).toEpochMilli();
    return new Acknowledgement(
        protocol, sequence, response.required("base_offset").asLong(), arrivalMillis);
  }

  JsonNode post(String body, String... headers) throws IOException {
    HttpResponse<String> response =
        cluster.sendWithRetries(
            cluster
                .createRequest(0, "/v1/tables/orders/events")
                .header("Content-Type", "application/x-ndjson")
                .headers(headers)
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JSON.readTree(response.body());
  }

  /** A stock client cannot continue another process's producer id, so this builds the request. */
  private PartitionProduceResponse produce(Protocol protocol, int sequence, String order) {
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE,
            /* producerId= */ protocol == Protocol.KAFKA ? 0 : 1,
            (short) 0,
            sequence,
            new SimpleRecord(CREATE_MILLIS + sequence, order.getBytes(UTF_8)));
    var topic = new ProduceRequestData.TopicProduceData().setName("orders");
    topic
        .partitionData()
        .add(
            new ProduceRequestData.PartitionProduceData()
                .setIndex(KAFKA_PARTITION)
                .setRecords(batch));
    var request = new ProduceRequestData().setAcks((short) -1);
    request.topicData().add(topic);
    List<Errors> retriableErrors =
        List.of(
            Errors.NOT_LEADER_OR_FOLLOWER, Errors.NOT_ENOUGH_REPLICAS, Errors.REQUEST_TIMED_OUT);
    return await("the answer to Produce")
        .atMost(LocalCluster.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> sendToLeader(request, protocol == Protocol.KAFKA),
            response -> !retriableErrors.contains(Errors.forCode(response.errorCode())));
  }

  private PartitionProduceResponse sendToLeader(ProduceRequestData request, boolean negotiates)
      throws IOException {
    int port;
    try (var consumer = createConsumer()) {
      port =
          consumer.partitionsFor("orders").stream()
              .filter(info -> info.partition() == KAFKA_PARTITION)
              .findFirst()
              .orElseThrow()
              .leader()
              .port();
    }
    try (FrameSocket socket = FrameSocket.connect(port)) {
      if (negotiates) {
        socket.exchange(
            new RequestHeader(ApiKeys.API_VERSIONS, (short) 3, "shop", 0),
            new ApiVersionsRequestData()
                .setClientSoftwareName("librdkafka")
                .setClientSoftwareVersion("1"));
      }
      var response =
          (ProduceResponseData)
              socket.exchange(new RequestHeader(ApiKeys.PRODUCE, (short) 8, "shop", 1), request);
      return response.responses().iterator().next().partitionResponses().getFirst();
    }
  }

  /** Returns the rows that {@code stream} has now, by partition and offset. */
  List<Row> readRows(String stream) {
    return readRows(stream, partition -> Long.MAX_VALUE);
  }

  /**
   * Returns the rows of {@code stream} at least up to the last of {@code expected} in each
   * partition, or up to its end if that comes first. The receipts go on with one for each window
   * since the archive was written, so their number grows with its age.
   */
  List<Row> readRowsThrough(String stream, List<Row> expected) {
    Map<Integer, Long> endOffsets =
        expected.stream().collect(Collectors.toMap(Row::partition, r -> r.offset() + 1, Math::max));
    return readRows(stream, partition -> endOffsets.getOrDefault(partition, 0L));
  }

  private List<Row> readRows(String stream, IntToLongFunction maxEndOffset) {
    try (var consumer = createConsumer()) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(stream).stream()
              .map(info -> new TopicPartition(stream, info.partition()))
              .toList();
      consumer.assign(partitions);
      Map<TopicPartition, Long> endOffsets = new HashMap<>(consumer.endOffsets(partitions));
      endOffsets.replaceAll((p, end) -> Math.min(end, maxEndOffset.applyAsLong(p.partition())));
      List<Row> rows = new ArrayList<>();
      await("the end of " + stream)
          .atMost(LocalCluster.TIMEOUT)
          .pollInSameThread()
          .until(
              () -> {
                consumer
                    .poll(Duration.ofMillis(100))
                    .forEach(row -> rows.add(new Row(row.partition(), row.offset(), row.value())));
                return partitions.stream().allMatch(p -> consumer.position(p) >= endOffsets.get(p));
              });
      rows.sort(Comparator.comparingInt(Row::partition).thenComparingLong(Row::offset));
      return rows;
    }
  }

  List<String> readStatements() throws IOException, InterruptedException {
    return cluster.getJson(0, "/v1/catalog").findValuesAsText("sql");
  }

  /** Joins {@code group}, reads from {@code per_second}, and commits as a member. */
  void commitAsMember(String group) {
    try (var consumer = createConsumer(Map.of("group.id", group, "group.instance.id", "reader"))) {
      consumer.subscribe(List.of("per_second"));
      await("rows for group " + group)
          .atMost(LocalCluster.TIMEOUT)
          .pollInSameThread()
          .until(() -> !consumer.poll(Duration.ofMillis(100)).isEmpty());
      consumer.commitSync();
    }
  }

  Admin createAdmin() {
    return Admin.create(Map.<String, Object>of("bootstrap.servers", cluster.getBootstrapServers()));
  }

  static Map<Integer, Long> readGroupOffsets(Admin admin, String group) throws Exception {
    return admin
        .listConsumerGroupOffsets(group)
        .partitionsToOffsetAndMetadata()
        .get()
        .entrySet()
        .stream()
        .collect(
            Collectors.toMap(
                entry -> entry.getKey().partition(), entry -> entry.getValue().offset()));
  }

  private KafkaConsumer<String, String> createConsumer() {
    return createConsumer(Map.of());
  }

  private KafkaConsumer<String, String> createConsumer(Map<String, Object> extraSettings) {
    Map<String, Object> settings = new HashMap<>(extraSettings);
    settings.put("bootstrap.servers", cluster.getBootstrapServers());
    settings.put("auto.offset.reset", "earliest");
    settings.put("fetch.max.wait.ms", 50);
    return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  }
}
