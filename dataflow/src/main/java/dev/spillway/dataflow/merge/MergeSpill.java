package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.memory.MemoryBudget;
import dev.spillway.dataflow.memory.MemoryPool;
import dev.spillway.dataflow.memory.SpillFile;
import dev.spillway.dataflow.runtime.ComputeQueue;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Run;
import dev.spillway.transport.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one {@link MergeTable}: its account in the pool, its sorted runs, and the steps
 * that come before the end of a merge that has runs or large rows. A failed read of a run stops the
 * node, which merges again after its start.
 *
 * <p>Those steps are, in order: the table's thread spills what is left; the main loop waits until
 * the node's budget has memory for the end; and the spill thread merges and sorts the runs. A step
 * that the disk has no space for is repeated.
 */
final class MergeSpill {
  /** The end of a merge holds {@link Run#MAX_OPEN_BLOCK_COUNT} blocks, a 16th of the pool. */
  private static final int BLOCK_DIVISOR = 2048;

  private static final int MAX_BLOCK_BYTES = 256 << 10;

  /** A range of groups is in memory as blocks, as a table, and as the rest of the previous one. */
  private static final int RANGE_COPY_COUNT = 3;

  /** The row of a group below this size is small, even with many columns that copy its strings. */
  static final int MAX_SMALL_GROUP_BYTES = 64 << 10;

  /** A row is in memory as its computed strings and as text, each with up to 256 such copies. */
  private static final int ROW_BYTES_PER_GROUP_BYTE = 512;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final NodeContext context;
  private final int tableId;
  private final Scheduler thread;
  private final ComputeQueue.Sequence work;
  private final Supplier<@Nullable WindowMerger> merger;
  private final MemoryPool.Account account;
  private final int blockBytes;

  /** All files of the merge. The table's thread and the main loop add to it. */
  private final List<SpillFile> files = new ArrayList<>();

  private volatile @Nullable SpillFile runFile;
  private volatile boolean hasRuns;
  private volatile long maxRunKeyCount;
  private long maxRunGroupBytes;

  // Main loop only.
  private MemoryBudget.@Nullable Reservation reservation;
  private boolean isSorting;
  private boolean isClosed;

  /** {@code work} runs on {@code thread}, and is the only user of what {@code merger} returns. */
  MergeSpill(
      NodeContext context,
      int tableId,
      Scheduler thread,
      ComputeQueue.Sequence work,
      Supplier<@Nullable WindowMerger> merger) {
    this.context = context;
    this.tableId = tableId;
    this.thread = thread;
    this.work = work;
    this.merger = merger;
    account = context.memory().pool().openAccount(tableId, work::execute, this::trySpill);
    blockBytes =
        Math.clamp(context.memory().pool().getLimitBytes() / BLOCK_DIVISOR, 1, MAX_BLOCK_BYTES);
  }

  MemoryPool.Account getAccount() {
    return account;
  }

  /** Thread-safe. */
  boolean hasRuns() {
    return hasRuns;
  }

  /** Returns the keys of the largest run. Runs can share keys, so their sum would be too high. */
  long getMaxRunKeyCount() {
    return maxRunKeyCount;
  }

  /** Returns a file that lasts until {@link #close}. Thread-safe. */
  SpillFile createFile() {
    SpillFile file = context.memory().spillArea().createFile(tableId, thread, this::areFilesNeeded);
    synchronized (files) {
      files.add(file);
    }
    return file;
  }

  /**
   * Runs {@code onReady} on the main loop once the merge can end. No rows may be added afterwards.
   *
   * @param sortRuns the stage's own step on the runs. It returns false if the disk has no space
   */
  void prepareEnd(Predicate<WindowMerger> sortRuns, Runnable onReady) {
    work.submit(
        0,
        this::trySealState,
        isSealed -> {
          if (isSealed) {
            reserveMemory(() -> startSort(sortRuns, onReady));
          } else {
            retryLater(() -> prepareEnd(sortRuns, onReady));
          }
        });
  }

  /** Runs {@code step} with the store of the runs. Returns false if the disk has no space. */
  boolean tryWriteRuns(Consumer<BlockStore> step) {
    SpillFile file = Objects.requireNonNull(runFile);
    return file.tryWrite(() -> step.accept(file.createStore(blockBytes)));
  }

  /** Deletes the runs, because the table is empty. For the table's work only. */
  void releaseState() {
    SpillFile file = runFile;
    if (file != null) {
      file.delete();
    }
    runFile = null;
    hasRuns = false;
    maxRunKeyCount = 0;
    maxRunGroupBytes = 0;
    account.setMemoryBytes(0);
  }

  /** Frees the memory that {@link #prepareEnd} has reserved. */
  void releaseReservation() {
    if (reservation != null) {
      reservation.release();
    }
  }

  void close() {
    isClosed = true;
    releaseReservation();
    account.close();
    synchronized (files) {
      files.forEach(SpillFile::rejectWrites);
    }
  }

  private boolean areFilesNeeded() {
    return isSorting || isOpen();
  }

  private boolean isOpen() {
    return !isClosed && !context.computeQueue().isClosed();
  }

  private boolean trySpill() {
    WindowMerger table = merger.get();
    if (table == null) {
      return true;
    }
    if (runFile == null) {
      runFile = createFile();
    }
    long keyCount = table.getKeyCount();
    long groupBytes = table.getMaxGroupBytes();
    if (!tryWriteRuns(table::spillState)) {
      return false;
    }
    hasRuns = true;
    maxRunKeyCount = Math.max(maxRunKeyCount, keyCount);
    maxRunGroupBytes = Math.max(maxRunGroupBytes, groupBytes);
    account.setMemoryBytes(table.getMemoryBytes());
    return true;
  }

  /** Afterwards the state is wholly in memory or wholly in runs. */
  private boolean trySealState() {
    account.pin();
    return !hasRuns() || trySpill();
  }

  private void reserveMemory(Runnable onGranted) {
    if (isClosed) {
      return;
    }
    long groupBytes =
        Math.max(maxRunGroupBytes, Objects.requireNonNull(merger.get()).getMaxGroupBytes());
    long byteCount =
        (hasRuns() ? (long) RANGE_COPY_COUNT * Run.MAX_OPEN_BLOCK_COUNT * blockBytes : 0)
            + (groupBytes > MAX_SMALL_GROUP_BYTES ? ROW_BYTES_PER_GROUP_BYTE * groupBytes : 0);
    if (byteCount == 0) {
      onGranted.run();
    } else {
      reservation = context.memory().endBudget().createReservation(tableId, byteCount);
      reservation.start(onGranted);
    }
  }

  /** It can take seconds, which the other tables of a merge thread must not wait for. */
  private void startSort(Predicate<WindowMerger> sortRuns, Runnable onReady) {
    if (!hasRuns()) {
      onReady.run();
      return;
    }
    WindowMerger table = Objects.requireNonNull(merger.get());
    isSorting = true;
    context
        .threads()
        .spill()
        .execute(
            () -> {
              boolean isSorted = tryWriteRuns(table::limitFanIn) && sortRuns.test(table);
              context.mainLoop().execute(() -> finishSort(isSorted, sortRuns, onReady));
            });
  }

  private void finishSort(boolean isSorted, Predicate<WindowMerger> sortRuns, Runnable onReady) {
    isSorting = false;
    if (!isSorted) {
      releaseReservation();
      retryLater(() -> reserveMemory(() -> startSort(sortRuns, onReady)));
    } else if (isOpen()) {
      onReady.run();
    }
  }

  /** Runs {@code step} on the main loop after a delay, unless the merge is closed by then. */
  void retryLater(Runnable step) {
    context
        .mainLoop()
        .schedule(
            RETRY_DELAY_NANOS,
            () -> {
              if (isOpen()) {
                step.run();
              }
            });
  }
}
