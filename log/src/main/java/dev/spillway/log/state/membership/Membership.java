package dev.spillway.log.state.membership;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** An immutable view of the cluster's nodes, safe to share between threads. */
public final class Membership {
  public static final Membership EMPTY = new Membership(0, List.of());

  private static final int MAX_NODES_WITH_WORKING_LEADER = 32;

  private final int epoch;
  private final List<Member> members;
  private final List<Member> liveMembers;
  private final List<Member> responsiveMembers;
  private final List<Member> activeMembers;
  private final List<Member> ownerCandidates;
  private final List<Member> warmMembers;
  private final List<Member> permanentMembers;
  private final Map<Integer, Member> membersByNodeId = new HashMap<>();
  private final Map<Integer, Member> liveMembersByIncarnation = new HashMap<>();
  private final PlacementPolicy placement;
  private final PartitionLeaders partitionLeaders;

  public Membership(int epoch, List<Member> members) {
    this.epoch = epoch;
    this.members = members.stream().sorted(Comparator.comparingInt(Member::nodeId)).toList();
    liveMembers = this.members.stream().filter(Member::isLive).toList();
    activeMembers = this.members.stream().filter(Member::isActive).toList();
    warmMembers = activeMembers.stream().filter(Member::isWarm).toList();
    permanentMembers = this.members.stream().filter(member -> !member.isDraining()).toList();
    responsiveMembers = liveMembers.stream().filter(Member::isResponsive).toList();
    ownerCandidates =
        Stream.of(
                warmMembers,
                responsiveMembers.stream().filter(Member::isActive).toList(),
                responsiveMembers)
            .filter(candidates -> !candidates.isEmpty())
            .findFirst()
            .orElse(liveMembers);
    this.members.forEach(member -> membersByNodeId.putIfAbsent(member.nodeId(), member));
    liveMembers.forEach(
        member -> liveMembersByIncarnation.putIfAbsent(member.incarnation(), member));
    placement = new PlacementPolicy(this.members, getDurableCopyCount());
    partitionLeaders = new PartitionLeaders(permanentMembers);
  }

  public PlacementPolicy getPlacement() {
    return placement;
  }

  /** Returns a number that rises with every change. It serves as the Kafka leader epoch. */
  public int getEpoch() {
    return epoch;
  }

  /** Returns every member, live or not, by ascending node id. */
  public List<Member> getMembers() {
    return members;
  }

  public List<Member> getLiveMembers() {
    return liveMembers;
  }

  /** Returns the live members that are not silent. */
  public List<Member> getResponsiveMembers() {
    return responsiveMembers;
  }

  /** Returns the live members that are not draining. */
  public List<Member> getActiveMembers() {
    return activeMembers;
  }

  /** Returns the active members that have all their work: none is slow, silent or starting. */
  public List<Member> getWarmMembers() {
    return warmMembers;
  }

  /** Returns the number of members that are not draining, live or not. */
  public int getPermanentCount() {
    return permanentMembers.size();
  }

  /**
   * Returns the number of synced copies that a chunk needs before its commit. Five voters serve
   * after any two failures and three after one, so one more copy than that must exist.
   */
  public int getDurableCopyCount() {
    return getPermanentCount() >= 5 ? 3 : Math.min(2, getPermanentCount());
  }

  /** Returns the number of nodes that should hold each chunk. */
  public int getReplicaCount() {
    return Math.min(ChunkDescriptor.REPLICA_COUNT, getPermanentCount());
  }

  /** Returns whether {@code nodeId} is a member that is neither fenced nor silent. */
  public boolean isResponsive(int nodeId) {
    return findByNodeId(nodeId).filter(Member::isResponsive).isPresent();
  }

  /** Returns whether {@code nodeCount} nodes are enough to take the work of all: two thirds. */
  public boolean canCarryLoad(long nodeCount) {
    return nodeCount >= getMinWorkingCount();
  }

  /**
   * Returns whether the sequencer's leader gets no other work. Its duties grow with the nodes: with
   * 64 it receives 7,000 messages a second, and beside a share of the input that made each leader
   * slow within 2 s. See journal/scale-simulation.md.
   */
  public boolean hasDedicatedLeader() {
    return getPermanentCount() > MAX_NODES_WITH_WORKING_LEADER;
  }

  /** Returns the fewest nodes that {@link #canCarryLoad}. */
  public int getMinWorkingCount() {
    return Math.ceilDiv(2 * getPermanentCount(), 3);
  }

  public Optional<Member> findByNodeId(int nodeId) {
    return Optional.ofNullable(membersByNodeId.get(nodeId));
  }

  /** Returns the member that runs {@code incarnation}, unless the incarnation is fenced. */
  public Optional<Member> findByIncarnation(int incarnation) {
    return Optional.ofNullable(liveMembersByIncarnation.get(incarnation));
  }

  /**
   * Returns the live owner of an index, such as a consumer group's. Indexes are assigned
   * round-robin, and those of a failed node are spread over the survivors while all others stay
   * where they are.
   *
   * @throws IllegalStateException if no member is live, which a registered node never sees
   */
  public Member getOwner(int index) {
    int homeCount = Math.max(1, permanentMembers.size());
    if (!permanentMembers.isEmpty()) {
      Member home = permanentMembers.get(Math.floorMod(index, homeCount));
      if (home.isLive() && home.isWarm()) {
        return home;
      }
    }
    return getSubstitute(Math.floorMod(index, homeCount) + Math.floorDiv(index, homeCount));
  }

  /** As {@link #getOwner}, but each {@link Member#rampStep} is a quarter of a node's share. */
  public Member getPartitionLeader(int partition) {
    return partitionLeaders.hasSubstitutes()
        ? partitionLeaders.getLeader(partition)
        : getOwner(partition);
  }

  /**
   * Returns a node for work whose owner is down or slow. Consecutive indexes mostly get different
   * ones. A failure moves only the failed node's own indexes: any other key group that moved with
   * them would need the failed node's delivered slices again.
   */
  Member getSubstitute(int index) {
    if (ownerCandidates.isEmpty()) {
      throw new IllegalStateException("no live node can own index " + index);
    }

    Member preferred = members.get(Math.floorMod(index, members.size()));
    return ownerCandidates.contains(preferred) ? preferred : selectByHash(ownerCandidates, index);
  }

  /**
   * Rendezvous hashing: the result changes only if it leaves {@code candidates}, or to a new one.
   */
  static Member selectByHash(List<Member> candidates, int index) {
    return Collections.max(
        candidates,
        Comparator.comparingLong(
            member ->
                new SplittableRandom((long) index << Integer.SIZE | member.nodeId()).nextLong()));
  }

  /** Returns the members that are not draining, live or not. */
  public List<Member> getPermanentMembers() {
    return permanentMembers;
  }

  Membership withMember(Member member) {
    List<Member> updated = new ArrayList<>(withoutNode(member.nodeId()).members);
    updated.add(member);
    return new Membership(epoch + 1, updated);
  }

  Membership withoutNode(int nodeId) {
    return new Membership(
        epoch + 1, members.stream().filter(member -> member.nodeId() != nodeId).toList());
  }

  static Membership readFrom(WireReader reader) {
    return new Membership(reader.readVarInt(), reader.readList(Member::readFrom));
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(epoch).writeList(members, Member::writeTo);
  }

  /**
   * Returns whether a replica of {@code chunk} has registered again or left since the replication
   * began. Its sync may then be lost, and its repair has not seen this chunk, so the chunk must not
   * commit.
   */
  public boolean hasStaleReplica(ChunkDescriptor chunk) {
    for (int nodeId : chunk.replicas()) {
      Member member = findByNodeId(nodeId).orElse(null);
      if (member == null || member.incarnation() > chunk.lastIncarnation()) {
        return true;
      }
    }
    return false;
  }
}
