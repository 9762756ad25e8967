package dev.spillway.log.replication;

import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.membership.PlacementPolicy;
import java.util.List;

/**
 * Decides which node changes a chunk's list of replicas. All nodes get the same answer from the
 * same state, so exactly one of them acts.
 *
 * @param keptIds the nodes whose replicas need no replacement
 * @param writableIds the nodes that can take further replicas
 */
record RepairPlan(Membership membership, List<Integer> keptIds, List<Integer> writableIds) {
  /** A restart takes less, so it causes no copying. */
  private static final long REPLACEMENT_TIMEOUT_MILLIS = 10_000;

  static RepairPlan create(SequencerState state) {
    Membership membership = state.getMembership();
    return new RepairPlan(
        membership,
        membership.getMembers().stream()
            .filter(member -> !member.isDraining())
            .filter(
                member ->
                    member.isLive()
                        || state.getTimeMillis() - member.sinceMillis()
                            <= REPLACEMENT_TIMEOUT_MILLIS)
            .map(Member::nodeId)
            .toList(),
        membership.getActiveMembers().stream()
            .filter(member -> !state.getNodes().isDiskFull(member))
            .map(Member::nodeId)
            .toList());
  }

  /** Returns whether {@code other} gives the same answers. Ramp steps do not matter to them. */
  boolean isEquivalentTo(RepairPlan other) {
    return keptIds.equals(other.keptIds)
        && writableIds.equals(other.writableIds)
        && membership.getPermanentCount() == other.membership.getPermanentCount()
        && membership.getLiveMembers().size() == other.membership.getLiveMembers().size()
        && membership.getPlacement().hasSameZones(other.membership.getPlacement());
  }

  /** Returns whether {@code nodeId} is to add its replica, or to drop a leaving node's. */
  boolean isRepairer(int nodeId, ChunkDescriptor chunk) {
    List<Integer> repairerIds = listRepairerIds(chunk.replicas());
    return !repairerIds.isEmpty()
        && repairerIds.get(
                Math.floorMod(ProposalId.getCounter(chunk.chunkId()), repairerIds.size()))
            == nodeId;
  }

  /** Returns the nodes that share the repair of chunks with {@code replicas}, if they need any. */
  List<Integer> listRepairerIds(List<Integer> replicas) {
    PlacementPolicy placement = membership.getPlacement();
    List<Integer> keptReplicas = replicas.stream().filter(keptIds::contains).toList();
    boolean hasAllReplicas =
        !keptReplicas.isEmpty() && keptReplicas.size() >= membership.getReplicaCount();
    // The last replica may not have the chunk yet, so only it can tell that a shorter list is safe.
    if (hasAllReplicas && keptReplicas.size() < replicas.size()) {
      return List.of(keptReplicas.getLast());
    }
    if (hasAllReplicas && !placement.sharesZone(replicas)) {
      return List.of();
    }
    List<Integer> candidateIds =
        writableIds.stream()
            .filter(nodeId -> !replicas.contains(nodeId))
            .filter(nodeId -> !hasAllReplicas || placement.improvesSpread(nodeId, replicas))
            .toList();
    if (candidateIds.isEmpty() && !keptReplicas.isEmpty() && hasSurplusLostReplica(replicas)) {
      // Otherwise the drain of one lost node would wait for the return of another.
      return List.of(keptReplicas.getLast());
    }
    return placement.filterEmptiestZones(candidateIds, keptReplicas);
  }

  /** A replica beyond the durable copies is missed only if some disk has space for it. */
  boolean isUnderReplicated(List<Integer> replicas) {
    return replicas.size() < membership.getDurableCopyCount()
        || (replicas.size() < membership.getReplicaCount() && !replicas.containsAll(writableIds));
  }

  /** Returns whether the list has every permanent member, and draining ones that are all down. */
  private boolean hasSurplusLostReplica(List<Integer> replicas) {
    for (Member member : membership.getMembers()) {
      boolean isListed = replicas.contains(member.nodeId());
      if (member.isDraining() ? (isListed && member.isLive()) : !isListed) {
        return false;
      }
    }
    return replicas.size() > membership.getPermanentCount();
  }
}
