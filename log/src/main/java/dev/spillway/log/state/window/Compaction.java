package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.IntervalId;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Function;

/**
 * Replaces consecutive segments of a {@link StateLog} or {@link TableLog} by one. It reads only
 * committed chunks, so it needs no running state, and no step waits for it.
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
    this(view, kind, inputs, StageGraph.forCompaction(view));
  }

  Compaction(ViewDefinition view, Kind kind, List<StateSegment> inputs, StageGraph graph) {
    super(
        new IntervalId.Compaction(
            view.getOutputId(), inputs.getFirst().startMillis(), inputs.getLast().endMillis()),
        inputs.getFirst().startMillis(),
        inputs.getLast().endMillis(),
        inputs.getFirst().keyGroups(),
        graph);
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

  /** Releases the chunks that it has produced, when it is cancelled. */
  void releaseResults(ChunkTable chunks) {
    listResultChunks().stream()
        .flatMap(result -> result.chunk().stream())
        .forEach(chunk -> chunks.release(chunk.chunkId()));
  }

  void writeSpanAndProgress(WireWriter writer) {
    writeProgress(writer.writeVarLong(startMillis()).writeVarLong(endMillis()));
  }

  /** Reads what {@link #writeSpanAndProgress} wrote. The inputs are among {@code segments}. */
  static Compaction readSpanAndProgress(
      WireReader reader,
      NavigableMap<Long, StateSegment> segments,
      Function<List<StateSegment>, Compaction> factory) {
    Compaction compaction =
        factory.apply(
            List.copyOf(segments.subMap(reader.readVarLong(), reader.readVarLong()).values()));
    compaction.readProgress(reader);
    return compaction;
  }
}
