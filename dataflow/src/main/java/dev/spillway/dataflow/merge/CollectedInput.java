package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.running.PaneBlock;
import dev.spillway.dataflow.running.SegmentReader;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.StepBlocks;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.window.CollectedLog;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.PendingStage;
import dev.spillway.log.state.window.StateSegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads one key group of a step of event time from its {@link CollectedLog}. It reads the segments
 * as they commit, so only the last one remains when the step closes. If a compaction merges
 * segments that it has read with others, it starts again.
 */
final class CollectedInput implements MergeInput, SegmentReader.Listener {
  /** The chunks of live input have fewer steps, and are read whole. */
  private static final int MIN_EXCERPTED_STEP_COUNT = 16;

  private final NodeContext context;
  private final StepExcerptCache excerpts;
  private final PendingStage stage;
  private final int group;
  private final ViewDefinition view;
  private final long stepMillis;
  private final MergeTable table;
  private final Runnable onProgress;
  private @Nullable SegmentReader reader;

  /** The starts of the reader's segments whose chunks also have keys of other key groups. */
  private volatile Set<Long> foreignStarts = Set.of();

  /** The arrival time before which the table has all groups. */
  private long positionMillis;

  private boolean isFinished;
  private boolean isReleased;

  CollectedInput(
      NodeContext context,
      StepExcerptCache excerpts,
      PendingStage stage,
      int group,
      MergeTable table,
      Runnable onProgress) {
    this.excerpts = excerpts;
    this.context = context;
    this.stage = stage;
    this.group = group;
    this.table = table;
    this.onProgress = onProgress;
    view = stage.getDefinition().findView().orElseThrow();
    stepMillis = stage.getInterval().startMillis();
  }

  @Override
  public void poll(SourceListener unused) {
    if (reader != null) {
      reader.resume();
    } else if (!isFinished && !isReleased) {
      context
          .getState()
          .getWindows()
          .findEventSteps(view.getOutputId())
          .filter(_ -> stage.isPending(group))
          .ifPresent(this::readNextSegments);
    }
  }

  private void readNextSegments(EventSteps steps) {
    CollectedLog log = steps.findLog(stepMillis).orElse(null);
    if (log == null) {
      return;
    }
    List<StateSegment> segments = log.listSegments(stepMillis, positionMillis);
    if (segments.isEmpty()) {
      isFinished = stage.getInterval().isClosed(context.getState().getTimeMillis());
      if (isFinished) {
        EventTimes.StepCount counts = steps.getCounts(stepMillis);
        table.addCounts(counts.recordCount(), counts.deadLetterCount());
      }
    } else if (segments.getFirst().startMillis() < positionMillis) {
      startAgain();
      readNextSegments(steps);
    } else {
      foreignStarts =
          segments.stream()
              .filter(segment -> !segment.keyGroups().equals(stage.getKeyGroups()))
              .map(StateSegment::startMillis)
              .collect(Collectors.toSet());
      long minSpanMillis = MIN_EXCERPTED_STEP_COUNT * view.window().stepMillis();
      Set<Long> excerptedIds =
          segments.stream()
              .flatMap(StateSegment::streamChunkIds)
              .filter(id -> log.getStepSpanMillis(id) >= minSpanMillis)
              .collect(Collectors.toSet());
      reader =
          new SegmentReader(
              context,
              view.id(),
              segments,
              stage.getKeyGroups().getRange(group),
              table.getWork(),
              this,
              id ->
                  excerptedIds.contains(id)
                      ? excerpts.readStep(id, stepMillis, steps.getNextStepMillis())
                      : context.log().readChunk(id));
      reader.resume();
    }
  }

  private void startAgain() {
    positionMillis = 0;
    table.clear();
  }

  @Override
  public boolean canAcceptBlocks() {
    return !table.isBlocked();
  }

  @Override
  public void onBlock(PaneBlock block) {
    if (block.rows().hasRemaining()) {
      boolean isForeign = foreignStarts.contains(block.startMillis());
      for (ByteBuffer rows : StepBlocks.readStep(block.rows(), stepMillis, view.id())) {
        table.addOnThread(
            isForeign ? StepBlocks.selectKeyGroup(view, rows, stage.getKeyGroups(), group) : rows);
      }
    }
  }

  @Override
  public void onEnd(long endMillis, boolean isInsideSegment) {
    reader = null;
    positionMillis = Math.max(positionMillis, endMillis);
    if (isInsideSegment) {
      startAgain();
    }
    poll((_, _, _) -> {});
    onProgress.run();
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public boolean isBlocked() {
    return reader != null;
  }

  @Override
  public void release() {
    isReleased = true;
    if (reader != null) {
      reader.cancel();
      reader = null;
    }
  }
}
