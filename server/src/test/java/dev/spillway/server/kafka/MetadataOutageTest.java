package dev.spillway.server.kafka;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import org.apache.kafka.common.message.MetadataRequestData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class MetadataOutageTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @Test
  @ExpectedToFail(
      value = "H11: the node disconnects, which doubles the client's reconnect backoff",
      withExceptions = AssertionError.class)
  void nodeWithoutASequencerAnswersMetadataOnTheSameConnection() throws IOException {
    cluster.startNode(0);
    cluster.isolatedNodeIds.add(0);
    try (var client = new RawClient(cluster.getPort(0))) {
      client.send(new MetadataRequestData(), 9);
      assertThatCode(client::receive).doesNotThrowAnyException();
    }
  }
}
