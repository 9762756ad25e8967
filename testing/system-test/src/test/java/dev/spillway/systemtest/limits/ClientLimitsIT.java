package dev.spillway.systemtest.limits;

import static dev.spillway.systemtest.limits.MinimumHeapNode.MAX_CONNECTION_COUNT;
import static dev.spillway.systemtest.limits.MinimumHeapNode.assertRefusal;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineQuery;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineTable;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineView;
import static dev.spillway.systemtest.limits.MinimumHeapNode.joinTexts;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.FrameSocket;
import dev.spillway.systemtest.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each limit on connections, requests and groups. The node stays exact while it is at them. */
class ClientLimitsIT {
  private static final int MAX_GROUP_COUNT = 10_000;

  private final List<Socket> sockets = new ArrayList<>();
  @TempDir private Path directory;
  private MinimumHeapNode node;
  private TestCluster cluster;

  @BeforeEach
  void startNode() throws IOException {
    node = new MinimumHeapNode(directory);
    cluster = node.getCluster();
    node.deployScript(
        defineTable("input", "id INT") + defineView("ids", defineQuery("input", "id", ",id")));
  }

  @AfterEach
  void stopNode() throws IOException {
    try (var _ = node) {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void kafkaConnectionCount() throws IOException {
    var header = new RequestHeader(ApiKeys.API_VERSIONS, (short) 0, "test", 0);
    for (int index = 0; index < MAX_CONNECTION_COUNT; index++) {
      new FrameSocket(connectSocket(cluster.getKafkaPort(0)))
          .exchange(header, new ApiVersionsRequestData());
    }

    assertExactResult();
  }

  @Test
  void httpConnectionCount() throws IOException {
    for (int index = 0; index < MAX_CONNECTION_COUNT + 1; index++) {
      connectSocket(cluster.getHttpPort(0));
    }

    assertThat(sockets.getFirst().getInputStream().read()).as("the oldest one").isEqualTo(-1);
    assertExactResult();
  }

  @Test
  void streamCount() throws IOException {
    int acceptedCount = 0;
    String statusLine;
    do {
      Socket socket = connectSocket(cluster.getHttpPort(0));
      socket
          .getOutputStream()
          .write("GET /v1/views/ids/stream HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
      statusLine = new String(socket.getInputStream().readNBytes(12), US_ASCII);
    } while (statusLine.endsWith("200") && ++acceptedCount < MAX_CONNECTION_COUNT);

    assertThat(statusLine).isEqualTo("HTTP/1.1 429");
    assertThat(acceptedCount).isEqualTo(MAX_CONNECTION_COUNT - MAX_CONNECTION_COUNT / 64);
    for (Socket socket : sockets.subList(0, 10)) {
      socket.close();
    }
    await().atMost(TestCluster.TIMEOUT).until(() -> sendGet("").statusCode() == 200);
    assertExactResult();
  }

  @Test
  void requestLineHeadersAndParameters() throws Exception {
    assertThat(sendGet(joinTexts(256, "&", id -> "key.id=" + id)).statusCode()).isEqualTo(200);
    assertRefusal(sendGet(joinTexts(257, "&", id -> "key.id=" + id)), 400, "256");

    assertThat(sendGet("key.id=" + "0".repeat(8100)).statusCode()).isEqualTo(200);
    assertRefusal(sendGet("key.id=" + "0".repeat(8192)), 431, "too_large");

    var request = cluster.createRequest(0, "/v1/status");
    assertThat(cluster.send(request.setHeader("Note", "x".repeat(16_200))).statusCode())
        .isEqualTo(200);
    assertRefusal(cluster.send(request.setHeader("Note", "x".repeat(16_384))), 431, "too_large");
  }

  @Test
  void topicCountOfARequest() throws IOException {
    var request = new MetadataRequestData();
    IntStream.range(0, 8192)
        .mapToObj(index -> new MetadataRequestData.MetadataRequestTopic().setName("t" + index))
        .forEach(request.topics()::add);
    var header = new RequestHeader(ApiKeys.METADATA, (short) 9, "test", 0);

    var response =
        (MetadataResponseData)
            new FrameSocket(connectSocket(cluster.getKafkaPort(0))).exchange(header, request);

    assertThat(response.topics()).hasSize(8192);
    assertExactResult();
  }

  @Test
  void groupCount() throws Exception {
    var partition = new TopicPartition("ids", 0);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
      commitOffsets(partition);
      node.restart();

      assertThat(admin.listGroups().all().get()).hasSize(MAX_GROUP_COUNT);
      assertThat(admin.listConsumerGroupOffsets("group9999").partitionsToOffsetAndMetadata().get())
          .containsExactly(Map.entry(partition, new OffsetAndMetadata(9999)));
    }
    assertThat(cluster.send(cluster.createRequest(0, "/metrics")).statusCode()).isEqualTo(200);
    assertExactResult();
  }

  @Test
  void memberCountOfAGroup() throws Exception {
    var header = new RequestHeader(ApiKeys.JOIN_GROUP, (short) 3, "test", 0);
    var request =
        new JoinGroupRequestData()
            .setGroupId("large")
            .setProtocolType("test")
            .setSessionTimeoutMs(600_000)
            .setRebalanceTimeoutMs(600_000);
    request.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("range"));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
      for (int index = 0; index < 1000; index++) {
        new FrameSocket(connectSocket(cluster.getKafkaPort(0)))
            .writeFrame(
                RequestUtils.serialize(
                    header.data(), header.headerVersion(), request, header.apiVersion()));
      }
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptionsInstanceOf(ExecutionException.class)
          .until(
              () ->
                  admin
                      .describeClassicGroups(List.of("large"))
                      .all()
                      .get()
                      .get("large")
                      .members()
                      .size(),
              count -> count == 1000);
    }

    var response =
        (JoinGroupResponseData)
            new FrameSocket(connectSocket(cluster.getKafkaPort(0))).exchange(header, request);

    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
    assertExactResult();
  }

  private void commitOffsets(TopicPartition partition) throws IOException {
    int connectionCount = 100;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Void>> tasks = new ArrayList<>();
      for (int first = 0; first < connectionCount; first++) {
        var socket = new FrameSocket(connectSocket(cluster.getKafkaPort(0)));
        int firstIndex = first;
        tasks.add(
            () -> {
              for (int index = firstIndex; index < MAX_GROUP_COUNT; index += connectionCount) {
                int groupIndex = index;
                await()
                    .atMost(TestCluster.TIMEOUT)
                    .pollDelay(Duration.ZERO)
                    .pollInSameThread()
                    .until(() -> commitOffset(socket, groupIndex, partition), Errors.NONE::equals);
              }
              return null;
            });
      }
      for (var task : threads.invokeAll(tasks)) {
        task.get();
      }
    } catch (InterruptedException | ExecutionException e) {
      throw new AssertionError(e);
    }
  }

  private static Errors commitOffset(FrameSocket socket, int groupIndex, TopicPartition partition)
      throws IOException {
    var offset =
        new OffsetCommitRequestData.OffsetCommitRequestPartition()
            .setPartitionIndex(partition.partition())
            .setCommittedOffset(groupIndex);
    var topic =
        new OffsetCommitRequestData.OffsetCommitRequestTopic()
            .setName(partition.topic())
            .setPartitions(List.of(offset));
    var request =
        new OffsetCommitRequestData().setGroupId("group" + groupIndex).setTopics(List.of(topic));
    var response =
        (OffsetCommitResponseData)
            socket.exchange(
                new RequestHeader(ApiKeys.OFFSET_COMMIT, (short) 8, "test", 0), request);
    return Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }

  private Socket connectSocket(int port) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    sockets.add(socket);
    socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
    return socket;
  }

  private HttpResponse<String> sendGet(String query) throws IOException, InterruptedException {
    return cluster.send(cluster.createRequest(0, "/v1/views/ids/windows?" + query));
  }

  private void assertExactResult() throws IOException {
    assertThat(node.awaitRows("ids", node.sendEvents("input", "{\"id\":7}")))
        .map(row -> row.path("id").asInt())
        .containsExactly(7);
  }
}
