package dev.spillway.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Requests within the limit of a frame that would be parsed into too many objects. */
@Timeout(60)
class RequestLimitTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();
  @AutoClose private RawClient client;

  @BeforeEach
  void startNode() throws IOException {
    cluster.startNode(0);
    client = new RawClient(cluster.getPort(0));
  }

  @Test
  void answersAFetchOfTheMaximumTopicCount() throws IOException {
    var topics =
        IntStream.range(0, 8192)
            .mapToObj(
                index -> RawClient.createFetch(0, 0).topics().getFirst().setTopic("t" + index))
            .toList();
    client.send(new FetchRequestData().setTopics(topics), 12);
    assertThat(((FetchResponseData) client.receive()).responses()).hasSize(8192);
  }

  @Test
  void refusesTooManyTopicsWithoutPartitions() throws IOException {
    assertRefused(createProduce(8193, "t"), 9);
  }

  @Test
  void refusesTooManyBytesOfNames() throws IOException {
    assertRefused(createProduce(200, "t".repeat(30_000)), 9);
  }

  @Test
  void refusesTooManyElementsThatNoHandlerReads() throws IOException {
    var fetch = RawClient.createFetch(0, 0);
    var topic =
        new FetchRequestData.ForgottenTopic().setPartitions(Collections.nCopies(200_000, 0));
    fetch.forgottenTopicsData().add(topic);
    assertRefused(fetch, 11);
  }

  @Test
  void refusesTooManyTaggedFieldsInTheHeader() throws IOException {
    var header =
        new RequestHeaderData()
            .setRequestApiKey(ApiKeys.METADATA.id)
            .setRequestApiVersion((short) 12);
    for (int tag = 0; tag < 1_000; tag++) {
      header.unknownTaggedFields().add(new RawTaggedField(tag, new byte[0]));
    }
    ByteBuffer frame =
        RequestUtils.serialize(header, (short) 2, new MetadataRequestData(), (short) 12);
    client.sendBytes(
        ByteBuffer.allocate(4 + frame.remaining()).putInt(frame.remaining()).put(frame));
    assertThat(client.isClosedByServer()).isTrue();
  }

  private void assertRefused(ApiMessage request, int version) throws IOException {
    client.send(request, version);
    assertThat(client.isClosedByServer()).isTrue();
  }

  private static ProduceRequestData createProduce(int topicCount, String namePrefix) {
    var request = new ProduceRequestData().setAcks((short) -1);
    for (int index = 0; index < topicCount; index++) {
      request
          .topicData()
          .add(new ProduceRequestData.TopicProduceData().setName(namePrefix + index));
    }
    return request;
  }
}
