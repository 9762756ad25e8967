package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.membership.StateHolders;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The durable form of one view's running state: its committed panes, as {@link StateSegment}s. The
 * tables in the nodes' memory are caches of it, which any node can build by reading it in order.
 *
 * <p>The invariant: from the start of the first unpublished window on, each record of the view is
 * in exactly one segment or in one incomplete pane of a {@link StepWindow}. A segment is deleted
 * once that start has passed its end. A {@link Compaction} keeps the number of segments logarithmic
 * in the window's length, apart from one for each few megabytes of a sliding window.
 *
 * <p>For example, a window that accumulates a day has at noon a segment of the first eight hours,
 * about ten ever shorter ones, and the panes of the last few seconds.
 */
public final class StateLog {
  private final OutputProgress output;
  private final StateHolders holders;
  private final NavigableMap<Long, StateSegment> segments = new TreeMap<>();
  private final WindowCompactionPlanner planner = new WindowCompactionPlanner();

  /**
   * The ends of the input that an operator has given up, or that a restore has lost. No later
   * window starts before them.
   */
  private final NavigableSet<Long> restarts = new TreeSet<>();

  /** The starts of the incomplete panes, which the steps hold. */
  private final NavigableSet<Long> paneStarts = new TreeSet<>();

  private @Nullable Compaction compaction;
  private @Nullable StateCopy copy;
  private long byteCount;

  /** Whether a pane has been added since the planner was last asked. */
  private boolean hasNewPane;

  StateLog(OutputProgress output, KeyGroups keyGroups) {
    this.output = output;
    holders = new StateHolders(getViewId(), keyGroups);
  }

  public int getViewId() {
    return output.getId().definitionId();
  }

  public String getName() {
    return output.getName();
  }

  public StateHolders getHolders() {
    return holders;
  }

  /** Returns the size of one copy of all segments. */
  public long getByteCount() {
    return byteCount;
  }

  public Optional<Compaction> findCompaction() {
    return Optional.ofNullable(compaction);
  }

  /** Returns the segments that end after {@code timeMillis}, in time order. */
  public Collection<StateSegment> getSegmentsAfter(long timeMillis) {
    long startMillis = findSegment(timeMillis).map(StateSegment::startMillis).orElse(timeMillis);
    return Collections.unmodifiableCollection(segments.tailMap(startMillis).values());
  }

  /** Returns the time by which its closed steps end, at the sequencer's time {@code nowMillis}. */
  public long getClockMillis(long nowMillis) {
    return output.getClockMillis(nowMillis);
  }

  /** Returns the start of the first step that is not published. */
  public long getUnpublishedMillis() {
    return output.getNextWindowStart();
  }

  /**
   * Returns the first unpublished step from the step boundary {@code timeMillis} on. There is none
   * if the view has been replaced by one without running state.
   */
  public Optional<Step> findStepFrom(long timeMillis) {
    long startMillis = output.skipLostTime(Math.max(timeMillis, getUnpublishedMillis()));
    while (!output.getVersion(startMillis).hasRunningState()) {
      if (output.getVersionEnd(startMillis) == Long.MAX_VALUE) {
        return Optional.empty();
      }
      startMillis = output.skipLostTime(output.getVersionEnd(startMillis));
    }
    return Optional.of(getStep(startMillis));
  }

  /** Returns the interval of {@code step}. It exists once the step or its window has input. */
  public Optional<StepWindow> findWindow(Step step) {
    return output.getPendingWindows().get(step.startMillis()) instanceof StepWindow window
        ? Optional.of(window)
        : Optional.empty();
  }

  public Optional<StepWindow> findLatestWindow() {
    return Optional.ofNullable(output.getPendingWindows().lastEntry())
        .map(entry -> entry.getValue() instanceof StepWindow window ? window : null);
  }

  /** Returns the start of the first input that is not committed in it, or the highest long. */
  public long getFirstPaneStart() {
    if (findPendingCopy().isPresent()) {
      return 0;
    }
    return Objects.requireNonNullElse(paneStarts.ceiling(getUnpublishedMillis()), Long.MAX_VALUE);
  }

  public Optional<StateCopy> findPendingCopy() {
    return Optional.ofNullable(copy).filter(StateCopy::isPending);
  }

  void setCopy(StateCopy planned) {
    copy = planned;
  }

  /** Forgets a copy whose aggregate is replaced by {@code switchMillis}, before it had a step. */
  public void cancelCopy(long switchMillis) {
    if (copy != null && switchMillis <= copy.startMillis()) {
      copy = null;
    }
  }

  /** Adds the {@code copied} segments. Its steps then have another start, and begin again. */
  List<Command.CommitResult> completeCopy(
      StateCopy completed, List<StateSegment> copied, ChunkTable chunks) {
    copy = completed;
    copied.forEach(this::addSegment);
    copied.stream().flatMap(StateSegment::streamChunkIds).forEach(chunks::retain);
    return output.getPendingWindows().values().stream()
        .filter(step -> step instanceof StepWindow && !step.isSkipped())
        .flatMap(step -> step.startGeneration().stream())
        .toList();
  }

  /** Returns when the state of a version with {@code stateStartMillis} began, in any view. */
  long getOriginMillis(long stateStartMillis) {
    return copy != null && copy.startMillis() == stateStartMillis
        ? copy.originMillis().orElse(stateStartMillis)
        : stateStartMillis;
  }

  void openPane(Pane pane) {
    paneStarts.add(pane.startMillis());
  }

  void closePane(Pane pane) {
    paneStarts.remove(pane.startMillis());
  }

  Step getStep(long startMillis) {
    WindowStarts starts = output.findWindowStarts(startMillis).orElseThrow();
    return new Step(
        output.getVersion(startMillis).view().orElseThrow(),
        starts.stateStartMillis(),
        starts.getStart(startMillis),
        startMillis,
        output.getWindowEnd(startMillis));
  }

  /** Returns whether the input of {@code timeMillis} is in a segment. */
  public boolean containsInput(long timeMillis) {
    return findSegment(timeMillis).isPresent();
  }

  private Optional<StateSegment> findSegment(long timeMillis) {
    return Optional.ofNullable(segments.floorEntry(timeMillis))
        .map(Map.Entry::getValue)
        .filter(segment -> segment.endMillis() > timeMillis);
  }

  /** Returns whether the window of {@code step} can have input from earlier steps. */
  boolean hasEarlierInput(Step step) {
    Map.Entry<Long, StateSegment> last = segments.lowerEntry(step.startMillis());
    return (last != null && last.getValue().endMillis() > step.windowStartMillis())
        || Objects.requireNonNullElse(paneStarts.lower(step.startMillis()), Long.MIN_VALUE)
            >= step.windowStartMillis();
  }

  /** Returns the segments of the window of the step at {@code startMillis}, which has no input. */
  Collection<StateSegment> listSegmentsBefore(long startMillis) {
    return segments
        .subMap(Math.min(startMillis, getStep(startMillis).windowStartMillis()), startMillis)
        .values();
  }

  public Stream<Long> streamChunkIds() {
    return segments.values().stream().flatMap(StateSegment::streamChunkIds);
  }

  /**
   * Makes the state begin again at the step boundary {@code timeMillis}, which has no interval yet.
   */
  public void addRestart(long timeMillis) {
    restarts.add(timeMillis);
  }

  /** Moves each restart inside an unpublished step to the end of that step. */
  public void alignRestarts() {
    NavigableSet<Long> pending = restarts.tailSet(getUnpublishedMillis(), false);
    if (pending.isEmpty()) {
      return;
    }
    List<Long> aligned = pending.stream().map(millis -> output.getWindowEnd(millis - 1)).toList();
    pending.clear();
    restarts.addAll(aligned);
  }

  /** Returns whether the state with {@code stateStartMillis} has, or waits for, a copied past. */
  public boolean isCopied(long stateStartMillis) {
    return copy != null && copy.startMillis() == stateStartMillis;
  }

  /** Returns the latest restart before {@code endMillis}, or 0. */
  long getRestartBefore(long endMillis) {
    return Objects.requireNonNullElse(restarts.lower(endMillis), 0L);
  }

  /**
   * Gives up the input of a pane or segment, and returns the chunks of the results that depend on
   * it. A step that ends with it is skipped. The windows of later ones start at its end.
   */
  public List<Command.CommitResult> skipInput(long startMillis, long endMillis) {
    List<Command.CommitResult> removed = new ArrayList<>();
    for (PendingWindow step : output.getPendingWindows().values()) {
      if (step.isSkipped()
          || step.endMillis() <= startMillis
          || step.getWindowStartMillis() >= endMillis) {
        continue;
      }
      if (step.endMillis() <= endMillis) {
        restarts.add(step.startMillis());
        removed.addAll(step.skip());
      } else {
        removed.addAll(step.startGeneration());
      }
    }
    restarts.headSet(getRestartBefore(getUnpublishedMillis())).clear();
    restarts.add(endMillis);
    findCompaction().ifPresent(cancelled -> removed.addAll(cancelled.listResultChunks()));
    compaction = null;
    return removed;
  }

  void addPane(Pane pane) {
    addSegment(StateSegment.create(pane, false));
    hasNewPane = true;
  }

  private void addSegment(StateSegment segment) {
    segments.put(segment.startMillis(), segment);
    byteCount += segment.getByteCount();
  }

  private void deleteSegment(StateSegment segment, ChunkTable chunks) {
    segments.remove(segment.startMillis());
    byteCount -= segment.getByteCount();
    segment.streamChunkIds().forEach(chunks::release);
  }

  /**
   * Applies a complete compaction, deletes what no window needs, and starts the next compaction.
   */
  public void update(ChunkTable chunks) {
    if (compaction != null && compaction.isComplete()) {
      compaction.getInputs().forEach(input -> deleteSegment(input, chunks));
      addSegment(StateSegment.create(compaction, compaction.getKind() == Compaction.Kind.PACK));
      compaction = null;
    }
    // A skipped step is published without waiting for its other panes.
    paneStarts.headSet(getUnpublishedMillis()).clear();
    Optional<Step> first = findStepFrom(0);
    deleteBefore(first.map(Step::windowStartMillis).orElse(Long.MAX_VALUE), chunks);
    if (compaction == null
        && hasNewPane
        && findPendingCopy().isEmpty()
        && first.isPresent()
        && !segments.isEmpty()) {
      hasNewPane = false;
      compaction =
          planner
              .planCompaction(segments, first.get(), getFirstPaneStart(), holders.isLoading())
              .orElse(null);
    }
  }

  /** The inputs of a compaction stay until all of them can be deleted. */
  public void deleteBefore(long timeMillis, ChunkTable chunks) {
    if (compaction != null && compaction.endMillis() <= timeMillis) {
      compaction.releaseResults(chunks);
      compaction = null;
    }
    long limitMillis =
        compaction == null ? timeMillis : Math.min(timeMillis, compaction.startMillis());
    while (!segments.isEmpty() && segments.firstEntry().getValue().endMillis() <= limitMillis) {
      deleteSegment(segments.firstEntry().getValue(), chunks);
    }
  }

  void restore(WireReader reader) {
    holders.restore(reader);
    reader.readList(StateSegment::readFrom).forEach(this::addSegment);
    restarts.addAll(reader.readList(WireReader::readVarLong));
    planner.restore(reader);
    copy = reader.readOptional(StateCopy::readFrom).orElse(null);
    hasNewPane = reader.readBoolean();
    if (reader.readBoolean()) {
      ViewDefinition view = findStepFrom(0).orElseThrow().view();
      Compaction.Kind kind = reader.readEnum(Compaction.Kind.values());
      compaction =
          Compaction.readSpanAndProgress(
              reader, segments, inputs -> new Compaction(view, kind, inputs));
    }
  }

  void writeTo(WireWriter writer) {
    holders.writeTo(writer);
    writer.writeList(segments.values(), StateSegment::writeTo);
    writer.writeList(restarts, (millis, target) -> target.writeVarLong(millis));
    planner.writeTo(writer);
    writer.writeOptional(Optional.ofNullable(copy), StateCopy::writeTo);
    writer.writeBoolean(hasNewPane).writeBoolean(compaction != null);
    if (compaction != null) {
      compaction.writeSpanAndProgress(writer.writeEnum(compaction.getKind()));
    }
  }
}
