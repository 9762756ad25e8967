package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;

import dev.spillway.codec.WireWriter;
import dev.spillway.engine.TaskLimits;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.worker.WorkerLease;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.ExitCodes;
import dev.spillway.worker.protocol.MessageParts;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.RouterMessage.LoadPlan;
import dev.spillway.worker.protocol.RouterMessage.RunTask;
import dev.spillway.worker.protocol.TaskTimes;
import dev.spillway.worker.protocol.WorkerMessage;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An executor that takes virtual time. Its partial lists the offsets that it was given. */
final class FakeExecutor implements Connection {
  /** What a poison record does to an executor. */
  enum Poison {
    EXIT,
    HANG,
    OUT_OF_MEMORY,
    SILENT_CRASH,
    OVERSIZED,
    FAILED_INITIALIZER,
    KILL
  }

  private record Delivery(RouterMessage message, long arrivalNanos) {}

  private static final long ABORT_NANOS = 400 * MILLISECOND;
  private static final long REPORT_NANOS = 100 * MILLISECOND;

  final long workerId;
  final ExecutorRole role;
  final boolean isResident;
  boolean hasLease;
  double slowdown = 1;
  int recordCountError;
  boolean isRetired;
  int taskCount;
  @Nullable FakeLauncher launcher;
  boolean lacksMirror;

  /** The tables whose UDFs it has called. */
  final Set<Integer> modelTableIds = new HashSet<>();

  private final RouterFixture fixture;
  private final ConnectionListener router;
  private final Deque<Delivery> inbox = new ArrayDeque<>();
  private final WorkerLease lease = new WorkerLease();
  private final Connection thisRouter = new LeaseConnection(true);
  private final Set<Integer> otherPlanIds = new HashSet<>();
  private final Map<Integer, TablePlan> plansById = new HashMap<>();
  private final Set<FunctionDefinition> calledFunctions = new HashSet<>();
  private final Set<FunctionDefinition> initializedFunctions = new HashSet<>();
  private @Nullable RunTask runningTask;
  private long queuedNanos;
  private int udfTaskCount;
  private boolean isAlive = true;
  private boolean isPaused;
  private boolean isBusy;

  FakeExecutor(RouterFixture fixture, long workerId, ExecutorRole role) {
    this.fixture = fixture;
    this.workerId = workerId;
    this.role = role;
    isResident = role == ExecutorRole.RESIDENT;
    hasLease = role != ExecutorRole.BORROWED;
    lease.setOwner(hasLease ? thisRouter : new LeaseConnection(false));
    router = fixture.router.acceptWorker(this, new WorkerIdentity(workerId, isResident));
    reply(new WorkerMessage.Hello(workerId, role));
  }

  boolean isBusyWithOtherPlan() {
    return runningTask != null && otherPlanIds.contains(runningTask.planId());
  }

  boolean isRunningTask() {
    return runningTask != null;
  }

  void requestLeaseForStalledRouter() {
    lease.recordArrival(
        new LeaseConnection(false),
        new RouterMessage.RequestLease(fixture.time.getWallMillis()),
        fixture.time.getMonotonicNanos());
    startNextMessage();
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    startNextMessage();
  }

  @Override
  public void send(ByteBuffer... parts) {
    ByteBuffer message = MessageParts.concatenate(parts);
    fixture.largestMessageBytes = Math.max(fixture.largestMessageBytes, message.remaining());
    fixture.sentBytes += message.remaining();
    RouterMessage decoded = RouterMessage.decode(message);
    isRetired |= decoded instanceof RouterMessage.Retire;
    fixture.time.schedule(getOneWayNanos(), () -> receiveMessage(decoded));
  }

  private long getOneWayNanos() {
    return fixture.getOneWayNanos(role) + (launcher == null ? 0 : launcher.extraRoundTripNanos / 2);
  }

  private void receiveMessage(RouterMessage message) {
    long nowNanos = fixture.time.getMonotonicNanos();
    inbox.add(new Delivery(message, nowNanos));
    fixture.peakInboxSize = Math.max(fixture.peakInboxSize, inbox.size());
    if (isAlive && !isPaused) {
      lease.recordArrival(thisRouter, message, nowNanos);
    }
    startNextMessage();
  }

  /** Also stands for a kill. */
  @Override
  public void close() {
    if (isAlive) {
      isAlive = false;
      fixture.exitCodesByWorkerId.putIfAbsent(workerId, ExitCodes.KILLED);
      fixture.time.schedule(getOneWayNanos(), router::onClose);
      fixture.removeExecutor(this);
    }
  }

  private void startNextMessage() {
    while (isAlive && !isPaused && !isBusy && !inbox.isEmpty()) {
      Delivery delivery = inbox.remove();
      RouterMessage message = delivery.message();
      queuedNanos = fixture.time.getMonotonicNanos() - delivery.arrivalNanos();
      if (message instanceof RunTask task) {
        runTask(task);
      } else if (message instanceof LoadPlan request) {
        fixture.loadedPlanCount++;
        loadPlan(request);
      }
    }
    if (isAlive && !isPaused && !isBusy) {
      long timeoutNanos = lease.reassign(fixture.time.getMonotonicNanos());
      if (timeoutNanos > 0) {
        fixture.time.schedule(timeoutNanos, this::startNextMessage);
      }
    }
  }

  private void loadPlan(LoadPlan request) {
    if (request.plan().table().equals(FakeCluster.OTHER_PLAN.table())
        || request.plan().callsUdf()) {
      otherPlanIds.add(request.planId());
    }
    if (launcher != null && launcher.lacksJar) {
      replyAfter(0, new WorkerMessage.PlanFailed(request.planId(), false, "a full disk"));
      return;
    }
    boolean isWarmingUp = request.warmUpMillis() > 0;
    plansById.put(request.planId(), request.plan());
    replyAfter(
        (50 + request.warmUpMillis()) * MILLISECOND,
        isWarmingUp
                && (fixture.isWarmUpFatal
                    || (fixture.isUdfWarmUpFatal && request.plan().callsUdf()))
            ? new WorkerMessage.PlanFailed(request.planId(), true, "exit")
            : new WorkerMessage.PlanReady(
                request.planId(), isWarmingUp ? 2 * fixture.nanosPerRecord : 0));
  }

  private void runTask(RunTask task) {
    if (lacksMirror || (launcher != null && launcher.lacksMirror)) {
      replyAfter(0, new WorkerMessage.TaskDeferred(task.taskId()));
      return;
    }
    taskCount++;
    fixture.attemptCount++;
    runningTask = task;
    if (task.isIsolated()) {
      reply(new WorkerMessage.TaskStarted(task.taskId(), fixture.poisonViewId, 0));
    }
    for (ViewDefinition view : plansById.get(task.planId()).views()) {
      view.listFunctions()
          .forEach(
              function -> {
                calledFunctions.add(function);
                modelTableIds.add(view.tableId());
              });
    }
    if (calledFunctions.size() > fixture.maxVersionCount
        || modelTableIds.size() > fixture.maxModelCount) {
      fixture.failedTaskCount++;
      replyAfter(0, new WorkerMessage.TaskFailed(task.taskId(), true, "a full heap"));
      return;
    }
    long recordCount = task.ranges().stream().mapToLong(BatchRange::recordCount).sum();
    WireWriter partial = new WireWriter().writeVarLong(recordCount + recordCountError);
    for (BatchRange range : task.ranges()) {
      long offset = range.baseOffset() + range.firstRecord();
      var poison = fixture.poisonByOffset.subMap(offset, offset + range.recordCount());
      if (range.poisonReasons() == null
          && !poison.isEmpty()
          && !(isResident && fixture.areResidentsExemptFromFaults)) {
        fail(task, poison.values().iterator().next());
        return;
      }
      partial.writeVarInt((int) offset).writeVarInt(range.recordCount());
      partial.writeBoolean(range.poisonReasons() != null);
    }
    if (fixture.doCallsThrow) {
      reply(new WorkerMessage.CallFailed(task.taskId()));
    }
    long paddingBytes = recordCount * fixture.partialBytesPerRecord;
    if (paddingBytes > task.maxPartialBytes()) {
      fixture.declinedTaskCount++;
      replyAfter(MILLISECOND, createDecline(task));
      return;
    }
    // An empty range ends the coverage.
    partial.writeVarInt(0).writeVarInt(0).writeRaw(ByteBuffer.allocate((int) paddingBytes));
    long callNanos = isBusyWithOtherPlan() ? fixture.otherNanosPerRecord : fixture.nanosPerRecord;
    udfTaskCount += plansById.get(task.planId()).callsUdf() ? 1 : 0;
    if (callNanos > task.timeoutMillis() * MILLISECOND || udfTaskCount > fixture.maxUdfTaskCount) {
      fail(task, Poison.HANG);
      return;
    }
    boolean isAborted = recordCount > 1 && (recordCount - 1) * callNanos > ABORT_NANOS;
    long stepCount = isAborted ? ABORT_NANOS / callNanos + 1 : recordCount;
    BatchRange firstRange = task.ranges().getFirst();
    long rereadNanos =
        firstRange.recordCount() < firstRange.declaredCount() ? fixture.rereadNanos : 0;
    long cpuNanos = rereadNanos + stepCount * callNanos;
    if (fixture.firstRecordNanos > 0 && firstRange.baseOffset() + firstRange.firstRecord() == 0) {
      isAborted = recordCount > 1;
      stepCount = 1;
      callNanos = fixture.firstRecordNanos;
      cpuNanos = rereadNanos + callNanos;
    }
    if (fixture.initializerNanos > 0
        && udfTaskCount > fixture.filteredTaskCount
        && initializedFunctions.addAll(listFunctions(task))) {
      runInitializer(task, partial.toBuffer());
      return;
    }
    scheduleProgress(task, callNanos > 2 * REPORT_NANOS, 2 * REPORT_NANOS);
    fixture.longestTaskNanos = Math.max(fixture.longestTaskNanos, cpuNanos);
    fixture.workerCpuNanos += isResident ? 0 : cpuNanos;
    fixture.residentCpuNanos += isResident ? cpuNanos : 0;
    replyAfter(
        (long) (cpuNanos * slowdown),
        new WorkerMessage.TaskCompleted(
            task.taskId(),
            new TaskTimes(queuedNanos, (long) (cpuNanos * slowdown), cpuNanos, 0, rereadNanos),
            isAborted ? stepCount : 0,
            List.of(),
            isAborted ? ByteBuffer.allocate(0) : partial.toBuffer()));
  }

  private List<FunctionDefinition> listFunctions(RunTask task) {
    return plansById.get(task.planId()).views().stream()
        .flatMap(ViewDefinition::listFunctions)
        .toList();
  }

  /** The watchdog aborts a task after a slow call, unless it has seen a static initializer. */
  private void runInitializer(RunTask task, ByteBuffer partial) {
    long nanos = fixture.initializerNanos;
    scheduleProgress(task, true, 2 * REPORT_NANOS);
    boolean isAborted =
        !fixture.isInitializerStatic
            && task.ranges().stream().mapToLong(BatchRange::recordCount).sum() > 1;
    replyAfter(
        nanos,
        new WorkerMessage.TaskCompleted(
            task.taskId(),
            fixture.isInitializerStatic
                ? TaskTimes.createUnmeasured(queuedNanos + nanos)
                : new TaskTimes(queuedNanos, nanos, nanos, nanos, 0),
            isAborted ? 1 : 0,
            List.of(),
            isAborted ? ByteBuffer.allocate(0) : partial));
  }

  private WorkerMessage createDecline(RunTask task) {
    TaskTimes times = new TaskTimes(queuedNanos, 0, 0, 0, 0);
    return new WorkerMessage.TaskCompleted(
        task.taskId(), times, 0, List.of(7), ByteBuffer.allocate(0));
  }

  /** Returns whether it runs a task with the limits of a large record. */
  boolean isRunningLargeRecord() {
    return runningTask != null
        && runningTask.maxPartialBytes() > TaskLimits.MAX_ORDINARY_PARTIAL_BYTES;
  }

  private void scheduleProgress(RunTask task, boolean isCallSlow, long delayNanos) {
    fixture.time.schedule(
        delayNanos,
        () -> {
          if (isAlive && runningTask != null && runningTask.taskId() == task.taskId()) {
            if (!isPaused) {
              reply(new WorkerMessage.TaskRunning(task.taskId(), isCallSlow));
            }
            scheduleProgress(task, isCallSlow, REPORT_NANOS);
          }
        });
  }

  private void fail(RunTask task, Poison poison) {
    fixture.failedTaskCount++;
    scheduleProgress(task, true, 2 * REPORT_NANOS);
    switch (poison) {
      case OVERSIZED -> replyAfter(0, createDecline(task));
      case EXIT -> replyAfter(0, new WorkerMessage.TaskFailed(task.taskId(), false, "exit"));
      case OUT_OF_MEMORY ->
          replyAfter(
              0,
              new WorkerMessage.TaskFailed(
                  task.taskId(), false, new OutOfMemoryError().toString()));
      case HANG ->
          replyAfter(
              (task.timeoutMillis() + 300) * MILLISECOND,
              new WorkerMessage.TaskFailed(task.taskId(), false, "hang"));
      case FAILED_INITIALIZER ->
          replyAfter(0, new WorkerMessage.TaskFailed(task.taskId(), true, "an initializer"));
      case KILL -> close();
      case SILENT_CRASH -> {
        fixture.exitCodesByWorkerId.put(workerId, 134);
        close();
      }
    }
  }

  private void replyAfter(long delayNanos, WorkerMessage message) {
    isBusy = true;
    fixture.time.schedule(
        delayNanos,
        () -> {
          if (isAlive && isPaused) {
            replyAfter(10 * MILLISECOND, message);
          } else if (isAlive) {
            isBusy = false;
            runningTask = null;
            if (message instanceof WorkerMessage.TaskCompleted result) {
              lease.recordTask(result.times(), fixture.time.getMonotonicNanos());
            }
            reply(message);
            startNextMessage();
          }
        });
  }

  private void reply(WorkerMessage message) {
    ByteBuffer bytes = MessageParts.concatenate(message.encode());
    fixture.time.schedule(getOneWayNanos(), () -> router.onMessage(bytes));
  }

  /** Carries the lease's messages to the router under test, or to one that never answers. */
  private final class LeaseConnection implements Connection {
    private final boolean isUnderTest;

    LeaseConnection(boolean isUnderTest) {
      this.isUnderTest = isUnderTest;
    }

    @Override
    public void send(ByteBuffer... parts) {
      if (isUnderTest
          && WorkerMessage.decode(MessageParts.concatenate(parts))
              instanceof WorkerMessage.LeaseChanged change) {
        hasLease = change.isGranted();
        reply(change);
      }
    }

    @Override
    public void close() {}
  }
}
