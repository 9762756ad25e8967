package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.memory.MemoryBudget;
import dev.spillway.dataflow.memory.SpillFile;
import dev.spillway.dataflow.runtime.ComputeQueue;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.dataflow.table.TableReader;
import dev.spillway.engine.JoinedRows;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingStage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads the rows of keyed tables that the groups of a complete merge join, one {@link Lookup} after
 * another, and one batch of keys at a time. The version follows from the window's end alone, so
 * each node and each retry loads the same rows. Main loop only.
 *
 * <p>A lookup reserves the memory of its keys first, so a backlog of windows runs a few at a time.
 * Rows above a share of the memory pool, or in a full pool, move to a temporary file. If the disk
 * has no space, the batch is read again later, so the window waits and never lacks a row.
 */
final class MergeJoins {
  private static final int POOL_DIVISOR = 8;

  /** Each lookup of a spilled row reads a whole block. */
  private static final int BLOCK_BYTES = 16 << 10;

  /** The chunks of more keys could displace each other from the cache. */
  private static final int MAX_PREFETCHED_KEY_CHARACTERS = 16 << 10;

  /** The objects of a key that is searched, without its text. */
  private static final int KEY_OVERHEAD_BYTES = 200;

  /** The lookups of a top-k are this small, and never wait behind those of other views. */
  private static final int MAX_UNRESERVED_BYTES = 256 << 10;

  /** The joined rows are reported to the pool in steps of this size, and fewer are not spilled. */
  private static final int REPORT_STEP_BYTES = 1 << 20;

  private final NodeContext context;
  private final PendingInterval interval;
  private final ComputeQueue.Sequence work;
  private final MergeSpill spill;
  private final Deque<Lookup> remaining;
  private final Supplier<WindowMerger> merger;
  private final long maxMemoryBytes;
  private TableReader.@Nullable Read running;
  private MemoryBudget.@Nullable Reservation keyMemory;
  private boolean isCancelled;

  /** Used by {@link #work} only. */
  private @Nullable SpillFile file;

  /** The size of the joined rows in memory at their last report. Used by {@link #work} only. */
  private long reportedBytes;

  /** Whether rows of the current batch were dropped, because the disk has no space. */
  private volatile boolean hasOverflowed;

  /** Some keys of a lookup, and the batches after them if there are any. */
  private record Batch(Set<String> keys, Optional<Iterator<Set<String>>> following) {}

  /** {@code work} is the only user of what {@code merger} returns. */
  MergeJoins(
      NodeContext context,
      PendingStage stage,
      ComputeQueue.Sequence work,
      MergeSpill spill,
      Supplier<WindowMerger> merger) {
    this.context = context;
    this.work = work;
    this.spill = spill;
    this.merger = merger;
    interval = stage.getInterval();
    remaining = new ArrayDeque<>(stage.getDefinition().listLookups());
    maxMemoryBytes = context.memory().pool().getLimitBytes() / POOL_DIVISOR;
  }

  boolean isFinished() {
    return remaining.isEmpty();
  }

  /**
   * Runs {@code onLoaded} on the main loop once the merger has all rows.
   *
   * @param keyCount the groups of the merger, or of its largest run
   */
  void loadRows(long windowStartMillis, LongSupplier keyCount, Runnable onLoaded) {
    if (remaining.isEmpty()) {
      onLoaded.run();
      return;
    }
    Lookup lookup = remaining.removeFirst();
    long endMillis = interval.endMillis();
    Runnable read =
        () ->
            readBatches(
                lookup.tableId(),
                () -> merger.get().readLookupKeys(lookup, windowStartMillis, endMillis),
                () -> {
                  releaseKeyMemory();
                  loadRows(windowStartMillis, keyCount, onLoaded);
                });
    long byteCount =
        KEY_OVERHEAD_BYTES * Math.min(keyCount.getAsLong(), WindowMerger.LOOKUP_BATCH_SIZE)
            + spill.getAccount().getMemoryBytes();
    if (byteCount <= MAX_UNRESERVED_BYTES) {
      read.run();
    } else {
      keyMemory = context.memory().lookupBudget().createReservation(lookup.tableId(), byteCount);
      keyMemory.start(read);
    }
  }

  private void releaseKeyMemory() {
    if (keyMemory != null) {
      keyMemory.release();
    }
  }

  /** Each step on {@link #work} can wait for a core, so a single batch takes only one. */
  private void readBatches(int tableId, Supplier<Iterator<Set<String>>> source, Runnable onRead) {
    submitWork(
        () -> {
          Iterator<Set<String>> batches = source.get();
          Set<String> keys = batches.hasNext() ? batches.next() : Set.of();
          return new Batch(keys, batches.hasNext() ? Optional.of(batches) : Optional.empty());
        },
        batch -> {
          if (batch.following.isPresent()) {
            readRows(tableId, batch.keys, () -> readBatches(tableId, batch.following::get, onRead));
          } else if (batch.keys.isEmpty()) {
            onRead.run();
          } else {
            schedulePrefetch(tableId, batch.keys);
            readRows(tableId, batch.keys, onRead);
          }
        });
  }

  /** The next window probably joins the same keys, and should find their chunks in the cache. */
  private void schedulePrefetch(int tableId, Set<String> keys) {
    long lengthMillis = interval.endMillis() - interval.startMillis();
    long leadMillis = Math.min(lengthMillis, StageGraph.PANE_MILLIS) / 2;
    long delayMillis = interval.endMillis() + lengthMillis - leadMillis - context.getTimeMillis();
    if (delayMillis > 0
        && delayMillis < lengthMillis
        && keys.stream().mapToLong(String::length).sum() <= MAX_PREFETCHED_KEY_CHARACTERS) {
      context.tables().schedulePrefetch(tableId, keys, delayMillis, context.threads().rank());
    }
  }

  /** A closed merge deletes its files, so its runs must not be read afterwards. */
  private <T> void submitWork(Supplier<T> task, Consumer<T> callback) {
    work.submit(
        0,
        task,
        result -> {
          if (!isCancelled) {
            callback.accept(result);
          }
        });
  }

  private void readRows(int tableId, Set<String> keys, Runnable onRead) {
    long versionMillis = Lookup.getVersionMillis(interval.endMillis());
    hasOverflowed = false;
    running =
        context
            .tables()
            .startRead(
                new TableReader.Query(tableId, versionMillis, versionMillis, keys),
                work::execute,
                (key, row) -> row.ifPresent(text -> addRow(tableId, key, text)),
                () -> {
                  if (hasOverflowed) {
                    spill.retryLater(() -> readRows(tableId, keys, onRead));
                  } else {
                    onRead.run();
                  }
                });
  }

  private void addRow(int tableId, String key, String row) {
    JoinedRows rows = merger.get().getJoinedRows();
    boolean isReportDue = Math.abs(rows.getMemoryBytes() - reportedBytes) >= REPORT_STEP_BYTES;
    if (isReportDue) {
      reportedBytes = rows.getMemoryBytes();
      spill.getAccount().setMemoryBytes(merger.get().getMemoryBytes());
    }
    boolean isPoolFull =
        isReportDue
            && reportedBytes >= REPORT_STEP_BYTES
            && !context.memory().pool().hasSpace(interval.getWindow().tableId(), 0);
    if (!hasOverflowed && (isPoolFull || rows.getMemoryBytes() > maxMemoryBytes)) {
      SpillFile target = file == null ? spill.createFile() : file;
      file = target;
      hasOverflowed = !target.tryWrite(() -> rows.spillRows(target.createStore(BLOCK_BYTES)));
    }
    if (!hasOverflowed) {
      rows.addRow(tableId, key, row);
    }
  }

  void cancel() {
    isCancelled = true;
    releaseKeyMemory();
    if (running != null) {
      running.cancel();
    }
  }
}
