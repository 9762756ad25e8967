package dev.spillway.engine.stage;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.List;

/** Orders the blocks of rows that executors have encoded, and commits them without opening one. */
final class RowStreamStage extends ViewStage implements Stage.Committing {
  RowStreamStage(ViewDefinition view) {
    super("rows", view, new StageInput.Units());
  }

  /** The key of a block is the partition of its records. */
  @Override
  public Spread getSpread() {
    return Spread.BY_KEY;
  }

  @Override
  public Cost getCost() {
    return Cost.ALL_GROUPS;
  }

  @Override
  public boolean isOnCriticalPath() {
    return true;
  }

  @Override
  public List<Expression> listFinalExpressions() {
    return List.of();
  }
}
