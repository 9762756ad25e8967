package dev.spillway.dataflow.routing.isolation;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;
import static dev.spillway.dataflow.runtime.Nanos.SECOND;

import dev.spillway.dataflow.routing.executor.Attempt;
import dev.spillway.dataflow.routing.executor.RemoteExecutor;
import dev.spillway.dataflow.routing.executor.RouterMetrics;
import dev.spillway.dataflow.routing.task.PlanStall;
import dev.spillway.dataflow.routing.task.RecordRange;
import dev.spillway.dataflow.routing.task.RoutedPlan;
import dev.spillway.dataflow.routing.task.RouterEnvironment;
import dev.spillway.dataflow.routing.task.Task;
import dev.spillway.engine.TaskLimits;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Stall;
import dev.spillway.worker.protocol.ExitCodes;
import dev.spillway.worker.protocol.ResidentControl;
import dev.spillway.worker.protocol.WorkerMessage.TaskFailed;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the records that crash or hang executors.
 *
 * <p>A failed task is split until one record remains. That <em>suspect</em> then runs only on fresh
 * resident executors, so that no earlier call can be the cause. It is marked as poison after it has
 * ended three of them in the same view, and is skipped once the mark is in the replicated state.
 *
 * <p>The evidence is an executor's own report, or an exit code that its own code caused. A failure
 * of the executor's state is no evidence, and neither is an executor that is killed, paused or cut
 * off. These start a {@link PlanStall} instead.
 *
 * <p>The mark applies to that view, and to the others that make the same UDF call with the same
 * arguments. It applies to all views only if the work that they share has failed.
 */
public final class PoisonIsolator {
  private static final Logger LOG = LoggerFactory.getLogger(PoisonIsolator.class);

  /** Every round of splitting costs an executor, so a wide split is cheaper than bisection. */
  private static final int PIECE_COUNT = 64;

  private static final int REQUIRED_EVIDENCE_COUNT = 3;
  private static final long EXIT_CODE_TIMEOUT_NANOS = SECOND;
  private static final int MIN_AGE_MILLIS = 200;
  private static final int MAX_REASON_LENGTH = 500;

  /**
   * Kills often come from outside and stop soon, so for this long the next attempt is immediate.
   */
  private static final long KILL_GRACE_NANOS = 60 * SECOND;

  private static final String KILL_REASON =
      "its executors end without a report, as after a kill or on a host without free memory";

  private final RouterEnvironment cluster;
  private final ResidentControl residents;
  private final RouterMetrics metrics;
  private final Consumer<Task> taskQueue;
  private final List<PendingMark> pendingMarks = new ArrayList<>();
  private final List<PendingExit> pendingExits = new ArrayList<>();
  private long lastProposalNanos;

  private record PendingMark(Task task, Command.MarkPoisonRecord mark) {}

  private record PendingExit(Attempt attempt, long workerId, long closeNanos) {}

  /** Creates an isolator that passes each task to run again to {@code taskQueue}. */
  public PoisonIsolator(
      RouterEnvironment cluster,
      ResidentControl residents,
      RouterMetrics metrics,
      Consumer<Task> taskQueue) {
    this.residents = residents;
    this.cluster = cluster;
    this.metrics = metrics;
    this.taskQueue = taskQueue;
  }

  /** Returns {@code text} as one line of limited length. */
  public static String formatReason(String text) {
    return text.substring(0, Math.min(text.length(), MAX_REASON_LENGTH))
        .replaceAll("\\p{Cntrl}", " ");
  }

  /**
   * Returns whether the loss of {@code attempt} is the first of its task, and has no known cause.
   */
  public static boolean isSimpleRetry(Attempt attempt, @Nullable TaskFailed report) {
    return report == null && !attempt.isStarted && attempt.task.failureCount == 0;
  }

  /**
   * Handles an attempt of an open task that was running when its executor ended.
   *
   * @param report the executor's last message, or null if it vanished
   */
  public void handleFailure(
      RemoteExecutor executor, Attempt attempt, @Nullable TaskFailed report, long nowNanos) {
    Task task = attempt.task;
    boolean isStateFailure = report != null && report.isStateFailure();
    if (isStateFailure && !executor.isResident) {
      task.prefersResident = true;
      taskQueue.accept(task);
      return;
    }
    boolean isSimpleRetry = isSimpleRetry(attempt, report);
    task.failureCount++;
    task.reportedFailureCount += attempt.isSuspect && report != null && !isStateFailure ? 1 : 0;
    if (isSimpleRetry) {
      taskQueue.accept(task);
      return;
    }
    task.tracker.plan.markSlow();
    if (report != null && isStateFailure) {
      recordStall(attempt, formatReason(report.reason()), 0);
    }
    if (task.recordCount > 1) {
      for (Task piece : task.tracker.splitTask(task, PIECE_COUNT).reversed()) {
        piece.isIsolated = true;
        taskQueue.accept(piece);
      }
      return;
    }
    task.isIsolated = true;
    task.tracker.plan.suspects.add(task);
    if (report == null) {
      // An executor must first outlive a delay that differs each time. Otherwise exits that recur
      // at a fixed time after each start would look like a reproduction.
      long jitterMillis = Math.floorMod(task.id + 137L * task.failureCount, MIN_AGE_MILLIS);
      task.minExecutorAgeNanos = (MIN_AGE_MILLIS + jitterMillis) * MILLISECOND;
    }
    if (!attempt.isSuspect || !attempt.isStarted || isStateFailure) {
      taskQueue.accept(task);
    } else if (report != null) {
      // Concurrent attempts can report the same short timeout, which a valid record may exceed.
      boolean hadFullTimeout = attempt.hasLongestTimeout();
      addEvidence(attempt, report.reason(), hadFullTimeout, nowNanos);
    } else {
      pendingExits.add(new PendingExit(attempt, executor.workerId, nowNanos));
    }
  }

  private static void recordStall(Attempt attempt, String reason, long graceNanos) {
    Task task = attempt.task;
    PlanStall stall = task.tracker.plan.getOrStartStall();
    if (task.recordCount > 1) {
      stall.recordFailure(reason);
    } else {
      // Only a confirmed start tells which view and call have failed.
      Command.MarkPoisonRecord mark =
          createMark(task, listMarkedIds(attempt), "skipped on request, because " + reason);
      stall.recordFailure(task, reason, Optional.of(mark).filter(_ -> attempt.isStarted));
    }
    stall.pauseAttempts(graceNanos);
  }

  /** Ends the stalls whose record an operator has skipped. */
  public void checkSkippedRecords(Collection<RoutedPlan> plans) {
    for (RoutedPlan plan : plans) {
      PlanStall stall = plan.getStall();
      if (stall != null
          && stall.findReport().flatMap(Stall::poisonMark).filter(this::isCommitted).isPresent()) {
        plan.suspects.remove(stall.getBlockingTask());
        plan.endStall();
      }
    }
  }

  /** Handles a task of one record whose state, mostly that of {@code viewIds}, is too large. */
  public void handleOversizedRecord(Task task, List<Integer> viewIds, long nowNanos) {
    task.tracker.listener.onOversizedRecord();
    if (task.isOpen()) {
      String reason =
          "the groups of the record exceed the limit of %d bytes, or of %d bytes in memory"
              .formatted(
                  TaskLimits.LARGE_RECORD.groupBytes(), TaskLimits.LARGE_RECORD.tableBytes());
      markRecord(task, viewIds, reason, nowNanos);
    }
  }

  /** Releases the tasks that wait for the exit code of their last executor. */
  public void checkPendingExits(long nowNanos) {
    for (var iterator = pendingExits.iterator(); iterator.hasNext(); ) {
      PendingExit exit = iterator.next();
      OptionalInt exitCode = residents.findExitCode(exit.workerId());
      if (exitCode.isEmpty() && nowNanos - exit.closeNanos() < EXIT_CODE_TIMEOUT_NANOS) {
        continue;
      }
      iterator.remove();
      Task task = exit.attempt().task;
      if (task.isOpen() && exitCode.stream().anyMatch(ExitCodes::isCausedByEvaluation)) {
        addEvidence(
            exit.attempt(),
            "the executor ended without a report, with exit code " + exitCode.getAsInt(),
            /* isConclusive= */ true,
            nowNanos);
      } else {
        if (task.isOpen() && ++task.unexplainedExitCount >= REQUIRED_EVIDENCE_COUNT) {
          recordStall(exit.attempt(), KILL_REASON, KILL_GRACE_NANOS);
        }
        taskQueue.accept(task);
      }
    }
  }

  /** Releases the tasks whose mark has committed, and proposes the other marks again. */
  public void checkPendingMarks(long nowNanos) {
    for (var iterator = pendingMarks.iterator(); iterator.hasNext(); ) {
      PendingMark pending = iterator.next();
      if (!pending.task().isOpen() || isCommitted(pending.mark())) {
        iterator.remove();
        taskQueue.accept(pending.task());
      }
    }
    if (!pendingMarks.isEmpty() && nowNanos - lastProposalNanos >= SECOND) {
      lastProposalNanos = nowNanos;
      pendingMarks.forEach(pending -> cluster.proposePoisonMark(pending.mark()));
    }
  }

  private void addEvidence(Attempt attempt, String reason, boolean isConclusive, long nowNanos) {
    Task task = attempt.task;
    if (task.evidenceCountByViewId.merge(attempt.viewId, 1, Integer::sum) < REQUIRED_EVIDENCE_COUNT
        || !isConclusive) {
      taskQueue.accept(task);
      return;
    }
    task.evidenceCountByViewId.remove(attempt.viewId);
    markRecord(task, listMarkedIds(attempt), reason, nowNanos);
  }

  private static List<Integer> listMarkedIds(Attempt attempt) {
    int outputId =
        attempt.viewId == 0
            ? OutputId.encodeDeadLetters(attempt.task.tracker.plan.getTableId())
            : attempt.viewId;
    return attempt.callId == 0 ? List.of(outputId) : List.of(outputId, attempt.callId);
  }

  private static Command.MarkPoisonRecord createMark(
      Task task, List<Integer> markedIds, String reason) {
    RecordRange record = task.ranges.getFirst();
    return new Command.MarkPoisonRecord(
        task.tracker.plan.getTableId(),
        record.batch().partition(),
        record.getFirstOffset(),
        formatReason(reason),
        markedIds);
  }

  private void markRecord(Task task, List<Integer> markedIds, String reason, long nowNanos) {
    Command.MarkPoisonRecord mark = createMark(task, markedIds, reason);
    task.tracker.plan.suspects.remove(task);
    LOG.warn(
        "The record at partition {}, offset {} of table {} ended {} executors and is dead-lettered",
        mark.partition(),
        mark.offset(),
        task.tracker.plan.plan.table().name(),
        task.failureCount);
    metrics.poisonRecords.inc();
    pendingMarks.add(new PendingMark(task, mark));
    lastProposalNanos = nowNanos;
    cluster.proposePoisonMark(mark);
  }

  private boolean isCommitted(Command.MarkPoisonRecord mark) {
    return cluster
        .getPoisonReasons(mark.tableId(), mark.partition())
        .getOrDefault(mark.offset(), Map.of())
        .keySet()
        .containsAll(mark.outputIds());
  }
}
