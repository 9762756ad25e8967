package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.eventtime.StepSummary;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.StepAssignment;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.Command;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The committed windows of one {@link Collector}, as long as an unpublished step has groups in
 * them. They are {@link StateSegment}s of arrival time, whose chunks hold groups by step.
 *
 * <p>The invariant: each record of an unpublished step is in exactly one segment, or in the input
 * of a later window of the collector. With a delay of 2 s and steps of 1 s there are about 15
 * segments, and none is ever compacted. The segments of a step of a day are compacted by size
 * tiers.
 */
public final class CollectedLog {
  /** The new segments that start a compaction. */
  private static final int MIN_NEW_COUNT = 64;

  /** The latest segments are not compacted, so that a merge that is behind can still read them. */
  private static final long RECENT_MILLIS = 5000;

  private final OutputProgress output;
  private final NavigableMap<Long, StateSegment> segments = new TreeMap<>();
  private final Map<Long, StepRange> stepsByChunkId = new HashMap<>();
  private final CompactionPolicy policy = new CompactionPolicy(Long.MAX_VALUE);
  private @Nullable Compaction compaction;

  /** Counts the collectors of its view from 1. It is 0 until the log is among them. */
  private long number;

  /** The compaction drops the steps before this time. */
  private long compactedStepMillis;

  /** No segment has a step before this time and no later one, unless it is being compacted. */
  private long deletedStepMillis;

  /** It is set in each entry before {@link #update}, so no snapshot holds it. */
  private boolean isCompactionSuspended;

  /** The starts of the first and the last step in a chunk. */
  record StepRange(long firstMillis, long lastMillis) {
    StepRange union(StepRange other) {
      return new StepRange(
          Math.min(firstMillis, other.firstMillis), Math.max(lastMillis, other.lastMillis));
    }
  }

  CollectedLog(OutputProgress output) {
    this.output = output;
  }

  public long getNumber() {
    return number;
  }

  public void setNumber(long number) {
    this.number = number;
  }

  public OutputProgress getOutput() {
    return output;
  }

  /** Returns the collector's latest version. */
  public ViewDefinition getCollector() {
    return output.getLatestVersion().getValue().view().orElseThrow();
  }

  public StepAssignment getAssignment() {
    return Collector.getAssignment(getCollector());
  }

  /** Narrows the span of the collector, for all slices that begin from now on. */
  public void limitSpan(long startMillis, long endMillis) {
    output.mapViews(collector -> Collector.limitSpan(collector, startMillis, endMillis));
    for (PendingWindow window : output.getPendingWindows().values()) {
      ((ViewWindow) window).setVersionOfSameStages(output.getVersion(window.startMillis()));
    }
  }

  /** Returns the least watermark of the input that is not in the segments, or the highest long. */
  long getPendingWatermark() {
    Map.Entry<Long, PendingWindow> first = output.getPendingWindows().firstEntry();
    return first == null
        ? Long.MAX_VALUE
        : first.getValue().getSlices().getFirst().getWatermarkMillis();
  }

  /**
   * Returns the segments that end after the arrival time {@code afterMillis} and can have groups of
   * a step, in time order. They list only the chunks that can.
   */
  public List<StateSegment> listSegments(long stepMillis, long afterMillis) {
    List<StateSegment> selected = new ArrayList<>();
    long firstMillis = Objects.requireNonNullElse(segments.floorKey(afterMillis), afterMillis);
    for (StateSegment segment : segments.tailMap(firstMillis).values()) {
      if (segment.endMillis() > afterMillis
          && segment.streamChunkIds().anyMatch(id -> hasStep(id, stepMillis))) {
        selected.add(segment.selectChunks(id -> hasStep(id, stepMillis)));
      }
    }
    return selected;
  }

  /** Returns the time from the start of the first step in a listed chunk to that of the last. */
  public long getStepSpanMillis(long chunkId) {
    StepRange steps = getSteps(chunkId);
    return steps.lastMillis - steps.firstMillis;
  }

  private boolean hasStep(long chunkId, long stepMillis) {
    StepRange steps = getSteps(chunkId);
    return steps.firstMillis <= stepMillis && stepMillis <= steps.lastMillis;
  }

  StepRange getSteps(long chunkId) {
    return Objects.requireNonNull(stepsByChunkId.get(chunkId));
  }

  /** Returns the size of one copy of all segments. */
  long getByteCount() {
    return segments.values().stream().mapToLong(StateSegment::getByteCount).sum();
  }

  Optional<Compaction> findCompaction() {
    return Optional.ofNullable(compaction);
  }

  Stream<Long> streamChunkIds() {
    return segments.values().stream().flatMap(StateSegment::streamChunkIds);
  }

  /** Takes over the results of a complete window or compaction of the collector. */
  void addSegment(PendingWindow interval) {
    StateSegment segment = StateSegment.create(interval, false);
    if (segment.streamChunkIds().findAny().isPresent()) {
      segments.put(segment.startMillis(), segment);
    }
    for (int group = 0; group < segment.keyGroups().count(); group++) {
      for (Command.CommitResult result : interval.getResult(group)) {
        StepSummary steps = result.header().steps().orElseThrow();
        result
            .chunk()
            .ifPresent(
                chunk ->
                    stepsByChunkId.put(
                        chunk.chunkId(),
                        new StepRange(steps.firstStepMillis(), steps.lastStepMillis())));
      }
    }
  }

  /**
   * Applies a complete compaction, deletes the segments that have only steps before {@code
   * minStepMillis}, and starts the next compaction.
   */
  public void update(ChunkTable chunks, long minStepMillis) {
    if (compaction != null && compaction.isComplete()) {
      compaction.getInputs().forEach(input -> deleteSegment(input, chunks));
      addSegment(compaction);
      compaction = null;
      deletedStepMillis = 0;
    }
    if (compaction != null && isCompactionSuspended) {
      cancelCompaction(chunks);
      deletedStepMillis = 0;
    }
    for (StateSegment segment :
        minStepMillis > deletedStepMillis
            ? List.copyOf(segments.values())
            : List.<StateSegment>of()) {
      boolean isCompacted =
          compaction != null
              && compaction.startMillis() <= segment.startMillis()
              && segment.endMillis() <= compaction.endMillis();
      if (!isCompacted
          && segment.streamChunkIds().allMatch(id -> getSteps(id).lastMillis < minStepMillis)) {
        deleteSegment(segment, chunks);
      }
    }
    deletedStepMillis = minStepMillis;
    if (compaction == null && !isCompactionSuspended && segments.size() >= MIN_NEW_COUNT) {
      List<StateSegment> inputs =
          policy.selectInputs(
              segments, 0, output.getNextWindowStart() - RECENT_MILLIS, MIN_NEW_COUNT);
      compactedStepMillis = minStepMillis;
      compaction = inputs.isEmpty() ? null : createCompaction(inputs);
    }
  }

  private Compaction createCompaction(List<StateSegment> inputs) {
    return new Compaction(
        getCollector(),
        Compaction.Kind.MERGE,
        inputs,
        StageGraph.forCollectorCompaction(getCollector(), compactedStepMillis));
  }

  /** While {@code isSuspended}, {@link #update} cancels a compaction and starts none. */
  public void setCompactionSuspended(boolean isSuspended) {
    isCompactionSuspended = isSuspended;
  }

  /** Gives up a compaction, which may wait for a lost chunk. */
  public void cancelCompaction(ChunkTable chunks) {
    findCompaction().ifPresent(cancelled -> cancelled.releaseResults(chunks));
    compaction = null;
  }

  List<StateSegment> listSegmentsWith(LongPredicate isSelected) {
    return segments.values().stream()
        .filter(segment -> segment.streamChunkIds().anyMatch(isSelected::test))
        .toList();
  }

  void deleteSegments(List<StateSegment> deleted, ChunkTable chunks) {
    if (!deleted.isEmpty()) {
      cancelCompaction(chunks);
      deleted.forEach(segment -> deleteSegment(segment, chunks));
    }
  }

  private void deleteSegment(StateSegment segment, ChunkTable chunks) {
    segments.remove(segment.startMillis());
    segment.streamChunkIds().forEach(stepsByChunkId::remove);
    segment.streamChunkIds().forEach(chunks::release);
  }

  /** Releases all chunks. */
  public void delete(ChunkTable chunks) {
    cancelCompaction(chunks);
    update(chunks, Long.MAX_VALUE);
  }

  void restore(WireReader reader) {
    for (StateSegment segment : reader.readList(StateSegment::readFrom)) {
      segments.put(segment.startMillis(), segment);
    }
    for (long chunkId : streamChunkIds().toList()) {
      stepsByChunkId.put(chunkId, new StepRange(reader.readVarLong(), reader.readVarLong()));
    }
    policy.restore(reader);
    number = reader.readVarLong();
    compactedStepMillis = reader.readVarLong();
    deletedStepMillis = reader.readVarLong();
    if (reader.readBoolean()) {
      compaction = Compaction.readSpanAndProgress(reader, segments, this::createCompaction);
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeList(segments.values(), StateSegment::writeTo);
    for (long chunkId : streamChunkIds().toList()) {
      writer.writeVarLong(getSteps(chunkId).firstMillis).writeVarLong(getSteps(chunkId).lastMillis);
    }
    policy.writeTo(writer);
    writer.writeVarLong(number);
    writer.writeVarLong(compactedStepMillis).writeVarLong(deletedStepMillis);
    writer.writeOptional(findCompaction(), Compaction::writeSpanAndProgress);
  }
}
