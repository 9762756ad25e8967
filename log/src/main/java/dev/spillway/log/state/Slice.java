package dev.spillway.log.state;

import dev.spillway.engine.plan.TablePlan;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The input of one table in an interval of at most a second that lies inside one window of every
 * view. (tableId, startMillis) identifies it. It exists from its first batch until all windows that
 * contain it are published.
 */
public final class Slice {
  private final TablePlan plan;
  private final long startMillis;
  private final long endMillis;
  private final NavigableMap<Integer, CoverUnit> units = new TreeMap<>();
  private long recordCount;
  private boolean isClosed;
  private int pendingWindowCount;

  Slice(TablePlan plan, long startMillis, long endMillis) {
    this.plan = plan;
    this.startMillis = startMillis;
    this.endMillis = endMillis;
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

  /** Returns the units by ascending incarnation. */
  public Collection<CoverUnit> getUnits() {
    return Collections.unmodifiableCollection(units.values());
  }

  public Optional<CoverUnit> findUnit(int incarnation) {
    return Optional.ofNullable(units.get(incarnation));
  }

  public long getRecordCount() {
    return recordCount;
  }

  CoverUnit add(InputChunk chunk) {
    CoverUnit unit =
        units.computeIfAbsent(ProposalId.getIncarnation(chunk.chunkId()), CoverUnit::new);
    unit.add(chunk);
    recordCount += chunk.recordCount();
    return unit;
  }

  List<InputChunk> listChunks() {
    return units.values().stream().flatMap(unit -> unit.getChunks().stream()).toList();
  }

  void closeIfEnded(long timeMillis) {
    isClosed = timeMillis >= endMillis;
  }

  void retain() {
    pendingWindowCount++;
  }

  /** Returns whether no window needs the slice any more. */
  boolean release() {
    return --pendingWindowCount == 0;
  }
}
