package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.input.InputChunk;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An interval that is no part of another. Its results are published, in the order of their output's
 * windows, unless it is a {@link Compaction}.
 */
public abstract sealed class PendingWindow extends PendingInterval
    permits ViewWindow, DeadLetterWindow, Compaction {
  PendingWindow(
      OutputId outputId, long startMillis, long endMillis, KeyGroups keyGroups, StageGraph graph) {
    this(new IntervalId.Window(outputId, startMillis), startMillis, endMillis, keyGroups, graph);
  }

  PendingWindow(
      IntervalId id, long startMillis, long endMillis, KeyGroups keyGroups, StageGraph graph) {
    super(id, startMillis, endMillis, keyGroups, graph);
  }

  @Override
  public PendingWindow getWindow() {
    return this;
  }

  /** Returns what logs and errors call its output. */
  public abstract String getName();

  public abstract int tableId();

  /** Returns how the rows of one result are split into chunks, for a stream's partitions. */
  public Partitioning getPartitioning(int partitionCount) {
    return Partitioning.NONE;
  }

  /** Returns the interval that takes the input of {@code timeMillis}: itself, or a pane. */
  public PendingInterval getOrCreateInterval(long timeMillis) {
    return this;
  }

  public Optional<Pane> findPane(long paneEndMillis) {
    return getPanes().reversed().stream()
        .filter(pane -> pane.endMillis() == paneEndMillis)
        .findFirst();
  }

  /** Returns its panes and then itself. */
  public Stream<PendingInterval> streamIntervals() {
    return Stream.concat(getPanes().stream(), Stream.of(this));
  }

  /** Returns the chunks of input and of results that it and its panes retain. */
  public Stream<Long> streamChunkIds() {
    return Stream.concat(
        streamIntervals()
            .flatMap(interval -> interval.getSlices().stream())
            .flatMap(slice -> slice.listChunks().stream())
            .map(InputChunk::chunkId),
        streamIntervals()
            .flatMap(interval -> interval.listResultChunks().stream())
            .flatMap(result -> result.chunk().stream())
            .map(ChunkDescriptor::chunkId));
  }

  /** Returns whether it can be published as soon as its predecessors are. */
  public boolean isPublishable() {
    return isComplete();
  }

  /** Returns the chunks of each result to publish. */
  public List<List<Command.CommitResult>> listPublishedResults() {
    return List.copyOf(getResults().getCommitted().values());
  }

  /** Writes all but its slices. */
  void writeTo(WireWriter writer) {
    writer.writeList(
        getPanes(), (pane, output) -> pane.writeProgress(output.writeVarLong(pane.startMillis())));
    writeProgress(writer);
  }

  void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      getOrCreateInterval(reader.readVarLong()).readProgress(reader);
    }
    readProgress(reader);
  }
}
