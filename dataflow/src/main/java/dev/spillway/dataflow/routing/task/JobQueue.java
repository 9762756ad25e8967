package dev.spillway.dataflow.routing.task;

import dev.spillway.log.state.input.InputChunk;
import dev.spillway.transport.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The unfinished jobs, oldest slice first. */
public final class JobQueue {
  private final Clock clock;
  private final Runnable changeListener;
  private final List<TaskTracker> trackers = new ArrayList<>();
  private long lastTaskId;

  /** Creates a queue that calls {@code changeListener} when there may be something to dispatch. */
  public JobQueue(Clock clock, Runnable changeListener) {
    this.clock = clock;
    this.changeListener = changeListener;
  }

  public List<TaskTracker> getTrackers() {
    return Collections.unmodifiableList(trackers);
  }

  /** Returns the jobs of the least served plan first, so that plans share the executors equally. */
  public List<TaskTracker> listInDispatchOrder() {
    List<TaskTracker> ordered = new ArrayList<>(trackers);
    ordered.sort(
        Comparator.comparingDouble((TaskTracker tracker) -> tracker.plan.recentServiceNanos)
            .thenComparingLong(tracker -> tracker.endMillis));
    return ordered;
  }

  /** Returns the cost of the input that waits for an executor and is due with {@code tracker}. */
  public long estimateDueNanos(TaskTracker tracker) {
    long nanos = 0;
    for (TaskTracker other : trackers) {
      if (other.endMillis > tracker.endMillis) {
        break;
      }
      nanos += other.plan.equals(tracker.plan) ? other.estimateWaitingNanos() : 0;
    }
    return nanos;
  }

  public Job openJob(RoutedPlan plan, long endMillis, JobListener listener) {
    TaskTracker tracker = new TaskTracker(plan, endMillis, listener, () -> ++lastTaskId);
    int index = trackers.size();
    while (index > 0 && trackers.get(index - 1).endMillis > endMillis) {
      index--;
    }
    trackers.add(index, tracker);
    return new QueuedJob(tracker);
  }

  /** Removes the covered jobs and tells their listeners, which may open and cancel jobs. */
  public void finishCoveredJobs() {
    for (int index = 0; index < trackers.size(); index++) {
      TaskTracker tracker = trackers.get(index);
      if (tracker.isCovered()) {
        remove(tracker);
        tracker.listener.onCovered();
        index = -1;
      }
    }
  }

  private void remove(TaskTracker tracker) {
    if (trackers.remove(tracker)) {
      tracker.release();
    }
  }

  private final class QueuedJob implements Job {
    private final TaskTracker tracker;

    QueuedJob(TaskTracker tracker) {
      this.tracker = tracker;
    }

    @Override
    public void addChunk(InputChunk chunk) {
      if (tracker.isClosed()) {
        throw new IllegalStateException("chunk " + chunk.chunkId() + " was added after close");
      }
      if (!tracker.isCancelled) {
        tracker.addChunk(new ChunkContent(chunk));
        changeListener.run();
      }
    }

    @Override
    public void flush() {
      tracker.requestFlush();
      changeListener.run();
    }

    @Override
    public void close() {
      tracker.close(clock.getMonotonicNanos());
      changeListener.run();
    }

    @Override
    public void cancel() {
      tracker.isCancelled = true;
      remove(tracker);
    }
  }
}
