package dev.spillway.log.state.window;

import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.input.SliceInput;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The input of one table in an interval of at most a second that lies inside one window of every
 * view. (tableId, startMillis) identifies it. It exists from its first batch until it is in a
 * complete pane or a published window of every output.
 */
public final class Slice {
  private TablePlan plan;
  private final long startMillis;
  private final long endMillis;
  private final NavigableMap<Integer, SliceInput> units = new TreeMap<>();
  private final boolean hasJointDeadLetters;

  private final List<PendingInterval> intervals = new ArrayList<>();
  private long watermarkMillis;
  private long recordCount;
  private boolean isClosed;

  /** It is later than the end for the rows of inner views. No snapshot holds it. */
  private long closeMillis;

  public Slice(
      TablePlan plan,
      long startMillis,
      long endMillis,
      boolean hasJointDeadLetters,
      int featureLevel) {

    this.hasJointDeadLetters = hasJointDeadLetters;
    this.plan = plan.withFeatureLevel(featureLevel);
    this.startMillis = startMillis;
    this.endMillis = endMillis;
    closeMillis = endMillis;
  }

  public int tableId() {
    return plan.table().id();
  }

  /**
   * Returns the views that were active when the slice began. One may have been dropped since. All
   * slices of a window have the same definition of that window's view.
   */
  public TablePlan plan() {
    return plan;
  }

  /** Returns the level by whose rules every copy of the slice is computed, on any node. */
  public int getFeatureLevel() {
    return plan.featureLevel();
  }

  /** Returns the table's watermark when the slice began, by which its records are late or not. */
  public long getWatermarkMillis() {
    return watermarkMillis;
  }

  /** Must come before the first chunk. */
  public Slice withWatermark(long millis) {
    watermarkMillis = millis;
    return this;
  }

  public long startMillis() {
    return startMillis;
  }

  public long endMillis() {
    return endMillis;
  }

  /** Returns whether the sequencer's time has reached the end, so that the input is final. */
  public boolean isClosed() {
    return isClosed;
  }

  /** Returns the sequencer's time from which nodes know that it is closed. */
  public long getCloseMillis() {
    return closeMillis;
  }

  /** Returns whether it has the rows of one window of inner views; see {@link DerivedInput}. */
  public boolean isDerived() {
    return !plan.views().isEmpty() && plan.views().getFirst().isDerived();
  }

  /** Returns the units by ascending incarnation. */
  public Collection<SliceInput> getUnits() {
    return Collections.unmodifiableCollection(units.values());
  }

  public Optional<SliceInput> findUnit(int incarnation) {
    return Optional.ofNullable(units.get(incarnation));
  }

  public long getRecordCount() {
    return recordCount;
  }

  /**
   * Returns whether the views' own dead letters are results of the table instead of the views. That
   * holds for input of entry version 3, some of whose results may have committed in that form.
   */
  public boolean hasJointDeadLetters() {
    return hasJointDeadLetters;
  }

  /** Returns the windows and panes that contain the slice and lack results. */
  public List<PendingInterval> listIncompleteIntervals() {
    return intervals.stream().filter(interval -> !interval.isComplete()).toList();
  }

  /** Returns the output ids of {@link #listIncompleteIntervals}. */
  public Set<OutputId> listPendingOutputIds() {
    return listIncompleteIntervals().stream()
        .map(PendingInterval::outputId)
        .collect(Collectors.toSet());
  }

  /** Returns the encoded ids of the outputs that retain the slice, in ascending order. */
  public List<Integer> listOutputIds() {
    return intervals.stream().map(interval -> interval.outputId().encode()).sorted().toList();
  }

  /** Returns whether a view can still add to the dead letters of the slice's table. */
  public boolean awaitsViewDeadLetters() {
    return !hasJointDeadLetters && !intervals.stream().allMatch(DeadLetterWindow.class::isInstance);
  }

  public boolean lacksDeadLetterWindow() {
    return intervals.stream().noneMatch(DeadLetterWindow.class::isInstance);
  }

  /** Removes the views that have counted the slice from its plan, so that they reject no record. */
  public void removeCompleteViews() {
    Set<OutputId> pendingIds = listPendingOutputIds();
    plan =
        plan.withViews(
            plan.views().stream().filter(view -> pendingIds.contains(view.getOutputId())).toList());
  }

  public void setPlan(TablePlan rebound) {
    plan = rebound.withFeatureLevel(plan.featureLevel());
  }

  public SliceInput add(InputChunk chunk) {
    SliceInput unit =
        units.computeIfAbsent(ProposalId.getIncarnation(chunk.chunkId()), SliceInput::new);
    unit.add(chunk.withWatermark(watermarkMillis));
    recordCount += chunk.recordCount();
    return unit;
  }

  public List<InputChunk> listChunks() {
    return units.values().stream().flatMap(unit -> unit.getChunks().stream()).toList();
  }

  public void closeAt(long timeMillis) {
    isClosed = true;
    closeMillis = timeMillis;
  }

  public void closeIfEnded(long timeMillis) {
    isClosed = timeMillis >= endMillis;
  }

  void retain(PendingInterval interval) {
    intervals.add(interval);
  }

  /** Returns whether no window needs the slice any more. */
  public boolean release(PendingInterval interval) {
    intervals.remove(interval);
    return intervals.isEmpty();
  }
}
