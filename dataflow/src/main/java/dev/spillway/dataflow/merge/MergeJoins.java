package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.runtime.ComputeQueue;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.dataflow.table.TableReader;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.log.state.PendingInterval;
import dev.spillway.log.state.PendingStage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads the rows of keyed tables that the groups of a complete merge join, one {@link Lookup} after
 * another. The version follows from the window's end alone, so each node and each retry loads the
 * same rows. Main loop only.
 */
final class MergeJoins {
  private final NodeContext context;
  private final PendingInterval interval;
  private final ComputeQueue.Sequence work;
  private final Deque<Lookup> remaining;
  private final Supplier<WindowMerger> merger;
  private TableReader.@Nullable Read running;
  private boolean isCancelled;

  /** {@code work} is the only user of what {@code merger} returns. */
  MergeJoins(
      NodeContext context,
      PendingStage stage,
      ComputeQueue.Sequence work,
      Supplier<WindowMerger> merger) {
    this.context = context;
    this.work = work;
    this.merger = merger;
    interval = stage.getInterval();
    remaining = new ArrayDeque<>(stage.getDefinition().listLookups());
  }

  boolean isFinished() {
    return remaining.isEmpty();
  }

  /** Runs {@code onLoaded} on the main loop once the merger has all rows. */
  void loadRows(long windowStartMillis, Runnable onLoaded) {
    if (remaining.isEmpty()) {
      onLoaded.run();
      return;
    }
    Lookup lookup = remaining.removeFirst();
    long endMillis = interval.endMillis();
    work.submit(
        0,
        () -> merger.get().listLookupKeys(lookup, windowStartMillis, endMillis),
        keys -> {
          if (!isCancelled) {
            readRows(lookup.tableId(), keys, () -> loadRows(windowStartMillis, onLoaded));
          }
        });
  }

  private void readRows(int tableId, Set<String> keys, Runnable onRead) {
    long versionMillis = Lookup.getVersionMillis(interval.endMillis());
    running =
        context
            .tables()
            .startRead(
                new TableReader.Query(tableId, versionMillis, versionMillis, keys),
                work::execute,
                (key, row) ->
                    row.ifPresent(text -> merger.get().getJoinedRows().addRow(tableId, key, text)),
                onRead);
  }

  void cancel() {
    isCancelled = true;
    if (running != null) {
      running.cancel();
    }
  }
}
