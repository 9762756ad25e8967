package dev.spillway.log.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides a table's partitions among nodes in proportion to their {@link
 * Member#getPartitionWeight}. Thread-safe.
 *
 * <p>Partitions are assigned in <em>rounds</em> that have one home partition for each node, so the
 * shares hold for any number of them. A node keeps its home partition unless that would exceed its
 * share by more than half a partition. The others go to the nodes that lack the most. With the
 * weights 4, 2 and 4, the first three rounds are [0, 1, 2], [0, 0, 2] and [0, 1, 2].
 */
final class PartitionLeaders {
  private final List<Member> members;
  private final int totalWeight;

  /** By how many partitions each member is below its share, times {@link #totalWeight}. */
  private final long[] deficits;

  private final List<Member> assignedLeaders = new ArrayList<>();
  private volatile List<Member> publishedLeaders = List.of();

  PartitionLeaders(List<Member> members) {
    this.members = members;
    totalWeight = members.stream().mapToInt(Member::getPartitionWeight).sum();
    deficits = new long[members.size()];
  }

  /** Returns whether any member has a share, which {@link #getLeader} requires. */
  boolean hasLeaders() {
    return totalWeight > 0;
  }

  Member getLeader(int partition) {
    if (partition >= publishedLeaders.size()) {
      assignRounds(2 * partition + 1);
    }
    return publishedLeaders.get(partition);
  }

  private synchronized void assignRounds(int partitionCount) {
    while (assignedLeaders.size() < partitionCount) {
      assignRound();
    }
    publishedLeaders = List.copyOf(assignedLeaders);
  }

  private void assignRound() {
    int firstPartition = assignedLeaders.size();
    assignedLeaders.addAll(members);
    List<Integer> movedPartitions = new ArrayList<>();
    for (int index = 0; index < members.size(); index++) {
      deficits[index] += (long) members.size() * members.get(index).getPartitionWeight();
      if (2 * deficits[index] >= totalWeight) {
        deficits[index] -= totalWeight;
      } else {
        movedPartitions.add(firstPartition + index);
      }
    }

    for (int partition : movedPartitions) {
      int leaderIndex =
          IntStream.range(0, members.size())
              .boxed()
              .max(Comparator.comparingLong(index -> deficits[index]))
              .orElseThrow();
      deficits[leaderIndex] -= totalWeight;
      assignedLeaders.set(partition, members.get(leaderIndex));
    }
  }
}
