package dev.spillway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RampPolicyTest {
  private static final int NODE_COUNT = 4;
  private static final int PARTITION_COUNT = 16;
  private static final int NODE_ID = 3;
  private static final int INCARNATION = NODE_ID + 1;
  private static final int PEAK_EVENT_COUNT = 1_000_000;

  private final SequencerFixture sequencer = new SequencerFixture();

  @BeforeEach
  void registerNodes() {
    IntStream.range(1, NODE_COUNT).forEach(_ -> sequencer.changeNode());
    runSeconds(2, PEAK_EVENT_COUNT);
  }

  @Test
  void returnsPartitionsInStepsAndKeyGroupsLast() {
    sequencer.applyAsLeader(new Command.Fence(INCARNATION));
    List<Integer> leadersWhileFenced = listOwners(getMembership()::getPartitionLeader);
    registerAgain();
    assertThat(listOwners(getMembership()::getPartitionLeader)).isEqualTo(leadersWhileFenced);

    List<Long> partitionCounts = new ArrayList<>();
    List<Long> keyGroupCounts = new ArrayList<>();
    for (int step = 1; step <= Member.WARM_STEP; step++) {
      runSeconds(4, PEAK_EVENT_COUNT);
      partitionCounts.add(countOwned(getMembership()::getPartitionLeader));
      keyGroupCounts.add(countOwned(getMembership()::getOwner));
    }

    assertThat(partitionCounts).containsExactly(1L, 2L, 3L, 4L, 4L);
    assertThat(keyGroupCounts).containsExactly(0L, 0L, 0L, 0L, 4L);
  }

  @Test
  void returnsAllWorkWhenTheLoadFalls() {
    sequencer.applyAsLeader(new Command.Fence(INCARNATION));
    registerAgain();
    runSeconds(2, 100);

    assertThat(countOwned(getMembership()::getOwner)).isEqualTo(4);
  }

  @Test
  void returnsAllWorkWhenTheOthersAreOverloaded() {
    sequencer.applyAsLeader(new Command.Fence(INCARNATION));
    sequencer.applyAsLeader(new Command.Report(1, new NodeReport(0, true, 0, "backlog"), false));
    registerAgain();

    assertThat(countOwned(getMembership()::getOwner)).isEqualTo(4);
  }

  @Test
  void returnsAllWorkWhenTooFewOthersAreLive() {
    sequencer.applyAsLeader(new Command.Fence(INCARNATION));
    sequencer.applyAsLeader(new Command.Fence(INCARNATION - 1));
    registerAgain();

    assertThat(getMembership().findByNodeId(NODE_ID).orElseThrow().isWarm()).isTrue();
  }

  @Test
  void movesWorkAwayFromSlowNodeUntilItRecovers() {
    reportLatency(INCARNATION, 70);
    runSeconds(1, PEAK_EVENT_COUNT);
    assertThat(countOwned(getMembership()::getOwner)).isZero();
    assertThat(countOwned(getMembership()::getPartitionLeader)).isEqualTo(1);
    runSeconds(1, PEAK_EVENT_COUNT);
    reportLatency(INCARNATION, 0);
    runSeconds(19, PEAK_EVENT_COUNT);
    assertThat(countOwned(getMembership()::getPartitionLeader)).isZero();

    runSeconds(18, PEAK_EVENT_COUNT);
    assertThat(countOwned(getMembership()::getOwner)).isEqualTo(4);
  }

  @Test
  void movesNothingWhenAllNodesAreSlow() {
    int epoch = getMembership().getEpoch();
    IntStream.rangeClosed(1, NODE_COUNT)
        .forEach(incarnation -> reportLatency(incarnation, 300 + 50 * incarnation));
    runSeconds(3, PEAK_EVENT_COUNT);

    assertThat(getMembership().getEpoch()).isEqualTo(epoch);
  }

  @Test
  void movesWorkFromAtMostAThirdOfTheNodes() {
    sequencer.applyAsLeader(new Command.Fence(1));
    reportLatency(INCARNATION, 300);
    runSeconds(3, PEAK_EVENT_COUNT);

    assertThat(getMembership().getWarmMembers()).hasSize(NODE_COUNT - 1);
  }

  private void reportLatency(int incarnation, long millis) {
    sequencer.applyAsLeader(
        new Command.Report(incarnation, NodeReport.IDLE.withInputLatency(millis), false));
  }

  private void registerAgain() {
    Address address = new Address("localhost", 1);
    sequencer.applyAsLeader(
        new Command.Register(
            NODE_ID, 2, INCARNATION, new NodeAddresses(address, address, address)));
    sequencer.proposeAs(NODE_COUNT + 1);
  }

  private void runSeconds(int secondCount, int eventsPerSecond) {
    for (int second = 0; second < secondCount; second++) {
      sequencer.append(ProducerKey.ANONYMOUS, eventsPerSecond, 0);
      sequencer.advanceTo(sequencer.timeMillis + 1_000);
    }
  }

  private Membership getMembership() {
    return sequencer.state.getMembership();
  }

  private static List<Integer> listOwners(IntFunction<Member> getOwner) {
    return IntStream.range(0, PARTITION_COUNT).mapToObj(getOwner).map(Member::nodeId).toList();
  }

  private static long countOwned(IntFunction<Member> getOwner) {
    return listOwners(getOwner).stream().filter(nodeId -> nodeId == NODE_ID).count();
  }
}
