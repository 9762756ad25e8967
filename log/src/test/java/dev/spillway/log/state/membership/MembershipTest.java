package dev.spillway.log.state.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.transport.Address;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private static final int PARTITION_COUNT = 56;
  private static final Address ADDRESS = new Address("node", 1);
  private static final NodeAddresses ADDRESSES = new NodeAddresses(ADDRESS, ADDRESS, ADDRESS);

  @Test
  void warmNodesLeadTheirHomePartitions() {
    Membership membership = createMembership(5, 5, 5, 5, 5, 5, 5, 5);

    assertThat(IntStream.range(0, PARTITION_COUNT))
        .allMatch(partition -> membership.getPartitionLeader(partition).nodeId() == partition % 8);
  }

  @Test
  void nodesWithAllTheirPartitionsShareTheOthersEvenly() {
    Membership membership = createMembership(5, 2, 5, 0, 3, 4, 1, 5);
    List<Integer> leaderIds = listLeaderIds(membership, PARTITION_COUNT);

    assertThat(IntStream.of(1, 3, 4, 6).map(id -> Collections.frequency(leaderIds, id)))
        .containsExactly(4, 0, 6, 2);
    assertThat(IntStream.of(0, 2, 5, 7).map(id -> Collections.frequency(leaderIds, id)))
        .containsOnly(11);
  }

  @Test
  void stepOfOneNodeLeavesMostPartitionsOfOtherSlowNodesInPlace() {
    int[] steps = IntStream.range(0, 64).map(id -> id % 3 == 0 ? 2 : 5).toArray();
    List<Integer> before = listLeaderIds(createMembership(steps), 512);
    long moveCount = 0;
    for (int nodeId = 0; nodeId < steps.length; nodeId += 3) {
      steps[nodeId] = 1;
      List<Integer> after = listLeaderIds(createMembership(steps), 512);
      steps[nodeId] = 2;
      moveCount +=
          IntStream.range(0, 512)
              .filter(index -> !before.get(index).equals(after.get(index)))
              .count();
    }

    // The 22 slow nodes have given away 88 partitions.
    assertThat(moveCount / 22).isLessThan(88 / 2);
  }

  @Test
  void partitionsHaveLeadersWhileNoNodeHasWork() {
    Membership membership = createMembership(Member.SILENT_STEP, 0, 0);

    assertThat(IntStream.range(0, PARTITION_COUNT).mapToObj(membership::getPartitionLeader))
        .allMatch(Member::isResponsive);
  }

  @Test
  void failureMovesNoIndexBetweenTheRemainingSubstitutes() {
    Membership before = createMembership(5, 0, 5, 5, 3, 5, 5, 5);
    for (Member failed : before.getWarmMembers()) {
      Membership after = before.withMember(failed.toFenced(1));

      assertThat(
              IntStream.range(0, 64).filter(index -> !before.getSubstitute(index).equals(failed)))
          .allMatch(index -> after.getSubstitute(index).equals(before.getSubstitute(index)));
    }
  }

  @Test
  void restartedNodeGetsNoWorkWhileTwoThirdsOfTheNodesHaveSome() {
    NodeTable nodes = new NodeTable();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      nodes.register(new Command.Register(nodeId, 0, 0, ADDRESSES), 0, SequencerEntry.VERSION);
      nodes.setRampStep(new Command.SetRampStep(nodeId + 1, 3));
    }

    nodes.register(new Command.Register(2, 1, 3, ADDRESSES), 0, SequencerEntry.VERSION);

    assertThat(nodes.getMembership().getMembers())
        .extracting(Member::rampStep)
        .containsExactly(3, 3, 0);
  }

  private static List<Integer> listLeaderIds(Membership membership, int partitionCount) {
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> membership.getPartitionLeader(partition).nodeId())
        .toList();
  }

  private static Membership createMembership(int... steps) {
    return new Membership(
        1,
        IntStream.range(0, steps.length)
            .mapToObj(id -> new Member(id, id + 1, 0, ADDRESSES, true, false, 0, steps[id]))
            .toList());
  }
}
