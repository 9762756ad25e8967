package dev.spillway.dataflow.routing.scheduling;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;

import dev.spillway.codec.FormatException;
import dev.spillway.dataflow.routing.executor.Attempt;
import dev.spillway.dataflow.routing.executor.ExecutorPool;
import dev.spillway.dataflow.routing.executor.RemoteExecutor;
import dev.spillway.dataflow.routing.executor.RouterMetrics;
import dev.spillway.dataflow.routing.isolation.PoisonIsolator;
import dev.spillway.dataflow.routing.isolation.PoolAssignments;
import dev.spillway.dataflow.routing.isolation.ResidentReservations;
import dev.spillway.dataflow.routing.task.JobQueue;
import dev.spillway.dataflow.routing.task.LargeBatches;
import dev.spillway.dataflow.routing.task.PlanStall;
import dev.spillway.dataflow.routing.task.RecordRange;
import dev.spillway.dataflow.routing.task.RoutedPlan;
import dev.spillway.dataflow.routing.task.RouterEnvironment;
import dev.spillway.dataflow.routing.task.Task;
import dev.spillway.dataflow.routing.task.TaskTracker;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.transport.Clock;
import dev.spillway.transport.Scheduler;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.ResidentControl;
import dev.spillway.worker.protocol.RouterMessage.RunTask;
import dev.spillway.worker.protocol.WorkerMessage.TaskCompleted;
import dev.spillway.worker.protocol.WorkerMessage.TaskFailed;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves tasks from jobs to executors, and their results back. */
public final class Dispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

  /** An executor is kept free this long for an older job whose input is being read. */
  private static final long READ_RESERVATION_NANOS = 10 * MILLISECOND;

  private static final long READ_RETRY_DELAY_NANOS = 500 * MILLISECOND;
  private static final int OVERSIZED_PIECE_COUNT = 16;
  private static final long LATE_JOB_NANOS = 150 * MILLISECOND;

  public final JobQueue jobs;
  public final ExecutorSelector selector;
  public final ResidentReservations reservations;
  public final PoolAssignments assignments;
  public final StragglerMonitor stragglers;
  public final PoisonIsolator poison;
  public final LargeBatches largeBatches = new LargeBatches();

  private final RouterEnvironment cluster;
  private final Clock clock;
  private final Scheduler mainLoop;
  private final ExecutorPool pool;
  private final WorkerBorrower borrower;
  private final RouterMetrics metrics;
  private boolean isDispatchScheduled;

  /** Whether an earlier job of this dispatch waits for an executor that is busy. */
  private boolean isEarlierJobWaiting;

  private long lastLoggedEndMillis;

  public Dispatcher(
      RouterEnvironment cluster,
      Clock clock,
      Scheduler mainLoop,
      ExecutorPool pool,
      ResidentControl residents,
      RouterMetrics metrics) {
    this.cluster = cluster;
    this.clock = clock;
    this.mainLoop = mainLoop;
    this.pool = pool;
    this.metrics = metrics;
    reservations = new ResidentReservations(pool);
    assignments = new PoolAssignments(pool, reservations);
    borrower = new WorkerBorrower(pool);
    selector = new ExecutorSelector(pool, reservations, assignments, borrower);
    jobs = new JobQueue(clock, this::scheduleDispatch);
    stragglers = new StragglerMonitor(cluster, pool, jobs, selector, metrics);
    poison = new PoisonIsolator(cluster, residents, metrics, Dispatcher::enqueue);
  }

  /** Dispatches after the current main loop task, so that one entry's chunks are cut together. */
  public void scheduleDispatch() {
    if (!isDispatchScheduled) {
      isDispatchScheduled = true;
      mainLoop.execute(this::dispatch);
    }
  }

  /** Throws {@link FormatException} unless {@code result} matches the executor's current task. */
  public void validateResult(RemoteExecutor executor, TaskCompleted result) {
    Attempt attempt = executor.getCurrentAttempt(result.taskId());
    Task task = attempt.task;
    if (!isDeclined(attempt, result)) {
      cluster.validatePartial(task.tracker.plan, result.partial(), task.recordCount);
    }
  }

  /** An executor sends no partial for a task whose output or duration is too large. */
  private static boolean isDeclined(Attempt attempt, TaskCompleted result) {
    return !result.partial().hasRemaining()
        && (!attempt.isLarge() || !result.oversizedViewIds().isEmpty());
  }

  /** Accepts a validated result, unless its task is no longer open. */
  public void completeAttempt(RemoteExecutor executor, TaskCompleted result) {
    long nowNanos = clock.getMonotonicNanos();
    Attempt attempt = executor.getCurrentAttempt(result.taskId());
    Task task = attempt.task;
    long busyNanos = executor.getBusyNanos(nowNanos);
    // The executor reports no cost if it has seen a static initializer.
    attempt.isInitializing |= attempt.isSlow && result.times().costNanos() == 0;
    if (!attempt.isInitializing) {
      recordCost(executor, attempt, result);
      pool.recordAttempt(executor, attempt, result.times(), nowNanos);
    }
    executor.finishAttempt(result, nowNanos);
    task.runningAttemptCount--;
    if (task.isOpen() && (result.abortedStepCount() > 0 || attempt.isSlow)) {
      task.tracker.confirmCounts();
    }
    boolean isDeclined = isDeclined(attempt, result);
    if (isDeclined && task.isOpen()) {
      handleDecline(attempt, result, nowNanos);
    }
    boolean isAccepted = !isDeclined && task.tracker.cover(task);
    metrics.recordAttempt(executor, attempt, isAccepted, result.times().costNanos(), busyNanos);
    scheduleDispatch();
    if (isAccepted) {
      PlanStall stall = task.tracker.plan.getStall();
      if (stall != null && stall.allowsTask(task)) {
        task.tracker.plan.endStall();
      }
      stragglers.recordCompletedWork(attempt.expectedNanos);
      task.tracker.plan.partialSizes.recordPartial(
          task.recordCount, result.partial().remaining(), attempt.maxPartialBytes);
      reportIfLate(executor, task, busyNanos, nowNanos);
      task.tracker.listener.onPartial(result.partial());
    }
  }

  /** Handles a report of a slow UDF call in the executor's current {@code attempt}. */
  public void recordSlowCall(RemoteExecutor executor, Attempt attempt, long nowNanos) {
    if (!attempt.isSlow) {
      executor.recordSlowCall();
    }
    if (!attempt.isInitializing
        || (executor.isResident && !selector.hasInitializedExecutor(attempt.task, nowNanos))) {
      attempt.task.tracker.plan.markSlow();
    }
  }

  /** Gives the executor's current task to another one, unless it has a further attempt. */
  public void deferAttempt(RemoteExecutor executor, long taskId) {
    Task task = executor.getCurrentAttempt(taskId).task;
    executor.deferAttempt(clock.getMonotonicNanos());
    metrics.deferredTasks.inc();
    if (--task.runningAttemptCount == 0) {
      enqueue(task);
    }
    scheduleDispatch();
  }

  /** Divides the task. One record gets a second attempt, with the limits of a large record. */
  private void handleDecline(Attempt attempt, TaskCompleted result, long nowNanos) {
    Task task = attempt.task;
    if (result.abortedStepCount() == 0) {
      task.tracker.plan.partialSizes.recordDecline(task.tracker.getPlausibleRecordCount(task));
    }
    if (task.recordCount > 1) {
      split(task, OVERSIZED_PIECE_COUNT);
    } else if (attempt.isLarge()) {
      poison.handleOversizedRecord(task, result.oversizedViewIds(), nowNanos);
    } else if (!task.isLarge) {
      task.isLarge = true;
      enqueue(task);
    }
  }

  /**
   * Reassigns the tasks of an executor that has left the pool.
   *
   * @param report its report of what the current task did, or null
   */
  public void abandonAttempts(RemoteExecutor executor, @Nullable TaskFailed report) {
    boolean isCurrent = true;
    for (Attempt attempt : executor.attempts) {
      Task task = attempt.task;
      task.runningAttemptCount--;
      if (task.isOpen()) {
        task.tracker.listener.onExecutorLost();
      }
      if (task.isOpen() && isCurrent && !PoisonIsolator.isSimpleRetry(attempt, report)) {
        task.tracker.listener.onRecordsSuspected();
      }
      // The listener may have cancelled the job.
      if (task.isOpen()) {
        metrics.retries.inc();
        if (isCurrent) {
          poison.handleFailure(executor, attempt, report, clock.getMonotonicNanos());
        } else {
          enqueue(task);
        }
      }
      isCurrent = false;
    }
    executor.attempts.clear();
    scheduleDispatch();
  }

  private static void recordCost(RemoteExecutor executor, Attempt attempt, TaskCompleted result) {
    RoutedPlan plan = attempt.task.tracker.plan;
    // A cold worker would inflate the estimate, and with it the number of launches.
    if (result.times().costNanos() == 0
        || ((executor.isCold() || executor.role == ExecutorRole.BORROWED) && !plan.isSlow())) {
      return;
    }
    if (result.abortedStepCount() > 0) {
      plan.recordAbortedTask(result.times().costNanos(), result.abortedStepCount());
    } else if (attempt.isSlow && attempt.task.recordCount == 1) {
      plan.recordSlowRecord(result.times().costNanos());
    } else {
      plan.recordTaskCost(result.times().costNanos(), attempt.task.recordCount);
      plan.recordDivisibleCost(
          result.times().costNanos() - result.times().rereadNanos(), attempt.task.recordCount);
    }
  }

  private static void enqueue(Task task) {
    task.tracker.enqueueTask(task, /* isHedge= */ false);
  }

  private void split(Task task, int pieceCount) {
    for (Task piece : task.tracker.splitTask(task, pieceCount).reversed()) {
      piece.isQueued = true;
      task.tracker.queuedTasks.addFirst(piece);
    }
  }

  private void dispatch() {
    isDispatchScheduled = false;
    jobs.finishCoveredJobs();
    long nowNanos = clock.getMonotonicNanos();
    isEarlierJobWaiting = false;
    int reservedCount = 0;
    int readAheadCount = pool.getExecutors().size();
    for (TaskTracker tracker : jobs.listInDispatchOrder()) {
      PlanStall stall = tracker.plan.getStall();
      if (stall != null && (stall.isPaused() || tracker.plan.isBlocked())) {
        sendBlockingTask(stall, nowNanos);
        continue;
      }
      if (reservedCount == 0
          || selector.getAvailableCount(tracker.plan, nowNanos) > reservedCount) {
        sendQueuedTasks(tracker, nowNanos);
        cutTasks(tracker, reservedCount, nowNanos);
      }
      isEarlierJobWaiting |= waitsForExecutor(tracker) && !tracker.plan.isSlow();
      if (tracker.isClosed()) {
        readAhead(tracker, readAheadCount, nowNanos);
        readAheadCount -= tracker.getWaitingTaskCount();
      }
      if (nowNanos - tracker.lastLoadNanos < READ_RESERVATION_NANOS) {
        reservedCount += tracker.loadingTaskCount;
      }
    }
    requestLeases(nowNanos);
  }

  private void sendBlockingTask(PlanStall stall, long nowNanos) {
    Task task = stall.getBlockingTask();
    if (task != null && task.isQueued && !stall.isPaused()) {
      RemoteExecutor executor =
          selector.selectExecutor(task, false, cluster.getTimeMillis(), nowNanos);
      if (executor != null) {
        task.tracker.queuedTasks.remove(task);
        task.isQueued = false;
        sendAttempt(executor, task, nowNanos);
      }
    }
  }

  private boolean waitsForExecutor(TaskTracker tracker) {
    return !tracker.queuedTasks.isEmpty() && !waitsForMemory(tracker.queuedTasks.getFirst());
  }

  /** Asks for more executors if tasks remain that none could take. */
  private void requestLeases(long nowNanos) {
    long totalCount = 0;
    long inputMillis = Long.MAX_VALUE;
    for (TaskTracker tracker : jobs.getTrackers()) {
      long taskCount = waitsForExecutor(tracker) ? tracker.queuedTasks.size() : 0;
      if (canCutTask(tracker) && getNextRecordCount(tracker) > 0) {
        taskCount += TaskSizing.estimateTaskCount(tracker);
      }
      if (taskCount > 0 && !tracker.plan.isSlow() && assignments.canBorrow(tracker.plan)) {
        totalCount += taskCount;
        inputMillis = Math.min(inputMillis, tracker.getOldestWaitingMillis());
      }
    }
    if (totalCount > 0) {
      borrower.requestLeases(totalCount, inputMillis, nowNanos);
    }
  }

  /** Cuts and reads input only for available executors, so a backlog stays on disk. */
  private void cutTasks(TaskTracker tracker, int reservedCount, long nowNanos) {
    while (canCutTask(tracker) && tracker.queuedTasks.isEmpty()) {
      if (selector.getAvailableCount(tracker.plan, nowNanos)
          <= reservedCount + tracker.loadingTaskCount) {
        return;
      }
      if (!cutTask(tracker, nowNanos)) {
        return;
      }
      sendQueuedTasks(tracker, nowNanos);
    }
  }

  /**
   * Keeps up to {@code taskCount} tasks of a closed slice ready. After a failover their input comes
   * from other nodes, and newer input would take each executor that becomes free during a read.
   */
  private void readAhead(TaskTracker tracker, int taskCount, long nowNanos) {
    while (canCutTask(tracker) && tracker.getWaitingTaskCount() < taskCount) {
      // A closed slice never waits for input, so each call cuts a task.
      cutTask(tracker, nowNanos);
    }
  }

  private static boolean canCutTask(TaskTracker tracker) {
    return tracker.getUncutRecordCount() > 0 && tracker.listener.canAcceptPartials();
  }

  /** Returns false if the input should wait until it fills a task. */
  private boolean cutTask(TaskTracker tracker, long nowNanos) {
    long recordCount = getNextRecordCount(tracker);
    if (tracker.isClosed() && tracker.endMillis <= cluster.getTimeMillis()) {
      recordCount =
          TaskSizing.limitLateTask(
              tracker.plan, recordCount, jobs.estimateDueNanos(tracker), pool.sumColdSlowdowns());
    }
    if (recordCount > 0) {
      tracker.loadingTaskCount++;
      tracker.lastLoadNanos = nowNanos;
      loadInput(tracker.cutTask(recordCount));
    }
    return recordCount > 0;
  }

  private long getNextRecordCount(TaskTracker tracker) {
    return TaskSizing.getNextRecordCount(
        tracker, cluster.getTimeMillis(), Math.max(1, pool.getExecutors().size()));
  }

  private void loadInput(Task task) {
    if (!task.isOpen()) {
      return;
    }
    CompletableFuture<?>[] reads =
        task.ranges.stream()
            .map(RecordRange::chunk)
            .distinct()
            .map(chunk -> chunk.load(cluster))
            .toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(reads)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    task.tracker.loadingTaskCount--;
                    enqueue(task);
                    scheduleDispatch();
                  } else {
                    // The chunk is gone because another node has finished its windows, and the
                    // job is about to be cancelled.
                    mainLoop.schedule(READ_RETRY_DELAY_NANOS, () -> loadInput(task));
                  }
                });
  }

  private void sendQueuedTasks(TaskTracker tracker, long nowNanos) {
    List<Task> skippedTasks = new ArrayList<>();
    while (!tracker.queuedTasks.isEmpty()) {
      Task task = tracker.queuedTasks.removeFirst();
      task.isQueued = false;
      if (task.isOpen() && TaskSizing.isOversized(task)) {
        split(task, OVERSIZED_PIECE_COUNT);
      } else if (task.isOpen() && task.waitsForSuspect()) {
        task.isQueued = true;
        skippedTasks.add(task);
      } else if (task.isOpen() && waitsForMemory(task)) {
        task.isQueued = true;
        skippedTasks.add(task);
        break;
      } else if (task.isOpen()) {
        RemoteExecutor executor =
            selector.selectExecutor(task, !isEarlierJobWaiting, cluster.getTimeMillis(), nowNanos);
        if (executor != null) {
          int pieceCount =
              executor.hasRunTask() || task.tracker.plan.hasUrgentBacklog()
                  ? 1
                  : TaskSizing.getColdPieceCount(task);
          if (executor.isCold() && pieceCount > 1) {
            split(task, pieceCount);
            task = task.tracker.queuedTasks.removeFirst();
            task.isQueued = false;
          }
          sendAttempt(executor, task, nowNanos);
          continue;
        }
        task.isQueued = true;
        skippedTasks.add(task);
        if (task.totalAttemptCount == 0) {
          // No executor is free for a first attempt. Repeated ones have more choice, and come
          // first.
          break;
        }
      }
    }
    skippedTasks.reversed().forEach(tracker.queuedTasks::addFirst);
  }

  /**
   * A task without a running attempt waits while its job takes no partials. The node also has
   * memory for only one large record at a time, and for a second attempt at it if the first is
   * late.
   */
  private boolean waitsForMemory(Task task) {
    boolean isRunning = task.runningAttemptCount > 0;
    return (!isRunning && !task.tracker.listener.canAcceptPartials())
        || (task.isLarge && countLargeAttempts() > (isRunning ? 1 : 0));
  }

  private long countLargeAttempts() {
    return pool.getExecutors().stream()
        .flatMap(executor -> executor.attempts.stream())
        .filter(Attempt::isLarge)
        .count();
  }

  private void sendAttempt(RemoteExecutor executor, Task task, long nowNanos) {
    RoutedPlan plan = task.tracker.plan;
    List<BatchRange> ranges = new ArrayList<>(task.ranges.size());
    for (RecordRange range : task.ranges) {
      range.resolve(
          largeBatches.findExcerpt(range, plan, nowNanos),
          cluster.getPoisonReasons(plan.getTableId(), range.batch().partition()),
          ranges);
    }
    ranges = cluster.markPublishedRecords(plan.getTableId(), ranges);
    Attempt attempt = new Attempt(task, task.isHedge, pool.getExecutors().size());
    task.runningAttemptCount++;
    task.totalAttemptCount++;
    plan.recentServiceNanos += (double) attempt.expectedNanos;
    if (attempt.isHedge) {
      metrics.hedges.inc();
    }
    RunTask message =
        new RunTask(
            task.id,
            plan.id,
            attempt.timeoutMillis,
            attempt.isIsolated,
            attempt.maxPartialBytes,
            ranges);
    executor.sendAttempt(attempt, message, nowNanos);
  }

  private void reportIfLate(RemoteExecutor executor, Task task, long busyNanos, long nowNanos) {
    TaskTracker tracker = task.tracker;
    if (tracker.isCovered() && nowNanos - tracker.getCloseNanos() > LATE_JOB_NANOS) {
      metrics.lateJobs.inc();
      if (tracker.endMillis == lastLoggedEndMillis) {
        return;
      }
      lastLoggedEndMillis = tracker.endMillis;
      LOG.info(
          "The slice of table {} that ends at {} was covered {} ms after its close. Last: task {}"
              + " with {} records and {} attempts, which ran {} ms (expected {}) on {}",
          tracker.plan.plan.table().name(),
          tracker.endMillis,
          (nowNanos - tracker.getCloseNanos()) / MILLISECOND,
          task.id,
          task.recordCount,
          task.totalAttemptCount,
          busyNanos / MILLISECOND,
          task.estimateNanos() / MILLISECOND,
          executor);
    }
  }
}
