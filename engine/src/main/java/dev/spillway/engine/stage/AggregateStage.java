package dev.spillway.engine.stage;

import dev.spillway.engine.plan.ViewDefinition;

/** Merges the groups of a window, and commits the rows of each key group. */
final class AggregateStage extends ViewStage implements Stage.Committing {
  AggregateStage(ViewDefinition view, StageInput... inputs) {
    super("aggregate", view, inputs);
  }

  @Override
  public Spread getSpread() {
    return Spread.forGroupKeys(view);
  }

  @Override
  public Cost getCost() {
    return Cost.ALL_GROUPS;
  }

  @Override
  public boolean isOnCriticalPath() {
    return true;
  }
}
