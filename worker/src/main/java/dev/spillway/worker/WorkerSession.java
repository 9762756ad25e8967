package dev.spillway.worker;

import dev.spillway.codec.FormatException;
import dev.spillway.engine.BatchRange;
import dev.spillway.engine.SyntheticInput;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.plan.UdfLoader;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.RouterMessage.DropPlan;
import dev.spillway.worker.protocol.RouterMessage.LoadPlan;
import dev.spillway.worker.protocol.RouterMessage.Retire;
import dev.spillway.worker.protocol.RouterMessage.RunTask;
import dev.spillway.worker.protocol.WorkerMessage;
import dev.spillway.worker.protocol.WorkerMessage.Hello;
import dev.spillway.worker.protocol.WorkerMessage.PlanFailed;
import dev.spillway.worker.protocol.WorkerMessage.PlanReady;
import dev.spillway.worker.protocol.WorkerMessage.TaskCompleted;
import dev.spillway.worker.protocol.WorkerMessage.TaskFailed;
import dev.spillway.worker.protocol.WorkerMessage.TaskStarted;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An executor's side of one connection to a router. It has no thread, socket or clock of its own,
 * and computes each task inside {@link #onMessage}.
 */
public final class WorkerSession implements ConnectionListener {
  /** Covers the static initializers of UDF classes, which may load large models. */
  private static final int PLAN_TIMEOUT_MILLIS = 10_000;

  private static final int WARM_UP_RECORD_COUNT = 128;
  private static final int MAX_WARM_UP_ITERATION_COUNT = 2_000;

  private final long workerId;
  private final boolean isResident;
  private final UdfLoader udfs;
  private final Executor compilerThread;
  private final LongSupplier cpuNanos;
  private final Connection router;
  private final Map<Integer, TaskExecutor> executorsByPlanId = new HashMap<>();
  private volatile @Nullable RouterMessage runningMessage;
  private boolean isFinished;

  /** Creates a session; {@code cpuNanos} returns the CPU time of the calling thread. */
  public WorkerSession(
      long workerId,
      boolean isResident,
      UdfLoader udfs,
      Executor compilerThread,
      LongSupplier cpuNanos,
      Connection router) {
    this.workerId = workerId;
    this.isResident = isResident;
    this.udfs = udfs;
    this.compilerThread = compilerThread;
    this.cpuNanos = cpuNanos;
    this.router = router;
  }

  public void start() {
    send(new Hello(workerId, isResident));
  }

  /** Returns whether the process must exit: it was retired, or user code has failed in it. */
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public void onMessage(ByteBuffer bytes) {
    if (isFinished) {
      return;
    }
    // A pattern switch would bootstrap method handles, which delays the first task.
    RouterMessage message = RouterMessage.decode(bytes);
    if (message instanceof RunTask task) {
      runTask(task);
    } else if (message instanceof LoadPlan request) {
      loadPlan(request);
    } else if (message instanceof DropPlan request) {
      executorsByPlanId.remove(request.planId());
    } else if (message instanceof Retire) {
      finish();
    }
  }

  @Override
  public void onClose() {
    executorsByPlanId.clear();
  }

  /** Returns the message whose user code is running, if any. Thread-safe. */
  @Nullable RouterMessage getRunningMessage() {
    return runningMessage;
  }

  static int getTimeoutMillis(RouterMessage message) {
    return message instanceof RunTask task ? task.timeoutMillis() : PLAN_TIMEOUT_MILLIS;
  }

  /** Tells the router that the user code of {@code message} ends this process. Thread-safe. */
  void reportFailure(RouterMessage message, String reason) {
    if (message instanceof RunTask task) {
      send(new TaskFailed(task.taskId(), reason));
    } else if (message instanceof LoadPlan request) {
      send(new PlanFailed(request.planId(), true, reason));
    }
  }

  private void loadPlan(LoadPlan request) {
    runningMessage = request;
    TaskExecutor executor;
    try {
      executor = new TaskExecutor(request.plan(), udfs, isResident ? compilerThread : null);
    } catch (RuntimeException | LinkageError e) {
      runningMessage = null;
      send(new PlanFailed(request.planId(), false, e.toString()));
      return;
    }
    long cpuNanosPerRecord;
    try {
      cpuNanosPerRecord = request.warmUpMillis() > 0 ? warmUp(executor, request) : 0;
    } catch (RuntimeException | Error e) {
      fail(request, e);
      return;
    }
    runningMessage = null;
    executorsByPlanId.put(request.planId(), executor);
    send(new PlanReady(request.planId(), cpuNanosPerRecord));
  }

  /** Returns the lowest CPU time per record of any iteration. */
  private long warmUp(TaskExecutor executor, LoadPlan request) {
    List<BatchRange> input = SyntheticInput.generate(request.plan(), WARM_UP_RECORD_COUNT, 1);
    // The first run initializes classes, and its duration says nothing about the cost per record.
    executor.tryExecute(input);
    long nowNanos = cpuNanos.getAsLong();
    long deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(request.warmUpMillis());
    long lowestNanos = Long.MAX_VALUE;
    for (int count = 0; count < MAX_WARM_UP_ITERATION_COUNT && nowNanos < deadlineNanos; count++) {
      long startNanos = nowNanos;
      executor.tryExecute(input);
      nowNanos = cpuNanos.getAsLong();
      lowestNanos = Math.min(lowestNanos, nowNanos - startNanos);
    }
    return lowestNanos / WARM_UP_RECORD_COUNT;
  }

  private void runTask(RunTask task) {
    TaskExecutor executor = executorsByPlanId.get(task.planId());
    if (executor == null) {
      throw new FormatException("task " + task.taskId() + " uses unknown plan " + task.planId());
    }
    if (task.isIsolated()) {
      send(new TaskStarted(task.taskId()));
    }
    long startNanos = cpuNanos.getAsLong();
    runningMessage = task;
    ByteBuffer partial;
    try {
      partial = executor.tryExecute(task.ranges());
    } catch (LinkageError e) {
      // A library is missing on this host, which is no evidence against the records.
      send(new PlanFailed(task.planId(), false, e.toString()));
      finish();
      return;
    } catch (RuntimeException | Error e) {
      fail(task, e);
      return;
    }
    runningMessage = null;
    send(new TaskCompleted(task.taskId(), cpuNanos.getAsLong() - startNanos, partial));
  }

  private void fail(RouterMessage message, Throwable cause) {
    reportFailure(message, "the executor crashed with " + cause);
    finish();
  }

  private void finish() {
    runningMessage = null;
    isFinished = true;
    router.close();
  }

  private void send(WorkerMessage message) {
    router.send(message.encode());
  }
}
