package dev.spillway.worker;

import dev.spillway.engine.SyntheticInput;
import dev.spillway.engine.TaskLimits;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.transport.Connection;
import dev.spillway.worker.protocol.RouterMessage;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Runs a plan on synthetic input while a new worker waits for its router. The handshake, the plan
 * and the first task take four round trips, which cover a UDF's initializer and first compilation.
 */
public final class WarmUp {
  /** Receives the answers to synthetic messages. */
  static final Connection NO_ROUTER =
      new Connection() {
        @Override
        public void send(ByteBuffer... parts) {}

        @Override
        public void close() {}
      };

  /** A message of the router waits for at most one such task. */
  private static final int TASK_RECORD_COUNT = 32;

  private static final int MAX_STEP_COUNT = 100;
  private static final int TASK_TIMEOUT_MILLIS = 10_000;

  private final List<RouterMessage> messages;
  private final Watchdog watchdog;
  private final WorkerSession session;
  private int stepCount;

  /** {@code messages} are empty, or come from {@link #createMessages}. */
  WarmUp(List<RouterMessage> messages, Watchdog watchdog) {
    this.messages = messages;
    this.watchdog = watchdog;
    session = watchdog.createSyntheticSession();
  }

  /** Returns the request for {@code plan}, and a task that a training run has also done. */
  public static List<RouterMessage> createMessages(TablePlan plan) {
    return List.of(new RouterMessage.LoadPlan(0, 0, plan), createTask(plan, 0, TASK_RECORD_COUNT));
  }

  static RouterMessage.RunTask createTask(TablePlan plan, int taskId, int recordCount) {
    return new RouterMessage.RunTask(
        taskId,
        0,
        TASK_TIMEOUT_MILLIS,
        false,
        TaskLimits.MAX_ORDINARY_PARTIAL_BYTES,
        SyntheticInput.generate(plan, recordCount, taskId));
  }

  boolean hasStep() {
    return !messages.isEmpty()
        && stepCount < MAX_STEP_COUNT
        && (stepCount == 0 || session.hasPlan());
  }

  /**
   * Returns whether the next step must precede the router's messages. The first task runs the UDFs'
   * initializers, and a router must not count on a worker that still has those ahead of it.
   */
  boolean hasMandatoryStep() {
    return hasStep() && stepCount < messages.size();
  }

  /** Returns false if user code has failed. */
  boolean runStep() {
    RouterMessage message = stepCount++ == 0 ? messages.getFirst() : messages.getLast();
    watchdog.deliverMessage(session, message, System.nanoTime());
    return !session.isFinished();
  }

  /** Releases the plan. Until then it keeps the UDF's classes loaded. */
  void stop() {
    stepCount = MAX_STEP_COUNT;
    session.onClose();
  }
}
