package dev.spillway.dataflow.combine;

import dev.spillway.dataflow.admission.TableChunkId;
import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.dataflow.runtime.DataflowMetrics;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.input.InputBatch;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.window.Slice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts the last chunks of a window while they are replicated and sequenced, so that their tasks
 * do not begin only with the entry that closes the window. Main loop only.
 */
final class Speculator {
  /** A chunk that is sealed earlier than this before the end commits in time for idle executors. */
  static final long MIN_LEAD_MILLIS = 70;

  /**
   * When speculation begins, earlier chunks still commit, so the executors get twice the input for
   * the duration of a commit. Busy ones need this long to absorb that.
   */
  private static final long MAX_LEAD_MILLIS = 200;

  /** Each chunk becomes tasks of its own, so speculation covers only this fraction of a step. */
  private static final int STEP_DIVISOR = 5;

  private final JobRunner runner;
  private final DataflowMetrics metrics;

  /** The jobs whose chunk has not committed. */
  private final Map<TableChunkId, SpeculativeJob> jobs = new LinkedHashMap<>();

  Speculator(JobRunner runner, DataflowMetrics metrics) {
    this.runner = runner;
    this.metrics = metrics;
  }

  /** Starts the batches that belong to the table of {@code slice}, if a window is about to end. */
  void startIfDue(Slice slice, long nowMillis, long chunkId, List<BatchDescriptor> batches) {
    long remainingMillis = slice.endMillis() - nowMillis;
    List<ViewDefinition> views = slice.plan().views();
    if (remainingMillis <= 0
        || views.stream().noneMatch(view -> isDue(view.window(), slice, remainingMillis))
        || !canSpeculate(slice.plan())) {
      return;
    }
    List<InputBatch> tableBatches = new ArrayList<>();
    int byteOffset = 0;
    for (BatchDescriptor batch : batches) {
      if (batch.tableId() == slice.tableId() && !batch.isRefused()) {
        tableBatches.add(
            new InputBatch(
                byteOffset,
                batch.length(),
                batch.partition(),
                InputBatch.UNKNOWN_OFFSET,
                batch.recordCount()));
      }
      byteOffset += batch.length();
    }
    if (!tableBatches.isEmpty()) {
      metrics.startedSpeculations.inc();
      InputChunk chunk =
          InputChunk.create(chunkId, Math.max(nowMillis, slice.startMillis()), tableBatches)
              .withWatermark(slice.getWatermarkMillis());
      jobs.put(
          new TableChunkId(slice.tableId(), chunkId),
          new SpeculativeJob(runner, slice.plan(), slice.endMillis(), chunk));
    }
  }

  /** Hands over the job that computes exactly {@code chunk}, if there is one. */
  @Nullable SpeculativeJob take(TablePlan plan, InputChunk chunk) {
    SpeculativeJob job = jobs.remove(new TableChunkId(plan.table().id(), chunk.chunkId()));
    if (job != null && !job.matches(plan, chunk)) {
      job.cancel();
      return null;
    }
    return job;
  }

  /** Cancels the jobs of chunks that the sequencer has decided and that nobody has taken. */
  void cancelDecided(LongPredicate isDecided) {
    for (var iterator = jobs.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<TableChunkId, SpeculativeJob> entry = iterator.next();
      if (isDecided.test(entry.getKey().chunkId())) {
        entry.getValue().cancel();
        iterator.remove();
      }
    }
  }

  /** Returns whether the partials of {@code plan} can be computed before their input commits. */
  static boolean canSpeculate(TablePlan plan) {
    return plan.views().stream().noneMatch(Speculator::readsCommitPosition);
  }

  private static boolean isDue(Window window, Slice slice, long remainingMillis) {
    return window.assignment().isEmpty()
        && window.isStepBoundary(slice.endMillis())
        && remainingMillis
            <= Math.clamp(window.stepMillis() / STEP_DIVISOR, MIN_LEAD_MILLIS, MAX_LEAD_MILLIS);
  }

  private static boolean readsCommitPosition(ViewDefinition view) {
    Predicate<Expression> isPosition =
        leaf ->
            leaf == Expression.Variable.ARRIVAL_TIME || leaf == Expression.Variable.RECORD_OFFSET;
    return view.listRecordExpressions().stream()
        .anyMatch(expression -> expression.containsMatch(isPosition));
  }
}
