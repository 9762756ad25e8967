package dev.spillway.engine.expression;

import dev.spillway.engine.vector.DataException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Lets another thread observe an evaluation and abort it between two UDF calls. A step is one UDF
 * call, or one record of a plan without UDFs.
 */
public final class EvaluationProgress {
  /** The view id of the work that all views share. */
  public static final int NO_VIEW = 0;

  /** The call id of code outside UDFs. */
  public static final int NO_CALL = 0;

  /**
   * Built-in functions count as progress up to this much work of one view on one vector of records.
   * Beyond it the timeout applies, so that a record whose cost is quadratic cannot stall its table.
   */
  private static final long MAX_WORK = 10_000_000_000L;

  private final AtomicLong stepCount = new AtomicLong();
  private final AtomicLong stageCount = new AtomicLong();
  private final AtomicLong workCount = new AtomicLong();
  private volatile boolean isAborted;
  private @Nullable Observer observer;
  private Map<Integer, String> poisonReasons = Map.of();
  private int viewId;
  private long work;
  private long viewStartWork;

  /** Learns what runs next, so that the end of the process can be attributed to it. */
  public interface Observer {
    void onStage(int viewId, int callId);
  }

  /** Evaluating thread only. */
  public void setObserver(@Nullable Observer observer) {
    this.observer = observer;
  }

  /** Sets the marks of the rows being evaluated. A marked UDF call fails without running. */
  public void setPoisonReasons(Map<Integer, String> poisonReasons) {
    this.poisonReasons = poisonReasons;
  }

  /** Starts the work of one view, or with {@link #NO_VIEW} that of all. Evaluating thread only. */
  public void startView(int startedViewId) {
    viewId = startedViewId;
    viewStartWork = work;
    stageCount.lazySet(stageCount.get() + 1);
    reportStage(NO_CALL);
  }

  /** Reports built-in work, in the unit of one copied byte. Evaluating thread only. */
  public void addWork(long amount) {
    work += amount;
    if (work - viewStartWork <= MAX_WORK) {
      workCount.lazySet(workCount.get() + 1);
    }
  }

  /** Returns the sum of all reported work. Evaluating thread only. */
  public long getWork() {
    return work;
  }

  /** Returns a number that grows from 0 as long as built-in functions advance. */
  public long getWorkNumber() {
    return workCount.get();
  }

  /** Returns a number that changes with each step and view. */
  public long getStageNumber() {
    return stepCount.get() + stageCount.get();
  }

  boolean needsCallIds() {
    return observer != null || !poisonReasons.isEmpty();
  }

  /** Throws {@link DataException} if the call has a poison mark. */
  void startCall(int callId) {
    String reason = poisonReasons.get(callId);
    if (reason != null) {
      throw new DataException(reason);
    }
    reportStage(callId);
  }

  void reportStage(int callId) {
    if (observer != null) {
      observer.onStage(viewId, callId);
    }
  }

  /** Evaluating thread only. */
  public void reset() {
    stepCount.set(0);
    workCount.set(0);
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
