package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.Nanos.MILLISECOND;

import dev.spillway.codec.WireWriter;
import dev.spillway.engine.BatchRange;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.worker.protocol.MessageParts;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.RouterMessage.LoadPlan;
import dev.spillway.worker.protocol.RouterMessage.RunTask;
import dev.spillway.worker.protocol.WorkerMessage;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** An executor that takes virtual time. Its partial lists the offsets that it was given. */
final class FakeExecutor implements Connection {
  /** What a poison record does to an executor. */
  enum Poison {
    EXIT,
    HANG,
    SILENT_CRASH
  }

  final long workerId;
  final boolean isResident;
  double slowdown = 1;
  int recordCountError;
  boolean isRetired;

  private final RouterFixture fixture;
  private final ConnectionListener router;
  private final Deque<RouterMessage> inbox = new ArrayDeque<>();
  private boolean isAlive = true;
  private boolean isPaused;
  private boolean isBusy;

  FakeExecutor(RouterFixture fixture, long workerId, boolean isResident) {
    this.fixture = fixture;
    this.workerId = workerId;
    this.isResident = isResident;
    router = fixture.router.acceptWorker(this, new WorkerIdentity(workerId, isResident));
    reply(new WorkerMessage.Hello(workerId, isResident));
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    startNextMessage();
  }

  @Override
  public void send(ByteBuffer... parts) {
    inbox.add(RouterMessage.decode(MessageParts.concatenate(parts)));
    isRetired |= inbox.getLast() instanceof RouterMessage.Retire;
    fixture.time.schedule(MILLISECOND / 2, this::startNextMessage);
  }

  /** Also stands for a kill. */
  @Override
  public void close() {
    if (isAlive) {
      isAlive = false;
      fixture.time.schedule(MILLISECOND / 2, router::onClose);
      fixture.removeExecutor(this);
    }
  }

  private void startNextMessage() {
    while (isAlive && !isPaused && !isBusy && !inbox.isEmpty()) {
      RouterMessage message = inbox.remove();
      if (message instanceof RunTask task) {
        runTask(task);
      } else if (message instanceof LoadPlan request) {
        loadPlan(request);
      }
    }
  }

  private void loadPlan(LoadPlan request) {
    boolean isWarmingUp = request.warmUpMillis() > 0;
    replyAfter(
        (50 + request.warmUpMillis()) * MILLISECOND,
        isWarmingUp && fixture.isWarmUpFatal
            ? new WorkerMessage.PlanFailed(request.planId(), true, "exit")
            : new WorkerMessage.PlanReady(
                request.planId(), isWarmingUp ? 2 * fixture.nanosPerRecord : 0));
  }

  private void runTask(RunTask task) {
    fixture.attemptCount++;
    if (task.isIsolated()) {
      reply(new WorkerMessage.TaskStarted(task.taskId()));
    }
    long recordCount = task.ranges().stream().mapToLong(BatchRange::recordCount).sum();
    WireWriter partial = new WireWriter().writeVarLong(recordCount + recordCountError);
    for (BatchRange range : task.ranges()) {
      long offset = range.baseOffset() + range.firstRecord();
      var poison = fixture.poisonByOffset.subMap(offset, offset + range.recordCount());
      if (range.poisonReason() == null && !poison.isEmpty()) {
        fail(task, poison.values().iterator().next());
        return;
      }
      partial.writeVarInt((int) offset).writeVarInt(range.recordCount());
      partial.writeBoolean(range.poisonReason() != null);
    }
    long cpuNanos = recordCount * fixture.nanosPerRecord;
    fixture.longestTaskNanos = Math.max(fixture.longestTaskNanos, cpuNanos);
    fixture.workerCpuNanos += isResident ? 0 : cpuNanos;
    fixture.residentCpuNanos += isResident ? cpuNanos : 0;
    replyAfter(
        (long) (cpuNanos * slowdown),
        new WorkerMessage.TaskCompleted(task.taskId(), cpuNanos, partial.toBuffer()));
  }

  private void fail(RunTask task, Poison poison) {
    switch (poison) {
      case EXIT -> replyAfter(0, new WorkerMessage.TaskFailed(task.taskId(), "exit"));
      case HANG ->
          replyAfter(
              (task.timeoutMillis() + 300) * MILLISECOND,
              new WorkerMessage.TaskFailed(task.taskId(), "hang"));
      case SILENT_CRASH -> close();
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
            reply(message);
            startNextMessage();
          }
        });
  }

  private void reply(WorkerMessage message) {
    ByteBuffer bytes = MessageParts.concatenate(message.encode());
    fixture.time.schedule(MILLISECOND / 2, () -> router.onMessage(bytes));
  }
}
