package dev.spillway.dataflow.routing.task;

import static dev.spillway.dataflow.runtime.Nanos.SECOND;

import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Stall;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The wait of a plan whose resident executors fail without evidence against a record.
 *
 * <p>A stall starts without a record, while failed tasks are split. Once a task of one record has
 * failed, only that <em>blocking task</em> runs, each time on a fresh executor. The stall ends when
 * that task succeeds, when its record gets a poison mark, or when the plan has no job left. Without
 * a blocking task, the success of any task ends it.
 *
 * <p>For example, a model file is missing for a minute. A task of 500 records fails, then one of 8,
 * then one of a single record. That is repeated every 5 s at most. When the file is back, it
 * succeeds, and the other tasks follow.
 */
public final class PlanStall {
  private static final Logger LOG = LoggerFactory.getLogger(PlanStall.class);

  /** A younger stall is not reported, because the first fresh executor often ends it. */
  private static final long MIN_REPORTED_AGE_NANOS = 2 * SECOND;

  /** The pause between two attempts is this fraction of the stall's age, up to the maximum. */
  private static final int PAUSE_DIVISOR = 4;

  private static final long MAX_PAUSE_NANOS = 5 * SECOND;

  private final List<ViewDefinition> views;
  private long ageNanos;
  private long remainingPauseNanos;
  private @Nullable Task blockingTask;
  private @Nullable Stall report;
  private @Nullable Stall loggedReport;

  /** Views without UDFs do not wait for a plan with UDFs, because they get a scan of their own. */
  PlanStall(RoutedPlan plan) {
    views = plan.plan.views().stream().filter(view -> view.callsUdf() == plan.callsUdf).toList();
  }

  /** Notes a failure that is not one of a single record. */
  public void recordFailure(String reason) {
    if (getBlockingTask() == null) {
      setReport(reason, Optional.empty());
    }
  }

  /** Notes the failure of a task of one record, which {@code poisonMark} would skip. */
  public void recordFailure(
      Task task, String reason, Optional<Command.MarkPoisonRecord> poisonMark) {
    if (allowsTask(task)) {
      blockingTask = task;
      setReport(reason, poisonMark);
    }
  }

  /** Delays the next attempt. The first {@code graceNanos} of the stall's age do not count. */
  public void pauseAttempts(long graceNanos) {
    remainingPauseNanos = Math.clamp((ageNanos - graceNanos) / PAUSE_DIVISOR, 0, MAX_PAUSE_NANOS);
  }

  public boolean isPaused() {
    return remainingPauseNanos > 0;
  }

  /** Returns the only task of the plan that may run, or null if any may. */
  public @Nullable Task getBlockingTask() {
    return blockingTask != null && blockingTask.isOpen() ? blockingTask : null;
  }

  public boolean allowsTask(Task task) {
    return getBlockingTask() == null || task.equals(blockingTask);
  }

  public Optional<Stall> findReport() {
    return Optional.ofNullable(report).filter(_ -> ageNanos >= MIN_REPORTED_AGE_NANOS);
  }

  /** Ages the stall, and logs each new report. */
  void advance(long elapsedNanos) {
    ageNanos += elapsedNanos;
    remainingPauseNanos = Math.max(0, remainingPauseNanos - elapsedNanos);
    Stall current = findReport().orElse(null);
    if (current != null && !current.equals(loggedReport)) {
      loggedReport = current;
      logReport(current);
    }
  }

  /**
   * Ends the stall. If it was too short for a report, returns one without its record, for the case
   * that it recurs.
   */
  Optional<Stall> finish() {
    if (loggedReport != null) {
      views.forEach(view -> LOG.info("The view {} no longer waits on this node", view.name()));
      return Optional.empty();
    }
    return Optional.ofNullable(report)
        .map(last -> new Stall(last.viewIds(), last.reason(), Optional.empty()));
  }

  void logReport(Stall current) {
    views.forEach(view -> LOG.error("The {}", current.formatMessage(view.name())));
  }

  private void setReport(String reason, Optional<Command.MarkPoisonRecord> poisonMark) {
    report = new Stall(views.stream().map(ViewDefinition::id).toList(), reason, poisonMark);
  }
}
