package dev.spillway.engine.stage;

import dev.spillway.engine.plan.ViewDefinition;

/** Merges a window's panes and last units, and commits the rows of each key group. */
final class AggregateStage extends ViewStage implements Stage.Committing {
  AggregateStage(ViewDefinition view) {
    super("aggregate", view, new StageInput.Units(), new StageInput.Panes());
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
