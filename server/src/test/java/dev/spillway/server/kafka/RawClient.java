package dev.spillway.server.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** Sends chosen request versions and bytes, which the stock client cannot be made to do. */
final class RawClient implements AutoCloseable {
  private final ArrayDeque<RequestHeader> pendingHeaders = new ArrayDeque<>();
  private final Socket socket;
  private final DataInputStream input;
  private int nextCorrelationId;

  RawClient(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout((int) FakeCluster.TIMEOUT.toMillis());
    input = new DataInputStream(socket.getInputStream());
  }

  static MemoryRecords createBatch(int epoch, int sequence, long timestampMillis, String value) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE,
        7,
        (short) epoch,
        sequence,
        new SimpleRecord(timestampMillis, value.getBytes(UTF_8)));
  }

  /** Returns a request that sends {@code batches} to partitions 0, 1 and so on. */
  static ProduceRequestData createProduce(MemoryRecords... batches) {
    var topic = new ProduceRequestData.TopicProduceData().setName(FakeCluster.TABLE);
    for (MemoryRecords batch : batches) {
      var partition = new ProduceRequestData.PartitionProduceData().setRecords(batch);
      topic.partitionData().add(partition.setIndex(topic.partitionData().size()));
    }
    var request = new ProduceRequestData().setAcks((short) -1);
    request.topicData().add(topic);
    return request;
  }

  static FetchRequestData createFetch(long offset, int maxWaitMillis) {
    var partition =
        new FetchRequestData.FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(8 << 20);
    var topic =
        new FetchRequestData.FetchTopic()
            .setTopic(FakeCluster.VIEW)
            .setPartitions(List.of(partition));
    return new FetchRequestData()
        .setMinBytes(1)
        .setMaxWaitMs(maxWaitMillis)
        .setTopics(List.of(topic));
  }

  RawClient negotiateVersions() throws IOException {
    return negotiateVersions("librdkafka");
  }

  RawClient negotiateVersions(String softwareName) throws IOException {
    send(
        new ApiVersionsRequestData()
            .setClientSoftwareName(softwareName)
            .setClientSoftwareVersion("1"),
        3);
    receive();
    return this;
  }

  void send(ApiMessage request, int version) throws IOException {
    var header =
        new RequestHeader(
            ApiKeys.forId(request.apiKey()), (short) version, "test", nextCorrelationId++);
    ByteBuffer payload =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    pendingHeaders.add(header);
    sendBytes(
        ByteBuffer.allocate(4 + payload.remaining()).putInt(payload.remaining()).put(payload));
  }

  void sendBytes(ByteBuffer bytes) throws IOException {
    socket.getOutputStream().write(Utils.toArray(bytes.clear()));
  }

  ByteBuffer receiveFrame() throws IOException {
    byte[] frame = new byte[input.readInt()];
    input.readFully(frame);
    return ByteBuffer.wrap(frame);
  }

  /** Fails unless the next response belongs to the oldest unanswered request. */
  ApiMessage receive() throws IOException {
    return AbstractResponse.parseResponse(receiveFrame(), pendingHeaders.remove()).data();
  }

  List<PartitionProduceResponse> receiveProduce() throws IOException {
    return ((ProduceResponseData) receive()).responses().iterator().next().partitionResponses();
  }

  FetchResponseData.PartitionData receiveFetch() throws IOException {
    return ((FetchResponseData) receive()).responses().getFirst().partitions().getFirst();
  }

  /** Waits for {@code timeout}, and consumes nothing. */
  boolean hasResponseWithin(Duration timeout) throws IOException {
    LockSupport.parkNanos(timeout.toNanos());
    return input.available() > 0;
  }

  void shutdownOutput() throws IOException {
    socket.shutdownOutput();
  }

  /** Blocks until the server sends a byte or disconnects. */
  boolean isClosedByServer() throws IOException {
    try {
      return input.read() < 0;
    } catch (SocketException reset) {
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
