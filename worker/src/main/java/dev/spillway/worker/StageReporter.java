package dev.spillway.worker;

import static dev.spillway.engine.expression.EvaluationProgress.NO_CALL;

import dev.spillway.engine.expression.EvaluationProgress;
import dev.spillway.worker.protocol.WorkerMessage;
import java.util.function.Consumer;

/**
 * Tells the router which view and UDF call a suspected record is in. It must do so in advance,
 * because a process that halts or crashes sends nothing afterwards.
 */
final class StageReporter implements EvaluationProgress.Observer {
  /** A record with a long array can make millions of calls. Later ones count for their view. */
  private static final int MAX_CALL_COUNT = 2_000;

  private final long taskId;
  private final Consumer<WorkerMessage> sender;
  private int lastViewId;
  private int lastCallId;
  private int callCount;

  StageReporter(long taskId, Consumer<WorkerMessage> sender) {
    this.taskId = taskId;
    this.sender = sender;
  }

  @Override
  public void onStage(int viewId, int callId) {
    int reportedCallId = callId != NO_CALL && callCount++ < MAX_CALL_COUNT ? callId : NO_CALL;
    if (viewId != lastViewId || reportedCallId != lastCallId) {
      lastViewId = viewId;
      lastCallId = reportedCallId;
      sender.accept(new WorkerMessage.TaskStarted(taskId, viewId, reportedCallId));
    }
  }
}
