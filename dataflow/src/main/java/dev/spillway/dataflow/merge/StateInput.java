package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.running.StateReplica;
import dev.spillway.dataflow.running.StepListener;
import dev.spillway.dataflow.runtime.DelayTrace;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.log.state.window.StepWindow;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets the finished groups of a step from this node's running state, once the step has closed. The
 * merge's table must be on the thread of that {@link StateReplica}.
 */
final class StateInput implements MergeInput, StepListener {
  private final NodeContext context;
  private final StepWindow step;
  private final StateReplica replica;
  private final MergeTable table;
  private final Consumer<Optional<DelayTrace>> onFinished;
  private StateReplica.@Nullable Request request;
  private boolean isFinished;

  /** Whether rows were dropped, because neither the memory nor the disk had space for them. */
  private volatile boolean hasOverflowed;

  StateInput(
      NodeContext context,
      StepWindow step,
      StateReplica replica,
      MergeTable table,
      Consumer<Optional<DelayTrace>> onFinished) {
    this.context = context;
    this.step = step;
    this.replica = replica;
    this.table = table;
    this.onFinished = onFinished;
  }

  @Override
  public void poll(SourceListener unused) {
    if (request == null && step.isClosed(context.getState().getTimeMillis())) {
      request = replica.requestStep(step, this);
    }
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public void release() {
    if (request != null) {
      request.release();
    }
  }

  @Override
  public void addRows(ByteBuffer rows) {
    hasOverflowed = hasOverflowed || table.isBlocked();
    if (!hasOverflowed) {
      table.addOnThread(rows);
    }
  }

  @Override
  public void addCounts(long recordCount, long deadLetterCount, long deadLetterDigest) {
    table.addCountsOnThread(recordCount, deadLetterCount, deadLetterDigest);
  }

  @Override
  public boolean onRowsEnd(boolean isComplete, Optional<DelayTrace> paneTrace) {
    isFinished = isComplete && !hasOverflowed;
    hasOverflowed = false;
    if (isFinished) {
      onFinished.accept(paneTrace);
    } else {
      table.clear();
    }
    return isFinished;
  }
}
