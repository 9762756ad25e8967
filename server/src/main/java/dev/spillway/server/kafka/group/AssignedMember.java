package dev.spillway.server.kafka.group;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.server.kafka.group.GroupStore.StreamPartition;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One member of an {@link AssignedGroup}, which owns and modifies it. */
final class AssignedMember {
  private static final int PARTITION_BYTES = 24;

  final @Nullable String instanceId;
  String memberId = "";
  String clientId = "";
  String clientHost = "";
  int epoch;

  /** The member still uses it if all responses with a later epoch were lost. */
  int previousEpoch;

  int rebalanceTimeoutMillis;
  TopicSubscription subscription = TopicSubscription.NONE;
  ServerAssignor assignor = ServerAssignor.UNIFORM;

  /** The streams of the subscription at the member's latest heartbeat. */
  Map<Integer, Integer> partitionCounts = Map.of();

  /** What the member will own once the group is stable. */
  final Set<StreamPartition> target = new LinkedHashSet<>();

  /** Each partition that no other member may get, with the epoch since which this one has it. */
  final Map<StreamPartition, Integer> grantEpochs = new HashMap<>();

  /** The granted partitions that the member has been told to give up. */
  final Set<StreamPartition> revoking = new HashSet<>();

  /**
   * The granted partitions that the member has not reported as its own yet. They are not stored,
   * because a client reports all its partitions to a new coordinator.
   */
  final Set<StreamPartition> unacknowledged = new HashSet<>();

  /** Whether this static member has stopped, and waits for the process that succeeds it. */
  boolean isAway;

  /** Whether half of the session has passed, which a later coordinator counts as used. */
  boolean isSilent;

  long lastRequestMillis;
  long revocationStartMillis;

  /** The topics against which {@link #partitionCounts} was resolved, or null. */
  @Nullable Object resolvedTopics;

  AssignedMember(@Nullable String instanceId) {
    this.instanceId = instanceId;
  }

  /** Returns an id that a restart of a static member keeps. */
  String getStableId() {
    return Objects.requireNonNullElse(instanceId, memberId);
  }

  /** Returns the partitions that the member may read. */
  List<StreamPartition> listAssignment() {
    return grantEpochs.keySet().stream()
        .filter(partition -> !revoking.contains(partition))
        .toList();
  }

  long computeByteCount() {
    return GroupMember.FIXED_BYTES
        + memberId.length()
        + getStableId().length()
        + clientId.length()
        + subscription.computeByteCount()
        + (long) PARTITION_BYTES * (partitionCounts.size() + grantEpochs.size());
  }

  void writeTo(WireWriter writer) {
    writer
        .writeString(Objects.requireNonNullElse(instanceId, ""))
        .writeString(memberId)
        .writeString(clientId)
        .writeString(clientHost)
        .writeInt(epoch)
        .writeInt(previousEpoch)
        .writeInt(rebalanceTimeoutMillis)
        .writeList(subscription.names(), (name, output) -> output.writeString(name))
        .writeString(subscription.regex())
        .writeEnum(assignor)
        .writeBoolean(isAway)
        .writeBoolean(isSilent)
        .writeList(
            partitionCounts.entrySet(),
            (entry, output) -> output.writeInt(entry.getKey()).writeInt(entry.getValue()))
        .writeList(
            grantEpochs.entrySet(),
            (entry, output) -> writePartition(entry.getKey(), output).writeInt(entry.getValue()));
    for (Collection<StreamPartition> partitions : List.of(revoking, target)) {
      writer.writeList(partitions, AssignedMember::writePartition);
    }
  }

  static AssignedMember readFrom(WireReader reader) {
    String instanceId = reader.readString();
    var member = new AssignedMember(instanceId.isEmpty() ? null : instanceId);
    member.memberId = reader.readString();
    member.clientId = reader.readString();
    member.clientHost = reader.readString();
    member.epoch = reader.readInt();
    member.previousEpoch = reader.readInt();
    member.rebalanceTimeoutMillis = reader.readInt();
    member.subscription =
        new TopicSubscription(reader.readList(WireReader::readString), reader.readString());
    member.assignor = reader.readEnum(ServerAssignor.values());
    member.isAway = reader.readBoolean();
    member.isSilent = reader.readBoolean();
    member.partitionCounts = new HashMap<>();
    for (int count = reader.readCount(); count > 0; count--) {
      member.partitionCounts.put(reader.readInt(), reader.readInt());
    }
    for (int count = reader.readCount(); count > 0; count--) {
      member.grantEpochs.put(readPartition(reader), reader.readInt());
    }
    member.revoking.addAll(reader.readList(AssignedMember::readPartition));
    member.target.addAll(reader.readList(AssignedMember::readPartition));
    return member;
  }

  private static WireWriter writePartition(StreamPartition partition, WireWriter writer) {
    return writer.writeInt(partition.streamId()).writeInt(partition.partition());
  }

  private static StreamPartition readPartition(WireReader reader) {
    return new StreamPartition(reader.readInt(), reader.readInt());
  }
}
