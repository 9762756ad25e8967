package dev.spillway.engine.stage;

import dev.spillway.engine.ResultEncoder;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.spill.BlockStore;
import java.nio.ByteBuffer;
import java.util.List;

/** Merges a part of a longer window, and commits its unfinalized groups. */
sealed class PaneStage extends ViewStage implements Stage.Committing
    permits ChangeStage, CollectorStage {
  PaneStage(String name, ViewDefinition view, StageInput input) {
    super(name, view, input);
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
    return false;
  }

  @Override
  public List<Expression> listFinalExpressions() {
    return List.of();
  }

  @Override
  public void addRows(WindowMerger table, ByteBuffer rows) {
    if (listInputs().getFirst() instanceof StageInput.Segments) {
      table.addSegment(rows);
    } else {
      table.add(rows);
    }
  }

  /** A pane is not ranked, so its runs stay in key order. */
  @Override
  public void sortRuns(WindowMerger table, long startMillis, long endMillis, BlockStore store) {}

  @Override
  public ResultEncoder finish(
      WindowMerger table, long startMillis, long endMillis, Partitioning partitioning) {
    return table.finishPane();
  }
}
