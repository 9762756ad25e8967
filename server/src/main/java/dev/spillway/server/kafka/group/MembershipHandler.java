package dev.spillway.server.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.log.state.command.Member;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.MetadataCache;
import dev.spillway.server.kafka.produce.ProduceHandler;
import dev.spillway.server.kafka.wire.Request;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/** Answers the requests with which consumers find, join and leave a group. */
public final class MembershipHandler {
  private static final int FIRST_JOIN_VERSION_WITH_ISSUED_IDS = 4;
  private static final int FIRST_LEAVE_VERSION_WITH_MEMBER_LIST = 3;
  private static final int FIRST_FLEXIBLE_FIND_VERSION = 3;

  private final GroupCoordinator coordinator;
  private final MetadataCache cache;

  public MembershipHandler(GroupCoordinator coordinator, MetadataCache cache) {
    this.coordinator = coordinator;
    this.cache = cache;
  }

  public FindCoordinatorResponseData findCoordinator(Request request) {
    var body = request.parseBody(FindCoordinatorRequestData::new);
    var response = new FindCoordinatorResponseData().setNodeId(-1).setPort(-1);
    if (body.keyType() != CoordinatorType.GROUP.id()) {
      // The Java client shows the message only with the first code; librdkafka, which uses an older
      // version, stops retrying only on the second.
      Errors error =
          request.getVersion() >= FIRST_FLEXIBLE_FIND_VERSION
              ? Errors.INVALID_REQUEST
              : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
      return response.setErrorCode(error.code()).setErrorMessage(ProduceHandler.NO_TRANSACTIONS);
    }
    ClusterMetadata metadata = cache.getMetadata();
    if (!metadata.isServing()) {
      request.disconnectAfterResponse();
      return response.setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code());
    }
    Member member = metadata.getCoordinator(body.key());
    return response
        .setNodeId(member.nodeId())
        .setHost(member.addresses().kafka().host())
        .setPort(member.addresses().kafka().port());
  }

  public CompletableFuture<JoinGroupResponseData> joinGroup(Request request) {
    var body = request.parseBody(JoinGroupRequestData::new);
    String host = request.getSession().getHost();
    boolean memberIdRequired = request.getVersion() >= FIRST_JOIN_VERSION_WITH_ISSUED_IDS;
    return coordinator.updateGroup(
        request,
        body.groupId(),
        (group, _) ->
            group.getAssigned().hasGrants()
                ? completedFuture(
                    ClassicGroup.createJoinError(
                        Errors.INCONSISTENT_GROUP_PROTOCOL, body.memberId()))
                : group
                    .getClassic()
                    .join(body, request.getClientId(), host, memberIdRequired)
                    .thenCompose(response -> commitStaticMember(group, body, response)),
        error -> ClassicGroup.createJoinError(error, body.memberId()));
  }

  /** A later coordinator would fence a static member whose id it does not find in the store. */
  private CompletableFuture<JoinGroupResponseData> commitStaticMember(
      ConsumerGroup group, JoinGroupRequestData body, JoinGroupResponseData response) {
    if (body.groupInstanceId() == null
        || !body.memberId().isEmpty()
        || response.errorCode() != Errors.NONE.code()) {
      return completedFuture(response);
    }
    return coordinator
        .commitState(body.groupId(), group)
        .thenApply(
            isStored ->
                isStored
                    ? response
                    : ClassicGroup.createJoinError(Errors.GROUP_MAX_SIZE_REACHED, ""));
  }

  public CompletableFuture<SyncGroupResponseData> syncGroup(Request request) {
    var body = request.parseBody(SyncGroupRequestData::new);
    return coordinator.updateGroup(
        request,
        body.groupId(),
        (group, _) -> group.getClassic().sync(body),
        error -> new SyncGroupResponseData().setErrorCode(error.code()));
  }

  public CompletableFuture<HeartbeatResponseData> renewSession(Request request) {
    var body = request.parseBody(HeartbeatRequestData::new);
    return coordinator
        .updateGroup(
            request,
            body.groupId(),
            (group, _) -> {
              ClassicGroup classic = group.getClassic();
              classic.checkAssignments(cache.getMetadata().topics());
              return completedFuture(
                  classic.heartbeat(body.memberId(), body.groupInstanceId(), body.generationId()));
            },
            error -> error)
        .thenApply(error -> new HeartbeatResponseData().setErrorCode(error.code()));
  }

  public CompletableFuture<LeaveGroupResponseData> leaveGroup(Request request) {
    var body = request.parseBody(LeaveGroupRequestData::new);
    return coordinator.updateGroup(
        request,
        body.groupId(),
        (group, _) -> completedFuture(removeMembers(group, body, request.getVersion())),
        error -> new LeaveGroupResponseData().setErrorCode(error.code()));
  }

  private static LeaveGroupResponseData removeMembers(
      ConsumerGroup group, LeaveGroupRequestData body, short version) {
    var response = new LeaveGroupResponseData();
    if (version < FIRST_LEAVE_VERSION_WITH_MEMBER_LIST) {
      return response.setErrorCode(group.removeMember(body.memberId(), null).code());
    }
    for (var member : body.members()) {
      response
          .members()
          .add(
              new MemberResponse()
                  .setMemberId(member.memberId())
                  .setGroupInstanceId(member.groupInstanceId())
                  .setErrorCode(
                      group.removeMember(member.memberId(), member.groupInstanceId()).code()));
    }
    return response;
  }
}
