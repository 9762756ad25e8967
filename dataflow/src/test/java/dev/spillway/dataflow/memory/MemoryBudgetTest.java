package dev.spillway.dataflow.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.memory.MemoryBudget.Reservation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private final MemoryBudget budget = new MemoryBudget(100);
  private final List<String> startedSteps = new ArrayList<>();

  @Test
  void theStepsOfOneOwnerTakeAQuarterAndDoNotDelayAnother() {
    Reservation first = startStep("a1", 1, 10);
    startStep("a2", 1, 10);
    startStep("a3", 1, 10);
    Reservation other = startStep("b1", 2, 50);
    assertThat(startedSteps).containsExactly("a1", "a2", "b1");

    first.release();
    other.release();
    assertThat(startedSteps).endsWith("a3");
  }

  @Test
  void stepsAboveTheBudgetRunOneAtATime() {
    Reservation first = startStep("a", 1, 1_000);
    startStep("b", 2, 1_000);
    startStep("small", 3, 25);
    assertThat(startedSteps).containsExactly("a", "small");

    first.release();
    first.release();
    startStep("c", 4, 1_000);
    assertThat(startedSteps).containsExactly("a", "small", "b");
  }

  @Test
  void aReleasedStepThatWasWaitingNeverRuns() {
    Reservation first = startStep("first", 1, 60);
    startStep("cancelled", 1, 60).release();
    startStep("last", 1, 60);

    first.release();

    assertThat(startedSteps).containsExactly("first", "last");
  }

  private Reservation startStep(String name, int ownerId, long byteCount) {
    Reservation reservation = budget.createReservation(ownerId, byteCount);
    reservation.start(() -> startedSteps.add(name));
    return reservation;
  }
}
