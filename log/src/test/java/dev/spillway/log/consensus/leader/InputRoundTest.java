package dev.spillway.log.consensus.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InputRoundTest {
  private final InputRound round = new InputRound(50, 100);

  @BeforeEach
  void completeRoundOfEightIncarnations() {
    addProposals(1, 8, 1_000);
    round.close();
  }

  @Test
  void waitsUntilEveryRecentIncarnationHasProposed() {
    addProposals(1, 5, 1_100);
    assertThat(round.getWaitNanos(1_110)).isEqualTo(40);
    addProposals(6, 8, 1_120);
    assertThat(round.getWaitNanos(1_120)).isZero();
  }

  @Test
  void waitsBrieflyForTheLastQuarter() {
    addProposals(1, 6, 1_100);
    assertThat(round.getWaitNanos(1_100)).isEqualTo(10);
  }

  @Test
  void laterProposalsDoNotExtendTheDeadline() {
    addProposals(1, 1, 1_100);
    addProposals(1, 7, 1_145);
    assertThat(round.getWaitNanos(1_150)).isZero();
  }

  @Test
  void stragglerDoesNotWaitForTheNextRound() {
    addProposals(1, 7, 1_100);
    round.close();
    addProposals(8, 8, 1_130);
    assertThat(round.getWaitNanos(1_130)).isZero();
  }

  @Test
  void doesNotWaitForAnIdleIncarnation() {
    addProposals(1, 1, 1_200);
    assertThat(round.getWaitNanos(1_200)).isZero();
  }

  private void addProposals(int firstIncarnation, int lastIncarnation, long nowNanos) {
    IntStream.rangeClosed(firstIncarnation, lastIncarnation)
        .forEach(incarnation -> round.addProposal(incarnation, nowNanos));
  }
}
