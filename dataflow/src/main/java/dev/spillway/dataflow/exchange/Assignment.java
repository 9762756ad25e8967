package dev.spillway.dataflow.exchange;

import dev.spillway.log.state.CoverUnit;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.Membership;
import dev.spillway.log.state.PendingWindow;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.Slice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Says what work remains and which node does it first. All nodes get the same answers from the same
 * state. Any node may do any of it when asked.
 */
public record Assignment(SequencerState state) {
  /** Returns the window or pane of {@code target}, unless it needs that merge no longer. */
  public @Nullable PendingWindow findPendingWindow(MergeTarget target) {
    return state
        .getWindows()
        .findPendingWindow(target.outputId(), target.windowStartMillis(), target.paneEndMillis())
        .filter(window -> isPending(window, target))
        .orElse(null);
  }

  private static boolean isPending(PendingWindow window, MergeTarget target) {
    return window.getGeneration() == target.generation()
        && !window.isComplete()
        && (target.endsInResult() ? !window.hasResult(target.group()) : !window.hasAllRows());
  }

  public boolean isPending(MergeTarget target) {
    return findPendingWindow(target) != null;
  }

  public Member getOwner(MergeTarget target) {
    int ownerIndex =
        state
            .getSettings()
            .getMergeOwnerIndex(target.outputId(), target.group(), target.isRanking());
    return state.getMembership().getOwner(ownerIndex);
  }

  /** Returns the node that keeps the backups of {@code nodeId}, and repeats its late merges. */
  public Member getStandby(int nodeId) {
    return listSuccessors(nodeId).getFirst();
  }

  /** Returns the nodes to ask for a shard, in order of preference. */
  public List<Member> listShardProducers(Source.UnitPart part) {
    Optional<Member> origin = state.getMembership().findByIncarnation(part.incarnation());
    List<Member> members = listSuccessors(origin.map(Member::nodeId).orElse(-1));
    int bestPreference = getPreference(members.getFirst());
    int helperCount =
        (int)
            members.stream()
                .takeWhile(
                    member ->
                        getPreference(member) == bestPreference
                            && member.incarnation() != part.incarnation())
                .count();
    // Consecutive slices and units use different nodes where there are more nodes than shards.
    int unitIndex = Long.hashCode(part.sliceStartMillis() / 100) + part.incarnation();
    Collections.rotate(
        members.subList(0, helperCount),
        -Math.floorMod(
            unitIndex * Source.UnitPart.MAX_SHARD_COUNT + part.shard(), Math.max(1, helperCount)));
    if (origin.isEmpty()) {
      findLocalReaderId(part)
          .ifPresent(
              nodeId ->
                  members
                      .subList(0, helperCount)
                      .sort(Comparator.comparing(member -> member.nodeId() != nodeId)));
    }
    return members;
  }

  /**
   * Returns a node that has synced the first chunk of {@code shard}, if most nodes have lost their
   * unit of its slice. The work is then spread evenly without a transfer, which would queue behind
   * the replication of the producers' backlog. See journal/restart-time.md.
   */
  private Optional<Integer> findLocalReaderId(Source.UnitPart shard) {
    Membership membership = state.getMembership();
    for (Slice slice : state.getWindows().getSlices()) {
      CoverUnit unit = slice.findUnit(shard.incarnation()).orElse(null);
      if (slice.startMillis() != shard.sliceStartMillis()
          || unit == null
          || shard.shard() >= unit.getChunks().size()) {
        continue;
      }
      long lostUnitCount =
          slice.getUnits().stream()
              .filter(other -> membership.findByIncarnation(other.incarnation()).isEmpty())
              .count();
      if (2 * lostUnitCount > membership.getPermanentCount()) {
        return state
            .getChunks()
            .find(unit.getChunks().get(shard.shard()).chunkId())
            .flatMap(chunk -> chunk.replicas().stream().findFirst());
      }
    }
    return Optional.empty();
  }

  /** Returns the nodes to ask for the top-k candidates of a key group, in order of preference. */
  public List<Member> listCandidateProducers(MergeTarget ranking, int keyGroup) {
    Member owner = getOwner(ranking.withGroup(MergeTarget.Kind.CANDIDATES, keyGroup));
    List<Member> members = listSuccessors(owner.nodeId());
    Collections.rotate(members, 1);
    return members;
  }

  /**
   * Returns the live nodes after {@code nodeId}, cyclically: healthy ones first, and itself last.
   */
  private List<Member> listSuccessors(int nodeId) {
    List<Member> members = new ArrayList<>(state.getMembership().getLiveMembers());
    members.sort(
        Comparator.comparing((Member member) -> member.nodeId() == nodeId)
            .thenComparingInt(Assignment::getPreference)
            .thenComparing(member -> member.nodeId() < nodeId));
    return members;
  }

  private static int getPreference(Member member) {
    return member.isSilent() ? 2 : member.isWarm() ? 0 : 1;
  }
}
