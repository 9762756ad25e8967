package dev.spillway.server.kafka.group;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.server.kafka.group.GroupStore.StreamPartition;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One group, whose members use the classic protocol or the consumer protocol of KIP-848.
 * Single-threaded.
 *
 * <p>Only the members of one protocol have partitions. While there are classic members, the others
 * wait without any, so a rolling restart can move a group to the consumer protocol.
 */
final class ConsumerGroup {
  static final int MAX_MEMBER_COUNT = 1000;

  private final ClassicGroup classic;
  private final AssignedGroup assigned;

  /**
   * {@code saveState} runs whenever a successor of this coordinator needs a new {@link
   * #encodeState}. {@code tryReserveBytes} must grant each growth of {@link #computeByteCount}.
   */
  ConsumerGroup(
      LongSupplier clockMillis, Consumer<ConsumerGroup> saveState, LongPredicate tryReserveBytes) {
    classic = new ClassicGroup(clockMillis, _ -> saveState.accept(this), tryReserveBytes);
    assigned = new AssignedGroup(clockMillis, () -> saveState.accept(this), tryReserveBytes);
  }

  ClassicGroup getClassic() {
    return classic;
  }

  AssignedGroup getAssigned() {
    return assigned;
  }

  GroupType getType() {
    return assigned.hasMembers() && !classic.hasMembers() ? GroupType.CONSUMER : GroupType.CLASSIC;
  }

  Errors validateCommit(OffsetCommitRequestData commit, Set<StreamPartition> partitions) {
    int epoch = commit.generationIdOrMemberEpoch();
    return getType() == GroupType.CONSUMER
        ? assigned.validateCommit(commit.memberId(), epoch, partitions)
        : classic.validateCommit(commit.memberId(), commit.groupInstanceId(), epoch);
  }

  /** Removes a member of either protocol, by its instance id if {@code memberId} is empty. */
  Errors removeMember(String memberId, @Nullable String instanceId) {
    return assigned.removeMember(memberId, instanceId)
        ? Errors.NONE
        : classic.leave(memberId, instanceId);
  }

  void expireMembers() {
    classic.expireMembers();
    assigned.expireMembers();
  }

  /** Makes the next {@link #expireMembers} save the state. */
  void markUnsaved() {
    classic.markUnsaved();
  }

  long computeByteCount() {
    return classic.computeByteCount() + assigned.computeByteCount();
  }

  /** Returns a copy, with the oldest member of each protocol before its others. */
  List<String> listMemberIds() {
    return Stream.concat(classic.listMemberIds().stream(), assigned.listMemberIds().stream())
        .toList();
  }

  boolean hasMembers() {
    return classic.hasMembers() || assigned.hasMembers();
  }

  boolean isUnused() {
    return classic.isUnused() && !assigned.hasMembers();
  }

  DescribedGroup describe(ClusterMetadata metadata) {
    DescribedGroup description = classic.describe();
    if (getType() == GroupType.CONSUMER) {
      description.setGroupState(assigned.getState().toString());
      description.setProtocolData(assigned.getAssignor().getName());
    }
    description.members().addAll(assigned.describeMembers(metadata));
    return description;
  }

  /** A group with only classic members has the format of release 0.6.0. */
  byte[] encodeState() {
    WireWriter writer = new WireWriter();
    classic.writeTo(writer);
    if (assigned.hasMembers()) {
      assigned.writeTo(writer);
    }
    return writer.toArray();
  }

  void restoreState(WireReader reader) {
    classic.restoreState(reader);
    if (reader.remaining() > 0) {
      assigned.restoreState(reader);
    }
  }
}
