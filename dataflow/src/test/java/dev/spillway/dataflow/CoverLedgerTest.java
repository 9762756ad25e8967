package dev.spillway.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.Source.Candidates;
import dev.spillway.dataflow.Source.UnitPart;
import org.junit.jupiter.api.Test;

class CoverLedgerTest {
  private static final UnitPart WHOLE = new UnitPart(1000, 7, UnitPart.WHOLE);

  private final CoverLedger ledger = new CoverLedger();

  @Test
  void wholeUnitExcludesItsRepeatAndItsLanes() {
    assertThat(ledger.accept(WHOLE)).isTrue();

    assertThat(ledger.accept(WHOLE)).isFalse();
    assertThat(ledger.accept(WHOLE.withLane(0))).isFalse();
  }

  @Test
  void laneExcludesItsRepeatAndTheWholeUnitButNotOtherLanes() {
    assertThat(ledger.accept(WHOLE.withLane(0))).isTrue();

    assertThat(ledger.accept(WHOLE.withLane(0))).isFalse();
    assertThat(ledger.accept(WHOLE)).isFalse();
    assertThat(ledger.accept(WHOLE.withLane(1))).isTrue();
  }

  @Test
  void unitsOfOtherSlicesAndIncarnationsAreIndependent() {
    assertThat(ledger.accept(WHOLE.withLane(0))).isTrue();

    assertThat(ledger.accept(new UnitPart(2000, 7, UnitPart.WHOLE))).isTrue();
    assertThat(ledger.accept(new UnitPart(1000, 8, UnitPart.WHOLE))).isTrue();
  }

  @Test
  void rankingNeedsTheCandidatesOfEachKeyGroupOnce() {
    assertThat(ledger.accept(new Candidates(1))).isTrue();
    assertThat(ledger.accept(new Candidates(1))).isFalse();

    assertThat(ledger.listMissingCandidates(3))
        .containsExactly(new Candidates(0), new Candidates(2));
  }
}
