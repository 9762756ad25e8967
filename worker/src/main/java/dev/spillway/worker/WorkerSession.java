package dev.spillway.worker;

import dev.spillway.codec.FormatException;
import dev.spillway.engine.SyntheticInput;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.TaskLimits;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.expression.EvaluationProgress;
import dev.spillway.engine.mirror.DamagedMirrorException;
import dev.spillway.engine.mirror.MirrorSource;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.UdfLoader;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.worker.jar.UdfFailures;
import dev.spillway.worker.jar.UdfInitializers;
import dev.spillway.worker.jar.UnconfirmedFailureException;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.RouterMessage.DropPlan;
import dev.spillway.worker.protocol.RouterMessage.LoadPlan;
import dev.spillway.worker.protocol.RouterMessage.Retire;
import dev.spillway.worker.protocol.RouterMessage.RunTask;
import dev.spillway.worker.protocol.TaskTimes;
import dev.spillway.worker.protocol.WorkerMessage;
import dev.spillway.worker.protocol.WorkerMessage.Hello;
import dev.spillway.worker.protocol.WorkerMessage.PlanFailed;
import dev.spillway.worker.protocol.WorkerMessage.PlanReady;
import dev.spillway.worker.protocol.WorkerMessage.TaskCompleted;
import dev.spillway.worker.protocol.WorkerMessage.TaskFailed;
import dev.spillway.worker.protocol.WorkerMessage.TaskRunning;
import dev.spillway.worker.protocol.WorkerMessage.TaskStarted;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An executor's side of one connection to a router. It has no thread, socket or clock of its own,
 * and computes each task inside {@link #onMessage}.
 *
 * <p>The session sends a {@code Hello}, and then answers each {@code LoadPlan} and {@code RunTask}
 * in order. It keeps no result, so the router may repeat any task on another executor. It is
 * <em>finished</em> after a {@code Retire} or a crash of user code, and <em>closed</em> once the
 * connection ends. In both states it ignores further messages.
 *
 * <p>For example, a UDF throws an Error in a task. The session sends {@code TaskFailed} and
 * finishes, because the process may no longer be consistent.
 */
public final class WorkerSession implements ConnectionListener {
  private static final int PLAN_TIMEOUT_MILLIS = 10_000;

  /** A UDF may never return for synthetic arguments, and no table's task runs meanwhile. */
  private static final int WARM_UP_TIMEOUT_MILLIS = 1_000;

  private static final String CRASH_PREFIX = "the executor crashed with ";

  /** Shutdown hooks close what the functions use, so a call can fail or return a fallback. */
  private static final String SHUTDOWN_REASON = "another thread of its executor called System.exit";

  private static final int WARM_UP_RECORD_COUNT = 128;
  private static final int MAX_WARM_UP_ITERATION_COUNT = 2_000;

  private final Hello hello;
  private final UdfLoader udfs;
  private final MirrorSource mirrors;
  private final Executor compilerThread;
  private final TaskClock clock;
  private final WorkerLease lease;
  private final Connection router;
  private final CompiledPlans plans = new CompiledPlans(this::compilePlan);
  private volatile @Nullable Evaluation evaluation;
  private boolean isFinished;
  private boolean hasCrashed;
  private boolean hasLastEvaluationRunInitializer;
  private boolean isClosed;

  /** One run of user code, compared by identity. */
  static final class Evaluation {
    private final RouterMessage message;
    private final EvaluationProgress progress;

    /**
     * Whether a static initializer has delayed it, so that its duration is not that of its input.
     */
    volatile boolean hasRunInitializer;

    boolean hasFailedCall;

    private Evaluation(RouterMessage message, EvaluationProgress progress) {
      this.message = message;
      this.progress = progress;
    }

    boolean isTask() {
      return message instanceof RunTask;
    }

    int getTimeoutMillis() {
      if (message instanceof RunTask task) {
        return task.timeoutMillis();
      }
      return getStepCount() > 0 ? WARM_UP_TIMEOUT_MILLIS : PLAN_TIMEOUT_MILLIS;
    }

    long getStageNumber() {
      return progress.getStageNumber();
    }

    long getWorkNumber() {
      return progress.getWorkNumber();
    }

    long getStepCount() {
      return progress.getStepCount();
    }

    private boolean isSingleRecord() {
      return message instanceof RunTask task && hasOneRecord(task);
    }
  }

  public WorkerSession(
      Hello hello,
      UdfLoader udfs,
      MirrorSource mirrors,
      Executor compilerThread,
      TaskClock clock,
      WorkerLease lease,
      Connection router) {
    this.hello = hello;
    this.udfs = udfs;
    this.mirrors = mirrors;
    this.compilerThread = compilerThread;
    this.clock = clock;
    this.lease = lease;
    this.router = router;
  }

  public void start() {
    send(hello);
  }

  /** Returns whether the executor must end: it was retired, or user code has failed in it. */
  public boolean isFinished() {
    return isFinished;
  }

  /** Returns whether an error has left the state of the whole process in doubt. */
  boolean hasCrashed() {
    return hasCrashed;
  }

  @Override
  public void onMessage(ByteBuffer bytes) {
    handleMessage(RouterMessage.decode(bytes), clock.getMonotonicNanos());
  }

  /** Returns whether {@code task} tests one record that may have ended an executor. */
  static boolean isSuspect(RunTask task) {
    return task.isIsolated() && hasOneRecord(task);
  }

  private static boolean hasOneRecord(RunTask task) {
    return task.ranges().size() == 1 && task.ranges().getFirst().recordCount() == 1;
  }

  boolean hasPlan() {
    return !plans.isEmpty();
  }

  /** Handles a message that has waited since {@code arrivalNanos}. */
  public void handleMessage(RouterMessage message, long arrivalNanos) {
    if (isFinished || isClosed) {
      return;
    }
    // A pattern switch would bootstrap method handles, which delays the first task.

    if (message instanceof RunTask task) {
      runTask(task, arrivalNanos);
    } else if (message instanceof LoadPlan request) {
      loadPlan(request);
    } else if (message instanceof DropPlan request) {
      plans.removePlan(request.planId());
    } else if (message instanceof Retire) {
      finish();
    }
  }

  @Override
  public void onClose() {
    isClosed = true;
    plans.removeAllPlans();
  }

  /** Returns the running evaluation, if any. Thread-safe. */
  @Nullable Evaluation getEvaluation() {
    return evaluation;
  }

  /** Tells the router that {@code running} is alive, unless it has ended. Thread-safe. */
  synchronized void reportProgress(Evaluation running, boolean isCallSlow) {
    if (running.equals(evaluation) && running.message instanceof RunTask task) {
      send(new TaskRunning(task.taskId(), isCallSlow));
    }
  }

  /** Ends {@code running} after its current UDF call, if it can be split. Thread-safe. */
  synchronized void abort(Evaluation running) {
    if (running.equals(evaluation) && !running.isSingleRecord()) {
      running.progress.abort();
    }
  }

  /**
   * Tells the router that {@code failed} ends this process. Thread-safe.
   *
   * @param stack that of the thread which hangs or exits
   */
  void reportFailure(Evaluation failed, String reason, StackTraceElement[] stack) {
    boolean isInInitializer = UdfFailures.isInInitializer(stack) || UdfInitializers.isAnyRunning();
    reportFailure(
        failed.message,
        isInInitializer,
        isInInitializer ? reason + " in a static initializer" : reason);
  }

  /** Tells the router that this process ends for a cause outside {@code failed}. Thread-safe. */
  void reportStateFailure(Evaluation failed, String reason) {
    reportFailure(failed.message, true, reason);
  }

  private void reportFailure(RouterMessage message, boolean isStateFailure, String reason) {
    if (message instanceof RunTask task) {
      send(new TaskFailed(task.taskId(), isStateFailure, reason));
    } else if (message instanceof LoadPlan request) {
      send(new PlanFailed(request.planId(), true, reason));
    }
  }

  private synchronized void setEvaluation(@Nullable Evaluation running) {
    evaluation = running;
  }

  private ByteBuffer evaluate(
      TaskExecutor executor, RouterMessage message, List<BatchRange> ranges) {
    executor.getProgress().reset();
    executor.setCpuClock(clock::getCpuNanos);
    Evaluation running = new Evaluation(message, executor.getProgress());
    running.progress.setObserver(
        message instanceof RunTask task && isSuspect(task)
            ? new StageReporter(task.taskId(), this::send)
            : null);
    setEvaluation(running);
    int maxPartialBytes =
        message instanceof RunTask task
            ? task.maxPartialBytes()
            : TaskLimits.MAX_ORDINARY_PARTIAL_BYTES;
    ByteBuffer partial = executor.tryExecute(ranges, TaskLimits.forPartialBytes(maxPartialBytes));
    setEvaluation(null);
    hasLastEvaluationRunInitializer = running.hasRunInitializer;
    if (running.hasFailedCall
        && message instanceof RunTask task
        && plans.getFeatureLevel(task.planId()) > 1) {
      send(new WorkerMessage.CallFailed(task.taskId()));
    }
    return partial;
  }

  private long getCostNanos() {
    return clock.getCpuNanos() + clock.getWaitNanos();
  }

  private TaskExecutor compilePlan(TablePlan plan) {
    boolean isResident = hello.role() == ExecutorRole.RESIDENT;
    return new TaskExecutor(plan, udfs, isResident ? compilerThread : null);
  }

  private void loadPlan(LoadPlan request) {
    setEvaluation(new Evaluation(request, new EvaluationProgress()));
    TaskExecutor executor;
    try {
      executor = compilePlan(request.plan());
    } catch (RuntimeException | LinkageError e) {
      setEvaluation(null);
      send(new PlanFailed(request.planId(), false, e.toString()));
      return;
    }
    long cpuNanosPerRecord;
    try {
      cpuNanosPerRecord = request.warmUpMillis() > 0 ? warmUp(executor, request) : 0;
    } catch (RuntimeException | Error e) {
      reportFailure(request, false, CRASH_PREFIX + UdfFailures.describeFailure(e));
      hasCrashed = true;
      finish();
      return;
    }
    setEvaluation(null);
    plans.addPlan(request.planId(), request.plan(), executor);
    send(new PlanReady(request.planId(), cpuNanosPerRecord));
  }

  /** Returns the lowest CPU time per record of any iteration. */
  private long warmUp(TaskExecutor executor, LoadPlan request) {
    List<BatchRange> input = SyntheticInput.generate(request.plan(), WARM_UP_RECORD_COUNT, 1);
    // The first run initializes classes, and its duration says nothing about the cost per record.
    evaluate(executor, request, input);
    long nowNanos = getCostNanos();
    long deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(request.warmUpMillis());
    long lowestNanos = Long.MAX_VALUE;
    for (int count = 0; count < MAX_WARM_UP_ITERATION_COUNT && nowNanos < deadlineNanos; count++) {
      long startNanos = nowNanos;
      evaluate(executor, request, input);
      nowNanos = getCostNanos();
      EvaluationProgress progress = executor.getProgress();
      long recordCount = progress.isAborted() ? progress.getStepCount() : WARM_UP_RECORD_COUNT;
      lowestNanos = Math.min(lowestNanos, (nowNanos - startNanos) / recordCount);
    }
    return lowestNanos;
  }

  private void runTask(RunTask task, long arrivalNanos) {
    TaskExecutor executor = plans.findExecutor(task.planId());
    if (executor == null) {
      throw new FormatException("task " + task.taskId() + " uses unknown plan " + task.planId());
    }
    if (!executor.tryOpenJoinedTables(mirrors, task.ranges())) {
      send(new WorkerMessage.TaskDeferred(task.taskId()));
      return;
    }
    if (task.isIsolated()) {
      send(new TaskStarted(task.taskId(), EvaluationProgress.NO_VIEW, EvaluationProgress.NO_CALL));
    }
    long startNanos = clock.getMonotonicNanos();
    long startCpuNanos = clock.getCpuNanos();
    long startWaitNanos = clock.getWaitNanos();
    ByteBuffer partial;
    try {
      partial = evaluate(executor, task, task.ranges());
    } catch (DamagedMirrorException e) {
      setEvaluation(null);
      // The executor has stopped in the middle of a vector.
      plans.evictPlan(task.planId());
      send(new WorkerMessage.TaskDeferred(task.taskId()));
      return;
    } catch (UnconfirmedFailureException e) {
      reportFailure(task, true, e.toString());
      finish();
      return;
    } catch (RuntimeException | Error e) {
      reportCrash(executor, task, e);
      hasCrashed = true;
      finish();
      return;
    }
    if (executor.callsUdf() && ExitSignals.isShutdownInProgress()) {
      reportFailure(task, true, SHUTDOWN_REASON);
      finish();
      return;
    }
    long taskWaitNanos = clock.getWaitNanos() - startWaitNanos;
    long costNanos = clock.getCpuNanos() - startCpuNanos + taskWaitNanos;
    long endNanos = clock.getMonotonicNanos();
    TaskTimes times =
        hasLastEvaluationRunInitializer
            ? TaskTimes.createUnmeasured(endNanos - arrivalNanos)
            : new TaskTimes(
                startNanos - arrivalNanos,
                endNanos - startNanos,
                costNanos,
                taskWaitNanos,
                executor.getRereadNanos());
    lease.recordTask(times, endNanos);
    EvaluationProgress progress = executor.getProgress();
    long abortedStepCount =
        progress.isAborted() && !partial.hasRemaining() ? progress.getStepCount() : 0;
    send(
        new TaskCompleted(
            task.taskId(), times, abortedStepCount, executor.getOversizedViewIds(), partial));
  }

  private void reportCrash(TaskExecutor executor, RunTask task, Throwable cause) {
    String description = UdfFailures.describeFailure(cause);
    boolean isLoadingError = UdfFailures.findLoadingError(cause).isPresent();
    if (ExitSignals.isShutdownInProgress()) {
      reportFailure(task, true, SHUTDOWN_REASON);
    } else if (cause instanceof OutOfMemoryError
        && (isLoadingError
            || isHeapRetained()
            || (isSuspect(task) && hasFailedClass(executor, task)))) {
      String reason =
          "the static fields of its executor's functions need more heap than -Xmx in"
              + " SPILLWAY_WORKER_JAVA_OPTIONS allows: ";
      reportFailure(task, true, reason + description);
    } else if (isLoadingError) {
      reportFailure(task, true, "a class or library cannot be loaded: " + description);
    } else {
      reportFailure(task, false, CRASH_PREFIX + description);
    }
  }

  /**
   * Returns whether a second run of {@code task} meets a class whose initializer has failed. The
   * stack trace of an OutOfMemoryError is too short to show every initializer.
   */
  private boolean hasFailedClass(TaskExecutor executor, RunTask task) {
    try {
      evaluate(executor, task, task.ranges());
      return false;
    } catch (RuntimeException | Error e) {
      return UdfFailures.findLoadingError(e).isPresent();
    }
  }

  /** Returns whether over half of the heap stays in use although no call is running. */
  private static boolean isHeapRetained() {
    Runtime runtime = Runtime.getRuntime();
    runtime.gc();
    return runtime.totalMemory() - runtime.freeMemory() > runtime.maxMemory() / 2;
  }

  private void finish() {
    setEvaluation(null);
    isFinished = true;
    router.close();
  }

  private void send(WorkerMessage message) {
    router.send(message.encode());
  }
}
