package dev.spillway.log.state.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.VirtualGroupRange;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.transport.Address;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyGroupOwnersTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8, 64})
  void slotsStayBalancedAndOnlyTheChangedNodesShareMoves(int partitionCount) {
    SplittableRandom random = new SplittableRandom(partitionCount);
    Membership membership = createMembership(3);
    KeyGroupOwners owners = KeyGroupOwners.EMPTY.rebalance(partitionCount, membership);
    for (int nextId = 3; nextId < 300; nextId++) {
      List<Integer> before = owners.listNodeIds();
      List<Member> members = membership.getPermanentMembers();
      boolean isAdded = members.size() == 1 || (members.size() < 20 && random.nextBoolean());
      Member changed = isAdded ? createMember(nextId) : members.get(random.nextInt(members.size()));
      membership = membership.withMember(isAdded ? changed : changed.toDraining());

      owners = owners.rebalance(partitionCount, membership);

      List<Integer> after = owners.listNodeIds();
      int nodeCount = membership.getPermanentCount();
      assertThat(after).hasSize(Math.max(partitionCount, nodeCount));
      for (Member member : membership.getPermanentMembers()) {
        assertThat(Collections.frequency(after, member.nodeId()))
            .isBetween(after.size() / nodeCount, Math.ceilDiv(after.size(), nodeCount));
      }
      assertThat(
              IntStream.range(0, Math.min(before.size(), after.size()))
                  .filter(slot -> !before.get(slot).equals(after.get(slot)))
                  .mapToObj(slot -> (isAdded ? after : before).get(slot)))
          .isSubsetOf(changed.nodeId());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8})
  void addingOrDrainingANodeLoadsOnlyAFewNodesShareOfRunningState(int partitionCount) {
    Membership membership = createMembership(partitionCount);
    KeyGroupOwners owners = KeyGroupOwners.EMPTY.rebalance(partitionCount, membership);
    for (int nodeCount = partitionCount + 1; nodeCount <= 64; nodeCount++) {
      membership = membership.withMember(createMember(nodeCount - 1));
      KeyGroupOwners grown = owners.rebalance(partitionCount, membership);
      // Both copies of the halved range, and the standby's copy of the previous node's range.
      assertThat(computeLoadedShare(owners, grown, partitionCount))
          .isLessThanOrEqualTo(3.0 / (nodeCount - 1));
      for (Member drained : membership.getMembers()) {
        KeyGroupOwners shrunk =
            grown.rebalance(partitionCount, membership.withMember(drained.toDraining()));
        // Also the drained node's range, which the owner of the last slot takes.
        assertThat(computeLoadedShare(grown, shrunk, partitionCount))
            .isLessThanOrEqualTo(5.0 / (nodeCount - 1));
      }
      owners = grown;
    }
  }

  /** Returns the share of both copies of a view's state that is new on its node {@code after}. */
  private static double computeLoadedShare(
      KeyGroupOwners before, KeyGroupOwners after, int partitionCount) {
    Set<Map.Entry<Integer, VirtualGroupRange>> replicas = listReplicas(after, partitionCount);
    replicas.removeAll(listReplicas(before, partitionCount));
    return replicas.stream()
            .map(Map.Entry::getValue)
            .mapToInt(range -> range.end() - range.first())
            .sum()
        / (2.0 * partitionCount * KeyGroups.VIRTUAL_GROUPS_PER_PARTITION);
  }

  /** Returns pairs of a node id and a range that the node holds. */
  private static Set<Map.Entry<Integer, VirtualGroupRange>> listReplicas(
      KeyGroupOwners owners, int partitionCount) {
    KeyGroups keyGroups = new KeyGroups(partitionCount, owners.getSlotCount()).forRunningState();
    Set<Map.Entry<Integer, VirtualGroupRange>> replicas = new HashSet<>();
    for (int group = 0; group < keyGroups.count(); group++) {
      for (Member holder : owners.listAssignedHolders(1, group)) {
        replicas.add(Map.entry(holder.nodeId(), keyGroups.getRange(group)));
      }
    }
    return replicas;
  }

  @Test
  void addedNodeGetsASlotOnceItIsWarmAndKeepsItWhileItIsDown() {
    Member added = createMember(2);
    Membership membership = createMembership(2).withMember(added.withRampStep(0));
    KeyGroupOwners owners = KeyGroupOwners.EMPTY.rebalance(2, membership);
    assertThat(owners.listNodeIds()).containsExactly(0, 1);

    owners = owners.rebalance(2, membership.withMember(added));
    assertThat(owners.getKeyGroupOwner(5, 2)).isEqualTo(added);

    owners = owners.rebalance(2, membership.withMember(added.toFenced(1).withRampStep(0)));
    assertThat(owners.listNodeIds()).containsExactly(0, 1, 2);
    assertThat(owners.getKeyGroupOwner(5, 2).nodeId()).isIn(0, 1);
  }

  @Test
  void addedNodeChangesTheOwnerOfNoExistingKeyGroup() {
    KeyGroupOwners before = KeyGroupOwners.EMPTY.rebalance(3, createMembership(7));
    KeyGroupOwners after = before.rebalance(3, createMembership(8));

    for (int viewId = 1; viewId < 10; viewId++) {
      assertThat(listOwnerIds(after, viewId).subList(0, 7)).isEqualTo(listOwnerIds(before, viewId));
      assertThat(listOwnerIds(after, viewId)).doesNotHaveDuplicates();
    }
  }

  @Test
  void keyGroupsOfAFailedNodeGoToDifferentSurvivors() {
    Membership membership = createMembership(8);
    KeyGroupOwners before = KeyGroupOwners.EMPTY.rebalance(8, membership);
    KeyGroupOwners after = before.rebalance(8, membership.withMember(createMember(3).toFenced(1)));

    assertThat(
            IntStream.rangeClosed(1, 7)
                .map(
                    viewId ->
                        listOwnerIds(after, viewId).get(listOwnerIds(before, viewId).indexOf(3))))
        .containsExactlyInAnyOrder(0, 1, 2, 4, 5, 6, 7);
  }

  private static List<Integer> listOwnerIds(KeyGroupOwners owners, int viewId) {
    return IntStream.range(0, owners.getSlotCount())
        .mapToObj(keyGroup -> owners.getKeyGroupOwner(viewId, keyGroup).nodeId())
        .toList();
  }

  private static Membership createMembership(int nodeCount) {
    return new Membership(
        1, IntStream.range(0, nodeCount).mapToObj(KeyGroupOwnersTest::createMember).toList());
  }

  private static Member createMember(int nodeId) {
    Address address = new Address("localhost", 1);
    NodeAddresses addresses = new NodeAddresses(address, address, address);
    return new Member(nodeId, nodeId + 1, 0, addresses, true, false, 0, Member.WARM_STEP);
  }
}
