package dev.spillway.dataflow.exchange;

import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.input.SliceInput;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.membership.PlacementPolicy;
import dev.spillway.log.state.window.PendingStage;
import dev.spillway.log.state.window.Slice;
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
  /** Returns the stage of {@code target}, unless its interval needs that merge no longer. */
  public @Nullable PendingStage findPendingStage(MergeTarget target) {
    return state
        .getWindows()
        .findInterval(target.intervalId())
        .filter(
            interval ->
                interval.getGeneration() == target.generation()
                    && target.stageIndex() < interval.getStages().size())
        .map(interval -> interval.getStages().get(target.stageIndex()))
        // A step can change its key groups until it closes, which its sender has seen first.
        .filter(stage -> stage.findPlacement().isEmpty() || target.group() < stage.getGroupCount())
        .filter(stage -> stage.isPending(target.group()))
        .orElse(null);
  }

  public boolean isPending(MergeTarget target) {
    return findPendingStage(target) != null;
  }

  public Member getOwner(PendingStage stage, int group) {
    return state.getKeyGroupOwners().getOwner(stage, group);
  }

  /** Returns the node that keeps the backups of {@code nodeId}, and repeats its late merges. */
  public Member getStandby(int nodeId) {
    return getPlacement().getStandby(nodeId);
  }

  /** Returns the node that repeats a late merge of running state, if another has or loads it. */
  public Optional<Member> findStateStandby(PendingStage stage, int group) {
    return state.getKeyGroupOwners().listHolders(stage, group).stream().skip(1).findFirst();
  }

  /** Returns the nodes to ask for a shard, in order of preference. */
  public List<Member> listShardProducers(Source.UnitPart part) {
    Optional<Member> origin = state.getMembership().findByIncarnation(part.incarnation());
    // A fence must not move the shards that are being computed.
    int originId =
        state.getMembership().getMembers().stream()
            .filter(member -> member.incarnation() == part.incarnation())
            .map(Member::nodeId)
            .findAny()
            .orElse(-1);
    List<Member> members = getPlacement().listStandbys(originId);
    int bestRank = getPlacement().getStandbyRank(members.getFirst(), originId);
    int helperCount =
        (int)
            members.stream()
                .takeWhile(member -> getPlacement().getStandbyRank(member, originId) == bestRank)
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
      SliceInput unit = slice.findUnit(shard.incarnation()).orElse(null);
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

  /** Returns the nodes to ask for the output of a forwarding stage, in order of preference. */
  public List<Member> listOutputProducers(PendingStage stage, int group) {
    List<Member> holders = state.getKeyGroupOwners().listHolders(stage, group);
    if (!holders.isEmpty()) {
      return holders;
    }
    List<Member> members = getPlacement().listStandbys(getOwner(stage, group).nodeId());
    Collections.rotate(members, 1);
    return members;
  }

  private PlacementPolicy getPlacement() {
    return state.getMembership().getPlacement();
  }
}
