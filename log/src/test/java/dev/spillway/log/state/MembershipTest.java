package dev.spillway.log.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.spillway.transport.Address;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private static final int PARTITION_COUNT = 56;

  @Test
  void warmNodesLeadTheirHomePartitions() {
    Membership membership = createMembership(5, 5, 5, 5, 5, 5, 5, 5);

    assertThat(IntStream.range(0, PARTITION_COUNT))
        .allMatch(partition -> membership.getPartitionLeader(partition).nodeId() == partition % 8);
  }

  @Test
  void partitionsAreSharedInProportionToTheSteps() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 1_000; count++) {
      int[] steps = random.ints(8, Member.SILENT_STEP, Member.WARM_STEP + 1).toArray();
      steps[random.nextInt(steps.length)] = Member.WARM_STEP;
      Membership membership = createMembership(steps);
      List<Member> leaders =
          IntStream.range(0, PARTITION_COUNT).mapToObj(membership::getPartitionLeader).toList();
      double totalWeight =
          membership.getMembers().stream().mapToInt(Member::getPartitionWeight).sum();

      assertThat(leaders).allMatch(Member::hasWork);
      for (Member member : membership.getMembers()) {
        assertThat((double) leaders.stream().filter(member::equals).count())
            .isCloseTo(PARTITION_COUNT * member.getPartitionWeight() / totalWeight, within(1.5));
      }
    }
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

      assertThat(IntStream.range(0, 64).filter(index -> !before.getSubstitute(index).equals(failed)))
          .allMatch(index -> after.getSubstitute(index).equals(before.getSubstitute(index)));
    }
  }

  private static Membership createMembership(int... steps) {
    Address address = new Address("node", 1);
    NodeAddresses addresses = new NodeAddresses(address, address, address);
    return new Membership(
        1,
        IntStream.range(0, steps.length)
            .mapToObj(id -> new Member(id, id + 1, 0, addresses, true, false, 0, steps[id]))
            .toList());
  }
}
