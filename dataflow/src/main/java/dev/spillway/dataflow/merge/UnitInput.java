package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.Source.UnitPart;
import dev.spillway.log.state.input.SliceInput;
import dev.spillway.log.state.window.PendingStage;
import dev.spillway.log.state.window.Slice;
import java.util.List;

/** Names the units that one group of a stage covers, as their slices close. */
final class UnitInput implements MergeInput {
  private final PendingStage stage;
  private final int group;
  private int sliceCount;

  UnitInput(PendingStage stage, int group) {
    this.stage = stage;
    this.group = group;
  }

  @Override
  public void poll(SourceListener listener) {
    List<Slice> slices = stage.getInterval().getSlices();
    while (sliceCount < slices.size() && slices.get(sliceCount).isClosed()) {
      Slice slice = slices.get(sliceCount++);
      for (SliceInput unit :
          slice.getUnits().stream().filter(stage.getUnitFilter(group)).toList()) {
        listener.onSource(
            UnitPart.forWholeUnit(slice, unit), slice.endMillis(), UnitPart.getShardCount(unit));
      }
    }
  }
}
