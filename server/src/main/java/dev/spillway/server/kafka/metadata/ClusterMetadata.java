package dev.spillway.server.kafka.metadata;

import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.server.api.ClusterView;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ClusterView} in Kafka's terms. Any node can serve any partition: leaders only spread the
 * clients.
 *
 * @param epochSinceNanos the {@link System#nanoTime} at which this membership was first seen
 * @param lastWorkLossNanos that time for the latest membership in which a live node had lost
 *     partitions
 */
public record ClusterMetadata(
    ClusterView view,
    Map<String, Topic> topics,
    long epochSinceNanos,
    OptionalLong lastWorkLossNanos) {
  ClusterMetadata(ClusterView view, long nowNanos) {
    this(view, Topic.indexByName(view), nowNanos, OptionalLong.empty());
  }

  /** Returns the metadata of {@code nextView}, which this node first sees at {@code nowNanos}. */
  ClusterMetadata withView(ClusterView nextView, long nowNanos) {
    Membership next = nextView.membership();
    boolean isWorkLost =
        view.membership().getLiveMembers().stream().anyMatch(old -> hasLostPartitions(old, next));
    return new ClusterMetadata(
        nextView,
        Topic.indexByName(nextView),
        next.getEpoch() == view.membership().getEpoch() ? epochSinceNanos : nowNanos,
        isWorkLost ? OptionalLong.of(nowNanos) : lastWorkLossNanos);
  }

  private static boolean hasLostPartitions(Member old, Membership next) {
    int oldStep = Math.min(old.rampStep(), Member.ALL_PARTITIONS_STEP);
    return old.hasWork()
        && next.findByIncarnation(old.incarnation())
            .filter(member -> member.rampStep() < oldStep)
            .isPresent();
  }

  public @Nullable Topic findTopic(String name) {
    return topics.get(name);
  }

  /** Returns whether the other members are current. Leaders are defined only if so. */
  public boolean isServing() {
    return view.isServing() && !view.membership().getLiveMembers().isEmpty();
  }

  public Member getLeader(Topic topic, int partition) {
    return topic.kind() == Topic.Kind.STREAM ? getStreamLeader() : getTableLeader(partition);
  }

  /** Returns the leader of every partition of every stream. */
  public Member getStreamLeader() {
    return view.leadership().getStreamLeader(view.membership());
  }

  public boolean isLocalStreamLeader() {
    return isServing() && isLocal(getStreamLeader());
  }

  /** Returns the node that merges a stream's partition, or the first of its key groups. */
  public Member getMergeOwner(int streamId, int partition) {
    return view.keyGroupOwners().getKeyGroupOwner(Math.abs(streamId), partition);
  }

  /**
   * Returns the node that serves a stream's partition to the consumers for which the leader has no
   * capacity. If possible it is the one that merges the partition, and has its rows in memory.
   */
  public Member getReadReplica(int streamId, int partition) {
    Member leader = getStreamLeader();
    // The group after the last one can have the same owner again, so there are three candidates.
    return IntStream.range(partition, partition + 3)
        .mapToObj(keyGroup -> getMergeOwner(streamId, keyGroup))
        .filter(owner -> !owner.equals(leader))
        .findFirst()
        .orElse(leader);
  }

  /** A Java consumer accepts a read replica only if it is listed here. */
  List<Integer> listReplicaIds(Topic topic, int partition) {
    Member leader = getLeader(topic, partition);
    Member other =
        topic.kind() == Topic.Kind.STREAM ? getReadReplica(topic.id(), partition) : leader;
    return Stream.of(leader.nodeId(), other.nodeId()).distinct().toList();
  }

  /** Returns the leader of {@code partition} of any table. */
  public Member getTableLeader(int partition) {
    return view.membership().getPartitionLeader(partition);
  }

  /** Returns a number that rises whenever a partition gets another leader. */
  public int getLeaderEpoch() {
    return view.membership().getEpoch() + view.leadership().term();
  }

  public Member getCoordinator(String groupId) {
    return getCoordinator(view.membership(), groupId);
  }

  public static Member getCoordinator(Membership membership, String groupId) {
    return membership.getOwner(groupId.hashCode() & Integer.MAX_VALUE);
  }

  public boolean isLocal(Member member) {
    return member.nodeId() == view.nodeId();
  }

  /** Changes when a topic is dropped and created again, which resets the clients' leader epochs. */
  public Uuid getTopicId(int id) {
    return new Uuid(view.clusterId(), (1L << Integer.SIZE) | Integer.toUnsignedLong(id));
  }

  /** The inverse of {@link #getTopicId}. */
  public static int toId(Uuid topicId) {
    return (int) topicId.getLeastSignificantBits();
  }
}
