package dev.spillway.log.state.window;

import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.state.membership.StatePlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** A window of a view. It is the merge of its panes, and of the slices after them. */
public sealed class ViewWindow extends PendingWindow permits StepWindow {
  private final String name;
  private final List<Pane> panes = new ArrayList<>();
  private OutputVersion version;
  private long windowStartMillis;
  private boolean isInner;

  ViewWindow(
      OutputId outputId,
      String name,
      OutputVersion version,
      long startMillis,
      long endMillis,
      KeyGroups keyGroups) {
    super(
        outputId,
        startMillis,
        endMillis,
        keyGroups,
        StageGraph.forWindow(version.view().orElseThrow()));
    this.name = name;
    this.version = version;
    windowStartMillis = startMillis;
    if (view().window().isByEventTime() || view().isDerived()) {
      setCloseMillis(Long.MAX_VALUE);
    }
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public int tableId() {
    return view().tableId();
  }

  @Override
  public long getWindowStartMillis() {
    return windowStartMillis;
  }

  /** Gives an inherited window the {@code window_start} of its inner views. */
  void setWindowStartMillis(long timeMillis) {
    windowStartMillis = timeMillis;
  }

  /** Returns whether another view reads its rows, which are then not published. */
  boolean isInner() {
    return isInner;
  }

  void setInner(boolean isInner) {
    this.isInner = isInner;
  }

  public ViewDefinition view() {
    return version.view().orElseThrow();
  }

  @Override
  public List<Pane> getPanes() {
    return Collections.unmodifiableList(panes);
  }

  /** A replacement can need other keys or types, to keep each row in its earlier partition. */
  @Override
  public Partitioning getPartitioning(int partitionCount) {
    List<Integer> keys = version.partitionKeys();
    return new Partitioning(
        keys.equals(PartitionKeys.FIRST_PARTITION) ? List.of() : keys,
        version.partitionKeyTypes(),
        partitionCount);
  }

  @Override
  public PendingInterval getOrCreateInterval(long timeMillis) {
    // A window that a lost interval has truncated keeps the panes that it had.
    return version.alignPaneEnd(timeMillis) == version.alignEnd(startMillis())
        ? this
        : getOrCreatePane(timeMillis, Optional.empty());
  }

  /** A new pane must be later than the others. Only one with running state has a placement. */
  Pane getOrCreatePane(long timeMillis, Optional<StatePlacement> placement) {
    long paneEnd = version.alignPaneEnd(timeMillis);
    return findPane(paneEnd)
        .orElseGet(
            () -> {
              long paneStart = Math.max(startMillis(), version.alignPaneStart(timeMillis));
              panes.add(new Pane(this, paneStart, paneEnd, placement));
              return panes.getLast();
            });
  }

  /** Removes a pane, whose records it goes on counting. */
  void removePane(Pane pane) {
    panes.remove(pane);
    addReleasedRecords(pane.getRecordCount());
  }

  /** See {@code Command.RestoreWindowVersion}. */
  public void restoreVersion(OutputVersion restored, long inputEndMillis) {
    panes.removeIf(pane -> pane.startMillis() >= inputEndMillis);
    setVersion(restored);
  }

  /** Takes a version whose merges are those of the present one, so that they go on. */
  void setVersionOfSameStages(OutputVersion next) {
    version = next;
  }

  public void setVersion(OutputVersion next) {
    version = next;
    replaceStages(StageGraph.forWindow(view()));
    panes.forEach(pane -> pane.replaceStages(StageGraph.forPane(view())));
  }
}
