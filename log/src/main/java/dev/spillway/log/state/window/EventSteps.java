package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.eventtime.EventTimes.StepCount;
import dev.spillway.engine.eventtime.StepCounts;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.StepAssignment;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.time.LostHistory;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one view by event time: which have input, and which are closed. The view's {@link
 * OutputProgress} counts in event time, and has no slices.
 *
 * <p>The invariant: all records of the steps that end by {@link #getSealedMillis} are in a {@link
 * CollectedLog}, and every other slice, now or later, has a watermark that rejects them. So a
 * closed step is a closed set of committed chunks.
 *
 * <p>A step gets its interval when the previous one closes. Its merge then reads the segments as
 * they commit, and only the last of them remains when it closes itself.
 */
public final class EventSteps {
  private final OutputProgress output;

  /** By the start of their span. All but the last belong to replaced aggregates. */
  private final List<CollectedLog> logs = new ArrayList<>();

  /** The counts of the unpublished steps with input, by their start. */
  private final StepCounts countsByStart = new StepCounts();

  /** By the start of a closed step with input, when it and those up to the next key closed. */
  private final NavigableMap<Long, Long> closeMillisByStart = new TreeMap<>();

  /**
   * The counts of the latest collector while its start is provisional. See {@code CollectorStart}.
   */
  private final StepCounts provisionalCounts = new StepCounts();

  /** The arrival time up to which input must be processed to settle that start, or 0. */
  private long checkMillis;

  private long sealedMillis;

  /**
   * Whether the first window is known. On a table without earlier input, its events decide that.
   */
  private boolean isStarted;

  /** The steps between these times can have had records that an operator has given up. */
  private long lostStartMillis;

  private long lostEndMillis;
  private long lateCount;

  /** How long the latest step with input took from its close to its publication. */
  private long latestDelayMillis;

  EventSteps(OutputProgress output, boolean isStarted) {
    this.output = output;
    this.isStarted = isStarted;
  }

  /** Returns the event time up to which all steps are closed. */
  public long getSealedMillis() {
    return sealedMillis;
  }

  /** Returns how many records were dead letters because their step had closed. */
  public long getLateCount() {
    return lateCount;
  }

  /** Returns the arrival time before which all input is in the logs. */
  public long getCollectedMillis() {
    return logs.stream().mapToLong(log -> log.getOutput().getNextWindowStart()).min().orElse(0);
  }

  /** Returns the records of the unpublished steps that the logs hold. */
  public long getRecordCount() {
    return countsByStart.stream().mapToLong(StepCount::recordCount).sum();
  }

  /** Returns the start of the first unpublished step. */
  public long getNextStepMillis() {
    return output.getNextWindowStart();
  }

  /** Returns the number of unpublished steps with input. */
  public int getStepCount() {
    return countsByStart.size() + provisionalCounts.size();
  }

  /**
   * Returns an upper bound of the steps in the input that is not collected yet, if {@code
   * watermarkMillis} is at least {@code minCount} steps ahead of the collected input. Otherwise 0.
   */
  public long computeUncollectedSteps(long watermarkMillis, int minCount) {
    if (logs.isEmpty()
        || (watermarkMillis - sealedMillis) / output.getVersion(sealedMillis).windowMillis()
            < minCount) {
      return 0;
    }
    return logs.getLast().getOutput().getPendingWindows().values().stream()
        .mapToLong(PendingWindow::getRecordCount)
        .sum();
  }

  /** Returns how many of those steps have closed, but at most {@code maxCount}. */
  public int countClosedSteps(int maxCount) {
    return countsByStart.countBefore(output.getWindowStart(sealedMillis), maxCount);
  }

  /** Returns the size of one copy of the collected groups. */
  public long getByteCount() {
    return logs.stream().mapToLong(CollectedLog::getByteCount).sum();
  }

  /** Returns the log that has the groups of the step at {@code startMillis}. */
  public Optional<CollectedLog> findLog(long startMillis) {
    return logs.stream().filter(log -> log.getAssignment().contains(startMillis)).findFirst();
  }

  /** Returns the counts of an unpublished step. They are final once it has closed. */
  public StepCount getCounts(long startMillis) {
    return countsByStart
        .findFirstFrom(startMillis)
        .filter(counts -> counts.startMillis() == startMillis)
        .orElse(new StepCount(startMillis, 0, 0));
  }

  /**
   * Returns the arrival time at which the input of the oldest closed, unpublished step has ended.
   */
  public Optional<Long> findOldestCloseMillis() {
    return Optional.ofNullable(closeMillisByStart.firstEntry()).map(Map.Entry::getValue);
  }

  public int getViewId() {
    return output.getId().definitionId();
  }

  public int getTableId() {
    return output.getLatestVersion().getValue().tableId();
  }

  /** Returns how long the latest step, or one that is overdue, has taken since its input ended. */
  public long getDelayMillis(long nowMillis) {
    long inputEndMillis =
        Math.min(
            getCollectedMillis() + Collector.WINDOW_MILLIS,
            findOldestCloseMillis().orElse(nowMillis));
    return Math.max(latestDelayMillis, nowMillis - inputEndMillis);
  }

  public Stream<Long> streamChunkIds() {
    return logs.stream().flatMap(CollectedLog::streamChunkIds);
  }

  public OutputProgress getOutput() {
    return output;
  }

  public List<CollectedLog> getLogs() {
    return logs;
  }

  boolean isStarted() {
    return isStarted;
  }

  public Optional<Long> findCheckMillis() {
    return checkMillis == 0 ? Optional.empty() : Optional.of(checkMillis);
  }

  /** Returns the highest watermark that its table may have now. */
  public long getMaxWatermark() {
    return checkMillis == 0 ? Long.MAX_VALUE : logs.getLast().getAssignment().startMillis() - 1;
  }

  public void beginCheck(long inputEndMillis) {
    checkMillis = inputEndMillis;
  }

  /** Gives the steps from {@code startMillis} to the latest collector. */
  public void endCheck(long startMillis) {
    removeCountsFrom(startMillis);
    provisionalCounts.removeRange(Long.MIN_VALUE, startMillis);
    countsByStart.mergeAll(provisionalCounts);
    provisionalCounts.clear();
    checkMillis = 0;
  }

  public void removeCountsFrom(long startMillis) {
    countsByStart.removeRange(startMillis, Long.MAX_VALUE);
  }

  /** Takes over the next window of a collector, which must be complete. */
  public EventTimes addWindow(CollectedLog log, PendingWindow window) {
    if (window.isSkipped()) {
      Slice first = window.getSlices().getFirst();
      addLoss(
          first.getWatermarkMillis(),
          window.endMillis() + first.plan().table().getMaxLeadMillis(),
          log.getAssignment(),
          window.getRecordCount());
      return EventTimes.NONE;
    }
    log.addSegment(window);
    EventTimes times = window.getResult(0).getLast().header().steps().orElseThrow().eventTimes();
    if (checkMillis != 0 && log.equals(logs.getLast())) {
      provisionalCounts.mergeAll(times.steps());
    } else {
      // The span can have been wider in the window's slices.
      long maxWatermark = getMaxWatermark();
      StepAssignment span = log.getAssignment();
      Predicate<StepCount> isCounted =
          counts ->
              counts.startMillis() > maxWatermark
                  || (span.contains(counts.startMillis()) && isOpenStep(counts.startMillis()));
      countsByStart.mergeAll(() -> times.steps().stream().filter(isCounted).iterator());
    }
    lateCount += times.lateCount();
    return times;
  }

  private void addCounts(StepCount counts) {
    if (isOpenStep(counts.startMillis())) {
      countsByStart.mergeAll(List.of(counts));
    }
  }

  /** Only a defective executor could name a closed step, or a time at which none starts. */
  private boolean isOpenStep(long startMillis) {
    return startMillis == output.getWindowStart(startMillis)
        && output.getWindowEnd(startMillis) > sealedMillis;
  }

  /** Returns the start of the first step with input from {@code minMillis}, or null. */
  private @Nullable Long findFirstStart(long minMillis) {
    return countsByStart.findFirstFrom(minMillis).map(StepCount::startMillis).orElse(null);
  }

  /**
   * Marks the steps that can have groups in a lost chunk, so that each is skipped when it closes,
   * without a further refusal of input.
   */
  public void skipLostGroups(LongPredicate isLost) {
    for (CollectedLog log : logs) {
      for (long chunkId : log.streamChunkIds().filter(isLost::test).toList()) {
        CollectedLog.StepRange steps = log.getSteps(chunkId);
        long firstMillis =
            Math.max(steps.firstMillis(), isStarted ? output.getNextWindowStart() : 0);
        addLoss(firstMillis, steps.lastMillis(), log.getAssignment(), 0);
      }
    }
  }

  /**
   * Deletes the segments with a lost chunk, so that nothing refers to it while its steps are open,
   * and marks all their steps as {@link #skipLostGroups} does.
   */
  public void discardLostSegments(LongPredicate isLost, ChunkTable chunks) {
    for (CollectedLog log : logs) {
      List<StateSegment> lostSegments = log.listSegmentsWith(isLost);
      Set<Long> chunkIds =
          lostSegments.stream().flatMap(StateSegment::streamChunkIds).collect(Collectors.toSet());
      skipLostGroups(chunkIds::contains);
      log.deleteSegments(lostSegments, chunks);
    }
  }

  /** Returns the span of the steps that {@link #discardLostSegments} would give up. */
  public Optional<LostHistory.Interval> findLostSpan(LongPredicate isLost) {
    return logs.stream()
        .flatMap(
            log ->
                log.listSegmentsWith(isLost).stream()
                    .flatMap(StateSegment::streamChunkIds)
                    .map(log::getSteps))
        .reduce(CollectedLog.StepRange::union)
        .map(
            steps ->
                new LostHistory.Interval(
                    Math.max(steps.firstMillis(), isStarted ? output.getNextWindowStart() : 0),
                    output.getWindowEnd(steps.lastMillis())));
  }

  /** Returns whether the step between these times can have had records that were given up. */
  boolean isLost(long startMillis, long endMillis) {
    return startMillis < lostEndMillis && endMillis > lostStartMillis;
  }

  /**
   * The first step reports the lost records. The last one gets an interval, to restart the state.
   */
  private void addLoss(long minMillis, long maxMillis, StepAssignment span, long recordCount) {
    long firstMillis = Math.max(minMillis, span.startMillis());
    long lastMillis = Math.min(maxMillis, span.endMillis() - 1);
    if (firstMillis <= lastMillis) {
      lostStartMillis =
          lostEndMillis > output.getNextWindowStart()
              ? Math.min(lostStartMillis, firstMillis)
              : firstMillis;
      lostEndMillis = Math.max(lostEndMillis, lastMillis + 1);
      addCounts(new StepCount(output.getWindowStart(firstMillis), recordCount, 0));
      addCounts(new StepCount(output.getWindowStart(lastMillis), 0, 0));
    }
  }

  /** Closes the steps that neither {@code watermarkMillis} nor an unfinished slice keeps open. */
  public void seal(long watermarkMillis, long nowMillis) {
    long nextMillis = watermarkMillis;
    for (CollectedLog log : logs) {
      nextMillis = Math.min(nextMillis, log.getPendingWatermark());
    }
    if (nextMillis <= sealedMillis) {
      return;
    }
    if (!isStarted) {
      start(nextMillis);
    }
    Long firstMillis = findFirstStart(output.getWindowStart(sealedMillis));
    if (firstMillis != null && output.getWindowEnd(firstMillis) <= nextMillis) {
      closeMillisByStart.put(firstMillis, Math.min(nowMillis, getCollectedMillis()));
    }
    sealedMillis = nextMillis;
  }

  /** The dead letters from before the first watermark count in the first step. */
  private void start(long watermarkMillis) {
    isStarted = true;
    StepCount early = getCounts(0);
    boolean hasOnlyDeadLetters =
        early.recordCount() == early.deadLetterCount() && lostEndMillis == 0;
    if (hasOnlyDeadLetters) {
      countsByStart.removeRange(0, 1);
    }
    long firstMillis =
        Math.min(
            watermarkMillis,
            Objects.requireNonNullElse(findFirstStart(Long.MIN_VALUE), watermarkMillis));
    output.startAt(output.getWindowStart(firstMillis));
    if (hasOnlyDeadLetters && early.recordCount() > 0) {
      addCounts(
          new StepCount(output.getNextWindowStart(), early.recordCount(), early.deadLetterCount()));
    }
  }

  /**
   * Creates and closes the intervals of the first unpublished steps, up to the one that is open.
   * Returns those that have closed now, and must be skipped because their input is lost.
   */
  public List<PendingInterval> advanceIntervals(KeyGroups keyGroups, long nowMillis) {
    countsByStart.removeRange(Long.MIN_VALUE, output.getNextWindowStart());
    List<PendingInterval> lostIntervals = new ArrayList<>();
    Iterator<Long> starts =
        countsByStart.stream()
            .map(StepCount::startMillis)
            .takeWhile(start -> start <= sealedMillis)
            .iterator();
    for (int count = 0;
        isStarted && count < OutputProgress.MAX_STEPS_AHEAD && starts.hasNext();
        count++) {
      long startMillis = starts.next();
      if (!output.getPendingWindows().containsKey(startMillis)) {
        output.getOrCreateWindow(startMillis, keyGroups).getOrCreateInterval(startMillis);
      }
    }
    // No step may be computed before it, and each earlier one with input, has its pane.
    output.createStepsWithoutInput(starts.hasNext() ? starts.next() : sealedMillis, false);
    for (PendingWindow window : output.getPendingWindows().values()) {
      if (window.endMillis() <= sealedMillis && !window.isClosed(nowMillis)) {
        List<PendingInterval> intervals = window.streamIntervals().toList();
        intervals.forEach(interval -> interval.setCloseMillis(nowMillis));
        intervals.getFirst().addReleasedRecords(getCounts(window.startMillis()).recordCount());
        if (isLost(window.startMillis(), window.endMillis())) {
          lostIntervals.add(intervals.getFirst());
        }
      }
    }
    return lostIntervals;
  }

  /** Forgets when the published steps have closed. */
  public void removePublished(long nowMillis) {
    Long closedMillis = closeMillisByStart.isEmpty() ? null : closeMillisByStart.firstKey();
    if (closedMillis != null && closedMillis < output.getNextWindowStart()) {
      latestDelayMillis = nowMillis - findOldestCloseMillis().orElseThrow();
    }
    Long firstMillis = findFirstStart(Long.MIN_VALUE);
    if (firstMillis == null || output.getWindowEnd(firstMillis) > sealedMillis) {
      closeMillisByStart.clear();
    } else {
      closeMillisByStart
          .headMap(Objects.requireNonNullElse(closeMillisByStart.floorKey(firstMillis), 0L))
          .clear();
    }
  }

  void restore(WireReader reader) {
    countsByStart.mergeAll(StepCounts.readFrom(reader));
    for (int count = reader.readCount(); count > 0; count--) {
      closeMillisByStart.put(reader.readVarLong(), reader.readVarLong());
    }
    provisionalCounts.mergeAll(StepCounts.readFrom(reader));
    checkMillis = reader.readVarLong();
    sealedMillis = reader.readVarLong();
    isStarted = reader.readBoolean();
    lostStartMillis = reader.readVarLong();
    lostEndMillis = reader.readVarLong();
    lateCount = reader.readVarLong();
    latestDelayMillis = reader.readVarLong();
  }

  void writeTo(WireWriter writer) {
    countsByStart.writeTo(writer);
    writer.writeVarInt(closeMillisByStart.size());
    closeMillisByStart.forEach((start, millis) -> writer.writeVarLong(start).writeVarLong(millis));
    provisionalCounts.writeTo(writer);
    writer.writeVarLong(checkMillis);
    writer.writeVarLong(sealedMillis).writeBoolean(isStarted);
    writer.writeVarLong(lostStartMillis).writeVarLong(lostEndMillis).writeVarLong(lateCount);
    writer.writeVarLong(latestDelayMillis);
  }
}
