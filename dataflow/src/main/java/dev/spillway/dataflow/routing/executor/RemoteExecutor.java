package dev.spillway.dataflow.routing.executor;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;
import static dev.spillway.dataflow.runtime.Nanos.SECOND;

import dev.spillway.codec.FormatException;
import dev.spillway.dataflow.routing.task.IsolationGroup;
import dev.spillway.dataflow.routing.task.RoutedPlan;
import dev.spillway.dataflow.routing.task.Task;
import dev.spillway.dataflow.routing.task.UdfPool;
import dev.spillway.transport.Connection;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.WorkerMessage.TaskCompleted;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** The router's view of one connected worker or resident executor. */
public final class RemoteExecutor {
  /** The second credit hides the round trip. More would only queue tasks behind a straggler. */
  private static final int CREDIT_COUNT = 2;

  /** Until this much CPU time, the JIT compiler dominates an executor's speed. */
  private static final long COLD_CPU_NANOS = 400 * MILLISECOND;

  /** Assumed until the first tasks have been timed. */
  private static final double COLD_SLOWDOWN = 4;

  private static final double SLOWDOWN_SAMPLE_WEIGHT = 0.2;
  private static final double MAX_SLOWDOWN_SAMPLE = 8;
  private static final long STALL_NANOS = 250 * MILLISECOND;
  private static final long EVICTION_NANOS = 3 * SECOND;
  private static final long PLAN_STALL_NANOS = 1_500 * MILLISECOND;
  private static final long PLAN_EVICTION_NANOS = 12 * SECOND;
  private static final long PLAN_RETRY_NANOS = 10 * SECOND;

  public final long workerId;
  public final ExecutorRole role;
  public final boolean isResident;

  /** In order of execution. */
  public final Deque<Attempt> attempts = new ArrayDeque<>();

  public final Deque<RoutedPlan> loadingPlans = new ArrayDeque<>();

  public final Deferrals deferrals = new Deferrals();
  public final UdfHistory udfHistory = new UdfHistory();

  /** The pool whose functions it calls. It is {@link UdfPool#NONE} at first, and changes once. */
  public UdfPool udfPool = UdfPool.NONE;

  /** Whether it has finished a slow UDF call, which may have loaded a model. */
  public boolean hasFinishedSlowCall;

  /** A retiring executor gets no more tasks. */
  public boolean isRetiring;

  /** Whether workers outnumber the hosts' cores, and earlier ones meet the scaler's target. */
  public boolean isSurplus;

  public long lastTaskSequence;

  final SlowLinkDetector link = new SlowLinkDetector();

  private final Connection connection;
  private final FinishPredictor predictor;
  private final Set<RoutedPlan> sentPlans = new HashSet<>();
  private final Set<RoutedPlan> readyPlans = new HashSet<>();
  private long busySinceNanos;

  /** The start of the current task, or its latest sign of life. */
  private long lastProgressNanos;

  private boolean hasLease;
  private boolean isLeaseRequested;
  private long leaseRequestNanos;
  private long readySinceNanos;
  private long planFailureNanos;
  private long lastSendNanos;
  private long taskCpuNanos;

  RemoteExecutor(
      long workerId,
      ExecutorRole role,
      Connection connection,
      RoundTripEstimate roundTrip,
      long nowNanos) {
    this.workerId = workerId;
    this.role = role;
    isResident = role == ExecutorRole.RESIDENT;
    hasLease = role != ExecutorRole.BORROWED;
    predictor = new FinishPredictor(attempts, roundTrip, isCold() ? COLD_SLOWDOWN : 1, nowNanos);
    this.connection = connection;
    lastSendNanos = nowNanos;
  }

  public boolean isIdle() {
    return attempts.isEmpty() && loadingPlans.isEmpty();
  }

  /** Returns whether it has called no UDF and has had no task. */
  public boolean isFresh() {
    return udfPool.equals(UdfPool.NONE) && lastTaskSequence == 0;
  }

  public boolean canServe(UdfPool neededPool) {
    return neededPool.equals(UdfPool.NONE)
        || udfPool.equals(UdfPool.NONE)
        || udfPool.equals(neededPool);
  }

  /** Returns whether the executor runs this router's tasks now. An owner may send some anyway. */
  public boolean hasLease() {
    return hasLease;
  }

  public void setLease(boolean isGranted) {
    hasLease = isGranted;
    isLeaseRequested &= !isGranted;
  }

  /**
   * Returns whether a request was sent. None is needed if one is pending or the lease is held.
   *
   * @param inputMillis the arrival time of the input that the worker would get
   */
  public boolean requestLease(long inputMillis, long nowNanos) {
    boolean hasTimedOut =
        role == ExecutorRole.BORROWED
            && getLeaseWaitNanos(nowNanos) >= RouterMessage.RequestLease.TIMEOUT_NANOS;
    if (hasLease || (isLeaseRequested && !hasTimedOut)) {
      return false;
    }
    isLeaseRequested = true;
    leaseRequestNanos = nowNanos;
    send(new RouterMessage.RequestLease(inputMillis), nowNanos);
    return true;
  }

  /** Returns the age of the pending lease request, or -1 without one. */
  public long getLeaseWaitNanos(long nowNanos) {
    return isLeaseRequested ? nowNanos - leaseRequestNanos : -1;
  }

  /** Returns whether the current task could take seconds. */
  boolean isBlocked() {
    Attempt current = attempts.peekFirst();
    return current != null
        && (current.isIsolated || current.isSlow || current.task.tracker.plan.isSlow());
  }

  /** Returns whether the current task waits for the initialization of a UDF. */
  public boolean isInitializing() {
    return !attempts.isEmpty() && attempts.getFirst().isInitializing;
  }

  /** Notes the first slow UDF call of the current attempt. */
  public void recordSlowCall() {
    Attempt current = attempts.getFirst();
    current.isSlow = true;
    current.isInitializing = udfHistory.recordSlowCall(current, isResident);
    attempts.forEach(attempt -> attempt.task.prefersInitializedExecutor |= current.isInitializing);
  }

  public void recordProgress(long nowNanos) {
    lastProgressNanos = nowNanos;
  }

  /** Returns whether this is a worker whose speed the JIT compiler still dominates. */
  public boolean isCold() {
    return role == ExecutorRole.OWNED && taskCpuNanos < COLD_CPU_NANOS;
  }

  /** Takes {@code expectedSlowdown} for a worker that has served another router. */
  public void assumeWarm(double expectedSlowdown) {
    taskCpuNanos = Math.max(taskCpuNanos, COLD_CPU_NANOS);
    predictor.setSlowdown(expectedSlowdown);
  }

  /** Returns the recent ratio of a task's elapsed time to its estimated CPU time. */
  public double getSlowdown() {
    return predictor.getSlowdown();
  }

  /** Returns whether the executor can run a task of {@code plan} now or after its short tasks. */
  public boolean canRun(RoutedPlan plan) {
    // The owner's tasks must not wait behind a borrower's slow one.
    return (hasLease || role == ExecutorRole.OWNED)
        && !isRetiring
        && loadingPlans.isEmpty()
        && readyPlans.contains(plan)
        && !deferrals.isDeferred(plan)
        && !isBlocked()
        && !(role == ExecutorRole.BORROWED && plan.isSlow());
  }

  /** Requires {@link #canRun}. */
  public boolean hasCredit(RoutedPlan plan, long nowNanos) {
    return attempts.isEmpty()
        || (attempts.size() < CREDIT_COUNT
            && (hasRunTask() || (!isResident && plan.hasUrgentBacklog()))
            && !isLate(nowNanos)
            && !plan.isSlow());
  }

  /** Returns whether the group of any attempt matches {@code filter}. */
  public boolean hasAttempt(Predicate<IsolationGroup> filter) {
    return attempts.stream().anyMatch(attempt -> filter.test(attempt.task.getIsolationGroup()));
  }

  public boolean isRunning(Task task) {
    return task.runningAttemptCount > 0
        && attempts.stream().anyMatch(attempt -> attempt.task.id == task.id);
  }

  /** Returns whether the current task has taken twice its predicted time. */
  public boolean isLate(long nowNanos) {
    return predictor.isLate(nowNanos);
  }

  /** Returns the time until the result of a further task with an estimate of {@code taskNanos}. */
  public double predictNextResultNanos(long taskNanos, long nowNanos) {
    return (double)
        predictor.predictNextResultNanos(taskNanos, predictLentNanos(taskNanos), nowNanos);
  }

  /** Returns the time until the result of {@code attempt}. */
  public long predictResultNanos(Attempt attempt, long nowNanos) {
    return predictor.predictResultNanos(attempt, nowNanos);
  }

  /** A lent worker must first finish the borrower's task, which is about as large as this one. */
  private long predictLentNanos(long taskNanos) {
    return hasLease ? 0 : (long) (getSlowdown() * taskNanos);
  }

  public long getReadyNanos(long nowNanos) {
    return nowNanos - readySinceNanos;
  }

  /** Returns how long the current task or plan has been running, or 0 if idle. */
  public long getBusyNanos(long nowNanos) {
    return isIdle() ? 0 : nowNanos - busySinceNanos;
  }

  /**
   * Returns how long an answer to a task or to an owner's lease request is overdue, if positive.
   */
  public long getOverrunNanos(long nowNanos) {
    Attempt current = attempts.peekFirst();
    if (current == null) {
      return role == ExecutorRole.OWNED ? getLeaseWaitNanos(nowNanos) : -1;
    }
    return nowNanos - lastProgressNanos - Math.min(4 * current.expectedNanos, SECOND);
  }

  /** Returns whether this executor cannot be counted as capacity for now. */
  public boolean isStalled(long nowNanos) {
    return isLoadingPlan()
        ? getBusyNanos(nowNanos) > PLAN_STALL_NANOS
        : getOverrunNanos(nowNanos) > STALL_NANOS || lacksResources();
  }

  /** Returns whether it answers, but its host lacks a joined table, a UDF jar or a fast link. */
  public boolean lacksResources() {
    return deferrals.isPersistent()
        || link.isSlow()
        || (!isResident && hasFailedPlan() && hasFailedNeededPlan());
  }

  private boolean hasFailedPlan() {
    return sentPlans.size() > readyPlans.size() && loadingPlans.isEmpty();
  }

  /** A plan that fails on the resident executors too has a stall. */
  private boolean hasFailedNeededPlan() {
    return sentPlans.stream()
        .anyMatch(plan -> !isReady(plan) && plan.hasInput() && plan.getStall() == null);
  }

  /** Returns whether even the executor's watchdog should have answered by now. */
  public boolean isUnresponsive(long nowNanos) {
    // A record that fills the heap also stops the watchdog, and must get the time for its report.
    int failureCount = attempts.isEmpty() ? 0 : attempts.getFirst().task.failureCount;
    long timeoutNanos = EVICTION_NANOS << Math.clamp(failureCount - 2L, 0, 4);
    // A resident executor may be starved.
    return isLoadingPlan()
        ? getBusyNanos(nowNanos) > PLAN_EVICTION_NANOS
        : getOverrunNanos(nowNanos) > (isResident ? 2 : 1) * timeoutNanos;
  }

  /** Returns whether only the end of its process can free the executor from a cancelled job. */
  public boolean isStuckInCancelledJob(long nowNanos) {
    Attempt current = attempts.peekFirst();
    return current != null
        && current.task.tracker.isCancelled
        && current.isSlow
        // Its successor would have to repeat the initialization.
        && !(current.isInitializing && current.task.tracker.plan.hasInput())
        && getBusyNanos(nowNanos) > SECOND;
  }

  private boolean isLoadingPlan() {
    return attempts.isEmpty() && !loadingPlans.isEmpty();
  }

  /** Takes a pause of the router itself out of this executor's running time. */
  public void discountPause(long pauseNanos, long nowNanos) {
    predictor.discountPause(pauseNanos, nowNanos);
    busySinceNanos = Math.min(nowNanos, busySinceNanos + pauseNanos);
    lastProgressNanos = Math.min(nowNanos, lastProgressNanos + pauseNanos);
    leaseRequestNanos = Math.min(nowNanos, leaseRequestNanos + pauseNanos);
  }

  /** Forgets an old slowdown of an idle executor, which would otherwise never be tried again. */
  public void decaySlowdown(double decay) {
    predictor.setSlowdown(1 + (getSlowdown() - 1) * decay);
  }

  public boolean hasPlan(RoutedPlan plan) {
    return sentPlans.contains(plan);
  }

  public boolean hasReadyPlan() {
    return !readyPlans.isEmpty();
  }

  public boolean isReady(RoutedPlan plan) {
    return readyPlans.contains(plan);
  }

  /** Returns whether a plan failed to load so long ago that a new process should try it. */
  public boolean isPlanRetryDue(long nowNanos) {
    return role != ExecutorRole.BORROWED
        && hasFailedPlan()
        && nowNanos - planFailureNanos > PLAN_RETRY_NANOS;
  }

  public void sendPlan(RoutedPlan plan, int warmUpMillis, long nowNanos) {
    startWork(new RouterMessage.LoadPlan(plan.id, warmUpMillis, plan.plan), nowNanos);
    if (warmUpMillis > 0) {
      recordUdfUse(plan);
    }
    sentPlans.add(plan);
    loadingPlans.add(plan);
  }

  /** Returns the plan whose loading has ended. */
  public RoutedPlan finishPlan(int planId, boolean isReady, long nowNanos) {
    RoutedPlan plan = loadingPlans.peekFirst();
    if (plan == null || plan.id != planId) {
      throw new FormatException("plan " + planId + " is not the one being loaded");
    }
    loadingPlans.removeFirst();
    restartTimers(nowNanos);
    if (isReady && sentPlans.contains(plan)) {
      readyPlans.add(plan);
      readySinceNanos = nowNanos;
    } else {
      planFailureNanos = nowNanos;
    }
    return plan;
  }

  public void dropPlan(RoutedPlan plan, long nowNanos) {
    readyPlans.remove(plan);
    deferrals.removePlan(plan);
    udfHistory.removePlan(plan);
    if (sentPlans.remove(plan)) {
      send(new RouterMessage.DropPlan(plan.id), nowNanos);
    }
  }

  public void sendAttempt(Attempt attempt, RouterMessage.RunTask message, long nowNanos) {
    attempt.sendNanos = nowNanos;
    attempt.earliestStartNanos = nowNanos + predictLentNanos(attempt.expectedNanos);
    startWork(message, nowNanos);
    recordUdfUse(attempt.task.tracker.plan);
    attempts.add(attempt);
  }

  private void recordUdfUse(RoutedPlan plan) {
    if (plan.callsUdf) {
      udfPool = plan.udfPool;
    }
  }

  /** Returns the running attempt, which must be one of {@code taskId}. */
  public Attempt getCurrentAttempt(long taskId) {
    Attempt attempt = attempts.peekFirst();
    if (attempt == null || attempt.task.id != taskId) {
      throw new FormatException("task " + taskId + " is not the one being run");
    }
    return attempt;
  }

  /** Removes the running attempt. */
  public void finishAttempt(TaskCompleted result, long nowNanos) {
    Attempt attempt = attempts.removeFirst();
    RoutedPlan plan = attempt.task.tracker.plan;
    hasFinishedSlowCall |= attempt.isSlow && plan.callsUdf;
    deferrals.recordResult(plan);
    if (result.partial().hasRemaining()) {
      udfHistory.recordResult(plan);
    }
    restartTimers(nowNanos);
    if (attempt.isInitializing) {
      predictor.recordFinish(nowNanos);
      return;
    }
    predictor.recordResult(
        attempt,
        result.times().elapsedNanos(),
        isCold() ? 0.5 : SLOWDOWN_SAMPLE_WEIGHT,
        // A cold worker only gets faster, so its earlier samples are out of date.
        isCold() ? 1 : SLOWDOWN_SAMPLE_WEIGHT,
        MAX_SLOWDOWN_SAMPLE * (isCold() ? COLD_SLOWDOWN : 1),
        nowNanos);
    taskCpuNanos += result.times().costNanos();
  }

  /** Removes the running attempt, which the executor has not computed. */
  public void deferAttempt(long nowNanos) {
    deferrals.recordDeferral(attempts.removeFirst().task.tracker.plan, nowNanos);
    restartTimers(nowNanos);
  }

  public void sendHeartbeatIfDue(long nowNanos) {
    if (!isResident && nowNanos - lastSendNanos >= SECOND) {
      send(new RouterMessage.Heartbeat(), nowNanos);
    }
  }

  /** Tells the executor to exit, and closes the connection. */
  public void disconnect(long nowNanos) {
    send(new RouterMessage.Retire(), nowNanos);
    connection.close();
  }

  public void closeConnection() {
    connection.close();
  }

  private void restartTimers(long nowNanos) {
    busySinceNanos = nowNanos;
    lastProgressNanos = nowNanos;
  }

  public boolean hasRunTask() {
    return taskCpuNanos > 0;
  }

  private void startWork(RouterMessage message, long nowNanos) {
    if (isIdle()) {
      restartTimers(nowNanos);
    }
    send(message, nowNanos);
  }

  private void send(RouterMessage message, long nowNanos) {
    lastSendNanos = nowNanos;
    connection.send(message.encode());
  }

  @Override
  public String toString() {
    return new WorkerIdentity(workerId, isResident).toString();
  }
}
