package dev.spillway.dataflow.admission;

import dev.spillway.dataflow.routing.Job;
import dev.spillway.dataflow.routing.JobListener;
import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.engine.BatchSize;
import dev.spillway.engine.StateBound;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.InputBatch;
import dev.spillway.log.state.InputChunk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Aggregates a batch that is not admitted yet, only to learn the size of its state. */
final class DryRunJob implements JobListener {
  private final CompletableFuture<BatchSize> result = new CompletableFuture<>();
  private final StateBound bound;
  private final long maxBytes;
  private final Job job;
  private BatchSize size = BatchSize.ZERO;

  /** Starts the job, which stops early once the size exceeds {@code maxBytes}. */
  DryRunJob(
      JobRunner runner,
      TablePlan plan,
      StateBound bound,
      ProducerBatch batch,
      long timeMillis,
      long maxBytes) {
    this.maxBytes = maxBytes;
    this.bound = bound;
    var input =
        new InputBatch(
            0,
            batch.batch().remaining(),
            batch.partition(),
            InputBatch.UNKNOWN_OFFSET,
            batch.recordCount());
    job = runner.openJob(plan, timeMillis, this);
    job.addUnstoredChunk(InputChunk.create(0, timeMillis, List.of(input)), batch.batch());
    job.close();
  }

  CompletableFuture<BatchSize> getResult() {
    return result;
  }

  @Override
  public void onPartial(ByteBuffer partial) {
    size = size.addInput(bound.measurePartial(partial));
    if (size.getReservation().totalBytes() > maxBytes) {
      job.cancel();
      onCovered();
    }
  }

  /** Ends the job without a result. */
  void cancel() {
    job.cancel();
    // Whoever waits asks again, and starts another job.
    result.complete(BatchSize.ZERO);
  }

  @Override
  public void onOversizedRecord() {
    job.cancel();
    result.complete(new BatchSize(size.state(), Long.MAX_VALUE, 0, 0));
  }

  @Override
  public boolean isDryRun() {
    return true;
  }

  @Override
  public void onCovered() {
    result.complete(size);
  }
}
