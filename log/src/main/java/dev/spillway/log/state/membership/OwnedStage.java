package dev.spillway.log.state.membership;

import dev.spillway.engine.stage.Stage;
import java.util.Optional;

/** The properties of a pending stage from which {@link KeyGroupOwners} selects its nodes. */
public interface OwnedStage {
  /** Returns the id of the view or table whose output the stage computes. */
  int getDefinitionId();

  /** Returns the stage's index in its graph. */
  int getIndex();

  Stage getDefinition();

  /** Returns where the stage's running state is, if it has one. */
  Optional<StatePlacement> findPlacement();

  /** Returns the interval's result group under which {@code group} of this stage commits. */
  int getResultGroup(int group);
}
