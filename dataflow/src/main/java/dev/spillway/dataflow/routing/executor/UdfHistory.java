package dev.spillway.dataflow.routing.executor;

import dev.spillway.dataflow.routing.task.RoutedPlan;
import dev.spillway.engine.plan.FunctionDefinition;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells one executor's initialization of a UDF, such as loading a model, from a slow record. It can
 * happen in any task, because a filter may keep earlier ones from the call. So the first slow call
 * of each plan counts as an initialization, unless it repeats that of another executor.
 */
public final class UdfHistory {
  private final Set<FunctionDefinition> calledFunctions = new HashSet<>();
  private final Set<RoutedPlan> plansWithSlowCall = new HashSet<>();

  /** Returns whether the executor has completed tasks with all functions of {@code plan}. */
  public boolean isInitialized(RoutedPlan plan) {
    return calledFunctions.containsAll(plan.functions);
  }

  void recordResult(RoutedPlan plan) {
    calledFunctions.addAll(plan.functions);
  }

  /** Returns whether the first slow call of {@code attempt} counts as an initialization. */
  boolean recordSlowCall(Attempt attempt, boolean isResident) {
    RoutedPlan plan = attempt.task.tracker.plan;
    // A resident executor has seen all kinds of input, and other views wait behind its slow calls.
    boolean isConclusive = isResident || attempt.task.prefersInitializedExecutor;
    return plansWithSlowCall.add(plan)
        && plan.callsUdf
        && !attempt.isIsolated
        && !(isConclusive && isInitialized(plan));
  }

  void removePlan(RoutedPlan plan) {
    plansWithSlowCall.remove(plan);
  }
}
