package dev.spillway.server.kafka;

import static dev.spillway.server.kafka.RawClient.createBatch;
import static dev.spillway.server.kafka.RawClient.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.StoredValues;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client without ApiVersions 3 has stored "a" in partition 0, and sends it to another one. */
@Timeout(60)
class RepartitionedRetryTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();
  @AutoClose private RawClient first;
  @AutoClose private RawClient second;

  @BeforeEach
  void storeFirstAttempt() throws IOException {
    cluster.startNode(0);
    first = new RawClient(cluster.getPort(0));
    second = new RawClient(cluster.getPort(0));
    assertThat(sendValue(first, 0, "a")).isEqualTo(Errors.NONE);
    int valueDigest = cluster.appends.getFirst().batch().valueDigest();
    cluster.latestValues = List.of(new StoredValues(0, valueDigest, cluster.clusterTimeMillis));
  }

  @Test
  void refusesMovedValuesUntilTheyReturnToTheirPartition() throws IOException {
    assertThat(sendValue(second, 1, "a")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendValue(second, 0, "a")).isEqualTo(Errors.NONE);
    assertThat(cluster.appends).map(append -> append.batch().partition()).containsExactly(0, 0);
  }

  /** The connection has been quiet since a success, while the client has used another node. */
  @Test
  void refusesMovedValuesOnAnOlderConnection() throws IOException {
    StoredValues stored = cluster.latestValues.getFirst();
    cluster.latestValues =
        List.of(new StoredValues(0, stored.valueDigest(), stored.arrivalMillis() + 1));
    assertThat(first.hasResponseWithin(Duration.ofMillis(300))).isFalse();
    assertThat(sendValue(first, 1, "a")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void acceptsValuesThatKeepTheirOtherPartition() throws IOException {
    assertThat(sendValue(second, 1, "a")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(sendValue(second, 1, "a")).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsOtherValuesAtOnce() throws IOException {
    assertThat(sendValue(second, 1, "b")).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsEqualValuesAfterTheIdleTimeout() throws IOException {
    cluster.clusterTimeMillis = FakeCluster.ARRIVAL_MILLIS + Duration.ofMinutes(10).toMillis();
    assertThat(sendValue(second, 1, "a")).isEqualTo(Errors.NONE);
  }

  /** The node has answered promptly, but the network delays that past the client's timeout. */
  @Test
  @ExpectedToFail(
      value = "W11: a moved retry on a connection without a visible fault is stored again",
      withExceptions = AssertionError.class)
  void refusesMovedValuesAfterADelayedResponse() throws IOException {
    // On a busy machine, the node takes some responses for slow ones.
    for (int round = 0; round < 10; round++) {
      sendValue(first, 0, "a");
      assertThat(sendValue(first, 1, "a")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
      sendValue(first, 0, "a");
    }
  }

  private static Errors sendValue(RawClient client, int partition, String value)
      throws IOException {
    var request = createProduce(createBatch(0, 0, 1, value));
    request.topicData().iterator().next().partitionData().getFirst().setIndex(partition);
    client.send(request, 7);
    return Errors.forCode(client.receiveProduce().getFirst().errorCode());
  }
}
