package dev.spillway.log.consensus.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.consensus.health.StepBudget.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class StepBudgetTest {
  private static final Request HEALTHY = new Request(5, 5, 0, 0);

  @Test
  void requestsWithinTheBudgetAreGranted() {
    assertThat(allocateSteps(10, HEALTHY, HEALTHY, new Request(5, 0, 0, 20)))
        .containsExactly(5, 5, 0);
  }

  @Test
  void thirdStarvedNodeSharesItsWorkInsteadOfReplacingAnother() {
    Request spared = new Request(0, 0, 0, 17);

    assertThat(allocateSteps(5, spared, spared, new Request(5, 0, 0, 20))).containsExactly(2, 0, 3);
  }

  @Test
  void noiseInTheStallsMovesNothing() {
    assertThat(allocateSteps(5, new Request(2, 0, 0, 14), new Request(3, 0, 0, 19)))
        .containsExactly(2, 3);
    assertThat(allocateSteps(5, new Request(2, 0, 0, 19), new Request(3, 0, 0, 14)))
        .containsExactly(2, 3);
  }

  @Test
  void nodeFallsBelowItsExchangeLimitOnlyIfNoOtherSlowNodePaysForIt() {
    Request spared = new Request(0, 0, 0, 10);
    Request starved = new Request(4, 0, 3, 40);

    assertThat(allocateSteps(4, spared, starved)).containsExactly(1, 3);
    assertThat(allocateSteps(1, spared, starved)).containsExactly(0, 1);
  }

  @Test
  void nodeThatOnlyWaitsForItsWorkGetsItFirst() {
    assertThat(allocateSteps(5, new Request(0, 0, 0, 0), new Request(5, 0, 0, 15)))
        .containsExactly(5, 0);
  }

  @Test
  void tooFewNodesAllGetTheHighestStep() {
    assertThat(allocateSteps(20, HEALTHY, new Request(0, 0, 0, 100))).containsExactly(5, 5);
  }

  private static int[] allocateSteps(int minStepSum, Request... requests) {
    return StepBudget.allocateSteps(List.of(requests), minStepSum);
  }
}
