package dev.spillway.server.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.server.kafka.metadata.Topic;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The classic rebalance protocol for one group. Single-threaded.
 *
 * <p>EMPTY or STABLE becomes PREPARING_REBALANCE when a member joins, leaves or changes its
 * subscription. That becomes COMPLETING_REBALANCE, in a new generation, when every member has
 * joined or timed out, and then STABLE when the leader (the oldest member) sends the assignments.
 */
final class ClassicGroup {
  private static final int MIN_SESSION_TIMEOUT_MILLIS = 1000;
  private static final int MAX_SESSION_TIMEOUT_MILLIS = 1_800_000;

  private final SequencedMap<String, GroupMember> members = new LinkedHashMap<>();

  /** Expiry time of each member id that was issued and has not been used to join yet. */
  private final Map<String, Long> issuedMemberIds = new HashMap<>();

  private final UnassignedViews unassignedViews = new UnassignedViews();
  private final LongSupplier clockMillis;
  private final Consumer<ClassicGroup> saveState;
  private final LongPredicate tryReserveBytes;
  private GroupState state = GroupState.EMPTY;
  private int generationId;
  private String protocolType = "";
  private String protocolName = "";
  private long rebalanceDeadlineMillis;
  private boolean hasUnsavedChange;

  /**
   * {@code saveState} runs whenever a successor of this coordinator needs a new {@link #writeTo}.
   * {@code tryReserveBytes} must grant each growth of {@link #computeByteCount}.
   */
  ClassicGroup(
      LongSupplier clockMillis, Consumer<ClassicGroup> saveState, LongPredicate tryReserveBytes) {
    this.tryReserveBytes = tryReserveBytes;
    this.clockMillis = clockMillis;
    this.saveState = saveState;
  }

  /**
   * With {@code memberIdRequired}, a new member first receives its id and then joins again, so that
   * a retried request cannot add it twice.
   */
  CompletableFuture<JoinGroupResponseData> join(
      JoinGroupRequestData request, String clientId, String clientHost, boolean memberIdRequired) {
    Errors error = validateJoin(request);
    if (error == Errors.NONE && !tryReserveBytes.test(computeAddedBytes(request, clientId))) {
      error = Errors.GROUP_MAX_SIZE_REACHED;
    }
    if (error != Errors.NONE) {
      return completedFuture(createJoinError(error, request.memberId()));
    }
    String memberId = request.memberId();
    if (memberId.isEmpty()) {
      memberId = UUID.randomUUID().toString();
      if (memberIdRequired && request.groupInstanceId() == null) {
        issuedMemberIds.put(memberId, clockMillis.getAsLong() + request.sessionTimeoutMs());
        return completedFuture(createJoinError(Errors.MEMBER_ID_REQUIRED, memberId));
      }
      findStaticMember(request.groupInstanceId())
          .ifPresent(previous -> discardMember(previous, Errors.FENCED_INSTANCE_ID));
    }
    issuedMemberIds.remove(memberId);
    GroupMember member =
        members.computeIfAbsent(
            memberId, id -> new GroupMember(id, request.groupInstanceId(), clientId, clientHost));
    protocolType = request.protocolType();
    member.failPendingRequests(Errors.REBALANCE_IN_PROGRESS, clockMillis.getAsLong());
    member.lastRequestMillis = clockMillis.getAsLong();
    boolean changed = member.updateSubscription(request);
    // A leader that joins a stable group asks for new assignments, for example for a new topic.
    if (!changed
        && (state == GroupState.COMPLETING_REBALANCE
            || (state == GroupState.STABLE && !isLeader(member)))) {
      return completedFuture(createJoinResponse(member));
    }
    var response = new CompletableFuture<JoinGroupResponseData>();
    member.pendingJoin = response;
    startRebalance();
    return response;
  }

  CompletableFuture<SyncGroupResponseData> sync(SyncGroupRequestData request) {
    Errors error = heartbeat(request.memberId(), request.groupInstanceId(), request.generationId());
    GroupMember member = members.get(request.memberId());
    if (error != Errors.NONE || member == null) {
      return completedFuture(new SyncGroupResponseData().setErrorCode(error.code()));
    }
    if (state == GroupState.STABLE) {
      return completedFuture(createSyncResponse(member));
    }
    long addedBytes =
        request.assignments().stream().mapToLong(entry -> entry.assignment().length).sum();
    if (isLeader(member) && !tryReserveBytes.test(addedBytes)) {
      return completedFuture(
          new SyncGroupResponseData().setErrorCode(Errors.GROUP_MAX_SIZE_REACHED.code()));
    }
    member.failPendingRequests(Errors.REBALANCE_IN_PROGRESS, clockMillis.getAsLong());
    var response = new CompletableFuture<SyncGroupResponseData>();
    member.pendingSync = response;
    if (isLeader(member)) {
      completeAssignment(request);
    }
    return response;
  }

  Errors heartbeat(String memberId, @Nullable String instanceId, int generation) {
    Errors error = renewSession(memberId, instanceId, generation);
    return error == Errors.NONE && state == GroupState.PREPARING_REBALANCE
        ? Errors.REBALANCE_IN_PROGRESS
        : error;
  }

  /** Starts a rebalance if the members have not assigned one of their views in {@code topics}. */
  void checkAssignments(Map<String, Topic> topics) {
    if (state == GroupState.STABLE
        && unassignedViews.needsRebalance(generationId, protocolName, members.values(), topics)) {
      startRebalance();
    }
  }

  /** A client that assigns its own partitions commits with generation -1, to an empty group. */
  Errors validateCommit(String memberId, @Nullable String instanceId, int generation) {
    if (generation < 0 && members.isEmpty()) {
      return Errors.NONE;
    }
    Errors error = renewSession(memberId, instanceId, generation);
    return error == Errors.NONE && state == GroupState.COMPLETING_REBALANCE
        ? Errors.REBALANCE_IN_PROGRESS
        : error;
  }

  Errors leave(String memberId, @Nullable String instanceId) {
    if (issuedMemberIds.remove(memberId) != null) {
      return Errors.NONE;
    }
    GroupMember member =
        memberId.isEmpty() ? findStaticMember(instanceId).orElse(null) : members.get(memberId);
    if (member == null) {
      return getUnknownMemberError(instanceId);
    }
    discardMember(member, Errors.UNKNOWN_MEMBER_ID);
    startRebalance();
    return Errors.NONE;
  }

  /** Removes the members that missed their session timeout or the rebalance deadline. */
  void expireMembers() {
    long nowMillis = clockMillis.getAsLong();
    issuedMemberIds.values().removeIf(expiryMillis -> expiryMillis < nowMillis);
    boolean overdue = state != GroupState.STABLE && nowMillis >= rebalanceDeadlineMillis;
    Predicate<GroupMember> isExpired =
        member -> member.isExpired(nowMillis) || (overdue && !member.isWaitingForResponse());
    if (members.values().removeIf(isExpired)) {
      hasUnsavedChange = true;
      startRebalance();
    }
    for (GroupMember member : members.values()) {
      hasUnsavedChange |= member.updateStoredSilence(nowMillis, state == GroupState.STABLE);
    }
    if (hasUnsavedChange) {
      save();
    }
  }

  void failPendingRequests(Errors error) {
    members.values().forEach(member -> member.failPendingRequests(error, clockMillis.getAsLong()));
  }

  /** Makes the next {@link #expireMembers} save the state. */
  void markUnsaved() {
    hasUnsavedChange = true;
  }

  long computeByteCount() {
    return (long) GroupMember.FIXED_BYTES * issuedMemberIds.size()
        + protocolType.length()
        + members.values().stream().mapToLong(GroupMember::computeByteCount).sum();
  }

  private long computeAddedBytes(JoinGroupRequestData request, String clientId) {
    GroupMember member = members.get(request.memberId());
    return GroupMember.computeByteCount(request, clientId)
        - (member == null ? 0 : member.computeByteCount() - member.assignment.length)
        + request.protocolType().length()
        - protocolType.length();
  }

  /** Returns a copy, with the oldest member first. */
  List<String> listMemberIds() {
    return List.copyOf(members.keySet());
  }

  boolean hasMembers() {
    return !members.isEmpty();
  }

  boolean isUnused() {
    return members.isEmpty() && issuedMemberIds.isEmpty();
  }

  DescribedGroup describe() {
    var description =
        new DescribedGroup()
            .setGroupState(state.toString())
            .setProtocolType(members.isEmpty() ? "consumer" : protocolType)
            .setProtocolData(state == GroupState.STABLE ? protocolName : "");
    for (GroupMember member : members.values()) {
      description
          .members()
          .add(
              new DescribedGroupMember()
                  .setMemberId(member.memberId)
                  .setGroupInstanceId(member.instanceId)
                  .setClientId(member.clientId)
                  .setClientHost(member.clientHost)
                  .setMemberMetadata(member.getMetadata(protocolName))
                  .setMemberAssignment(member.assignment));
    }
    return description;
  }

  /**
   * Encodes the group, so that another coordinator can continue it, and a stable one without a
   * rebalance. A member that waits for its first generation joins again anyway.
   */
  void writeTo(WireWriter writer) {
    writer
        .writeByte(Format.CONSUMER_GROUP.getVersion())
        .writeBoolean(state == GroupState.STABLE)
        .writeInt(generationId)
        .writeString(protocolType)
        .writeString(protocolName)
        .writeList(
            members.values().stream().filter(member -> member.hasGeneration).toList(),
            GroupMember::writeTo);
  }

  /**
   * Restores the result of {@link #writeTo}. Time without a coordinator counts toward no session
   * timeout.
   */
  void restoreState(WireReader reader) {
    Format.CONSUMER_GROUP.readVersion(reader);
    boolean isStable = reader.readBoolean();
    generationId = reader.readInt();
    protocolType = reader.readString();
    protocolName = reader.readString();
    for (GroupMember member : reader.readList(GroupMember::readFrom)) {
      member.lastRequestMillis = clockMillis.getAsLong() - member.storedSilenceMillis;
      members.put(member.memberId, member);
      state = isStable ? GroupState.STABLE : GroupState.PREPARING_REBALANCE;
    }
    resetRebalanceDeadline();
  }

  static JoinGroupResponseData createJoinError(Errors error, String memberId) {
    return new JoinGroupResponseData().setErrorCode(error.code()).setMemberId(memberId);
  }

  private Errors validateJoin(JoinGroupRequestData request) {
    String memberId = request.memberId();
    if (request.sessionTimeoutMs() < MIN_SESSION_TIMEOUT_MILLIS
        || request.sessionTimeoutMs() > MAX_SESSION_TIMEOUT_MILLIS) {
      return Errors.INVALID_SESSION_TIMEOUT;
    }
    if (memberId.isEmpty()
        && members.size() + issuedMemberIds.size() >= ConsumerGroup.MAX_MEMBER_COUNT) {
      return Errors.GROUP_MAX_SIZE_REACHED;
    }
    if (!memberId.isEmpty()
        && !members.containsKey(memberId)
        && !issuedMemberIds.containsKey(memberId)) {
      return getUnknownMemberError(request.groupInstanceId());
    }
    boolean compatible =
        (members.isEmpty() || protocolType.equals(request.protocolType()))
            && request.protocols().stream()
                .anyMatch(offer -> isSupportedByOthers(offer.name(), memberId));
    return compatible ? Errors.NONE : Errors.INCONSISTENT_GROUP_PROTOCOL;
  }

  private boolean isSupportedByOthers(String protocol, String memberId) {
    return members.values().stream()
        .allMatch(
            other -> other.memberId.equals(memberId) || other.protocols.containsKey(protocol));
  }

  private Errors renewSession(String memberId, @Nullable String instanceId, int generation) {
    GroupMember member = members.get(memberId);
    if (member == null) {
      // librdkafka clears its member id when its session times out, and then commits. An empty id
      // is not that of a replaced instance.
      return memberId.isEmpty() ? Errors.UNKNOWN_MEMBER_ID : getUnknownMemberError(instanceId);
    }
    if (generation != generationId) {
      return Errors.ILLEGAL_GENERATION;
    }
    member.lastRequestMillis = clockMillis.getAsLong();
    return Errors.NONE;
  }

  private Errors getUnknownMemberError(@Nullable String instanceId) {
    return findStaticMember(instanceId).isPresent()
        ? Errors.FENCED_INSTANCE_ID
        : Errors.UNKNOWN_MEMBER_ID;
  }

  private Optional<GroupMember> findStaticMember(@Nullable String instanceId) {
    return members.values().stream()
        .filter(member -> instanceId != null && instanceId.equals(member.instanceId))
        .findFirst();
  }

  private void discardMember(GroupMember member, Errors error) {
    members.remove(member.memberId);
    hasUnsavedChange = true;
    member.failPendingRequests(error, clockMillis.getAsLong());
  }

  private void save() {
    hasUnsavedChange = false;
    saveState.accept(this);
  }

  private void startRebalance() {
    if (members.isEmpty()) {
      state = GroupState.EMPTY;
      save();
      return;
    }
    if (state != GroupState.PREPARING_REBALANCE) {
      state = GroupState.PREPARING_REBALANCE;
      resetRebalanceDeadline();
      var retry = new SyncGroupResponseData().setErrorCode(Errors.REBALANCE_IN_PROGRESS.code());
      members.values().forEach(member -> member.completeSync(retry, clockMillis.getAsLong()));
    }
    if (members.values().stream().allMatch(member -> member.pendingJoin != null)) {
      startGeneration();
    }
  }

  private void startGeneration() {
    generationId++;
    state = GroupState.COMPLETING_REBALANCE;
    resetRebalanceDeadline();
    GroupMember leader = getLeader();
    protocolName =
        leader.protocols.keySet().stream()
            .filter(protocol -> isSupportedByOthers(protocol, leader.memberId))
            .findFirst()
            .orElseThrow();
    for (GroupMember member : members.values()) {
      member.assignment = new byte[0];
      member.hasGeneration = true;
      member.completeJoin(createJoinResponse(member), clockMillis.getAsLong());
    }
  }

  private void completeAssignment(SyncGroupRequestData request) {
    for (var assignment : request.assignments()) {
      GroupMember member = members.get(assignment.memberId());
      if (member != null) {
        member.assignment = assignment.assignment();
      }
    }
    state = GroupState.STABLE;
    save();
    for (GroupMember member : members.values()) {
      member.completeSync(createSyncResponse(member), clockMillis.getAsLong());
    }
  }

  private void resetRebalanceDeadline() {
    int timeoutMillis =
        members.values().stream().mapToInt(member -> member.rebalanceTimeoutMillis).max().orElse(0);
    rebalanceDeadlineMillis = clockMillis.getAsLong() + timeoutMillis;
  }

  private GroupMember getLeader() {
    return members.sequencedValues().getFirst();
  }

  private boolean isLeader(GroupMember member) {
    return getLeader().memberId.equals(member.memberId);
  }

  private JoinGroupResponseData createJoinResponse(GroupMember member) {
    List<JoinGroupResponseMember> subscriptions =
        isLeader(member)
            ? members.values().stream().map(this::describeSubscription).toList()
            : List.of();
    return new JoinGroupResponseData()
        .setGenerationId(generationId)
        .setProtocolType(protocolType)
        .setProtocolName(protocolName)
        .setLeader(getLeader().memberId)
        .setMemberId(member.memberId)
        .setMembers(subscriptions);
  }

  private JoinGroupResponseMember describeSubscription(GroupMember member) {
    return new JoinGroupResponseMember()
        .setMemberId(member.memberId)
        .setGroupInstanceId(member.instanceId)
        .setMetadata(member.getMetadata(protocolName));
  }

  private SyncGroupResponseData createSyncResponse(GroupMember member) {
    return new SyncGroupResponseData()
        .setProtocolType(protocolType)
        .setProtocolName(protocolName)
        .setAssignment(member.assignment);
  }
}
