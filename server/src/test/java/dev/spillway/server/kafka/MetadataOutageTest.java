package dev.spillway.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.time.Duration;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class MetadataOutageTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @ParameterizedTest
  @ValueSource(strings = {"librdkafka", "kgo"})
  void nodeWithoutASequencerAnswersMetadataOnTheSameConnection(String softwareName)
      throws IOException {
    cluster.startNode(0);
    cluster.isolatedNodeIds.add(0);
    try (var client = new RawClient(cluster.getPort(0))) {
      client.negotiateVersions(softwareName).send(new MetadataRequestData(), 9);
      assertThatCode(client::receive).doesNotThrowAnyException();
    }
  }

  @Test
  void librdkafkaGetsMetadataOnTheConnectionThatItOpenedDuringAnOutage() throws IOException {
    cluster.startNode(0);
    cluster.isolatedNodeIds.add(0);
    cluster.electLeader(0);
    long deadlineNanos = System.nanoTime() + FakeCluster.TIMEOUT.toNanos();
    while (!isAnsweredAfterTheOutage()) {
      assertThat(System.nanoTime() - deadlineNanos).as("time past the deadline").isNegative();
    }
  }

  /**
   * Ends the outage if the node has not answered librdkafka when it has disconnected a later
   * client.
   */
  private boolean isAnsweredAfterTheOutage() throws IOException {
    try (var client = new RawClient(cluster.getPort(0));
        var other = new RawClient(cluster.getPort(0))) {
      client.send(
          new ApiVersionsRequestData()
              .setClientSoftwareName("librdkafka")
              .setClientSoftwareVersion("1"),
          3);
      other.negotiateVersions("apache-kafka-java").send(new MetadataRequestData(), 9);
      assertThat(other.isClosedByServer()).isTrue();
      if (client.hasResponseWithin(Duration.ofMillis(500))) {
        return false;
      }
      cluster.isolatedNodeIds.clear();
      cluster.electLeader(0);

      client.receive();
      client.send(new MetadataRequestData(), 9);
      assertThat(((MetadataResponseData) client.receive()).brokers()).hasSize(1);
      return true;
    }
  }
}
