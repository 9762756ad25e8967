package dev.spillway.systemtest.fault;

import dev.spillway.systemtest.FrameSocket;
import dev.spillway.systemtest.TestCluster;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestHeader;

/** Sends Kafka Fetch requests to one chosen node, which a stock consumer cannot do. */
final class FetchConnection implements Closeable {
  private static final short VERSION = 12;
  private static final int MAX_BYTES = 8 << 20;
  private static final RequestHeader HEADER = new RequestHeader(ApiKeys.FETCH, VERSION, "test", 0);

  private final FrameSocket frames;

  FetchConnection(int port) throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(64 << 10);
    socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    frames = new FrameSocket(socket);
  }

  void sendRequest(TopicPartition partition, long offset) throws IOException {
    FetchPartition position =
        new FetchPartition()
            .setPartition(partition.partition())
            .setFetchOffset(offset)
            .setPartitionMaxBytes(MAX_BYTES);
    FetchTopic topic =
        new FetchTopic().setTopic(partition.topic()).setPartitions(List.of(position));
    FetchRequestData request =
        new FetchRequestData().setMaxBytes(MAX_BYTES).setTopics(List.of(topic));
    frames.writeFrame(new FetchRequest(request, VERSION).serializeWithHeader(HEADER));
  }

  /** Throws {@link IOException} also for an error code in the response. */
  PartitionData receiveResponse() throws IOException {
    FetchResponse response =
        (FetchResponse) AbstractResponse.parseResponse(frames.readFrame(), HEADER);
    PartitionData partition = response.data().responses().getFirst().partitions().getFirst();
    if (partition.errorCode() != Errors.NONE.code()) {
      throw new IOException("Fetch failed with " + Errors.forCode(partition.errorCode()));
    }
    return partition;
  }

  @Override
  public void close() throws IOException {
    frames.close();
  }
}
