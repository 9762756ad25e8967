package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;

import dev.spillway.codec.FormatException;
import dev.spillway.dataflow.routing.executor.Attempt;
import dev.spillway.dataflow.routing.executor.ExecutorPool;
import dev.spillway.dataflow.routing.executor.RemoteExecutor;
import dev.spillway.dataflow.routing.executor.RouterMetrics;
import dev.spillway.dataflow.routing.isolation.PoisonIsolator;
import dev.spillway.dataflow.routing.scaling.ArrivalRate;
import dev.spillway.dataflow.routing.scheduling.Dispatcher;
import dev.spillway.dataflow.routing.task.PlanRegistry;
import dev.spillway.dataflow.routing.task.RoutedPlan;
import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.transport.Clock;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.WorkerMessage;
import dev.spillway.worker.protocol.WorkerMessage.Hello;
import dev.spillway.worker.protocol.WorkerMessage.LeaseChanged;
import dev.spillway.worker.protocol.WorkerMessage.PlanFailed;
import dev.spillway.worker.protocol.WorkerMessage.PlanReady;
import dev.spillway.worker.protocol.WorkerMessage.TaskCompleted;
import dev.spillway.worker.protocol.WorkerMessage.TaskFailed;
import dev.spillway.worker.protocol.WorkerMessage.TaskRunning;
import dev.spillway.worker.protocol.WorkerMessage.TaskStarted;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Speaks the worker protocol, and takes each executor from its first message to its removal. */
final class ExecutorSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(ExecutorSupervisor.class);

  /** All plans at once could overflow the send queue, which closes the connection. */
  private static final int MAX_LOADING_PLAN_BYTES = 4 << 20;

  /** A longer gap between two checks is a pause of this node, not of its executors. */
  private static final long ROUTER_PAUSE_NANOS = 40 * MILLISECOND;

  /** While no input is waiting, the plans share a longer warm-up. A starting node waits for it. */
  private static final int IDLE_WARM_UP_FACTOR = 20;

  private static final double SLOWDOWN_MEMORY_SECONDS = 2;

  private final RouterConfig config;
  private final Clock clock;
  private final ExecutorPool pool;
  private final PlanRegistry plans;
  private final Dispatcher dispatcher;
  private final RouterMetrics metrics;
  private final Listener listener;

  /** Connects executors with the processes behind them. */
  interface Listener {
    void onJoined(RemoteExecutor executor);

    /** A UDF has thrown in the first attempt of a task. */
    void onCallFailed();

    /** The executor's process must end, even if it is paused. */
    void onEvicted(RemoteExecutor executor);
  }

  ExecutorSupervisor(
      RouterConfig config,
      Clock clock,
      ExecutorPool pool,
      PlanRegistry plans,
      Dispatcher dispatcher,
      RouterMetrics metrics,
      Listener listener) {
    this.config = config;
    this.clock = clock;
    this.pool = pool;
    this.plans = plans;
    this.dispatcher = dispatcher;
    this.metrics = metrics;
    this.listener = listener;
  }

  ConnectionListener accept(Connection connection, WorkerIdentity identity) {
    return new Session(connection, identity);
  }

  /** Sends plans and heartbeats, and removes the executors that are retired or unresponsive. */
  void checkExecutors(long elapsedNanos) {
    long nowNanos = clock.getMonotonicNanos();
    for (RemoteExecutor executor : List.copyOf(pool.getExecutors())) {
      if (elapsedNanos > ROUTER_PAUSE_NANOS) {
        executor.discountPause(elapsedNanos - ArrivalRate.SAMPLE_NANOS, nowNanos);
      }
      executor.deferrals.removeExpired(nowNanos);
      executor.isRetiring |= executor.isPlanRetryDue(nowNanos);
      if (executor.isRetiring) {
        executor.requestLease(0, nowNanos);
      }
      if (executor.isRetiring && executor.isIdle() && executor.hasLease()) {
        pool.remove(executor);
        endProcess(executor);
      } else if (executor.isUnresponsive(nowNanos)) {
        LOG.warn(
            "No answer from {} for {} ms", executor, executor.getBusyNanos(nowNanos) / MILLISECOND);
        evict(executor, null);
      } else if (executor.isStuckInCancelledJob(nowNanos)) {
        LOG.info("Replacing {}, whose UDF call belongs to a cancelled job", executor);
        evict(executor, null);
      } else {
        if (executor.isResident && executor.isIdle()) {
          executor.decaySlowdown(Nanos.getDecay(elapsedNanos, SLOWDOWN_MEMORY_SECONDS));
        }
        sendMissingPlans(executor, nowNanos);
        executor.sendHeartbeatIfDue(nowNanos);
      }
    }
  }

  /** Disconnects the workers without ending them, so that they dial the live nodes. */
  void releaseWorkers() {
    for (RemoteExecutor executor : List.copyOf(pool.getExecutors())) {
      if (!executor.isResident) {
        release(executor);
      }
    }
  }

  private void release(RemoteExecutor worker) {
    pool.remove(worker);
    worker.closeConnection();
    dispatcher.abandonAttempts(worker, null);
  }

  /** A worker gets only the plans that have input, because each costs a warm-up. */
  private boolean needsPlan(RemoteExecutor executor, RoutedPlan plan) {
    return (executor.isResident || plans.isInUse(plan))
        && executor.canServe(plan.udfPool)
        && !(plan.callsUdf
            && dispatcher.reservations.isReservedForOtherPool(executor, plan.udfPool));
  }

  private void sendMissingPlans(RemoteExecutor executor, long nowNanos) {
    boolean wasLoading = !executor.loadingPlans.isEmpty();
    long loadingBytes = 0;
    for (RoutedPlan plan : executor.loadingPlans) {
      loadingBytes += plan.encodedBytes;
    }
    for (RoutedPlan plan : plans.getPlans()) {
      if (loadingBytes < MAX_LOADING_PLAN_BYTES
          && !executor.hasPlan(plan)
          && needsPlan(executor, plan)) {
        executor.sendPlan(plan, getWarmUpMillis(executor, plan, wasLoading), nowNanos);
        loadingBytes += plan.encodedBytes;
      }
    }
  }

  /** With {@code wasLoading} the warm-up is short, or a series of new plans would outpace it. */
  private int getWarmUpMillis(RemoteExecutor executor, RoutedPlan plan, boolean wasLoading) {
    boolean isNeededNow =
        !executor.isResident && plans.getBacklogNanos() > RoutedPlan.URGENT_BACKLOG_NANOS;
    // A resident executor measures each new plan, for the scaler and the first tasks.
    boolean isWarm =
        executor.isResident ? executor.hasRunTask() && plan.isMeasured() : !executor.isCold();
    // A UDF can hang in any call, also with synthetic arguments.
    boolean canDelayOtherGroup =
        executor.isResident && plan.callsUdf && dispatcher.reservations.getSpareCount() > 0;
    if (!plans.isWarmUpSafe(plan)
        || plan.isSlow()
        || isWarm
        || isNeededNow
        || !dispatcher.assignments.isAllowed(executor, plan)
        || canDelayOtherGroup) {
      return 0;
    }
    return config.warmUpMillis()
        * (wasLoading || plans.getPlans().stream().anyMatch(plans::isInUse)
            ? 1
            : Math.ceilDiv(IDLE_WARM_UP_FACTOR, plans.getPlans().size()));
  }

  private void evict(RemoteExecutor executor, @Nullable TaskFailed report) {
    if (removeLostExecutor(executor, report)) {
      endProcess(executor);
    }
  }

  private void endProcess(RemoteExecutor executor) {
    executor.disconnect(clock.getMonotonicNanos());
    listener.onEvicted(executor);
  }

  private boolean removeLostExecutor(RemoteExecutor executor, @Nullable TaskFailed report) {
    if (!pool.remove(executor)) {
      return false;
    }
    metrics.lostExecutors.inc(executor.role == ExecutorRole.BORROWED ? 0 : 1);
    // Workers are often killed in groups, so only a resident executor's silent exit counts.
    if (executor.isResident && executor.attempts.isEmpty() && !executor.loadingPlans.isEmpty()) {
      executor.loadingPlans.getFirst().recordWarmUpFailure(false);
    }
    dispatcher.abandonAttempts(executor, report);
    return true;
  }

  private void handleMessage(RemoteExecutor executor, WorkerMessage message) {
    long nowNanos = clock.getMonotonicNanos();
    switch (message) {
      case TaskCompleted result -> dispatcher.validateResult(executor, result);
      case TaskStarted(long taskId, int viewId, int callId) -> {
        Attempt attempt = executor.getCurrentAttempt(taskId);
        attempt.isStarted = attempt.isIsolated;
        attempt.viewId = viewId;
        attempt.callId = callId;
      }
      case TaskRunning(long taskId, boolean isCallSlow) -> {
        Attempt attempt = executor.getCurrentAttempt(taskId);
        executor.recordProgress(nowNanos);
        if (isCallSlow) {
          dispatcher.recordSlowCall(executor, attempt, nowNanos);
        }
      }
      case LeaseChanged(boolean isGranted, int slowdownPercent) -> {
        executor.setLease(isGranted);
        if (executor.role == ExecutorRole.BORROWED) {
          // All routers start their workers together, so it is as cold as the own ones.
          executor.assumeWarm(pool.getCostRatio() * slowdownPercent / 100);
        }
        dispatcher.scheduleDispatch();
      }
      case WorkerMessage.TaskDeferred(long taskId) -> dispatcher.deferAttempt(executor, taskId);
      case WorkerMessage.CallFailed(long taskId) -> {
        // The launcher has counted the failure that a repeated attempt confirms.
        if (executor.getCurrentAttempt(taskId).task.totalAttemptCount == 1) {
          listener.onCallFailed();
        }
      }
      case TaskFailed report -> {
        // Throws unless it names the executor's current task.
        var _ = executor.getCurrentAttempt(report.taskId());
        evict(executor, report);
      }
      case PlanReady(int planId, long cpuNanosPerRecord) -> {
        executor.finishPlan(planId, true, nowNanos).recordWarmUp(cpuNanosPerRecord);
        dispatcher.scheduleDispatch();
      }
      case PlanFailed failure -> handlePlanFailure(executor, failure, nowNanos);
      case Hello _ -> throw new FormatException("received a second hello");
    }
  }

  private void handlePlanFailure(RemoteExecutor executor, PlanFailed failure, long nowNanos) {
    String reason = failure.reason().replaceAll("\\p{Cntrl}", " ");
    if (failure.isWarmUpFailure()) {
      LOG.warn("The warm-up failed on {} and is turned off for this plan: {}", executor, reason);
      executor.finishPlan(failure.planId(), false, nowNanos).recordWarmUpFailure(true);
      evict(executor, null);
      return;
    }
    LOG.error("A plan cannot run on {}; check its UDF jars: {}", executor, reason);
    RoutedPlan plan = executor.finishPlan(failure.planId(), false, nowNanos);
    if (executor.isResident) {
      plan.getOrStartStall()
          .recordFailure(PoisonIsolator.formatReason("its functions cannot be loaded: " + reason));
    }
  }

  private final class Session implements ConnectionListener {
    private final Connection connection;
    private final WorkerIdentity identity;
    private @Nullable RemoteExecutor executor;

    Session(Connection connection, WorkerIdentity identity) {
      this.connection = connection;
      this.identity = identity;
    }

    @Override
    public void onMessage(ByteBuffer bytes) {
      if (executor != null && !pool.getExecutors().contains(executor)) {
        return;
      }
      WorkerMessage message;
      try {
        message = WorkerMessage.decode(bytes);
        if (executor == null) {
          executor = join(message);
        } else {
          handleMessage(executor, message);
        }
      } catch (FormatException e) {
        reject(e);
        return;
      }
      // Outside the try block: a job listener's exception is not the executor's fault.
      if (message instanceof TaskCompleted result) {
        dispatcher.completeAttempt(executor, result);
      }
    }

    @Override
    public void onClose() {
      if (executor != null) {
        removeLostExecutor(executor, null);
      }
    }

    private RemoteExecutor join(WorkerMessage message) {
      if (!(message instanceof Hello(long workerId, ExecutorRole role))) {
        throw new FormatException("the first message is not a hello");
      }
      boolean isResident = role == ExecutorRole.RESIDENT;
      // An eviction kills the process with this id, and each connection counts as capacity.
      WorkerIdentity claimed = new WorkerIdentity(workerId, isResident);
      if (!claimed.equals(identity)) {
        throw new FormatException("its hello claims to come from " + claimed);
      }
      for (RemoteExecutor other : List.copyOf(pool.getExecutors())) {
        if (other.workerId == workerId && other.isResident == isResident) {
          if (other.role != ExecutorRole.BORROWED) {
            throw new FormatException("it is already connected");
          }
          // Its owner has failed and it has chosen this router, or it has dialed again.
          release(other);
        }
      }
      long nowNanos = clock.getMonotonicNanos();
      RemoteExecutor joined = pool.add(workerId, role, connection, nowNanos);
      listener.onJoined(joined);
      sendMissingPlans(joined, nowNanos);
      return joined;
    }

    private void reject(FormatException cause) {
      LOG.warn("Disconnecting {}: {}", identity, cause.getMessage());
      if (executor == null) {
        connection.close();
      } else {
        // The executor itself is at fault, so its end is no evidence against a record.
        executor.attempts.forEach(attempt -> attempt.isStarted = false);
        evict(executor, null);
      }
    }
  }
}
