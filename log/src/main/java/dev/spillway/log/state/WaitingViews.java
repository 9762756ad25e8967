package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.membership.NodeTable;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.Slice;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The views that have fallen behind because of a {@code Stall}.
 *
 * <p>A view starts to wait when a node reports a stall and the view is late, and stops when it has
 * caught up. Meanwhile it costs only disk space and index entries: its delay makes no table refuse
 * input, and nodes compute only its oldest intervals, when their owners ask for them.
 *
 * <p>For example, a model file is missing from 12:00 to 12:10. The view waits from 12:00:03. At
 * 12:10 the stall ends, and the view waits on until it has published those ten minutes.
 */
public final class WaitingViews {
  /** A view is late if it has not counted input that is this old. */
  private static final long MAX_INPUT_AGE_MILLIS = 3_000;

  /** A waiting view's intervals are merged only this far beyond its oldest. */
  private static final long ACTIVE_MILLIS = 2_000;

  private final WindowTable windows;
  private final NavigableSet<Integer> viewIds = new TreeSet<>();

  WaitingViews(WindowTable windows) {
    this.windows = windows;
  }

  public boolean isEmpty() {
    return viewIds.isEmpty();
  }

  public boolean contains(OutputId outputId) {
    return outputId instanceof OutputId.Rows(int viewId) && viewIds.contains(viewId);
  }

  /** Returns whether the plan of {@code slice} has a waiting view. */
  public boolean isAnyInPlan(Slice slice) {
    return !isEmpty()
        && slice.plan().views().stream().anyMatch(view -> contains(view.getOutputId()));
  }

  /** As {@link WindowTable#listIncompleteIntervals}, but only the oldest of each waiting view. */
  public List<PendingInterval> listActiveIntervals() {
    if (viewIds.isEmpty()) {
      return windows.listIncompleteIntervals();
    }
    List<PendingInterval> intervals = new ArrayList<>();
    for (OutputProgress output : windows.outputs.listOutputs()) {
      boolean isWaiting = contains(output.getId());
      intervals.addAll(output.listIncompleteIntervals(isWaiting ? ACTIVE_MILLIS : Long.MAX_VALUE));
    }
    return intervals;
  }

  /** Follows the nodes' reports. A stalled view that waits gets the latest version of its UDFs. */
  void update(NodeTable nodes, long nowMillis) {
    Set<Integer> stalledIds = new HashSet<>();
    for (NodeReport report : nodes.getReports()) {
      report.stalls().forEach(stall -> stalledIds.addAll(stall.viewIds()));
    }
    viewIds.addAll(stalledIds);
    viewIds.removeIf(viewId -> !isLate(viewId, nowMillis));
    viewIds.stream().filter(stalledIds::contains).forEach(windows.lifecycle::rebindFunctions);
  }

  private boolean isLate(int viewId, long nowMillis) {
    return windows.outputs.findOutput(new OutputId.Rows(viewId)).stream()
        .flatMap(output -> output.listIncompleteIntervals(0).stream())
        .anyMatch(interval -> nowMillis - interval.getCloseMillis() > MAX_INPUT_AGE_MILLIS);
  }

  void restore(WireReader reader) {
    viewIds.addAll(reader.readList(WireReader::readVarInt));
  }

  void writeTo(WireWriter writer) {
    writer.writeList(viewIds, (viewId, output) -> output.writeVarInt(viewId));
  }
}
