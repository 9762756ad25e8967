package dev.spillway.dataflow.routing;

import java.nio.ByteBuffer;
import java.util.List;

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
   * Returns whether the partials are only measured. A poison record is then left out, without a
   * mark.
   */
  default boolean isDryRun() {
    return false;
  }

  /** Returns the views whose code can end an executor. A poison mark applies to them first. */
  default List<Integer> listSuspectViewIds() {
    return List.of();
  }

  /**
   * Returns whether the suspect views have different calls. Such a job gets no poison mark, because
   * its lost executors cause it to be replaced by one job per set of calls.
   */
  default boolean isSeparable() {
    return false;
  }
}
