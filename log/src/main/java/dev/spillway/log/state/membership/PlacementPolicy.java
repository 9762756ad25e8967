package dev.spillway.log.state.membership;

import dev.spillway.log.state.command.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Spreads replicas, standbys, hedges and voters over the zones of a {@link Membership}. Immutable.
 *
 * <p>The invariant: a chunk is durable only if it is synced in two zones. Beyond that, each further
 * copy or vote goes to the zone that has the fewest, among nodes that are equally healthy. A node
 * without a zone counts as a zone of its own. So does every node until the permanent members name
 * two zones, because the last node without a zone would otherwise get a copy of every chunk.
 *
 * <p>Ties are decided by the <em>ring</em>, which interleaves the zones so that all nodes of a zone
 * get the same share. With nodes 0 to 2 in zone a, 3 to 5 in b and 6 to 8 in c, the ring is [0, 3,
 * 6, 1, 4, 7, 2, 5, 8]. Node 6 then stores its chunks on [6, 1, 4], and its standby is node 1.
 */
public final class PlacementPolicy {
  private final int durableCopyCount;
  private final Map<Integer, String> zoneByNodeId;
  private final List<Member> ring;

  /** A cache of {@link #getStandby}. */
  private final Map<Integer, Member> standbyByNodeId = new ConcurrentHashMap<>();

  PlacementPolicy(List<Member> members, int durableCopyCount) {
    this.durableCopyCount = durableCopyCount;
    List<Member> zoned = members.stream().filter(member -> !member.getZone().isEmpty()).toList();
    long zoneCount =
        zoned.stream()
            .filter(member -> !member.isDraining())
            .map(Member::getZone)
            .distinct()
            .count();
    zoneByNodeId =
        zoneCount < 2
            ? Map.of()
            : zoned.stream().collect(Collectors.toMap(Member::nodeId, Member::getZone));
    ring = isZoned() ? interleaveZones(members) : members;
  }

  /** Places the members of each zone at equal distances, whatever the sizes of the zones. */
  private static List<Member> interleaveZones(List<Member> members) {
    record RingPosition(Member member, double fraction) {}
    List<RingPosition> positions = new ArrayList<>();
    for (List<Member> zone :
        members.stream()
            .collect(Collectors.groupingBy(Member::getZone, TreeMap::new, Collectors.toList()))
            .values()) {
      for (int index = 0; index < zone.size(); index++) {
        positions.add(new RingPosition(zone.get(index), (index + 0.5) / zone.size()));
      }
    }
    positions.sort(Comparator.comparingDouble(RingPosition::fraction));
    return positions.stream().map(RingPosition::member).toList();
  }

  /** Returns whether the permanent members name at least two zones. */
  public boolean isZoned() {
    return !zoneByNodeId.isEmpty();
  }

  /** Returns whether both policies give each node the same zone. */
  public boolean hasSameZones(PlacementPolicy other) {
    return zoneByNodeId.equals(other.zoneByNodeId);
  }

  public boolean isSameZone(int nodeId, int otherNodeId) {
    String zone = zoneByNodeId.get(nodeId);
    return nodeId == otherNodeId || (zone != null && zone.equals(zoneByNodeId.get(otherNodeId)));
  }

  /** Returns the number of {@code nodeIds} that are in the zone of {@code nodeId}. */
  public int countInZone(int nodeId, Collection<Integer> nodeIds) {
    int count = 0;
    for (int otherNodeId : nodeIds) {
      count += isSameZone(nodeId, otherNodeId) ? 1 : 0;
    }
    return count;
  }

  /** Returns whether the cluster has zones, and the loss of one would lose all {@code nodeIds}. */
  public boolean isInOneZone(List<Integer> nodeIds) {
    return isZoned()
        && !nodeIds.isEmpty()
        && countInZone(nodeIds.getFirst(), nodeIds) == nodeIds.size();
  }

  /** Returns whether two of {@code nodeIds} are in the same zone. */
  public boolean sharesZone(List<Integer> nodeIds) {
    return isZoned() && nodeIds.stream().anyMatch(nodeId -> countInZone(nodeId, nodeIds) > 1);
  }

  /** Returns whether a chunk that {@code nodeIds} have synced may be acknowledged. */
  public boolean isDurable(List<Integer> nodeIds) {
    return nodeIds.size() >= durableCopyCount && !isInOneZone(nodeIds);
  }

  /**
   * Returns whether {@code holderIds}, which hold the copies of a chunk or the votes, would be
   * spread more evenly if {@code nodeId} replaced one in their fullest zone.
   */
  public boolean improvesSpread(int nodeId, List<Integer> holderIds) {
    int countAfterMove = countInZone(nodeId, holderIds) + 1;
    return isZoned()
        && holderIds.stream()
            .anyMatch(holderId -> countInZone(holderId, holderIds) > countAfterMove);
  }

  /** Returns those {@code candidateIds} whose zones have the fewest of {@code holderIds}. */
  public List<Integer> filterEmptiestZones(List<Integer> candidateIds, List<Integer> holderIds) {
    int minCount =
        candidateIds.stream().mapToInt(nodeId -> countInZone(nodeId, holderIds)).min().orElse(0);
    return candidateIds.stream()
        .filter(nodeId -> countInZone(nodeId, holderIds) == minCount)
        .toList();
  }

  /**
   * Returns at most {@code maxCount} of {@code candidateIds}. The lowest rank comes first, then the
   * zone that has the fewest of the nodes selected so far, and then the order of the candidates.
   */
  public List<Integer> selectReplicas(
      List<Integer> candidateIds, ToIntFunction<Integer> getRank, int maxCount) {
    List<Integer> remainingIds = new ArrayList<>(candidateIds);
    List<Integer> selectedIds = new ArrayList<>();
    Comparator<Integer> preference =
        Comparator.comparingInt(getRank)
            .thenComparingInt(nodeId -> countInZone(nodeId, selectedIds));
    while (selectedIds.size() < maxCount && !remainingIds.isEmpty()) {
      Integer bestId = Collections.min(remainingIds, preference);
      remainingIds.remove(/* element */ bestId);
      selectedIds.add(bestId);
    }
    return List.copyOf(selectedIds);
  }

  /** Returns all members in the order of the ring, starting with {@code nodeId} if it is one. */
  public List<Member> listRingFrom(int nodeId) {
    List<Member> members = new ArrayList<>(ring);
    for (int index = 0; index < ring.size(); index++) {
      if (ring.get(index).nodeId() == nodeId) {
        Collections.rotate(members, -index);
      }
    }
    return members;
  }

  /**
   * Returns the live members in the order in which they stand in for {@code nodeId}: healthy ones
   * first, among those the ones in other zones, and the node itself last.
   */
  public List<Member> listStandbys(int nodeId) {
    List<Member> members = listRingFrom(nodeId);
    members.removeIf(member -> !member.isLive());
    members.sort(Comparator.comparingInt(member -> getStandbyRank(member, nodeId)));
    return members;
  }

  /** Returns the first of {@link #listStandbys}. Requires a live member. */
  public Member getStandby(int nodeId) {
    return standbyByNodeId.computeIfAbsent(nodeId, _ -> listStandbys(nodeId).getFirst());
  }

  /** Returns the sort key of {@link #listStandbys}. Members of equal rank are equally suitable. */
  public int getStandbyRank(Member member, int nodeId) {
    int healthRank = member.isSilent() ? 2 : member.isWarm() ? 0 : 1;
    return member.nodeId() == nodeId
        ? Integer.MAX_VALUE
        : 2 * healthRank + (isSameZone(nodeId, member.nodeId()) ? 1 : 0);
  }
}
