package dev.spillway.log.state;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.log.state.membership.NodeTable;
import dev.spillway.log.state.window.DeadLetterWindow;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.Pane;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.StepWindow;
import dev.spillway.log.state.window.ViewWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Accepts the results of windows and panes, or gives an interval up.
 *
 * <p>The invariant is that each result group of an interval accepts exactly one complete result,
 * and only once the interval is closed, so that the result covers all its input. A result of an
 * earlier generation of the interval is rejected.
 *
 * <p>For example, an owner stalls while it commits group 3, and its standby proposes the same
 * group. The first complete result in the log is accepted. The other is rejected, and its chunks
 * are garbage.
 */
final class IntervalCommitter {
  private final OutputTable outputs;
  private final SliceTable slices;
  private final ChunkTable chunks;

  IntervalCommitter(OutputTable outputs, SliceTable slices, ChunkTable chunks) {
    this.outputs = outputs;
    this.slices = slices;
    this.chunks = chunks;
  }

  /**
   * Accepts chunks of results that cover a closed window or pane exactly, until their group has a
   * complete one.
   */
  boolean addResultChunk(Command.CommitResult result, NodeTable nodes, long nowMillis) {
    ResultHeader header = result.header();
    PendingInterval interval = outputs.findInterval(header.intervalId()).orElse(null);
    if (interval == null
        || interval.isComplete()
        || interval.getGeneration() != header.generation()
        || !interval.isClosed(nowMillis)
        || header.group() >= interval.getResultGroupCount()
        || interval.hasResult(header.group())
        || !interval.acceptsRecordCount(header.group(), header.recordCount())
        || !interval.getResults().add(result)) {
      return false;
    }
    result.chunk().ifPresent(chunk -> chunks.add(chunk, 1));
    if (interval instanceof DeadLetterWindow window) {
      header
          .steps()
          .ifPresent(steps -> raiseInputBound(window, steps.eventTimes().greatestMillis()));
    }
    if (interval.hasResult(header.group())) {
      releaseAbandonedChunks(interval, nodes);
      chunks.releaseResults(interval.checkResults());
    }
    if (interval.isCompletePane()) {
      moveDeadLetters(interval, nowMillis);
      slices.releaseSlices(interval);
      if (interval instanceof Pane pane && pane.getWindow() instanceof StepWindow step) {
        chunks.releaseResults(step.commitPane(pane));
      }
    }
    return true;
  }

  private void raiseInputBound(DeadLetterWindow window, long timeMillis) {
    outputs
        .findWatermark(window.tableId())
        .ifPresent(watermark -> watermark.raiseInputBound(timeMillis));
  }

  /** The dead letters of a view are published with those of its table in the same second. */
  void moveDeadLetters(PendingInterval interval, long nowMillis) {
    if (interval.getWindow() instanceof ViewWindow window) {
      List<Command.CommitResult> moved = interval.removeDeadLetters();
      if (!moved.isEmpty()) {
        // No second of a table waits for the rows of inner views, so these join the present one.
        boolean isDerived = window.view().isDerived();
        int tableId =
            isDerived
                ? outputs.innerViews.getTableId(window.outputId().definitionId())
                : window.tableId();
        OutputProgress output = Objects.requireNonNull(outputs.deadLetters.get(tableId));
        ((DeadLetterWindow)
                output.getOrCreateWindow(
                    isDerived ? nowMillis : interval.endMillis() - 1, outputs.getKeyGroups()))
            .addViewDeadLetters(
                moved,
                slices.getCommittedLevel() > 1 ? listSourceTableNames(window.view()) : List.of());
      }
    }
  }

  /**
   * Returns the tables whose values the dead letters of {@code view} can contain. A failure after
   * its own aggregate is a result row instead.
   */
  private List<String> listSourceTableNames(ViewDefinition view) {
    List<Expression> expressions = new ArrayList<>();
    for (ViewDefinition member : view.listMembers()) {
      expressions.addAll(member.listRecordExpressions());
      if (member.id() != view.id()) {
        expressions.addAll(member.listGroupExpressions());
      }
    }
    return Stream.concat(
            view.listScans().stream().map(scan -> getTableName(scan.tableId())),
            Lookup.collect(expressions).stream().map(Lookup::tableName))
        .distinct()
        .toList();
  }

  /** Returns the empty name for a dropped table, which only an unlimited right matches. */
  private String getTableName(int tableId) {
    OutputProgress deadLetters = outputs.deadLetters.get(tableId);
    return deadLetters == null ? "" : deadLetters.getName();
  }

  /**
   * Gives up a closed interval, and with a pane also its window. The window keeps its own slices
   * until it is published, as any other does.
   */
  void skipInterval(PendingInterval interval) {
    if (interval instanceof DeadLetterWindow window) {
      raiseInputBound(
          window,
          outputs.findWatermark(window.tableId()).map(Watermark::getHorizonMillis).orElse(0L));
    }
    outputs
        .findEventSteps(interval.outputId())
        .ifPresent(steps -> steps.getLogs().forEach(log -> log.cancelCompaction(chunks)));
    chunks.releaseResults(interval.skip());
    if (interval instanceof Pane pane) {
      slices.releaseSlices(pane);
      if (pane.getWindow() instanceof StepWindow step) {
        step.removePane(pane);
        skipState(step, pane.startMillis(), pane.endMillis());
      } else {
        skipInterval(pane.getWindow());
      }
    }
  }

  /** Gives up a span of the input of a view with running state, which begins again after it. */
  void skipState(StepWindow step, long startMillis, long endMillis) {
    chunks.releaseResults(step.getLog().skipInput(startMillis, endMillis));
  }

  /** Discards the results of an interval that still has its input, so that it is merged again. */
  void restartInterval(PendingInterval interval) {
    chunks.releaseResults(interval.startGeneration());
  }

  /**
   * Discards the unpublished dead letters of dropped tables that need a lost chunk. Nothing else
   * could release that chunk, so a drain of its replicas would never end. A window stays while a
   * view can add to it.
   */
  void discardLostDeadLetters(LongPredicate isLost) {
    for (OutputProgress output : outputs.deadLetters.values()) {
      if (outputs.isDropped(output)) {
        for (PendingWindow window : List.copyOf(output.getPendingWindows().values())) {
          if (window.getSlices().stream().noneMatch(Slice::awaitsViewDeadLetters)
              && window.streamChunkIds().anyMatch(isLost::test)) {
            output.getPendingWindows().remove(window.startMillis());
            slices.discard(window);
          }
        }
      }
    }
  }

  /** Frees the staged chunks of incarnations that are no longer live. */
  void releaseAbandonedChunks(NodeTable nodes) {
    Stream.concat(outputs.listIncompleteIntervals().stream(), outputs.listCompactions().stream())
        .forEach(interval -> releaseAbandonedChunks(interval, nodes));
  }

  private void releaseAbandonedChunks(PendingInterval interval, NodeTable nodes) {
    chunks.releaseResults(
        interval.getResults().removeStaged(incarnation -> nodes.findLive(incarnation).isPresent()));
  }
}
