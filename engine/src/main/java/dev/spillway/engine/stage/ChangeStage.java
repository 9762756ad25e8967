package dev.spillway.engine.stage;

import dev.spillway.engine.ResultEncoder;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.ViewDefinition;

/** Merges changes of a keyed table, and commits the last one of each key, in key order. */
final class ChangeStage extends PaneStage {
  /** A deletion is needed while an earlier change of its key can be stored elsewhere. */
  private final boolean keepsDeletions;

  ChangeStage(String name, ViewDefinition rowView, StageInput input, boolean keepsDeletions) {
    super(name, rowView, input);
    this.keepsDeletions = keepsDeletions;
  }

  @Override
  public ResultEncoder finish(
      WindowMerger table, long startMillis, long endMillis, Partitioning partitioning) {
    return table.finishChanges(keepsDeletions);
  }
}
