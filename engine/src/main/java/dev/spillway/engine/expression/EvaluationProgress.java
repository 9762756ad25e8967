package dev.spillway.engine.expression;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Lets another thread observe an evaluation and abort it between two UDF calls. A step is one UDF
 * call, or one record of a plan without UDFs.
 */
public final class EvaluationProgress {
  private final AtomicLong stepCount = new AtomicLong();
  private volatile boolean isAborted;

  /** Evaluating thread only. */
  public void reset() {
    stepCount.set(0);
    isAborted = false;
  }

  /** Evaluating thread only. */
  public void addSteps(int count) {
    stepCount.lazySet(stepCount.get() + count);
  }

  public long getStepCount() {
    return stepCount.get();
  }

  /** Skips all further UDF calls, so the evaluation's result must be discarded. */
  public void abort() {
    isAborted = true;
  }

  public boolean isAborted() {
    return isAborted;
  }
}
