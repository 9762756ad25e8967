package dev.spillway.dataflow.combine;

import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.dataflow.routing.task.Job;
import dev.spillway.dataflow.routing.task.JobListener;
import dev.spillway.engine.Partials;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.input.InputChunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates one table's batches of one chunk before the chunk commits. Their offsets and arrival
 * time are not known yet, so the job fails on whatever would record them: a dead letter, or a
 * suspicion against its records, which could lead to a poison mark. It fails on large partials too,
 * because it holds them outside the memory pool.
 */
final class SpeculativeJob implements JobListener {
  private static final int MAX_PARTIAL_BYTES = 4 << 20;

  private final TablePlan plan;
  private final InputChunk chunk;
  private final Job job;
  private final List<ByteBuffer> partials = new ArrayList<>();
  private @Nullable Consumer<Optional<List<ByteBuffer>>> callback;
  private long partialBytes;
  private boolean isFinished;
  private boolean isFailed;

  SpeculativeJob(JobRunner runner, TablePlan plan, long deadlineMillis, InputChunk chunk) {
    this.plan = plan;
    this.chunk = chunk;
    job = runner.openJob(plan, deadlineMillis, this);
    job.addChunk(chunk);
    job.close();
  }

  /**
   * Returns whether all of the batches have committed, under the same views and joined versions.
   */
  boolean matches(TablePlan committedPlan, InputChunk committedChunk) {
    return committedChunk.recordCount() == chunk.recordCount()
        && committedPlan.equals(plan)
        && hasSameSteps(committedChunk)
        && (Lookup.getRecordVersionMillis(committedChunk.arrivalMillis())
                == Lookup.getRecordVersionMillis(chunk.arrivalMillis())
            || !Projection.occursIn(plan));
  }

  /** The job has rejected no event, and a later arrival time would not either. */
  private boolean hasSameSteps(InputChunk committedChunk) {
    return plan.table().watermark().isEmpty()
        || (committedChunk.watermarkMillis() == chunk.watermarkMillis()
            && committedChunk.arrivalMillis() >= chunk.arrivalMillis());
  }

  /** Calls {@code consumer} once, possibly at once, with all partials or, on failure, with none. */
  void whenFinished(Consumer<Optional<List<ByteBuffer>>> consumer) {
    callback = consumer;
    notifyIfFinished();
  }

  void cancel() {
    job.cancel();
  }

  @Override
  public void onPartial(ByteBuffer partial) {
    partialBytes += partial.remaining();
    if (partialBytes > MAX_PARTIAL_BYTES || Partials.hasDeadLetters(partial)) {
      fail();
    } else {
      partials.add(partial);
    }
  }

  @Override
  public void onCovered() {
    isFinished = true;
    notifyIfFinished();
  }

  @Override
  public void onRecordsSuspected() {
    fail();
  }

  @Override
  public void onOversizedRecord() {
    fail();
  }

  private void fail() {
    job.cancel();
    isFailed = true;
    isFinished = true;
    notifyIfFinished();
  }

  private void notifyIfFinished() {
    if (isFinished && callback != null) {
      callback.accept(isFailed ? Optional.empty() : Optional.of(partials));
    }
  }
}
