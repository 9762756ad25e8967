package dev.spillway.server.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.server.kafka.group.GroupStore.StreamPartition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.errors.UnreleasedInstanceIdException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AssignedGroupTest {
  private static final int REBALANCE_TIMEOUT_MILLIS = 10_000;

  /** A topic's name is its id, and its partition count. */
  private static final List<String> TOPICS = List.of("4", "7");

  private long nowMillis;
  private AssignedGroup group = createGroup();
  private byte[] storedState = encodeState();

  /** Like a real client, it reports its partitions only after a change or a failure. */
  private final class Client {
    final String id;
    String instanceId;
    String assignor = "uniform";
    int epoch;
    Set<StreamPartition> owned = Set.of();
    boolean isReportDue;

    Client(String id) {
      this.id = id;
    }

    Client sendHeartbeat() {
      AssignedMember member = sendRequest(epoch).orElseThrow();
      Set<StreamPartition> assignment = Set.copyOf(member.listAssignment());
      isReportDue = !assignment.equals(owned);
      owned = assignment;
      epoch = member.epoch;
      return this;
    }

    void loseResponse() {
      var _ = sendRequest(epoch);
      isReportDue = true;
    }

    Optional<AssignedMember> sendRequest(int requestEpoch) {
      var body =
          new ConsumerGroupHeartbeatRequestData()
              .setMemberId(id)
              .setInstanceId(instanceId)
              .setMemberEpoch(requestEpoch)
              .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MILLIS)
              .setServerAssignor(assignor)
              .setSubscribedTopicNames(requestEpoch == 0 ? TOPICS : null);
      Optional<AssignedMember> member =
          group.processHeartbeat(
              new AssignedGroup.Heartbeat(
                  body,
                  "client",
                  "host",
                  isReportDue ? owned : null,
                  TOPICS,
                  AssignedGroupTest::resolveStreams,
                  false));
      if (group.hasUnstoredChange()) {
        storedState = encodeState();
        group.markStored(group.getChangeCount());
      }
      return member;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"uniform", "range"})
  void noPartitionHasTwoOwnersThroughLostResponsesAndFailovers(String assignor) {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      group = createGroup();
      storedState = encodeState();
      List<Client> clients = new ArrayList<>();
      for (int step = 0; step < 200; step++) {
        int action = clients.isEmpty() ? 0 : random.nextInt(12);
        if (action == 0) {
          clients.add(new Client("member-" + step));
          clients.getLast().assignor = assignor;
        }
        Client client = clients.get(random.nextInt(clients.size()));
        switch (action) {
          case 1 -> {
            var _ = client.sendRequest(-1);
            clients.remove(client);
          }
          case 2 -> changeCoordinator();
          case 3, 4 -> client.loseResponse();
          default -> client.sendHeartbeat();
        }
        assertThat(listOwned(clients)).as("seed %d", seed).doesNotHaveDuplicates();
      }
      for (int round = 0; round < 5; round++) {
        clients.forEach(Client::sendHeartbeat);
      }
      assertThat(listOwned(clients)).as("seed %d", seed).hasSize(clients.isEmpty() ? 0 : 11);
      IntSummaryStatistics counts =
          clients.stream().mapToInt(client -> client.owned.size()).summaryStatistics();
      assertThat(counts.getMax() - counts.getMin())
          .isLessThanOrEqualTo(assignor.equals("range") ? TOPICS.size() : 1);
    }
  }

  @Test
  void commitWithAnOlderEpochIsValidOnlyForKeptPartitions() {
    Client first = new Client("a").sendHeartbeat();
    int oldEpoch = first.epoch;
    Set<StreamPartition> revoked = new HashSet<>(first.owned);
    Client second = new Client("b").sendHeartbeat();
    revoked.removeAll(first.sendHeartbeat().owned);
    assertThat(group.validateCommit("a", oldEpoch, revoked)).isEqualTo(Errors.NONE);
    first.sendHeartbeat();

    assertThat(second.sendHeartbeat().owned).isEqualTo(revoked);
    assertThat(group.validateCommit("a", oldEpoch, first.owned)).isEqualTo(Errors.NONE);
    assertThat(group.validateCommit("a", oldEpoch, revoked)).isEqualTo(Errors.STALE_MEMBER_EPOCH);
    assertThat(group.validateCommit("", -1, revoked)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  /** librdkafka takes an assignment only after a Metadata response, which an outage delays. */
  @Test
  void partitionThatIsReassignedBeforeItsMemberTakesItIsReleased() {
    Client slow = new Client("a");
    Client leaving = new Client("b");
    slow.assignor = "range";
    leaving.assignor = "range";
    for (int round = 0; round < 5; round++) {
      List.of(slow, leaving).forEach(Client::sendHeartbeat);
    }

    var _ = leaving.sendRequest(-1);
    assertThat(slow.sendRequest(slow.epoch).orElseThrow().listAssignment()).hasSize(11);
    Client successor = new Client("b");
    successor.assignor = "range";
    for (int round = 0; round < 5; round++) {
      List.of(successor, slow).forEach(Client::sendHeartbeat);
    }

    assertThat(listOwned(List.of(slow, successor))).hasSize(11).doesNotHaveDuplicates();
  }

  @Test
  void memberThatKeepsRevokedPartitionsIsRemoved() {
    Client stuck = new Client("a").sendHeartbeat().sendHeartbeat();
    Client second = new Client("b").sendHeartbeat();
    var _ = stuck.sendRequest(stuck.epoch);
    advanceClock(REBALANCE_TIMEOUT_MILLIS + 1);

    assertThat(second.sendHeartbeat().owned).hasSize(11);
    assertThatThrownBy(stuck::sendHeartbeat).isInstanceOf(UnknownMemberIdException.class);
  }

  @Test
  void silentMemberExpiresThroughAChangeOfCoordinator() {
    new Client("a").sendHeartbeat();
    advanceClock(AssignedGroup.SESSION_TIMEOUT_MILLIS / 2);
    changeCoordinator();
    assertThat(group.hasMembers()).isTrue();
    advanceClock(AssignedGroup.SESSION_TIMEOUT_MILLIS / 2 + 1);
    assertThat(group.hasMembers()).isFalse();
  }

  @Test
  void restartedStaticMemberGetsItsPartitionsBack() {
    Client first = new Client("a");
    first.instanceId = "instance";
    Client other = new Client("b");
    for (int round = 0; round < 4; round++) {
      List.of(first, other).forEach(Client::sendHeartbeat);
    }
    Client successor = new Client("c");
    successor.instanceId = "instance";
    assertThatThrownBy(successor::sendHeartbeat).isInstanceOf(UnreleasedInstanceIdException.class);

    var _ = first.sendRequest(-2);
    assertThat(other.sendHeartbeat().owned).doesNotContainAnyElementsOf(first.owned);
    assertThat(successor.sendHeartbeat().owned).isNotEmpty().isEqualTo(first.owned);
  }

  private static List<StreamPartition> listOwned(List<Client> clients) {
    return clients.stream().flatMap(client -> client.owned.stream()).toList();
  }

  private static Map<Integer, Integer> resolveStreams(TopicSubscription subscription) {
    return subscription.names().stream()
        .collect(Collectors.toMap(Integer::parseInt, Integer::parseInt));
  }

  private AssignedGroup createGroup() {
    return new AssignedGroup(() -> nowMillis, () -> storedState = encodeState(), _ -> true);
  }

  private byte[] encodeState() {
    WireWriter writer = new WireWriter();
    group.writeTo(writer);
    return writer.toArray();
  }

  private void changeCoordinator() {
    group = createGroup();
    group.restoreState(new WireReader(storedState));
  }

  private void advanceClock(long millis) {
    nowMillis += millis;
    group.expireMembers();
  }
}
