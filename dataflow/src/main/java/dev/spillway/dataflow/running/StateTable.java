package dev.spillway.dataflow.running;

import dev.spillway.dataflow.memory.MemoryPool;
import dev.spillway.dataflow.memory.SpillArea;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.running.RunningState;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.log.state.window.Step;
import dev.spillway.transport.Scheduler;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One key group of a running state in memory and in temporary files, from one start on. Its methods
 * run on compute threads, one at a time, unless they say otherwise.
 *
 * <p>It <em>fails</em> if it cannot go on with exactly the committed input. It then ignores all
 * calls, and its {@link StateReplica} replaces it.
 */
final class StateTable {
  private static final Logger LOG = LoggerFactory.getLogger(StateTable.class);
  private static final int BLOCK_DIVISOR = 2048;
  private static final int MAX_BLOCK_BYTES = 256 << 10;
  private static final int BLOCKS_PER_FILE = 256;

  /** G1 gives an array of half a region or more whole regions, which are 1 MiB on a small heap. */
  private static final int LARGE_GROUP_BYTES = 512 << 10;

  /**
   * State with such groups counts this many times. It can occupy twice its size, and so can the
   * copy of it in a step's table, which the other pool counts only once.
   */
  private static final int LARGE_GROUP_WEIGHT = 4;

  private final MemoryPool pool;
  private final MemoryPool.Account account;
  private final RunningState state;
  private final BlockStore store;
  private final WindowCounts counts;
  private final ViewDefinition firstView;
  private ViewDefinition view;
  private volatile long groupCount;
  private volatile boolean hasFailed;
  private volatile boolean isClosed;

  /**
   * Creates the empty state at the start of the window of {@code step}. Main loop only.
   *
   * @param executor runs the spills that the pool requests
   * @param fileThread deletes the temporary files
   */
  StateTable(
      NodeContext context,
      Step step,
      KeyGroups keyGroups,
      int group,
      Executor executor,
      Scheduler fileThread) {
    firstView = step.view();
    view = firstView;
    // The files count for the view. As the table's, they would make it look like a late window.
    int viewId = view.id();
    pool = context.memory().statePool();
    account = pool.openUnboundedAccount(viewId, executor, this::trySpill);
    int blockBytes = Math.clamp(pool.getLimitBytes() / BLOCK_DIVISOR, 1, MAX_BLOCK_BYTES);
    SpillArea area = context.memory().spillArea();
    BooleanSupplier isNeeded = () -> !isClosed && !context.computeQueue().isClosed();
    boolean isSliding = view.window().kind() == Window.Kind.HOP;
    StateFiles files =
        new StateFiles(
            () ->
                isSliding
                    ? area.createExpiringFile(viewId, fileThread, isNeeded)
                    : area.createFile(viewId, fileThread, isNeeded),
            blockBytes,
            (long) BLOCKS_PER_FILE * blockBytes);
    state =
        new RunningState(view.withoutJoinedSelection(), keyGroups, group, step.windowStartMillis());
    state.setHelperThreads(context.threads().listHelperThreads(fileThread));
    store = files.getStore();
    counts = new WindowCounts(view.window());
  }

  /** Any thread. */
  boolean hasFailed() {
    return hasFailed;
  }

  /** Returns whether it must not grow, because neither memory nor disk has space. Any thread. */
  boolean isBlocked() {
    return account.isBlocked();
  }

  /** Any thread. */
  long getMemoryBytes() {
    return account.getMemoryBytes();
  }

  /** Any thread. */
  long getGroupCount() {
    return groupCount;
  }

  /**
   * Adds {@code block}, unless it lies before {@code fromMillis}, where the table's input ends.
   *
   * @param step the first one that the table may have to finish
   */
  void addBlock(PaneBlock block, long fromMillis, Step step) {
    if (block.endMillis() <= fromMillis) {
      return;
    }
    // A compaction has merged panes that the table holds with panes that it lacks.
    hasFailed |= block.startMillis() < fromMillis;
    change(
        () -> {
          if (block.startMillis() >= view.window().getStepEnd(state.getEndMillis())) {
            state.replayTo(block.startMillis());
          }
          state.skipWindowsBefore(step.endMillis());
          counts.addBlock(block);
          if (block.rows().hasRemaining()) {
            state.addRows(block.rows());
          }
        });
  }

  /** Does the work of {@code step} that needs only the input before {@code timeMillis}. */
  void prepareStep(Step step, long timeMillis) {
    change(
        () -> {
          moveToStep(step, timeMillis);
          // Groups come back from the disk only while the pool has ample space.
          state.loadSpilledState((pool.getFreeBytes() - pool.getLimitBytes() / 4) / getWeight());
        });
  }

  /**
   * Passes the groups of {@code step} to {@code listener}.
   *
   * @param closingPane the step's last pane, if the table lacks it
   * @param closingDigest that pane's dead letters, if the table has it
   */
  void finishStep(
      Step step, Optional<WindowMerger> closingPane, long closingDigest, StepListener listener) {
    change(
        () -> {
          moveToStep(step, step.startMillis());
          state.finishStep(
              closingPane.orElseGet(() -> new WindowMerger(view.id(), Optional.of(view))),
              step.endMillis(),
              listener::addRows);
          listener.addCounts(counts.getRecordCount(), counts.getDeadLetterCount(), closingDigest);
        });
  }

  /** Frees the memory and the files. Any thread. */
  void close() {
    isClosed = true;
    account.close();
  }

  private void moveToStep(Step step, long timeMillis) {
    if (!view.equals(step.view())) {
      view = step.view();
      // The columns that the aggregate reads may have moved, which does not concern the state.
      state.replaceView(view.withAggregateOf(firstView).withoutJoinedSelection());
    }
    state.advanceTo(Math.max(timeMillis, state.getEndMillis()));
    counts.expireSteps(step.windowStartMillis());
  }

  private synchronized void change(Runnable change) {
    if (hasFailed || isClosed) {
      return;
    }
    try {
      change.run();
      reportSize();
    } catch (StateFiles.DiskFullException _) {
      hasFailed = true;
    } catch (UncheckedIOException e) {
      hasFailed = true;
      if (!isClosed) {
        LOG.warn("The running state of view {} is loaded again: {}", view.name(), e.toString());
      }
    }
  }

  private synchronized boolean trySpill() {
    if (hasFailed || isClosed) {
      return true;
    }
    try {
      // A small share keeps the pause short, unless the pool has grown far past its limit.
      long memoryBytes = state.getMemoryBytes();
      state.spillState(
          store, Math.clamp(-pool.getFreeBytes() / getWeight(), memoryBytes / 16, memoryBytes / 2));
      return true;
    } catch (StateFiles.DiskFullException _) {
      return false;
    } catch (UncheckedIOException _) {
      hasFailed = true;
      return false;
    } finally {
      reportSize();
    }
  }

  private void reportSize() {
    groupCount = state.getGroupCount();
    account.setMemoryBytes(getWeight() * state.getMemoryBytes() + counts.getMemoryBytes());
  }

  private int getWeight() {
    return state.getMaxGroupBytes() < LARGE_GROUP_BYTES ? 1 : LARGE_GROUP_WEIGHT;
  }
}
