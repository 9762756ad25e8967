package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.state.chunk.ChunkTable;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one keyed table, as a log-structured merge tree. Each {@link StateSegment} holds the
 * last change of each key in its span of time, sorted by key. The latest segment that has a key
 * decides its row. No retention applies: only a compaction or DROP TABLE deletes a segment.
 *
 * <p>The invariant: each change that arrived before {@link #getAppliedMillis} is in a segment, or
 * is replaced by a later one of its key. Each later change is still in its window's input. The
 * segments up to a boundary between two of them are therefore a <em>version</em> of the table: a
 * closed set of committed chunks.
 *
 * <p>For example, key 7 is written in the first segment and deleted in the ninth. A compaction of
 * the fifth to the twentieth keeps the deletion. One that includes the first drops both.
 */
public final class TableLog {
  /** The new segments that start a compaction. A read searches each of them. */
  private static final int MIN_NEW_COUNT = 16;

  /** A compaction holds one chunk of each input, so it takes at most this many new segments. */
  private static final int MAX_NEW_COUNT = 48;

  /** All segments are compacted once the later ones reach the first one's size, divided by this. */
  private static final int GROWTH_DIVISOR = 2;

  private final OutputProgress output;
  private final NavigableMap<Long, StateSegment> segments = new TreeMap<>();
  private final CompactionPolicy policy = new CompactionPolicy(Long.MAX_VALUE);
  private @Nullable Compaction compaction;
  private long skippedRecordCount;
  private long baseMillis;

  TableLog(OutputProgress output) {
    this.output = output;
  }

  public String getName() {
    return output.getName();
  }

  /** Returns the time before which all changes are in the segments. */
  public long getAppliedMillis() {
    return output.getNextWindowStart();
  }

  /** Returns what {@link #getAppliedMillis} must reach to include all committed changes. */
  public long getInputEndMillis() {
    return output.getPendingWindows().isEmpty()
        ? getAppliedMillis()
        : output.getPendingWindows().lastEntry().getValue().endMillis();
  }

  /** Returns the time from which each whole second is still a boundary between segments. */
  long getMinVersionMillis() {
    return policy.getNewStartMillis();
  }

  /** Returns the time before which the segments may lack deletions, or 0. */
  long getBaseMillis() {
    return baseMillis;
  }

  /** Returns the segments that start before {@code endMillis}, in time order. */
  public List<StateSegment> listSegments(long endMillis) {
    return List.copyOf(segments.headMap(endMillis).values());
  }

  /** Returns the segments that no compaction has taken yet. */
  public List<StateSegment> listNewSegments() {
    return List.copyOf(segments.tailMap(getMinVersionMillis()).values());
  }

  /** Returns the size of one copy of all segments. */
  public long getByteCount() {
    return segments.values().stream().mapToLong(StateSegment::getByteCount).sum();
  }

  /** Returns the acknowledged records that an operator has given up, because they were lost. */
  public long getSkippedRecordCount() {
    return skippedRecordCount;
  }

  public Optional<Compaction> findCompaction() {
    return Optional.ofNullable(compaction);
  }

  public Stream<Long> streamChunkIds() {
    return segments.values().stream().flatMap(StateSegment::streamChunkIds);
  }

  /** Takes over the results of the table's next window, which must be complete. */
  public void addWindow(PendingWindow window) {
    if (window.isSkipped()) {
      skippedRecordCount += window.getRecordCount();
    } else {
      addSegment(StateSegment.create(window, false));
    }
  }

  private void addSegment(StateSegment segment) {
    if (segment.streamChunkIds().findAny().isPresent()) {
      segments.put(segment.startMillis(), segment);
    }
  }

  /**
   * Applies a complete compaction, and starts the next one.
   *
   * @param minVersionMillis the earliest version that must stay readable, now or later
   */
  public void update(ChunkTable chunks, long minVersionMillis, int entryVersion) {
    if (compaction != null && compaction.isComplete()) {
      if (!hasEarlierChanges(compaction.getInputs())) {
        baseMillis = compaction.endMillis();
      }
      for (StateSegment input : compaction.getInputs()) {
        segments.remove(input.startMillis());
        input.streamChunkIds().forEach(chunks::release);
      }
      addSegment(StateSegment.create(compaction, false));
      compaction = null;
    }
    if (compaction == null && segments.size() >= MIN_NEW_COUNT) {
      List<StateSegment> inputs =
          entryVersion > 9
              ? selectInputs(minVersionMillis)
              : policy.selectInputs(segments, 0, minVersionMillis, MIN_NEW_COUNT);
      compaction = inputs.isEmpty() ? null : createCompaction(inputs);
    }
  }

  /** By size tiers alone, replaced rows could double the table before they are dropped. */
  private List<StateSegment> selectInputs(long minVersionMillis) {
    long endMillis =
        segments.tailMap(policy.getNewStartMillis()).keySet().stream()
            .skip(MAX_NEW_COUNT)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    List<StateSegment> inputs =
        policy.selectInputs(segments, 0, Math.min(endMillis, minVersionMillis), MIN_NEW_COUNT);
    if (inputs.isEmpty()) {
      return inputs;
    }
    List<StateSegment> all = listSegments(inputs.getLast().endMillis());
    long laterBytes = all.stream().skip(1).mapToLong(StateSegment::getByteCount).sum();
    return laterBytes >= all.getFirst().getByteCount() / GROWTH_DIVISOR ? all : inputs;
  }

  private Compaction createCompaction(List<StateSegment> inputs) {
    ViewDefinition view = output.getLatestVersion().getValue().view().orElseThrow();
    return new Compaction(
        view,
        Compaction.Kind.MERGE,
        inputs,
        StageGraph.forTableCompaction(view, hasEarlierChanges(inputs)));
  }

  /** Returns whether a compaction of {@code inputs} must keep their deletions. */
  public boolean hasEarlierChanges(List<StateSegment> inputs) {
    return segments.firstKey() < inputs.getFirst().startMillis();
  }

  /** Releases all chunks. The log must not be used afterwards. */
  public void delete(ChunkTable chunks) {
    streamChunkIds().forEach(chunks::release);
    findCompaction().ifPresent(cancelled -> cancelled.releaseResults(chunks));
  }

  void restore(WireReader reader) {
    reader.readList(StateSegment::readFrom).forEach(this::addSegment);
    policy.restore(reader);
    skippedRecordCount = reader.readVarLong();
    baseMillis = reader.readVarLong();
    if (reader.readBoolean()) {
      compaction = Compaction.readSpanAndProgress(reader, segments, this::createCompaction);
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeList(segments.values(), StateSegment::writeTo);
    policy.writeTo(writer);
    writer.writeVarLong(skippedRecordCount).writeVarLong(baseMillis);
    writer.writeOptional(findCompaction(), Compaction::writeSpanAndProgress);
  }
}
