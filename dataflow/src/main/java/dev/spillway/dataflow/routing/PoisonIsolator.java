package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.Nanos.MILLISECOND;
import static dev.spillway.dataflow.routing.Nanos.SECOND;

import dev.spillway.log.state.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the records that crash or hang executors.
 *
 * <p>A failed task is split until one record remains. That record is marked as poison after it has
 * failed alone on three executors that each reported the cause, or on six that vanished just after
 * confirming its start. A killed or paused executor reports nothing, and any success ends the
 * suspicion. The record is skipped only once the mark is visible in the replicated state.
 *
 * <p>The mark applies to the job's suspect views. A record that still ends executors then gets a
 * second mark, for all views.
 */
final class PoisonIsolator {
  private static final Logger LOG = LoggerFactory.getLogger(PoisonIsolator.class);

  /** Every round of splitting costs an executor, so a wide split is cheaper than bisection. */
  private static final int PIECE_COUNT = 64;

  private static final int REPORTED_FAILURE_WEIGHT = 2;
  private static final int POISON_WEIGHT = 6;
  private static final int CALL_TIMEOUT_MILLIS = 2_000;
  private static final int MIN_AGE_MILLIS = 200;
  private static final int MAX_REASON_LENGTH = 300;

  private final ClusterView cluster;
  private final RouterMetrics metrics;
  private final Consumer<Task> taskQueue;
  private final List<PendingMark> pendingMarks = new ArrayList<>();
  private long lastProposalNanos;

  private record PendingMark(Task task, Command.Condemn mark) {}

  /** Creates an isolator that passes each task to run again to {@code taskQueue}. */
  PoisonIsolator(ClusterView cluster, RouterMetrics metrics, Consumer<Task> taskQueue) {
    this.cluster = cluster;
    this.metrics = metrics;
    this.taskQueue = taskQueue;
  }

  /**
   * Returns the timeout of one UDF call. It doubles with each failure of a record, so that a slow
   * UDF gets measured, and then follows the measurement.
   */
  static int getHangTimeoutMillis(Task task) {
    long measuredMillis = 2 * task.ledger.plan.getLongestRecordNanos() / MILLISECOND;
    return Math.clamp(
        measuredMillis,
        CALL_TIMEOUT_MILLIS << Math.min(2, task.reportedFailureCount),
        Integer.MAX_VALUE);
  }

  /**
   * Handles an attempt of an open task that was running when its executor ended.
   *
   * @param reason the executor's report, or null if it vanished
   */
  void handleFailure(Attempt attempt, @Nullable String reason, long nowNanos) {
    Task task = attempt.task;
    task.failureCount++;
    task.reportedFailureCount += reason == null ? 0 : 1;
    if (reason == null && !attempt.isStarted && task.failureCount < 2) {
      taskQueue.accept(task);
      return;
    }
    task.ledger.plan.markSlow();
    if (task.recordCount > 1) {
      for (Task piece : task.ledger.splitTask(task, PIECE_COUNT)) {
        piece.isIsolated = true;
        taskQueue.accept(piece);
      }
    } else {
      task.isIsolated = true;
      addEvidence(attempt, reason, nowNanos);
    }
  }

  /** Releases the tasks whose mark has committed, and proposes the other marks again. */
  void checkPendingMarks(long nowNanos) {
    for (var iterator = pendingMarks.iterator(); iterator.hasNext(); ) {
      PendingMark pending = iterator.next();
      if (!pending.task().isOpen() || isCommitted(pending.mark())) {
        iterator.remove();
        pending.task().isMarked = true;
        pending.task().evidenceWeight = 0;
        taskQueue.accept(pending.task());
      }
    }
    if (!pendingMarks.isEmpty() && nowNanos - lastProposalNanos >= SECOND) {
      lastProposalNanos = nowNanos;
      pendingMarks.forEach(pending -> cluster.proposePoisonMark(pending.mark()));
    }
  }

  private void addEvidence(Attempt attempt, @Nullable String reason, long nowNanos) {
    Task task = attempt.task;
    boolean wasMarked = task.evidenceWeight >= POISON_WEIGHT;
    if (attempt.isStarted && !task.ledger.listener.isSeparable()) {
      task.evidenceWeight += reason == null ? 1 : REPORTED_FAILURE_WEIGHT;
    }
    if (reason == null) {
      // An executor must first outlive a delay that differs each time. Otherwise kills that recur
      // at a fixed time after each start would look like a reproduction.
      long jitterMillis = Math.floorMod(task.id + 137L * task.failureCount, MIN_AGE_MILLIS);
      task.minExecutorAgeNanos = (MIN_AGE_MILLIS + jitterMillis) * MILLISECOND;
    }
    if (wasMarked || task.evidenceWeight < POISON_WEIGHT) {
      taskQueue.accept(task);
      return;
    }
    if (task.ledger.listener.isDryRun()) {
      task.ledger.cover(task);
      return;
    }
    RecordRange record = task.ranges.getFirst();
    String cause = reason == null ? "the executor ended without a report" : reason;
    int tableId = task.ledger.plan.getTableId();
    List<Integer> viewIds = task.ledger.listener.listSuspectViewIds();
    Command.Condemn mark =
        new Command.Condemn(
            tableId,
            record.batch().partition(),
            record.getFirstOffset(),
            cause.substring(0, Math.min(cause.length(), MAX_REASON_LENGTH)),
            task.isMarked || viewIds.isEmpty() ? List.of(-tableId) : viewIds);
    LOG.warn(
        "The record at partition {}, offset {} of table {} ended {} executors and is dead-lettered",
        mark.partition(),
        mark.offset(),
        task.ledger.plan.plan.table().name(),
        task.failureCount);
    metrics.poisonRecords.inc();
    pendingMarks.add(new PendingMark(task, mark));
    lastProposalNanos = nowNanos;
    cluster.proposePoisonMark(mark);
  }

  private boolean isCommitted(Command.Condemn mark) {
    return cluster
        .getPoisonReasons(mark.tableId(), mark.partition())
        .getOrDefault(mark.offset(), Map.of())
        .keySet()
        .containsAll(mark.outputIds());
  }
}
