package dev.spillway.log.state;

import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.stage.StageGraph;
import java.util.List;

/**
 * Replaces consecutive segments of a {@link StateLog} by one. It reads only committed chunks, so it
 * needs no running state, and no step waits for it.
 */
public final class Compaction extends PendingWindow {
  private final ViewDefinition view;
  private final Kind kind;
  private final List<StateSegment> inputs;

  /** The ordinals are part of the snapshot. */
  public enum Kind {
    /** Merges the groups of segments that leave the view's windows at the same time. */
    MERGE,
    /** Copies the steps of a sliding window into large chunks, and keeps them apart. */
    PACK
  }

  /** All {@code inputs} must have the same key groups. */
  Compaction(ViewDefinition view, Kind kind, List<StateSegment> inputs) {
    this(view, kind, inputs, inputs.getFirst().startMillis(), inputs.getFirst().keyGroups());
  }

  private Compaction(
      ViewDefinition view,
      Kind kind,
      List<StateSegment> inputs,
      long startMillis,
      KeyGroups keyGroups) {
    super(
        new IntervalId.Compaction(view.getOutputId(), startMillis, inputs.getLast().endMillis()),
        startMillis,
        inputs.getLast().endMillis(),
        keyGroups,
        StageGraph.forCompaction(view));
    this.view = view;
    this.kind = kind;
    this.inputs = List.copyOf(inputs);
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns the segments that it replaces, in time order. */
  public List<StateSegment> getInputs() {
    return inputs;
  }

  @Override
  public String getName() {
    return view.name();
  }

  @Override
  public int tableId() {
    return view.tableId();
  }

  @Override
  public long getRecordCount() {
    return inputs.stream().mapToLong(StateSegment::recordCount).sum();
  }
}
