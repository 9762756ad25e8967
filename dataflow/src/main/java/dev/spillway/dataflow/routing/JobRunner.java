package dev.spillway.dataflow.routing;

import dev.spillway.dataflow.routing.task.Job;
import dev.spillway.dataflow.routing.task.JobListener;
import dev.spillway.engine.plan.TablePlan;

/** Computes the partial aggregates of committed input. Main loop only. */
public interface JobRunner {
  /**
   * Opens a job without input. The listener runs on the main loop, never inside a call to this
   * interface or to {@link Job}.
   *
   * @param endMillis the end of the job's slice; among the jobs of one plan, the lowest runs first.
   *     Plans share the executors equally
   */
  Job openJob(TablePlan plan, long endMillis, JobListener listener);

  /** Returns the current load and plan shape. */
  RouterStatus getStatus();

  /**
   * Returns the measured time that one record of {@code plan} takes, or 0 without a measurement.
   */
  double getNanosPerRecord(TablePlan plan);

  /** Returns whether a UDF call of {@code plan} has recently blocked or ended an executor. */
  boolean isSlow(TablePlan plan);
}
