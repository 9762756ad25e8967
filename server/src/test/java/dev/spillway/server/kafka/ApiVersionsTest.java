package dev.spillway.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The check of KIP-1242, against node 0 of the cluster {@code spillway-2a}. */
class ApiVersionsTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @ParameterizedTest
  @CsvSource({
    ",            -1, NONE",
    "spillway-2a,  0, NONE",
    "spillway-2b,  0, REBOOTSTRAP_REQUIRED",
    "spillway-2a,  1, REBOOTSTRAP_REQUIRED",
    "spillway-2a, -1, INVALID_REQUEST",
    ",             0, INVALID_REQUEST"
  })
  void checksTheClusterAndNodeThatTheClientExpects(String clusterId, int nodeId, Errors expected)
      throws IOException {
    cluster.startNode(0);
    try (var client = new RawClient(cluster.getPort(0))) {
      client.send(createRequest(clusterId, nodeId), 5);

      var response = (ApiVersionsResponseData) client.receive();

      assertThat(Errors.forCode(response.errorCode())).isEqualTo(expected);
      assertThat(response.apiKeys().isEmpty()).isEqualTo(expected != Errors.NONE);
    }
  }

  @Test
  void disconnectsWhileTheClusterIsUnknown() throws IOException {
    cluster.clearClusterId();
    cluster.startNode(0);
    try (var client = new RawClient(cluster.getPort(0))) {
      client.send(createRequest("spillway-2a", 0), 5);

      assertThat(client.isClosedByServer()).isTrue();
    }
  }

  private static ApiVersionsRequestData createRequest(String clusterId, int nodeId) {
    return new ApiVersionsRequestData()
        .setClientSoftwareName("apache-kafka-java")
        .setClientSoftwareVersion("1")
        .setClusterId(clusterId)
        .setNodeId(nodeId);
  }
}
