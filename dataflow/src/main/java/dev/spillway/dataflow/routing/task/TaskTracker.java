package dev.spillway.dataflow.routing.task;

import dev.spillway.log.state.input.InputBatch;
import dev.spillway.log.state.input.InputChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Tracks one job's records. Each record is in exactly one of three states: not yet cut, in one open
 * task, or covered. Only {@link #cover} ends a task with a result, and only once, so retries,
 * hedges and late answers need no other bookkeeping.
 */
public final class TaskTracker {
  /** Bounds messages and the memory of tasks in flight. One batch may exceed it. */
  private static final int MAX_TASK_BYTES = 1 << 20;

  /** Each piece of a batch sends and decompresses the whole batch again. */
  private static final int MAX_PIECES_PER_BATCH = 64;

  public final RoutedPlan plan;
  public final long endMillis;
  public final JobListener listener;

  /** Open tasks whose input is in memory and that wait for an executor. */
  public final Deque<Task> queuedTasks = new ArrayDeque<>();

  public int loadingTaskCount;
  public long lastLoadNanos;
  public boolean isCancelled;

  private final LongSupplier taskIds;
  private final Deque<ChunkContent> uncutChunks = new ArrayDeque<>();

  /** The rest of the chunk that is being cut. */
  private final Deque<RecordRange> uncutRanges = new ArrayDeque<>();

  private final Set<Task> openTasks = new HashSet<>();
  private long uncutRecordCount;
  private long uncoveredRecordCount;

  /** The uncovered records, without those that a batch declares and is too short to hold. */
  private long backlogRecordCount;

  private boolean areCountsConfirmed;
  private boolean isFlushRequested;
  private boolean isClosed;
  private long closeNanos;

  TaskTracker(RoutedPlan plan, long endMillis, JobListener listener, LongSupplier taskIds) {
    this.plan = plan;
    this.endMillis = endMillis;
    this.listener = listener;
    this.taskIds = taskIds;
    plan.openJobCount++;
  }

  public static long getPlausibleRecordCount(InputChunk chunk) {
    long count = 0;
    for (InputBatch batch : chunk.getBatches()) {
      count += batch.getPlausibleRecordCount();
    }
    return count;
  }

  void addChunk(ChunkContent content) {
    InputChunk chunk = content.chunk;
    if (chunk.recordCount() > 0) {
      uncutChunks.add(content);
      uncutRecordCount += chunk.recordCount();
      long plausibleCount =
          areCountsConfirmed ? chunk.recordCount() : getPlausibleRecordCount(chunk);
      addUncovered(chunk.recordCount(), plausibleCount);
      plan.recentRecordCount += (double) plausibleCount;
    }
  }

  public long getPlausibleRecordCount(Task task) {
    long count = 0;
    for (RecordRange range : task.ranges) {
      count += range.getPlausibleRecordCount();
    }
    return areCountsConfirmed ? task.recordCount : count;
  }

  /** Believes the declared counts from now on, because slow UDF calls have shown real records. */
  public void confirmCounts() {
    areCountsConfirmed = true;
    addUncovered(0, uncoveredRecordCount - backlogRecordCount);
  }

  void requestFlush() {
    isFlushRequested = uncutRecordCount > 0;
  }

  /** Returns whether uncut records may wait for more input to fill their task. */
  public boolean canWaitForInput() {
    return !isClosed && !isFlushRequested;
  }

  void close(long nowNanos) {
    if (!isClosed) {
      isClosed = true;
      closeNanos = nowNanos;
    }
  }

  public boolean isClosed() {
    return isClosed;
  }

  public long getCloseNanos() {
    return closeNanos;
  }

  public boolean isCovered() {
    return isClosed && uncoveredRecordCount == 0;
  }

  boolean isOpen(Task task) {
    return openTasks.contains(task);
  }

  /** Returns the tasks that wait for their input or for an executor. */
  public int getWaitingTaskCount() {
    return loadingTaskCount + queuedTasks.size();
  }

  /** Returns the cost of the input that waits for an executor, if its tasks are equally large. */
  public long estimateWaitingNanos() {
    long queuedCount =
        queuedTasks.isEmpty() ? 0 : queuedTasks.getFirst().recordCount * queuedTasks.size();
    return plan.estimateNanos(uncutRecordCount + queuedCount);
  }

  /** Returns the arrival time of the input that runs next. Requires queued or uncut records. */
  public long getOldestWaitingMillis() {
    if (!queuedTasks.isEmpty()) {
      return queuedTasks.getFirst().ranges.getFirst().chunk().getArrivalMillis();
    }
    return (uncutRanges.isEmpty() ? uncutChunks.getFirst() : uncutRanges.getFirst().chunk())
        .getArrivalMillis();
  }

  public long getUncutRecordCount() {
    return uncutRecordCount;
  }

  /** Cuts a task of about {@code targetCount} records. Requires uncut records. */
  public Task cutTask(long targetCount) {
    List<RecordRange> ranges = new ArrayList<>();
    long missingCount = Math.max(1, targetCount);
    long byteCount = 0;
    while (missingCount > 0 && byteCount < MAX_TASK_BYTES && uncutRecordCount > 0) {
      RecordRange range = takeRange();
      int minPieceCount = Math.ceilDiv(range.batch().recordCount(), MAX_PIECES_PER_BATCH);
      long pieceCount = Math.max(missingCount, minPieceCount);
      if (range.recordCount() > pieceCount + targetCount / 2) {
        uncutRanges.addFirst(range.getSuffix((int) pieceCount));
        range = range.getPrefix((int) pieceCount);
      }
      ranges.add(range);
      missingCount -= range.recordCount();
      uncutRecordCount -= range.recordCount();
      byteCount += range.batch().length();
    }
    isFlushRequested &= uncutRecordCount > 0;
    return openTask(ranges);
  }

  /** Queues an attempt of {@code task}, unless one is queued. Repeated attempts go first. */
  public void enqueueTask(Task task, boolean isHedge) {
    task.isHedge = isHedge;
    if (isOpen(task) && !task.isQueued) {
      task.isQueued = true;
      if (task.totalAttemptCount > 0 || task.isIsolated) {
        queuedTasks.addFirst(task);
      } else {
        queuedTasks.addLast(task);
      }
    }
  }

  /** Replaces an open task by up to {@code pieceCount} tasks. Its own result is then ignored. */
  public List<Task> splitTask(Task task, int pieceCount) {
    openTasks.remove(task);
    long recordsPerPiece = Math.ceilDiv(task.recordCount, pieceCount);
    Deque<RecordRange> remainingRanges = new ArrayDeque<>(task.ranges);
    List<Task> pieces = new ArrayList<>();
    while (!remainingRanges.isEmpty()) {
      List<RecordRange> ranges = new ArrayList<>();
      for (long missingCount = recordsPerPiece; missingCount > 0 && !remainingRanges.isEmpty(); ) {
        RecordRange range = remainingRanges.removeFirst();
        if (range.recordCount() > missingCount) {
          remainingRanges.addFirst(range.getSuffix((int) missingCount));
          range = range.getPrefix((int) missingCount);
        }
        ranges.add(range);
        missingCount -= range.recordCount();
      }
      pieces.add(openTask(ranges));
    }
    return pieces;
  }

  /** Marks the records of {@code task} as covered. Returns false if the task is not open. */
  public boolean cover(Task task) {
    if (!openTasks.remove(task)) {
      return false;
    }
    addUncovered(-task.recordCount, -getPlausibleRecordCount(task));
    return true;
  }

  /** Drops whatever remains. Called once, when the job is covered or cancelled. */
  void release() {
    addUncovered(-uncoveredRecordCount, -backlogRecordCount);
    uncutRecordCount = 0;
    uncutChunks.clear();
    uncutRanges.clear();
    openTasks.clear();
    queuedTasks.clear();
    plan.openJobCount--;
  }

  private RecordRange takeRange() {
    if (uncutRanges.isEmpty()) {
      ChunkContent content = uncutChunks.removeFirst();
      for (InputBatch batch : content.chunk.getBatches()) {
        if (batch.recordCount() > 0) {
          uncutRanges.add(new RecordRange(content, batch, 0, batch.recordCount()));
        }
      }
    }
    return uncutRanges.removeFirst();
  }

  private Task openTask(List<RecordRange> ranges) {
    Task task = new Task(taskIds.getAsLong(), this, ranges);
    openTasks.add(task);
    return task;
  }

  private void addUncovered(long recordCount, long plausibleCount) {
    uncoveredRecordCount += recordCount;
    backlogRecordCount += plausibleCount;
    plan.backlogRecordCount += plausibleCount;
  }
}
