package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.stage.StageGraph;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;

/**
 * Decides the next {@link Compaction} of a {@link StateLog}. Segments can be merged if they leave
 * the view's windows together: all of them in a window that accumulates, and those of one step in a
 * sliding window. The steps of the latter are packed.
 */
final class WindowCompactionPlanner {
  /** The new segments that start a compaction. */
  private static final int MIN_NEW_COUNT = 16;

  /** The same while a node loads the state, which starts again if its next segment is merged. */
  private static final int MIN_NEW_COUNT_WHILE_LOADING = 256;

  /** The latest panes are not compacted, so that a node that is behind can still read them. */
  private static final int RECENT_PANE_COUNT = 8;

  /** The panes of a shorter step of a sliding window are too few to be worth merging. */
  private static final long MIN_MERGED_STEP_MILLIS = 4000;

  /** A packed key group is read and written as a whole. */
  private static final long MAX_PACKED_BYTES = 8 << 20;

  private final CompactionPolicy mergePolicy = new CompactionPolicy(Long.MAX_VALUE);
  private final CompactionPolicy packPolicy = new CompactionPolicy(MAX_PACKED_BYTES);

  /** The steps of a sliding window before this time have had their last merge. */
  private long mergedMillis;

  /**
   * Returns a compaction inside the window of {@code step}, the first that is not published.
   *
   * @param segments by their start; at least one
   * @param paneStartMillis the start of the first incomplete pane
   * @param isLoading whether a node is loading the state
   */
  Optional<Compaction> planCompaction(
      NavigableMap<Long, StateSegment> segments,
      Step step,
      long paneStartMillis,
      boolean isLoading) {
    Window window = step.view().window();
    long paneMillis = StageGraph.getPaneMillis(window);
    long lastMillis = Math.min(step.endMillis(), segments.lastEntry().getValue().endMillis());
    long endMillis = Math.min(lastMillis - RECENT_PANE_COUNT * paneMillis, paneStartMillis);
    long startMillis = step.windowStartMillis();
    int minCount = isLoading ? MIN_NEW_COUNT_WHILE_LOADING : MIN_NEW_COUNT;

    List<StateSegment> inputs = List.of();
    if (window.kind() != Window.Kind.HOP) {
      inputs = mergePolicy.selectInputs(segments, startMillis, endMillis, minCount);
      return createCompaction(step, Compaction.Kind.MERGE, inputs);
    }
    if (window.stepMillis() >= MIN_MERGED_STEP_MILLIS && paneMillis < window.stepMillis()) {
      inputs = selectWithinStep(segments, window, startMillis, endMillis, minCount);
      endMillis = mergedMillis;
    }
    // The steps of a short window are deleted before packing them would pay.
    if (inputs.isEmpty() && window.sizeMillis() / paneMillis > 2 * MIN_NEW_COUNT) {
      inputs = packPolicy.selectInputs(segments, startMillis, endMillis, minCount);
      return createCompaction(step, Compaction.Kind.PACK, inputs);
    }
    return createCompaction(step, Compaction.Kind.MERGE, inputs);
  }

  /**
   * Merges the oldest unfinished step by tiers while it grows, and as a whole once it has ended.
   */
  private List<StateSegment> selectWithinStep(
      NavigableMap<Long, StateSegment> segments,
      Window window,
      long windowStartMillis,
      long endMillis,
      int minCount) {
    Long startMillis;
    while ((startMillis = segments.ceilingKey(Math.max(mergedMillis, windowStartMillis))) != null) {
      long stepEndMillis = window.getStepEnd(startMillis);
      if (stepEndMillis > endMillis) {
        return mergePolicy.selectInputs(segments, startMillis, endMillis, minCount);
      }
      List<StateSegment> all = List.copyOf(segments.subMap(startMillis, stepEndMillis).values());
      List<StateSegment> inputs =
          all.stream()
              .takeWhile(segment -> segment.keyGroups().equals(all.getFirst().keyGroups()))
              .toList();
      mergedMillis = inputs.getLast().endMillis();
      if (inputs.size() > 1) {
        return inputs;
      }
    }
    return List.of();
  }

  private static Optional<Compaction> createCompaction(
      Step step, Compaction.Kind kind, List<StateSegment> inputs) {
    return inputs.isEmpty()
        ? Optional.empty()
        : Optional.of(new Compaction(step.view(), kind, inputs));
  }

  void restore(WireReader reader) {
    mergePolicy.restore(reader);
    packPolicy.restore(reader);
    mergedMillis = reader.readVarLong();
  }

  void writeTo(WireWriter writer) {
    mergePolicy.writeTo(writer);
    packPolicy.writeTo(writer);
    writer.writeVarLong(mergedMillis);
  }
}
