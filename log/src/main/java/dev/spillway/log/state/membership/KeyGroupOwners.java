package dev.spillway.log.state.membership;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

  /** A cache of {@link #selectHolders}. */
  private final Map<Integer, List<Member>> holdersBySlot = new ConcurrentHashMap<>();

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
  public Member getOwner(OwnedStage stage, int group) {
    List<Member> holders = listHolders(stage, group);
    if (!holders.isEmpty()) {
      return holders.getFirst();
    }
    int definitionId = stage.getDefinitionId();
    int rotation = definitionId - stage.getIndex();
    return switch (stage.getDefinition().getSpread()) {
      case BY_KEY -> getKeyGroupOwner(rotation, group);
      case SINGLE -> getSlotOwner(rotation, rotation);
      case BY_ORIGIN -> getSlotOwner(definitionId + stage.getResultGroup(group), definitionId);
    };
  }

  /**
   * Returns the live nodes that have the running state of a group, or are loading it, in order of
   * preference. A slow node that has it comes before one that must load it. Returns none for a
   * stage without such state.
   */
  public List<Member> listHolders(OwnedStage stage, int group) {
    StatePlacement placement = stage.findPlacement().orElse(null);
    if (placement == null) {
      return List.of();
    }
    List<Integer> loaded = placement.holdersByGroup().get(group);
    return Stream.concat(
            loaded.stream().flatMap(id -> membership.findByIncarnation(id).stream()),
            listAssignedHolders(stage.getDefinitionId(), group).stream())
        .distinct()
        .sorted(
            Comparator.comparing(Member::isSilent)
                .thenComparing(member -> !loaded.contains(member.incarnation()))
                .thenComparing(member -> loaded.contains(member.incarnation()) && !member.isWarm()))
        .toList();
  }

  /**
   * Returns the owner and the standby that should keep a key group of a view's running state: the
   * node of its slot and the next one, in another zone if there is one. Nodes that are down or
   * draining are left out. Slow ones are not, because moving the state would cost more.
   */
  public List<Member> listAssignedHolders(int viewId, int keyGroup) {
    return ownerBySlot.isEmpty()
        ? List.of()
        : holdersBySlot.computeIfAbsent(
            Math.floorMod(getSlot(viewId, keyGroup), ownerBySlot.size()), this::selectHolders);
  }

  private List<Member> selectHolders(int slot) {
    PlacementPolicy policy = membership.getPlacement();
    List<Member> ring =
        policy.listRingFrom(ownerBySlot.get(slot).nodeId()).stream()
            .filter(Member::isActive)
            .toList();
    return Stream.concat(
            ring.stream().limit(1),
            ring.stream()
                .skip(1)
                .sorted(
                    Comparator.comparing(
                        member -> policy.isSameZone(ring.getFirst().nodeId(), member.nodeId())))
                .limit(1))
        .toList();
  }

  /**
   * Returns the live owner of a key group. Each view has its own {@code rotation}, which is its id
   * in its first stage, so that no node has the larger share in all of them. It applies only to the
   * slots that always exist, so that a change of their number does not move the other groups.
   */
  public Member getKeyGroupOwner(int rotation, int keyGroup) {
    return getSlotOwner(getSlot(rotation, keyGroup), rotation);
  }

  private int getSlot(int rotation, int keyGroup) {
    return keyGroup < partitionCount
        ? Math.floorMod(rotation + keyGroup, partitionCount)
        : keyGroup;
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

  public static KeyGroupOwners readFrom(
      WireReader reader, int partitionCount, Membership membership) {
    List<Integer> nodeIds = reader.readList(WireReader::readVarInt);
    return nodeIds.isEmpty() ? EMPTY : assignSlots(partitionCount, membership, nodeIds);
  }

  public void writeTo(WireWriter writer) {
    writer.writeList(listNodeIds(), (nodeId, output) -> output.writeVarInt(nodeId));
  }
}
