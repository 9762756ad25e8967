package dev.spillway.server.kafka;

import static dev.spillway.server.kafka.FakeCluster.VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The order, durability and size of what a coordinator keeps for its groups. */
@Timeout(60)
class GroupStateTest {
  /** Node 0 coordinates it while that node is live. */
  private static final String GROUP = "b";

  @AutoClose private final FakeCluster cluster = new FakeCluster();
  @AutoClose private RawClient client;
  private final BlockingQueue<Runnable> pendingOperations = new LinkedBlockingQueue<>();

  @BeforeEach
  void startNode() throws IOException {
    cluster.startNode(0);
    client = new RawClient(cluster.getPort(0));
  }

  @Test
  void commitOfAFormerCoordinatorDoesNotOverrideALaterOne() throws Exception {
    cluster.startNode(1);
    cluster.valueSequencer = pendingOperations::add;
    sendCommit(client, 100, "");
    pendingOperations.take().run();
    Runnable staleWrite = pendingOperations.take();
    cluster.valueSequencer = Runnable::run;
    cluster.setLive(0, false);
    try (var other = new RawClient(cluster.getPort(1))) {
      sendCommit(other, 1000, "");
      assertThat(receiveCommitError(other)).isEqualTo(Errors.NONE);
    }
    cluster.setLive(0, true);
    staleWrite.run();
    assertThat(receiveCommitError(client)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(1000);
  }

  @Test
  void commitThatTheNetworkDelayedPastAnotherCoordinatorIsRejected() throws Exception {
    cluster.startNode(1);
    sendCommit(client, 1, "");
    assertThat(receiveCommitError(client)).isEqualTo(Errors.NONE);
    cluster.setLive(0, false);
    try (var other = new RawClient(cluster.getPort(1))) {
      sendCommit(other, 1000, "");
      assertThat(receiveCommitError(other)).isEqualTo(Errors.NONE);
    }
    cluster.setLive(0, true);
    sendCommit(client, 100, "");
    assertThat(receiveCommitError(client)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(client.isClosedByServer()).isTrue();
    client.close();
    client = new RawClient(cluster.getPort(0));
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(1000);
    sendCommit(client, 1001, "");
    assertThat(receiveCommitError(client)).isEqualTo(Errors.NONE);
  }

  @Test
  void idleAdminClientReconnectsAndCommitsAfterItsGroupHasReturned() throws Exception {
    cluster.startNode(1);
    client.negotiateVersions();
    assertThat(fetchOffsets(1)).hasSize(1);
    try (var idleProducer = new RawClient(cluster.getPort(0)).negotiateVersions();
        var consumer = new RawClient(cluster.getPort(0)).negotiateVersions()) {
      consumer.send(RawClient.createFetch(0, 0), 11);
      consumer.receive();
      cluster.setLive(0, false);
      cluster.setLive(0, true);

      assertThat(client.isClosedByServer()).isTrue();
      client.close();
      client = new RawClient(cluster.getPort(0)).negotiateVersions();
      sendCommit(client, 1, "");
      assertThat(receiveCommitError(client)).isEqualTo(Errors.NONE);
      consumer.send(RawClient.createFetch(0, 0), 11);
      consumer.receive();
      idleProducer.negotiateVersions();
    }
  }

  @Test
  void commitNeedsANewConnectionAfterItsGroupHasReturned() throws Exception {
    cluster.startNode(1);
    assertThat(fetchOffsets(1)).hasSize(1);
    cluster.setLive(0, false);
    cluster.setLive(0, true);
    assertThat(fetchOffsets(1)).hasSize(1);
    sendCommit(client, 1, "");
    assertThat(receiveCommitError(client)).isEqualTo(Errors.NOT_COORDINATOR);
    try (var replacement = new RawClient(cluster.getPort(0))) {
      sendCommit(replacement, 1, "");
      assertThat(receiveCommitError(replacement)).isEqualTo(Errors.NONE);
    }
  }

  @Test
  void librdkafkaGetsItsOffsetsAcrossAChangeOfTheMembership() throws Exception {
    cluster.startNode(1);
    sendCommit(client, 5, "");
    assertThat(receiveCommitError(client)).isEqualTo(Errors.NONE);
    client.negotiateVersions().send(createJoin(GROUP, 10), 2);
    client.receive();
    cluster.onReadBarrier =
        () -> {
          cluster.onReadBarrier = () -> {};
          cluster.setLive(1, false);
        };
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(5);

    cluster.setLive(1, true);
    cluster.setLive(0, false);
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(5);
  }

  @Test
  void staticMemberLearnsOnlyAnIdThatHasCommitted() throws Exception {
    cluster.startNode(1);
    cluster.valueSequencer = pendingOperations::add;
    client.send(createJoin(GROUP, 10).setGroupInstanceId("instance"), 5);
    pendingOperations.take().run();
    Runnable stateWrite = pendingOperations.take();
    cluster.setLive(0, false);
    cluster.valueSequencer = Runnable::run;
    stateWrite.run();
    cluster.awaitEventLoop();
    pendingOperations.forEach(Runnable::run);
    var response = (JoinGroupResponseData) client.receive();
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    assertThat(response.memberId()).isEmpty();
  }

  @Test
  void commitOnAnAbandonedConnectionDoesNotOverrideALaterOne() throws IOException {
    try (var abandoned = new RawClient(cluster.getPort(0)).negotiateVersions();
        var replacement = new RawClient(cluster.getPort(0))) {
      sendCommit(replacement, 1000, "");
      assertThat(receiveCommitError(replacement)).isEqualTo(Errors.NONE);
      sendCommit(abandoned, 100, "");
      sendCommit(abandoned, 101, "");
      abandoned.shutdownOutput();
      assertThat(abandoned.isClosedByServer()).isTrue();
    }
    // This commit to another group waits for the same timeout, which starts later.
    try (var newer = new RawClient(cluster.getPort(0))) {
      for (RawClient sender : List.of(newer, client)) {
        sender.send(createCommit(1, "").setGroupId("other"), 7);
        assertThat(receiveCommitError(sender)).isEqualTo(Errors.NONE);
      }
    }
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(1000);
  }

  @Test
  void memberCannotCommitOnAConnectionThatItHasReplaced() throws IOException {
    client.send(createJoin(GROUP, 10), 2);
    String memberId = ((JoinGroupResponseData) client.receive()).memberId();
    client.send(
        new SyncGroupRequestData().setGroupId(GROUP).setMemberId(memberId).setGenerationId(1), 2);
    client.receive();
    try (RawClient replaced = client) {
      client = new RawClient(cluster.getPort(0));
      client.send(createCommit(1000, "").setMemberId(memberId).setGenerationIdOrMemberEpoch(1), 7);
      assertThat(receiveCommitError(client)).isEqualTo(Errors.NONE);
      replaced.send(createCommit(100, "").setMemberId(memberId).setGenerationIdOrMemberEpoch(1), 7);
      assertThat(receiveCommitError(replaced)).isEqualTo(Errors.NOT_COORDINATOR);
      assertThat(replaced.isClosedByServer()).isTrue();
    }
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(1000);
  }

  /** As with Kafka: until its FIN arrives, the commit equals an admin client's reset. */
  @Test
  void abandonedCommitWithALateFinRewindsALaterOne() throws IOException {
    try (var abandoned = new RawClient(cluster.getPort(0)).negotiateVersions();
        var replacement = new RawClient(cluster.getPort(0))) {
      sendCommit(replacement, 1000, "");
      replacement.receive();
      sendCommit(abandoned, 100, "");
      abandoned.receive();
    }
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(100);
  }

  @Test
  void javaClientsAbandonedCommitWithALateFinDoesNotOverrideALaterOne() throws IOException {
    try (var abandoned = new RawClient(cluster.getPort(0)).negotiateVersions("apache-kafka-java");
        var replacement = new RawClient(cluster.getPort(0))) {
      sendCommit(replacement, 1000, "");
      replacement.receive();
      sendCommit(abandoned, 100, "");
      abandoned.receive();
    }
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(1000);
  }

  @Test
  void olderConnectionThatStaysOpenRewindsOffsetsInRequestOrder() throws IOException {
    client.negotiateVersions();
    try (var newer = new RawClient(cluster.getPort(0))) {
      sendCommit(newer, 1000, "");
      assertThat(receiveCommitError(newer)).isEqualTo(Errors.NONE);
    }
    sendCommit(client, 100, "");
    sendCommit(client, 50, "");
    assertThat(receiveCommitError(client)).isEqualTo(Errors.NONE);
    assertThat(receiveCommitError(client)).isEqualTo(Errors.NONE);
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(50);
  }

  @Test
  void runningGroupStartsARecreatedViewAtItsFirstRow() throws IOException {
    client.send(createJoin(GROUP, 10), 2);
    client.receive();
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(-1);
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(-1);
    cluster.recreateView();
    cluster.streams.publishRows(0, 1_000, "first", "second");
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isZero();
  }

  /** The leader has assigned nothing, as it does while the view is dropped. */
  @Test
  void groupWithoutAssignmentsRebalancesWhenItsViewIsCreated() throws Exception {
    JoinGroupRequestData join = createJoin(GROUP, 0);
    ByteBuffer subscription =
        ConsumerProtocol.serializeSubscription(new Subscription(List.of(VIEW)));
    join.protocols().iterator().next().setMetadata(Utils.toArray(subscription));
    client.send(join, 2);
    String memberId = ((JoinGroupResponseData) client.receive()).memberId();
    client.send(
        new SyncGroupRequestData().setGroupId(GROUP).setMemberId(memberId).setGenerationId(1), 2);
    client.receive();
    cluster.recreateView();
    cluster.awaitEventLoop();
    client.send(
        new HeartbeatRequestData().setGroupId(GROUP).setMemberId(memberId).setGenerationId(1), 2);

    assertThat(Errors.forCode(((HeartbeatResponseData) client.receive()).errorCode()))
        .isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  /** The view is recorded by a node that is not the coordinator, which also answers for it. */
  @Test
  void groupThatNeverCommitsStartsARecreatedViewAtItsFirstRowAfterItHasMoved() throws IOException {
    cluster.startNode(1);
    client.negotiateVersions().send(createJoin(GROUP, 10).setGroupInstanceId("instance"), 5);
    client.receive();
    cluster.setLive(0, false);
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(-1);
    cluster.recreateView();

    assertThat(fetchOffsets(1).getFirst().committedOffset()).isZero();
  }

  /** Release 0.4.0 did not store the names of a group's views. */
  @Test
  void groupWithOffsetsOfAnUnnamedViewStartsOnlyARecreatedViewAtItsFirstRow() throws IOException {
    sendCommit(client, 7, "");
    assertThat(receiveCommitError(client)).isEqualTo(Errors.NONE);
    cluster.values.keySet().removeIf(key -> key.contains("/topic-"));
    cluster.recreateView();
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(-1);

    cluster.streams.initialOffset = 9;
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(9);
  }

  /** The consumer then gets OFFSET_OUT_OF_RANGE, which auto.offset.reset=none reports. */
  @Test
  void groupOfAssignedConsumersStartsARecreatedViewAtItsFirstRowAlsoIfThatIsDeleted()
      throws IOException {
    sendCommit(client, 7, "");
    assertThat(receiveCommitError(client)).isEqualTo(Errors.NONE);
    cluster.recreateView();
    cluster.streams.publishRows(0, 1_000, "deleted");
    cluster.streams.publishRows(0, 2_000, "retained");
    cluster.streams.deleteOldestBatch();
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isZero();
  }

  @Test
  void groupThatNeverHadAMemberHasNoOffsetInARecreatedView() throws IOException {
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(-1);
    cluster.recreateView();
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(-1);
  }

  @Test
  void firstFetchOfARecreatedViewMakesTheConsumerRefreshItsMetadata() throws IOException {
    client.send(RawClient.createFetch(0, 0), 11);
    assertThat(client.receiveFetch().errorCode()).isZero();
    cluster.recreateView();
    for (Errors expected : List.of(Errors.NOT_LEADER_OR_FOLLOWER, Errors.NONE)) {
      client.send(RawClient.createFetch(0, 0), 11);
      assertThat(Errors.forCode(client.receiveFetch().errorCode())).isEqualTo(expected);
    }
  }

  @Test
  void commitHasTheTimeOfTheCluster() throws Exception {
    sendCommit(client, 1, "");
    assertThat(receiveCommitError(client)).isEqualTo(Errors.NONE);
    assertThat(cluster.values.values())
        .containsExactlyInAnyOrder("1," + cluster.clusterTimeMillis + ",", "," + VIEW);
  }

  @Test
  void refusesMembersPastTheLimitOfGroupState() throws IOException {
    for (int index = 0; index < 20; index++) {
      client.send(createJoin("group-" + index, 1_000_000), 2);
      assertThat(Errors.forCode(((JoinGroupResponseData) client.receive()).errorCode()))
          .isEqualTo(index < 16 ? Errors.NONE : Errors.GROUP_MAX_SIZE_REACHED);
    }
  }

  @Test
  void answersARepeatedPartitionOnce() throws IOException {
    sendCommit(client, 5, "m".repeat(4000));
    assertThat(receiveCommitError(client)).isEqualTo(Errors.NONE);
    assertThat(fetchOffsets(8000))
        .map(OffsetFetchResponsePartition::committedOffset)
        .containsExactly(5L);
  }

  private static JoinGroupRequestData createJoin(String groupId, int metadataBytes) {
    var request =
        new JoinGroupRequestData()
            .setGroupId(groupId)
            .setProtocolType("consumer")
            .setSessionTimeoutMs(300_000)
            .setRebalanceTimeoutMs(300_000);
    request
        .protocols()
        .add(new JoinGroupRequestProtocol().setName("range").setMetadata(new byte[metadataBytes]));
    return request;
  }

  private static void sendCommit(RawClient sender, long offset, String metadata)
      throws IOException {
    sender.send(createCommit(offset, metadata), 7);
  }

  private static OffsetCommitRequestData createCommit(long offset, String metadata) {
    var partition =
        new OffsetCommitRequestPartition()
            .setCommittedOffset(offset)
            .setCommittedMetadata(metadata);
    var topic = new OffsetCommitRequestTopic().setName(VIEW).setPartitions(List.of(partition));
    return new OffsetCommitRequestData().setGroupId(GROUP).setTopics(List.of(topic));
  }

  private static Errors receiveCommitError(RawClient sender) throws IOException {
    var response = (OffsetCommitResponseData) sender.receive();
    return Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }

  /** Names partition 0 {@code repetitionCount} times. */
  private List<OffsetFetchResponsePartition> fetchOffsets(int repetitionCount) throws IOException {
    var topic =
        new OffsetFetchRequestTopic()
            .setName(VIEW)
            .setPartitionIndexes(Collections.nCopies(repetitionCount, 0));
    client.send(new OffsetFetchRequestData().setGroupId(GROUP).setTopics(List.of(topic)), 5);
    return ((OffsetFetchResponseData) client.receive()).topics().getFirst().partitions();
  }

  @Test
  void groupDoesNotAgeInTheFirstMinutesAfterAnOutage() throws Exception {
    cluster.values.put("kafka/v1/" + GROUP + "/empty-since", "0");
    sendCommit(client, 1, "");
    assertThat(receiveCommitError(client)).isEqualTo(Errors.NONE);
    cluster.maxExpiryTimeMillis = FakeCluster.ARRIVAL_MILLIS;
    cluster.clusterTimeMillis = FakeCluster.ARRIVAL_MILLIS + Duration.ofDays(8).toMillis();
    cluster.getCoordinator(0).deleteExpiredGroups();
    // The store answers at once, so each call runs at least one of the scan's steps.
    for (int step = 0; step < 10; step++) {
      cluster.awaitEventLoop();
    }

    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(1);
  }

  @Test
  void expiryKeepsACommitThatArrivesDuringItsScan() throws Exception {
    cluster.values.put("kafka/v1/" + GROUP + "/empty-since", "0");
    sendCommit(client, 1, "");
    assertThat(receiveCommitError(client)).isEqualTo(Errors.NONE);
    cluster.clusterTimeMillis = FakeCluster.ARRIVAL_MILLIS + Duration.ofDays(8).toMillis();
    cluster.valueSequencer = pendingOperations::add;
    cluster.getCoordinator(0).deleteExpiredGroups();
    Runnable ageRead = pendingOperations.take();
    while (!cluster.lastReadPrefix.endsWith(GROUP + "/")) {
      ageRead.run();
      ageRead = pendingOperations.take();
    }
    cluster.valueSequencer = Runnable::run;
    sendCommit(client, 2, "");
    assertThat(receiveCommitError(client)).isEqualTo(Errors.NONE);
    ageRead.run();
    cluster.awaitEventLoop();
    assertThat(fetchOffsets(1).getFirst().committedOffset()).isEqualTo(2);
  }
}
