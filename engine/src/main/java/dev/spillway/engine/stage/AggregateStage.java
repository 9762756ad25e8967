package dev.spillway.engine.stage;

import dev.spillway.engine.plan.ViewDefinition;
import java.util.List;
import java.util.Optional;

/** Merges a window's panes and last units, and commits the rows of each key group. */
public record AggregateStage(ViewDefinition view) implements Stage.Committing {
  @Override
  public String getName() {
    return "aggregate";
  }

  @Override
  public Optional<ViewDefinition> findView() {
    return Optional.of(view);
  }

  @Override
  public List<StageInput> listInputs() {
    return List.of(new StageInput.Units(), new StageInput.Panes());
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
