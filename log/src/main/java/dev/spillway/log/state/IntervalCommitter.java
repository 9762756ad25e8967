package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.RowView;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.log.state.catalog.CatalogSwitch;
import dev.spillway.log.state.catalog.CollectorStart;
import dev.spillway.log.state.catalog.CollectorTable;
import dev.spillway.log.state.catalog.InnerViewTable;
import dev.spillway.log.state.catalog.SlicePlanCodec;
import dev.spillway.log.state.catalog.TableInput;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.FeatureRange;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.log.state.membership.FeatureLevels;
import dev.spillway.log.state.membership.KeyGroupOwners;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.membership.NodeTable;
import dev.spillway.log.state.result.DroppedOffsets;
import dev.spillway.log.state.result.ResultIndex;
import dev.spillway.log.state.window.CollectedLog;
import dev.spillway.log.state.window.Compaction;
import dev.spillway.log.state.window.DeadLetterWindow;
import dev.spillway.log.state.window.DerivedInput;
import dev.spillway.log.state.window.DiscardedWindows;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.FunctionRebinder;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.Pane;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.StateCopy;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.log.state.window.StepWindow;
import dev.spillway.log.state.window.TableLog;
import dev.spillway.log.state.window.ViewWindow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the results of windows and panes, or gives an interval up.
 * 
 * <p>The invariant is that each result group of an interval accepts exactly one complete result, and only once the interval is closed, so that the result covers all its input. A result of an earlier generation of the interval is rejected.
 * 
 * <p>For example, an owner stalls while it commits group 3, and its standby proposes the same group. The first complete result in the log is accepted. The other is rejected, and its chunks are garbage.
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
    outputs.findWatermark(window.tableId()).ifPresent(watermark -> watermark.raiseInputBound(timeMillis));
  }

  /** The dead letters of a view are published with those of its table in the same second. */
  void moveDeadLetters(PendingInterval interval, long nowMillis) {
    if (interval.getWindow() instanceof ViewWindow window) {
      List<Command.CommitResult> moved = interval.removeDeadLetters();
      if (!moved.isEmpty()) {
        // No second of a table waits for the rows of inner views, so these join the present one.
        boolean isDerived = window.view().isDerived();
        int tableId =
            isDerived ? outputs.innerViews.getTableId(window.outputId().definitionId()) : window.tableId();
        OutputProgress output = Objects.requireNonNull(outputs.deadLetters.get(tableId));
        ((DeadLetterWindow)
                output.getOrCreateWindow(
                    isDerived ? nowMillis : interval.endMillis() - 1, outputs.getKeyGroups()))
            .addViewDeadLetters(moved);
      }
    }
  }

  /**
   * Gives up a closed interval, and with a pane also its window. The window keeps its own slices
   * until it is published, as any other does.
   */
  void skipInterval(PendingInterval interval) {
    if (interval instanceof DeadLetterWindow window) {
      raiseInputBound(
          window, outputs.findWatermark(window.tableId()).map(Watermark::getHorizonMillis).orElse(0L));
    }
    outputs.findEventSteps(interval.outputId())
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
