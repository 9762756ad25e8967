package dev.spillway.server.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ClassicGroupTest {
  private static final int SESSION_TIMEOUT_MILLIS = 10_000;
  private static final int REBALANCE_TIMEOUT_MILLIS = 5_000;

  private long nowMillis;
  private final List<byte[]> savedStates = new ArrayList<>();
  private ClassicGroup group = createGroup();

  @Test
  void expiresAMemberAfterItsSessionTimeout() {
    JoinGroupResponseData member = startStableGroup(createJoin("", "range"));
    advanceClock(SESSION_TIMEOUT_MILLIS);
    assertThat(sendHeartbeat(member)).isEqualTo(Errors.NONE);
    advanceClock(SESSION_TIMEOUT_MILLIS + 1);
    assertThat(sendHeartbeat(member)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(group.isUnused()).isTrue();
  }

  @Test
  void completesARebalanceWithoutAMemberThatDoesNotRejoin() {
    JoinGroupResponseData first = startStableGroup(createJoin("", "range"));
    var second = joinGroup(createJoin("", "range"));
    assertThat(sendHeartbeat(first)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(group.validateCommit(first.memberId(), null, 1)).isEqualTo(Errors.NONE);
    assertThat(second).isNotDone();
    advanceClock(REBALANCE_TIMEOUT_MILLIS);
    assertThat(second.getNow(null).members()).hasSize(1);
    assertThat(group.validateCommit(first.memberId(), null, 1)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void restartsARebalanceWhoseLeaderSendsNoAssignment() {
    JoinGroupResponseData first = startStableGroup(createJoin("", "range"));
    var second = joinGroup(createJoin("", "range"));
    assertThat(joinGroup(createJoin(first.memberId(), "range")).getNow(null).members()).hasSize(2);
    assertThat(sendHeartbeat(first)).isEqualTo(Errors.ILLEGAL_GENERATION);
    var assignment = syncGroup(second.getNow(null));
    assertThat(assignment).isNotDone();
    advanceClock(REBALANCE_TIMEOUT_MILLIS);
    assertThat(assignment.getNow(null).errorCode()).isEqualTo(Errors.REBALANCE_IN_PROGRESS.code());
  }

  @Test
  void fencesThePreviousHolderOfAnInstanceId() {
    JoinGroupResponseData previous =
        startStableGroup(createJoin("", "range").setGroupInstanceId("i"));
    JoinGroupResponseData current =
        startStableGroup(createJoin("", "range").setGroupInstanceId("i"));
    assertThat(group.heartbeat(previous.memberId(), "i", current.generationId()))
        .isEqualTo(Errors.FENCED_INSTANCE_ID);
    assertThat(sendHeartbeat(current)).isEqualTo(Errors.NONE);
  }

  @Test
  void doesNotFenceAStaticMemberThatHasClearedItsMemberId() {
    int generation =
        startStableGroup(createJoin("", "range").setGroupInstanceId("i")).generationId();
    assertThat(group.validateCommit("", "i", generation)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(group.heartbeat("", "i", generation)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void refusesAnIncompatibleAssignorAndACommitFromOutside() {
    startStableGroup(createJoin("", "range"));
    assertThat(joinGroup(createJoin("", "sticky")).getNow(null).errorCode())
        .isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL.code());
    assertThat(group.validateCommit("", null, -1)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void limitsIssuedMemberIdsUntilTheyExpire() {
    for (int count = 0; count < ConsumerGroup.MAX_MEMBER_COUNT; count++) {
      assertThat(requestMemberId()).isEqualTo(Errors.MEMBER_ID_REQUIRED);
    }
    assertThat(requestMemberId()).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
    advanceClock(SESSION_TIMEOUT_MILLIS + 1);
    assertThat(requestMemberId()).isEqualTo(Errors.MEMBER_ID_REQUIRED);
  }

  @Test
  void restoredGroupEqualsTheEncodedOne() {
    startStableGroup(createJoin("", "range").setGroupInstanceId("i"));
    var restored = new ClassicGroup(() -> nowMillis, _ -> {}, _ -> true);
    restored.restoreState(new WireReader(encodeState(group)));
    assertThat(restored.describe()).isEqualTo(group.describe());
  }

  @Test
  void expiresADeadMemberAlthoughTheCoordinatorKeepsChanging() {
    startStableGroup(createJoin("", "range"));

    for (int changeCount = 0; changeCount < 2; changeCount++) {
      var blocked = joinGroup(createJoin("", "range"));
      advanceClock(SESSION_TIMEOUT_MILLIS * 2 / 5);
      assertThat(blocked).isNotDone();
      changeCoordinator();
    }
    var successor = joinGroup(createJoin("", "range"));
    advanceClock(SESSION_TIMEOUT_MILLIS * 2 / 5);

    assertThat(successor.getNow(null).members()).hasSize(1);
  }

  @Test
  void nextCoordinatorDoesNotWaitForAMemberThatHasLeft() {
    JoinGroupResponseData first = startStableGroup(createJoin("", "range"));
    var second = joinGroup(createJoin("", "range"));
    first = startStableGroup(createJoin(first.memberId(), "range"));
    group.leave(second.getNow(null).memberId(), null);
    advanceClock(1);

    changeCoordinator();

    assertThat(sendHeartbeat(first)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(joinGroup(createJoin(first.memberId(), "range")).getNow(null).members()).hasSize(1);
  }

  @Test
  void regularHeartbeatsCauseNoWrite() {
    JoinGroupResponseData member = startStableGroup(createJoin("", "range"));

    for (int count = 0; count < 10; count++) {
      advanceClock(SESSION_TIMEOUT_MILLIS / 3);
      sendHeartbeat(member);
    }

    assertThat(savedStates).hasSize(1);
  }

  private ClassicGroup createGroup() {
    return new ClassicGroup(
        () -> nowMillis, changed -> savedStates.add(encodeState(changed)), _ -> true);
  }

  /** The outage before the change is longer than any session. */
  private void changeCoordinator() {
    nowMillis += 2 * SESSION_TIMEOUT_MILLIS;
    group = createGroup();
    group.restoreState(new WireReader(savedStates.getLast()));
  }

  private static byte[] encodeState(ClassicGroup group) {
    WireWriter writer = new WireWriter();
    group.writeTo(writer);
    return writer.toArray();
  }

  private void advanceClock(long millis) {
    nowMillis += millis;
    group.expireMembers();
  }

  private Errors requestMemberId() {
    return Errors.forCode(group.join(createJoin("", "range"), "c", "h", true).join().errorCode());
  }

  private JoinGroupResponseData startStableGroup(JoinGroupRequestData request) {
    JoinGroupResponseData member = joinGroup(request).getNow(null);
    assertThat(syncGroup(member).getNow(null).errorCode()).isZero();
    return member;
  }

  private CompletableFuture<JoinGroupResponseData> joinGroup(JoinGroupRequestData request) {
    return group.join(request, "client", "host", false);
  }

  private CompletableFuture<SyncGroupResponseData> syncGroup(JoinGroupResponseData member) {
    return group.sync(
        new SyncGroupRequestData()
            .setMemberId(member.memberId())
            .setGenerationId(member.generationId()));
  }

  private Errors sendHeartbeat(JoinGroupResponseData member) {
    return group.heartbeat(member.memberId(), null, member.generationId());
  }

  private static JoinGroupRequestData createJoin(String memberId, String assignor) {
    var request =
        new JoinGroupRequestData()
            .setMemberId(memberId)
            .setProtocolType("consumer")
            .setSessionTimeoutMs(SESSION_TIMEOUT_MILLIS)
            .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MILLIS);
    request.protocols().add(new JoinGroupRequestProtocol().setName(assignor));
    return request;
  }
}
