package dev.spillway.engine.stage;

import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.List;
import java.util.Optional;

/**
 * Commits the dead letters of a table, or the records that failed in one view only. They are spread
 * by origin, because one owner could not hold those of every node.
 *
 * @param definitionId the id of the table or view
 */
record DeadLetterStage(int definitionId, boolean isOfView) implements Stage.Committing {
  @Override
  public String getName() {
    return "dead letters";
  }

  @Override
  public OutputId getStateId() {
    return new OutputId.DeadLetters(definitionId);
  }

  @Override
  public Optional<ViewDefinition> findView() {
    return Optional.empty();
  }

  @Override
  public List<StageInput> listInputs() {
    return List.of(new StageInput.Units());
  }

  @Override
  public Spread getSpread() {
    return Spread.BY_ORIGIN;
  }

  @Override
  public Cost getCost() {
    return isOfView ? Cost.FEW_GROUPS : Cost.SELECTED_GROUPS;
  }

  @Override
  public boolean isOnCriticalPath() {
    return false;
  }

  /** A view's rows state whether any record failed, so an ordinary window saves this commit. */
  @Override
  public boolean isEmptyResultOptional() {
    return isOfView;
  }
}
