package dev.spillway.dataflow.routing.task;

import java.nio.ByteBuffer;

/** Receives the output of a {@link Job} on the main loop. */
public interface JobListener {
  /** Receives the partial aggregate of records that no other partial of this job covers. */
  void onPartial(ByteBuffer partial);

  /** While this is false, no new task of the job starts. The router asks again at each tick. */
  default boolean canAcceptPartials() {
    return true;
  }

  /** Called once, after {@link Job#close} and the last partial. */
  void onCovered();

  /**
   * Called when an executor ends with a task of this job, before the task is retried or its records
   * are suspected. The listener may cancel the job.
   */
  default void onExecutorLost() {}

  /**
   * Called next, unless the task is simply retried, as after its first executor was killed. Its
   * records may then get a poison mark. The listener may cancel the job.
   */
  default void onRecordsSuspected() {}

  /**
   * Called when the state of one record exceeds an executor's limit. Unless the listener cancels
   * the job, the views with the most state get a poison mark.
   */
  default void onOversizedRecord() {}
}
