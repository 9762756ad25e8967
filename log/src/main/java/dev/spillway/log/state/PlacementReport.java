package dev.spillway.log.state;

import dev.spillway.log.state.chunk.ReplicaGroup;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.membership.PlacementPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Where the present placement falls short of the {@link PlacementPolicy}, or of surviving the loss
 * of a zone. Only the replicas on responsive nodes count.
 *
 * @param underReplicatedChunkCount the chunks with fewer replicas than they should have
 * @param singleZoneChunkCount the chunks that the loss of one zone would lose
 * @param misplacedChunkCount the retained chunks of which repair will move a copy to another zone
 * @param warnings one sentence for each shortfall, for an operator
 */
public record PlacementReport(
    int underReplicatedChunkCount,
    int singleZoneChunkCount,
    int misplacedChunkCount,
    List<String> warnings) {

  public static PlacementReport create(SequencerState state, List<Integer> voterIds) {
    Membership membership = state.getMembership();
    PlacementPolicy placement = membership.getPlacement();
    List<Integer> targetIds =
        membership.getActiveMembers().stream()
            .filter(Member::isResponsive)
            .map(Member::nodeId)
            .toList();
    int underReplicatedCount = 0;
    int singleZoneCount = 0;
    int misplacedCount = 0;
    for (Map.Entry<ReplicaGroup, Integer> group : state.getChunks().getGroupSizes().entrySet()) {
      List<Integer> holderIds =
          group.getKey().nodeIds().stream().filter(membership::isResponsive).toList();
      if (holderIds.size() < membership.getReplicaCount()) {
        underReplicatedCount += group.getValue();
      }
      if (placement.isInOneZone(holderIds)) {
        singleZoneCount += group.getValue();
      }
      if (!group.getKey().isInput()
          && targetIds.stream().anyMatch(nodeId -> placement.improvesSpread(nodeId, holderIds))) {
        misplacedCount += group.getValue();
      }
    }
    List<String> warnings = new ArrayList<>(listZoneWarnings(membership, voterIds));
    if (underReplicatedCount > 0) {
      warnings.add(
          "%d chunks have fewer than %d copies on running nodes"
              .formatted(underReplicatedCount, membership.getReplicaCount()));
    }
    if (singleZoneCount > 0) {
      warnings.add(singleZoneCount + " chunks have all their running copies in one zone");
    }
    if (misplacedCount > 0) {
      warnings.add(misplacedCount + " chunks wait for a copy in a further zone");
    }
    return new PlacementReport(
        underReplicatedCount, singleZoneCount, misplacedCount, List.copyOf(warnings));
  }

  private static List<String> listZoneWarnings(Membership membership, List<Integer> voterIds) {
    Map<String, List<Integer>> nodeIdsByZone =
        membership.getPermanentMembers().stream()
            .collect(
                Collectors.groupingBy(
                    Member::getZone,
                    TreeMap::new,
                    Collectors.mapping(Member::nodeId, Collectors.toList())));
    List<Integer> unzonedIds = nodeIdsByZone.remove(NodeAddresses.NO_ZONE);
    List<String> warnings = new ArrayList<>();
    if (unzonedIds != null && !nodeIdsByZone.isEmpty()) {
      warnings.add("nodes " + unzonedIds + " have no node.zone, so each counts as a zone");
    }
    if (unzonedIds == null && nodeIdsByZone.size() == 1) {
      warnings.add("all nodes are in zone " + nodeIdsByZone.keySet().iterator().next());
    }
    if (!membership.getPlacement().isZoned()) {
      return warnings;
    }
    int maxZoneSize = nodeIdsByZone.values().stream().mapToInt(List::size).max().orElseThrow();
    nodeIdsByZone.forEach(
        (zone, nodeIds) -> {
          List<Integer> survivorIds =
              membership.getResponsiveMembers().stream()
                  .map(Member::nodeId)
                  .filter(nodeId -> !nodeIds.contains(nodeId))
                  .toList();
          long survivingVoterCount = voterIds.stream().filter(survivorIds::contains).count();
          if (nodeIds.stream().noneMatch(membership::isResponsive)) {
            warnings.add("zone " + zone + " is down");
          } else if (2 * survivingVoterCount <= voterIds.size()) {
            warnings.add(
                "the loss of zone %s would stop the cluster: %d of %d voters would remain"
                    .formatted(zone, survivingVoterCount, voterIds.size()));
          } else if (!membership.getPlacement().isDurable(survivorIds)) {
            warnings.add(
                "the loss of zone %s would stop input until its nodes are drained: nodes %s cannot hold %d copies in two zones"
                    .formatted(zone, survivorIds, membership.getDurableCopyCount()));
          }
          if (unzonedIds == null
              && nodeIdsByZone.size() <= ChunkDescriptor.REPLICA_COUNT
              && 2 * nodeIds.size() < maxZoneSize) {
            warnings.add(
                "zone %s holds a copy of every chunk on only %d nodes, while the largest zone has %d"
                    .formatted(zone, nodeIds.size(), maxZoneSize));
          }
        });
    return warnings;
  }
}
