package dev.spillway.log.state.membership;

import dev.spillway.log.state.command.Member;
import java.util.ArrayList;
import java.util.List;

/**
 * Assigns the partitions of a table to nodes, whatever their number. Thread-safe.
 *
 * <p>Each node is the <em>home</em> of every n-th partition, and keeps a quarter of those per step.
 * The others go to the nodes that keep all of theirs, whose shares differ by at most one partition.
 * Within that bound a partition goes to the node with its highest hash, so that one change of a
 * step leaves most other partitions in place. Each move costs the producers a retry.
 */
final class PartitionLeaders {
  private final List<Member> homes;
  private final List<Member> substitutes;

  /** The substitutes that have got fewer partitions than the others so far. */
  private final List<Member> nextSubstitutes = new ArrayList<>();

  private volatile List<Member> leaderByPartition = List.of();

  PartitionLeaders(List<Member> homes) {
    this.homes = homes;
    substitutes = homes.stream().filter(home -> hasStep(home, Member.ALL_PARTITIONS_STEP)).toList();
  }

  /** Returns whether a node keeps all its partitions, which {@link #getLeader} requires. */
  boolean hasSubstitutes() {
    return !substitutes.isEmpty();
  }

  Member getLeader(int partition) {
    if (partition >= leaderByPartition.size()) {
      assignPartitions(2 * partition + 1);
    }
    return leaderByPartition.get(partition);
  }

  private synchronized void assignPartitions(int partitionCount) {
    List<Member> leaders = new ArrayList<>(leaderByPartition);
    for (int partition = leaders.size(); partition < partitionCount; partition++) {
      Member home = homes.get(partition % homes.size());
      int requiredStep = 1 + partition / homes.size() % Member.ALL_PARTITIONS_STEP;
      leaders.add(hasStep(home, requiredStep) ? home : takeSubstitute(partition));
    }
    leaderByPartition = List.copyOf(leaders);
  }

  private Member takeSubstitute(int partition) {
    if (nextSubstitutes.isEmpty()) {
      nextSubstitutes.addAll(substitutes);
    }

    Member substitute = Membership.selectByHash(nextSubstitutes, partition);
    nextSubstitutes.remove(substitute);
    return substitute;
  }

  private static boolean hasStep(Member member, int step) {
    return member.isLive() && member.rampStep() >= step;
  }
}
