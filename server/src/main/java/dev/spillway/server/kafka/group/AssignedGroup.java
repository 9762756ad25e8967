package dev.spillway.server.kafka.group;

import static java.util.Objects.requireNonNullElse;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.server.kafka.group.GroupStore.StreamPartition;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.Topic;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The members of a group that use the consumer protocol (KIP-848), in which the coordinator assigns
 * the partitions. Single-threaded.
 *
 * <p>A partition is granted to at most one member. Each change of the members or their
 * subscriptions gives new targets, and each heartbeat moves its member toward its own. For example,
 * B joins while A has partitions 0 and 1. B gets an empty assignment, and A's next response omits
 * 1. A commits its offset and reports that it owns only 0, which ends the grant and raises A's
 * epoch. B's next response has 1. A response is sent only once the grants in it are stored.
 *
 * <p>A client reports its partitions only when they change. So a grant is revoked only after it is
 * acknowledged: a client that had not taken the partition yet would see no change, and never
 * answer.
 */
final class AssignedGroup {
  /** Kafka's default. In this protocol a client cannot choose it. */
  static final int SESSION_TIMEOUT_MILLIS = 45_000;

  private static final int JOIN_EPOCH = 0;
  private static final int STATIC_LEAVE_EPOCH = -2;

  /**
   * A heartbeat and its context.
   *
   * @param owned null unless the member reports its partitions
   * @param topics equal for as long as {@code resolver} gives equal results
   * @param isBlocked whether classic members have the partitions
   */
  record Heartbeat(
      ConsumerGroupHeartbeatRequestData body,
      String clientId,
      String clientHost,
      @Nullable Set<StreamPartition> owned,
      Object topics,
      Function<TopicSubscription, Map<Integer, Integer>> resolver,
      boolean isBlocked) {}

  private final Map<String, AssignedMember> members = new LinkedHashMap<>();
  private final LongSupplier clockMillis;
  private final Runnable saveState;
  private final LongPredicate tryReserveBytes;
  private int lastEpoch;
  private long changeCount;
  private long storedChangeCount;

  AssignedGroup(LongSupplier clockMillis, Runnable saveState, LongPredicate tryReserveBytes) {
    this.clockMillis = clockMillis;
    this.saveState = saveState;
    this.tryReserveBytes = tryReserveBytes;
  }

  /**
   * Returns the member, or nothing if it has left. The caller stores any {@linkplain
   * #hasUnstoredChange change}. A refusal is a Kafka {@code ApiException}.
   */
  Optional<AssignedMember> processHeartbeat(Heartbeat heartbeat) {
    ConsumerGroupHeartbeatRequestData body = heartbeat.body();
    if (body.memberEpoch() < JOIN_EPOCH) {
      leaveGroup(body.memberId(), body.memberEpoch() == STATIC_LEAVE_EPOCH);
      return Optional.empty();
    }
    boolean isJoin = body.memberEpoch() == JOIN_EPOCH;
    AssignedMember member = isJoin ? findOrCreateMember(body) : getCurrentMember(body);
    member.lastRequestMillis = clockMillis.getAsLong();
    boolean isSubscriptionChanged = updateSubscription(member, heartbeat);
    if (isJoin) {
      admitMember(member, heartbeat);
    }
    if (body.rebalanceTimeoutMs() > 0) {
      member.rebalanceTimeoutMillis = body.rebalanceTimeoutMs();
    }
    if (isJoin || isSubscriptionChanged) {
      assignTargets();
    }
    revokePartitions(member, heartbeat);
    if (!heartbeat.isBlocked() && member.revoking.isEmpty()) {
      grantPartitions(member);
    }
    return Optional.of(member);
  }

  private AssignedMember findOrCreateMember(ConsumerGroupHeartbeatRequestData body) {
    AssignedMember member = members.get(body.memberId());
    if (member != null) {
      return member;
    }
    Optional<AssignedMember> predecessor = findStaticMember(body.instanceId());
    if (predecessor.isPresent() && !predecessor.get().isAway) {
      throw Errors.UNRELEASED_INSTANCE_ID.exception(
          "group.instance.id %s is in use; a consumer that crashed keeps it for %d ms"
              .formatted(body.instanceId(), SESSION_TIMEOUT_MILLIS));
    }
    if (predecessor.isEmpty() && members.size() >= ConsumerGroup.MAX_MEMBER_COUNT) {
      throw Errors.GROUP_MAX_SIZE_REACHED.exception();
    }
    return predecessor.orElseGet(() -> new AssignedMember(body.instanceId()));
  }

  private AssignedMember getCurrentMember(ConsumerGroupHeartbeatRequestData body) {
    AssignedMember member = members.get(body.memberId());
    if (member == null) {
      throw Errors.UNKNOWN_MEMBER_ID.exception();
    }
    if (member.isAway
        || body.memberEpoch() > member.epoch
        || body.memberEpoch() < member.previousEpoch) {
      throw Errors.FENCED_MEMBER_EPOCH.exception();
    }
    return member;
  }

  /** Returns whether the targets are outdated. A refusal leaves {@code member} as it was. */
  @SuppressWarnings("ReferenceEquality") // A map of topics is replaced, never modified.
  private boolean updateSubscription(AssignedMember member, Heartbeat heartbeat) {
    ConsumerGroupHeartbeatRequestData body = heartbeat.body();
    boolean isJoin = body.memberEpoch() == JOIN_EPOCH;
    TopicSubscription previous = isJoin ? TopicSubscription.NONE : member.subscription;
    TopicSubscription subscription =
        new TopicSubscription(
            requireNonNullElse(body.subscribedTopicNames(), previous.names()),
            requireNonNullElse(body.subscribedTopicRegex(), previous.regex()));
    ServerAssignor assignor =
        body.serverAssignor() == null
            ? (isJoin ? ServerAssignor.UNIFORM : member.assignor)
            : parseAssignor(body.serverAssignor());
    boolean isChanged = !subscription.equals(member.subscription) || assignor != member.assignor;
    if (!isJoin && !isChanged && member.resolvedTopics == heartbeat.topics()) {
      return false;
    }
    Map<Integer, Integer> partitionCounts = heartbeat.resolver().apply(subscription);
    long addedBytes = subscription.computeByteCount() - previous.computeByteCount();
    if (isJoin) {
      addedBytes += GroupMember.FIXED_BYTES + (long) heartbeat.clientId().length();
    }
    if (!tryReserveBytes.test(addedBytes)) {
      throw Errors.GROUP_MAX_SIZE_REACHED.exception();
    }
    isChanged |= !partitionCounts.equals(member.partitionCounts);
    member.subscription = subscription;
    member.assignor = assignor;
    member.partitionCounts = partitionCounts;
    member.resolvedTopics = heartbeat.topics();
    return isChanged;
  }

  private static ServerAssignor parseAssignor(String name) {
    return ServerAssignor.findByName(name)
        .orElseThrow(
            () ->
                Errors.UNSUPPORTED_ASSIGNOR.exception(
                    "group.remote.assignor must be uniform or range"));
  }

  /** A member that joins owns nothing. It keeps its earlier target. */
  private void admitMember(AssignedMember member, Heartbeat heartbeat) {
    if (!member.memberId.equals(heartbeat.body().memberId())) {
      members.remove(member.memberId);
      member.memberId = heartbeat.body().memberId();
      members.put(member.memberId, member);
    }
    member.clientId = heartbeat.clientId();
    member.clientHost = heartbeat.clientHost();
    member.isAway = false;
    member.epoch = ++lastEpoch;
    member.previousEpoch = member.epoch;
    member.grantEpochs.clear();
    member.unacknowledged.clear();
    member.revoking.clear();
  }

  private void revokePartitions(AssignedMember member, Heartbeat heartbeat) {
    Set<StreamPartition> owned = heartbeat.owned();
    if (member.revoking.isEmpty()) {
      member.revocationStartMillis = clockMillis.getAsLong();
    }
    if (owned != null) {
      member.unacknowledged.addAll(member.grantEpochs.keySet());
      member.unacknowledged.removeAll(member.revoking);
      member.unacknowledged.removeAll(owned);
    }
    for (StreamPartition partition : List.copyOf(member.grantEpochs.keySet())) {
      if (member.unacknowledged.contains(partition)) {
        // A client never takes a partition of a view that is dropped, or no longer subscribed.
        if (!member.partitionCounts.containsKey(partition.streamId())) {
          member.unacknowledged.remove(partition);
          member.grantEpochs.remove(partition);
          changeCount++;
        }
      } else if (!member.target.contains(partition) && member.revoking.add(partition)) {
        changeCount++;
      }
    }
    if (owned != null
        && !member.revoking.isEmpty()
        && Collections.disjoint(member.revoking, owned)) {
      member.grantEpochs.keySet().removeAll(member.revoking);
      member.revoking.clear();
      member.previousEpoch = heartbeat.body().memberEpoch();
      member.epoch = ++lastEpoch;
      changeCount++;
    }
  }

  private void grantPartitions(AssignedMember member) {
    Set<StreamPartition> available = new HashSet<>(member.target);
    available.removeAll(member.grantEpochs.keySet());
    for (AssignedMember other :
        available.isEmpty() ? List.<AssignedMember>of() : members.values()) {
      available.removeAll(other.grantEpochs.keySet());
    }
    available.forEach(partition -> member.grantEpochs.put(partition, member.epoch));
    member.unacknowledged.addAll(available);
    changeCount += available.size();
  }

  private void leaveGroup(String memberId, boolean isReturning) {
    AssignedMember member = members.get(memberId);
    if (member != null && isReturning && member.instanceId != null) {
      member.isAway = true;
      member.lastRequestMillis = clockMillis.getAsLong();
      member.grantEpochs.clear();
      member.revoking.clear();
      changeCount++;
    } else if (members.remove(memberId) != null) {
      assignTargets();
    }
  }

  /** Returns whether there was such a member. An empty {@code memberId} selects by instance. */
  boolean removeMember(String memberId, @Nullable String instanceId) {
    String id =
        memberId.isEmpty()
            ? findStaticMember(instanceId).map(member -> member.memberId).orElse("")
            : memberId;
    if (members.remove(id) == null) {
      return false;
    }
    assignTargets();
    saveState.run();
    return true;
  }

  /**
   * An older epoch suffices for the partitions that the member has had ever since, so a commit that
   * overlaps the revocation of others does not fail.
   */
  Errors validateCommit(String memberId, int epoch, Set<StreamPartition> partitions) {
    AssignedMember member = members.get(memberId);
    if (member == null || member.isAway) {
      return Errors.UNKNOWN_MEMBER_ID;
    }
    boolean hasKeptPartitions =
        epoch < member.epoch
            && partitions.stream()
                .allMatch(key -> member.grantEpochs.getOrDefault(key, member.epoch) <= epoch);
    return epoch == member.epoch || hasKeptPartitions ? Errors.NONE : Errors.STALE_MEMBER_EPOCH;
  }

  /** Removes the members that missed their session timeout, or kept a revoked partition. */
  void expireMembers() {
    long nowMillis = clockMillis.getAsLong();
    boolean isChanged = members.values().removeIf(member -> isExpired(member, nowMillis));
    if (isChanged) {
      assignTargets();
    }
    for (AssignedMember member : members.values()) {
      boolean isSilent = nowMillis - member.lastRequestMillis >= SESSION_TIMEOUT_MILLIS / 2;
      isChanged |= isSilent != member.isSilent;
      member.isSilent = isSilent;
    }
    if (isChanged) {
      saveState.run();
    }
  }

  private static boolean isExpired(AssignedMember member, long nowMillis) {
    return nowMillis - member.lastRequestMillis > SESSION_TIMEOUT_MILLIS
        || (!member.revoking.isEmpty()
            && nowMillis - member.revocationStartMillis > member.rebalanceTimeoutMillis);
  }

  private void assignTargets() {
    getAssignor().assignTargets(members.values());
    changeCount++;
  }

  /** Returns the choice of most members. */
  ServerAssignor getAssignor() {
    long rangeCount =
        members.values().stream().filter(member -> member.assignor == ServerAssignor.RANGE).count();
    return 2 * rangeCount > members.size() ? ServerAssignor.RANGE : ServerAssignor.UNIFORM;
  }

  private Optional<AssignedMember> findStaticMember(@Nullable String instanceId) {
    return members.values().stream()
        .filter(member -> instanceId != null && instanceId.equals(member.instanceId))
        .findFirst();
  }

  long getChangeCount() {
    return changeCount;
  }

  boolean hasUnstoredChange() {
    return storedChangeCount < changeCount;
  }

  /** Records that the state was stored after {@code count} changes. */
  void markStored(long count) {
    storedChangeCount = Math.max(storedChangeCount, count);
  }

  boolean hasMembers() {
    return !members.isEmpty();
  }

  boolean hasGrants() {
    return members.values().stream().anyMatch(member -> !member.grantEpochs.isEmpty());
  }

  List<String> listMemberIds() {
    return List.copyOf(members.keySet());
  }

  long computeByteCount() {
    return members.values().stream().mapToLong(AssignedMember::computeByteCount).sum();
  }

  GroupState getState() {
    boolean isStable =
        members.values().stream()
            .allMatch(member -> member.isAway || member.target.equals(member.grantEpochs.keySet()));
    // DescribeGroups has no state of this protocol's own, so its clients know only these.
    return isStable ? GroupState.STABLE : GroupState.COMPLETING_REBALANCE;
  }

  /** Describes the members in the terms of the classic protocol, which every admin client reads. */
  List<DescribedGroupMember> describeMembers(ClusterMetadata metadata) {
    return members.values().stream().map(member -> describeMember(member, metadata)).toList();
  }

  private static DescribedGroupMember describeMember(
      AssignedMember member, ClusterMetadata metadata) {
    List<TopicPartition> partitions =
        metadata.topics().values().stream()
            .filter(topic -> topic.kind() == Topic.Kind.STREAM)
            .flatMap(
                topic ->
                    member.grantEpochs.keySet().stream()
                        .filter(partition -> partition.streamId() == topic.id())
                        .map(partition -> new TopicPartition(topic.name(), partition.partition())))
            .toList();
    Subscription subscription = new Subscription(member.subscription.names());
    return new DescribedGroupMember()
        .setMemberId(member.memberId)
        .setGroupInstanceId(member.instanceId)
        .setClientId(member.clientId)
        .setClientHost(member.clientHost)
        .setMemberMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(subscription)))
        .setMemberAssignment(
            Utils.toArray(ConsumerProtocol.serializeAssignment(new Assignment(partitions))));
  }

  void writeTo(WireWriter writer) {
    writer.writeInt(lastEpoch).writeList(members.values(), AssignedMember::writeTo);
  }

  /** Time without a coordinator counts toward no timeout. */
  void restoreState(WireReader reader) {
    lastEpoch = reader.readInt();
    long nowMillis = clockMillis.getAsLong();
    for (AssignedMember member : reader.readList(AssignedMember::readFrom)) {
      member.lastRequestMillis = nowMillis - (member.isSilent ? SESSION_TIMEOUT_MILLIS / 2 : 0);
      member.revocationStartMillis = nowMillis;
      members.put(member.memberId, member);
    }
  }
}
