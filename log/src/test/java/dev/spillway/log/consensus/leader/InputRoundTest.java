package dev.spillway.log.consensus.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InputRoundTest {
  private final InputRound round = new InputRound(5, 15);

  @BeforeEach
  void completeRoundOfTwoIncarnations() {
    round.addProposal(1, 100);
    round.addProposal(2, 101);
    round.close();
  }

  @Test
  void waitsUntilEveryRecentIncarnationHasProposed() {
    round.addProposal(1, 110);
    assertThat(round.getWaitNanos(111)).isEqualTo(4);
    round.addProposal(2, 112);
    assertThat(round.getWaitNanos(112)).isZero();
  }

  @Test
  void laterProposalsDoNotExtendTheDeadline() {
    round.addProposal(1, 110);
    round.addProposal(1, 114);
    assertThat(round.getWaitNanos(115)).isZero();
  }

  @Test
  void doesNotWaitForAnIdleIncarnation() {
    round.addProposal(1, 120);
    assertThat(round.getWaitNanos(120)).isZero();
  }
}
