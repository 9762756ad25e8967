package dev.spillway.engine.stage;

import dev.spillway.engine.ResultEncoder;
import dev.spillway.engine.StepBlocks;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.ViewDefinition;
import java.nio.ByteBuffer;

/** Merges a window of a collector, or several committed ones, and commits the groups by step. */
final class CollectorStage extends PaneStage {
  /** A compaction drops the steps before this time, which have been published. */
  private final long minStepMillis;

  CollectorStage(String name, ViewDefinition collector, StageInput input, long minStepMillis) {
    super(name, collector, input);
    this.minStepMillis = minStepMillis;
  }

  @Override
  public void addRows(WindowMerger table, ByteBuffer rows) {
    if (listInputs().getFirst() instanceof StageInput.Segments) {
      StepBlocks.addSteps(rows, minStepMillis, table);
    } else {
      table.add(rows);
    }
  }

  @Override
  public ResultEncoder finish(
      WindowMerger table, long startMillis, long endMillis, Partitioning partitioning) {
    return table.finishSteps();
  }
}
