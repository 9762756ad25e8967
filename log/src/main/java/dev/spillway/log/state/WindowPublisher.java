package dev.spillway.log.state;

import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.membership.FeatureLevels;
import dev.spillway.log.state.result.ResultIndex;
import dev.spillway.log.state.window.CollectedLog;
import dev.spillway.log.state.window.DerivedInput;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.log.state.window.StepWindow;
import dev.spillway.log.state.window.TableLog;
import dev.spillway.log.state.window.WindowSummary;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Publishes the finished windows of all outputs after each entry.
 *
 * <p>The invariant is that an output publishes each window once, in order, with none left out. A
 * window without input or running state is published as soon as it has ended, and any other once it
 * has all its results. Outputs do not wait for each other, except that a reader waits for its inner
 * views.
 *
 * <p>For example, the results of 12:00:02 commit while 12:00:01 still lacks one group. Nothing is
 * published until that group commits, and then both windows are, in the same entry.
 */
final class WindowPublisher {
  private final OutputTable outputs;
  private final SliceTable slices;
  private final IntervalCommitter committer;
  private final OutputLifecycle lifecycle;
  private final ChunkTable chunks;
  private final ResultIndex results;
  private final FeatureLevels featureLevels;

  /** That of the entry that is being applied. */
  private int entryVersion;

  WindowPublisher(
      OutputTable outputs,
      SliceTable slices,
      IntervalCommitter committer,
      OutputLifecycle lifecycle,
      ChunkTable chunks,
      ResultIndex results,
      FeatureLevels featureLevels) {
    this.outputs = outputs;
    this.slices = slices;
    this.committer = committer;
    this.lifecycle = lifecycle;
    this.chunks = chunks;
    this.results = results;
    this.featureLevels = featureLevels;
  }

  void publishWindows(long nowMillis, int newEntryVersion, StateListener listener) {
    entryVersion = newEntryVersion;
    for (StateLog log : outputs.getStateLogs()) {
      log.findPendingCopy()
          .ifPresent(
              copy ->
                  chunks.releaseResults(
                      copy.tryComplete(
                          log,
                          Optional.ofNullable(outputs.views.get(copy.sourceId())),
                          chunks,
                          nowMillis)));
    }
    for (OutputProgress output : outputs.keyedTables.values()) {
      publishWindows(output, nowMillis, listener);
      output
          .findTableLog()
          .orElseThrow()
          .update(
              chunks, getMinVersionMillis(output.getId().definitionId(), nowMillis), entryVersion);
    }
    for (OutputProgress output : outputs.collectors.getOutputs().values()) {
      publishWindows(output, nowMillis, listener);
    }
    for (EventSteps steps : outputs.getEventSteps()) {
      if (steps.findCheckMillis().isPresent() && lifecycle.tryResolveStart(steps, nowMillis)) {
        outputs.indexViews();
      }
      lifecycle.alignRestarts(steps);
      steps.seal(outputs.findWatermark(steps.getTableId()).orElseThrow().getMillis(), nowMillis);
    }
    // Version 3 published dead letters first, and its retention deletes in publication order.
    for (OutputProgress output :
        entryVersion == 3 ? outputs.listOutputs() : outputs.getOrderedViews()) {
      output
          .findDerivedInput()
          .ifPresent(input -> input.readFinishedWindows(new InnerRowReader(nowMillis, listener)));
      publishWindows(output, nowMillis, listener);
    }
    List<OutputProgress> endedViews =
        outputs.getOrderedViews().stream()
            .filter(view -> view.getNextWindowStart() >= view.getEndMillis())
            .toList();
    if (!endedViews.isEmpty()) {
      endedViews.forEach(lifecycle::removeView);
      outputs.indexViews();
    }
    for (OutputProgress output : outputs.deadLetters.values()) {
      publishWindows(output, nowMillis, listener);
    }
    outputs.getStateLogs().forEach(log -> log.update(chunks));
    outputs.getEventSteps().forEach(steps -> updateCollectors(steps, nowMillis));
    // A dropped table's dead letters are still published.
    outputs
        .deadLetters
        .values()
        .removeIf(output -> outputs.isDropped(output) && output.getPendingWindows().isEmpty());
  }

  private void publishWindows(OutputProgress output, long nowMillis, StateListener listener) {
    long openStart = output.getWindowStart(output.getClockMillis(nowMillis));
    Optional<TableLog> tableLog = output.findTableLog();
    Optional<CollectedLog> collectedLog = output.findCollectedLog();
    while (createSteps(output, nowMillis) < openStart) {
      Map.Entry<Long, PendingWindow> first = output.getPendingWindows().firstEntry();
      if (first == null || first.getKey() > output.getNextWindowStart()) {
        long windowCount = output.countEqualWindows(first == null ? openStart : first.getKey());
        if (tableLog.isEmpty() && collectedLog.isEmpty()) {
          publishResults(output, windowCount, List.of(), nowMillis, listener);
        }
        output.advance(windowCount);
        collectedLog.ifPresent(log -> reportInput(log, EventTimes.NONE));
        continue;
      }
      PendingWindow window = first.getValue();
      if (!window.isPublishable()) {
        return;
      }
      committer.moveDeadLetters(window, nowMillis);
      EventTimes times = EventTimes.NONE;
      if (tableLog.isPresent()) {
        tableLog.get().addWindow(window);
      } else if (collectedLog.isPresent()) {
        times =
            outputs
                .collectors
                .getSteps(output.getId().definitionId())
                .addWindow(collectedLog.get(), window);
      } else {
        publishResults(output, 1, window.listPublishedResults(), nowMillis, listener);
      }
      output.advance(1);
      if (collectedLog.isPresent()) {
        reportInput(collectedLog.get(), times);
      }
      window.getPanes().forEach(slices::discard);
      slices.releaseSlices(window);
    }
  }

  /**
   * Creates the intervals that have no slices, and returns the start of the first unpublished
   * window.
   */
  private long createSteps(OutputProgress output, long nowMillis) {
    output
        .findEventSteps()
        .ifPresentOrElse(
            steps ->
                steps
                    .advanceIntervals(outputs.getKeyGroups(), nowMillis)
                    .forEach(committer::skipInterval),
            () ->
                output.createStepsWithoutInput(output.getClockMillis(nowMillis), entryVersion > 9));
    output.findDerivedInput().ifPresent(input -> input.closeIntervals(nowMillis));
    return output.getNextWindowStart();
  }

  /** The results of an inner view go to its reader instead. */
  private void publishResults(
      OutputProgress output,
      long windowCount,
      List<List<Command.CommitResult>> groups,
      long nowMillis,
      StateListener listener) {
    WindowSummary summary = WindowSummary.create(output, windowCount, groups);
    // Level 1 publishes a window without a known record as an empty one, although it was given up.
    if (featureLevels.getCommittedLevel() > 1
        && (summary.isSkipped()
            || (groups.isEmpty() && output.isInputSkipped(summary.startMillis())))) {
      summary = summary.toSkipped();
    }
    if (output.findInnerRole().isPresent()) {
      outputs.innerViews.passToReader(output, summary, groups);
    } else {
      results.publish(output, summary, groups, nowMillis, listener::onPublished);
    }
  }

  /** Tells the watermark what a collector has found in the input before its next window. */
  private void reportInput(CollectedLog log, EventTimes times) {
    outputs
        .findWatermark(log.getCollector().tableId())
        .orElseThrow()
        .addInput(log.getOutput().getNextWindowStart(), times);
  }

  /**
   * Deletes what the unpublished steps do not need, which can be the collector of a replaced view.
   */
  private void updateCollectors(EventSteps steps, long nowMillis) {
    steps.removePublished(nowMillis);
    long publishedMillis = steps.getOutput().getNextWindowStart();
    steps.getLogs().forEach(log -> log.update(chunks, publishedMillis));
    while (steps.getLogs().getFirst().getAssignment().endMillis() <= publishedMillis) {
      lifecycle.removeCollector(steps.getLogs().getFirst());
      outputs.indexViews();
    }
  }

  /** Returns the earliest version of a keyed table that a window, also of a new view, can join. */
  private long getMinVersionMillis(int tableId, long nowMillis) {
    long minMillis = Lookup.getVersionMillis(nowMillis);
    for (OutputProgress view : outputs.getJoiningViews()) {
      long versionMillis =
          Math.min(
              Lookup.getVersionMillis(view.getWindowEnd(view.getNextWindowStart())),
              Lookup.getRecordVersionMillis(view.getMinArrivalMillis()));
      if (versionMillis < minMillis && view.joinsTable(id -> id == tableId)) {
        minMillis = versionMillis;
      }
    }
    return minMillis;
  }

  /** Applies the finished windows of inner views to their reader, in one entry. */
  private final class InnerRowReader implements DerivedInput.Effects {
    private final long nowMillis;
    private final StateListener listener;

    InnerRowReader(long nowMillis, StateListener listener) {
      this.nowMillis = nowMillis;
      this.listener = listener;
    }

    /** Each unit is reported once, because it already has all its chunks. */
    @Override
    public void addSlice(ViewDefinition view, long endMillis, List<InputChunk> rows) {
      Slice slice = slices.addInnerRows(view, endMillis, rows, nowMillis);
      slice
          .getUnits()
          .forEach(unit -> listener.onInputCommitted(slice, unit, unit.getChunks().getFirst()));
    }

    @Override
    public long skipInput(OutputProgress output, long timeMillis, long recordCount) {
      PendingWindow window = output.getOrCreateWindow(timeMillis, outputs.getKeyGroups());
      PendingInterval interval = window.getOrCreateInterval(timeMillis);
      window.addReleasedRecords(recordCount);
      committer.skipInterval(interval);
      return window instanceof StepWindow ? interval.endMillis() : window.endMillis();
    }

    @Override
    public void releaseChunks(List<Command.CommitResult> unread) {
      chunks.releaseResults(unread);
    }

    @Override
    public long restartInnerViews(ViewDefinition view) {
      return outputs.innerViews.restartState(view, chunks::releaseResults);
    }
  }
}
