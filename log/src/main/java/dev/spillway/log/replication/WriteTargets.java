package dev.spillway.log.replication;

import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.PlacementPolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * Chooses the nodes to which node {@code localId} sends one chunk, by their health and by the
 * {@link PlacementPolicy}. Those are its successors in the ring, unless they are busier than other
 * nodes. A saturated node therefore gets only as many copies as it can store.
 *
 * @param estimatePeerLoad returns 0 for a peer that answers promptly, and more for a busier one
 * @param storedIds the nodes that have synced the chunk
 * @param waitingIds the nodes that were asked to, and have not answered
 */
record WriteTargets(
    SequencerState state,
    int localId,
    IntUnaryOperator estimatePeerLoad,
    List<Integer> storedIds,
    List<Integer> waitingIds) {
  /** A node that could store the chunk. The penalty counts first, then the zone, then the load. */
  private record Candidate(Member member, int penalty, int load) {}

  /**
   * Returns at most {@code maxCount} nodes that were not asked yet, best first: this one, then its
   * healthy successors in the ring.
   *
   * @param isLastResort whether live nodes that are full or draining are asked as well
   */
  List<Integer> selectNodeIds(IntPredicate isLate, int maxCount, boolean isLastResort) {
    List<Candidate> candidates = new ArrayList<>();
    for (Member member : getPlacement().listRingFrom(localId)) {
      if (!waitingIds.contains(member.nodeId()) && !storedIds.contains(member.nodeId())) {
        candidates.add(new Candidate(member, getPenalty(member, isLate), estimateLoad(member)));
      }
    }
    List<Integer> targetIds = new ArrayList<>();
    Comparator<Candidate> preference =
        Comparator.comparingInt(Candidate::penalty)
            .thenComparingInt(candidate -> getZoneWeight(candidate.member.nodeId(), targetIds))
            .thenComparingInt(Candidate::load);
    while (targetIds.size() < maxCount) {
      List<Integer> expectedIds = concat(storedIds, targetIds);
      boolean isNeeded = !getPlacement().isDurable(concat(expectedIds, waitingIds));
      Candidate best = null;
      for (Candidate candidate : candidates) {
        Member member = candidate.member;
        if ((best == null || preference.compare(candidate, best) < 0)
            && (isNeeded || isWritable(member) || (isLastResort && member.isLive()))
            && !leavesCopiesInOneZone(member.nodeId(), expectedIds)) {
          best = candidate;
        }
      }
      if (best == null) {
        break;
      }
      candidates.remove(best);
      targetIds.add(best.member.nodeId());
    }
    return targetIds;
  }

  /**
   * Returns the replicas for the descriptor of a durable chunk. A listed node that was not sent the
   * chunk fetches it, unless the chunk is deleted soon.
   */
  List<Integer> listReplicas(IntPredicate isLate, boolean isLastResort) {
    List<Integer> candidateIds = concat(storedIds, waitingIds);
    if (storedIds.size() < ChunkDescriptor.REPLICA_COUNT) {
      candidateIds =
          concat(candidateIds, selectNodeIds(isLate, ChunkDescriptor.REPLICA_COUNT, isLastResort));
    }
    return getPlacement()
        .selectReplicas(
            candidateIds,
            nodeId -> storedIds.contains(nodeId) ? 0 : isLate.test(nodeId) ? 2 : 1,
            ChunkDescriptor.REPLICA_COUNT);
  }

  /**
   * An unanswered request weighs less than a copy, and two weigh more. So the first hedge goes to
   * the zone that lacks its copy, and the second, since that zone may be down, to another.
   */
  private int getZoneWeight(int nodeId, List<Integer> targetIds) {
    PlacementPolicy placement = getPlacement();
    return 3 * (placement.countInZone(nodeId, storedIds) + placement.countInZone(nodeId, targetIds))
        + 2 * placement.countInZone(nodeId, waitingIds);
  }

  private boolean leavesCopiesInOneZone(int nodeId, List<Integer> expectedIds) {
    return expectedIds.size() + 1 >= state.getMembership().getDurableCopyCount()
        && getPlacement().isInOneZone(expectedIds)
        && getPlacement().isSameZone(nodeId, expectedIds.getFirst());
  }

  private int getPenalty(Member member, IntPredicate isLate) {
    return (member.isLive() ? 0 : 16)
        + (member.isDraining() ? 8 : 0)
        + (state.getNodes().isDiskFull(member) ? 4 : 0)
        + (isLate.test(member.nodeId()) ? 2 : 0)
        + (member.hasWork() || member.nodeId() == localId ? 0 : 1);
  }

  /** Returns the load of {@code member}, plus the steps that it lacks. */
  private int estimateLoad(Member member) {
    return member.nodeId() == localId
        ? 0
        : estimatePeerLoad.applyAsInt(member.nodeId()) + (Member.WARM_STEP - member.rampStep());
  }

  private boolean isWritable(Member member) {
    return member.isActive() && !state.getNodes().isDiskFull(member);
  }

  private PlacementPolicy getPlacement() {
    return state.getMembership().getPlacement();
  }

  private static List<Integer> concat(List<Integer> first, List<Integer> second) {
    return second.isEmpty() ? first : Stream.concat(first.stream(), second.stream()).toList();
  }
}
