package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Says into how many key groups new windows are divided, and which node merges each. Immutable.
 *
 * <p>There is one <em>slot</em> for each node, or for each partition of a view if those are more.
 * The invariant: the nodes' numbers of slots differ by at most one, and a change of the membership
 * moves no more slots than that requires. A node gets its first slot once it is warm, and keeps its
 * slots until it is drained. While it is down or slow, other nodes stand in for it.
 *
 * <p>With 2 partitions, the slots of nodes 0 and 1 are [0, 1]. Two added nodes make them [0, 1, 2,
 * 3], and a drain of node 1 then makes them [0, 3, 2].
 */
public final class KeyGroupOwners {
  /** The value before a cluster has members, and while it replays entries before version 9. */
  public static final KeyGroupOwners EMPTY = new KeyGroupOwners(1, Membership.EMPTY, List.of());

  private final int partitionCount;
  private final Membership membership;
  private final List<Member> ownerBySlot;

  private KeyGroupOwners(int partitionCount, Membership membership, List<Member> ownerBySlot) {
    this.partitionCount = partitionCount;
    this.membership = membership;
    this.ownerBySlot = ownerBySlot;
  }

  /** Returns the slots for {@code nextMembership}, and views of {@code viewPartitionCount}. */
  public KeyGroupOwners rebalance(int viewPartitionCount, Membership nextMembership) {
    return nextMembership.equals(membership)
        ? this
        : assignSlots(viewPartitionCount, nextMembership, listNodeIds());
  }

  /** Returns the node that each slot belongs to, whether or not it is live. */
  public List<Integer> listNodeIds() {
    return ownerBySlot.stream().map(Member::nodeId).toList();
  }

  public int getSlotCount() {
    return ownerBySlot.size();
  }

  /**
   * Returns the live owner of a group of a stage.
   *
   * @throws IllegalStateException if no member is live, which a registered node never sees
   */
  public Member getOwner(PendingStage stage, int group) {
    int definitionId = stage.getInterval().outputId().definitionId();
    int rotation = definitionId - stage.getIndex();
    return switch (stage.getDefinition().getSpread()) {
      case BY_KEY -> getKeyGroupOwner(rotation, group);
      case SINGLE -> getSlotOwner(rotation, rotation);
      case BY_ORIGIN -> getSlotOwner(definitionId + stage.getResultGroup(group), definitionId);
    };
  }

  /**
   * Returns the live owner of a key group. Each view has its own {@code rotation}, which is its id
   * in its first stage, so that no node has the larger share in all of them. It applies only to the
   * slots that always exist, so that a change of their number does not move the other groups.
   */
  public Member getKeyGroupOwner(int rotation, int keyGroup) {
    int slot =
        keyGroup < partitionCount ? Math.floorMod(rotation + keyGroup, partitionCount) : keyGroup;
    return getSlotOwner(slot, rotation);
  }

  /**
   * Returns the owner of {@code slot}, or a substitute that depends on {@code rotation}. Slots wrap
   * around, because a window keeps its key groups when a node is drained.
   */
  private Member getSlotOwner(int slot, int rotation) {
    int index = Math.floorMod(slot, ownerBySlot.size());
    Member owner = ownerBySlot.get(index);
    return owner.isLive() && owner.isWarm() ? owner : membership.getSubstitute(index + rotation);
  }

  private static KeyGroupOwners assignSlots(
      int partitionCount, Membership membership, List<Integer> previousIds) {
    Map<Integer, Member> ownersById = selectOwners(membership, Set.copyOf(previousIds));
    if (ownersById.isEmpty()) {
      return EMPTY;
    }
    int slotCount = Math.max(partitionCount, ownersById.size());
    int minShare = slotCount / ownersById.size();
    int spareCount = slotCount % ownersById.size();
    Map<Integer, Integer> shareByNodeId = new TreeMap<>();
    ownersById.keySet().forEach(nodeId -> shareByNodeId.put(nodeId, 0));
    Map<Integer, Integer> keptIdBySlot = new HashMap<>();
    for (int slot = 0; slot < Math.min(slotCount, previousIds.size()); slot++) {
      int nodeId = previousIds.get(slot);
      Integer share = shareByNodeId.get(nodeId);
      if (share != null && (share < minShare || (share == minShare && spareCount-- > 0))) {
        keptIdBySlot.put(slot, nodeId);
        shareByNodeId.put(nodeId, share + 1);
      }
    }
    List<Member> ownerBySlot = new ArrayList<>();
    for (int slot = 0; slot < slotCount; slot++) {
      Integer nodeId = keptIdBySlot.get(slot);
      if (nodeId == null) {
        nodeId = Collections.min(shareByNodeId.entrySet(), Map.Entry.comparingByValue()).getKey();
        shareByNodeId.merge(nodeId, 1, Integer::sum);
      }
      ownerBySlot.add(ownersById.get(nodeId));
    }
    return new KeyGroupOwners(partitionCount, membership, List.copyOf(ownerBySlot));
  }

  /** A slot for a cold node would only add a second key group to the work of its substitute. */
  private static Map<Integer, Member> selectOwners(
      Membership membership, Set<Integer> previousIds) {
    List<Member> permanent = membership.getPermanentMembers();
    List<Member> ready =
        permanent.stream()
            .filter(member -> member.isWarm() || previousIds.contains(member.nodeId()))
            .toList();
    return (ready.isEmpty() ? permanent : ready)
        .stream().collect(Collectors.toMap(Member::nodeId, member -> member));
  }

  static KeyGroupOwners readFrom(WireReader reader, int partitionCount, Membership membership) {
    List<Integer> nodeIds = reader.readList(WireReader::readVarInt);
    return nodeIds.isEmpty() ? EMPTY : assignSlots(partitionCount, membership, nodeIds);
  }

  void writeTo(WireWriter writer) {
    writer.writeList(listNodeIds(), (nodeId, output) -> output.writeVarInt(nodeId));
  }
}
