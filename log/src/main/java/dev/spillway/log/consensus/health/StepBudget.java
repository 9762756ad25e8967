package dev.spillway.log.consensus.health;

import dev.spillway.log.state.command.Member;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Limits the work that slow nodes give away, so that the others are not saturated. The steps of all
 * nodes must add up to a minimum. Each missing step goes to the node that it saturates least.
 *
 * <p>For example, eight nodes need 30 steps. If three of them stall equally and ask for step 0, two
 * of them get the steps 3 and 2, where sparing two would leave the third with more work than ever.
 * See journal/proportional-shares.md.
 */
public final class StepBudget {
  /** A node without work uses as much CPU time as this many steps add. */
  private static final int IDLE_LOAD_STEPS = 2;

  /** This stall percentage doubles the cost of a node's load. */
  private static final int DOUBLING_STALL_PERCENT = 5;

  /** With its first step a node can delay every window, so that step counts this much more. */
  private static final double FIRST_STEP_FACTOR = 1.6;

  /** A move costs retries, so a step that a node does not have yet counts this much more. */
  private static final double MOVE_FACTOR = 1.3;

  /**
   * One node that can work.
   *
   * @param requestedStep the step that it would get if the others had unlimited capacity
   * @param minExchangeStep the lowest step to which it may fall at the cost of another slow node
   */
  public record Request(int currentStep, int requestedStep, int minExchangeStep, int stallPercent) {
    private double computeCost(int step) {
      return (IDLE_LOAD_STEPS + step)
          * (DOUBLING_STALL_PERCENT + stallPercent)
          * (step == 1 ? FIRST_STEP_FACTOR : 1)
          * (step > currentStep ? MOVE_FACTOR : 1);
    }
  }

  private StepBudget() {}

  /** Returns each request's step. They add up to {@code minStepSum}, if there are enough nodes. */
  public static int[] allocateSteps(List<Request> requests, int minStepSum) {
    int[] steps =
        requests.stream()
            .mapToInt(request -> Math.max(request.requestedStep, request.minExchangeStep))
            .toArray();
    int requestedSum = requests.stream().mapToInt(Request::requestedStep).sum();
    int stepSum = Math.clamp(minStepSum, requestedSum, Member.WARM_STEP * steps.length);

    for (int excessCount = IntStream.of(steps).sum() - stepSum; excessCount > 0; excessCount--) {
      steps[
          selectIndex(
              steps.length,
              index -> steps[index] > requests.get(index).requestedStep,
              index -> -requests.get(index).computeCost(steps[index]))]--;
    }
    for (int missingCount = stepSum - IntStream.of(steps).sum(); missingCount > 0; missingCount--) {
      steps[
          selectIndex(
              steps.length,
              index -> steps[index] < Member.WARM_STEP,
              index -> requests.get(index).computeCost(steps[index] + 1))]++;
    }
    return steps;
  }

  /** Returns the eligible index below {@code count} that has the lowest key. */
  private static int selectIndex(
      int count, IntPredicate isEligible, ToDoubleFunction<Integer> getKey) {
    return IntStream.range(0, count)
        .filter(isEligible)
        .boxed()
        .min(Comparator.comparingDouble(getKey))
        .orElseThrow();
  }
}
