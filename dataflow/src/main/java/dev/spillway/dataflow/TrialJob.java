package dev.spillway.dataflow;

import dev.spillway.dataflow.routing.Job;
import dev.spillway.dataflow.routing.JobListener;
import dev.spillway.engine.StateBound;
import dev.spillway.engine.StateSize;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Aggregates a batch that is not admitted yet, only to learn the size of its state. It must not
 * cause a poison verdict, because the batch has no offset.
 */
final class TrialJob implements JobListener {
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final CompletableFuture<Optional<StateSize>> result = new CompletableFuture<>();
  private final Function<JobListener, Job> jobFactory;
  private final StateBound bound;
  private final long maxBytes;
  private StateSize size = StateSize.ZERO;
  private int attemptCount;
  private Job job;

  /** Starts the job, which stops early once the size exceeds {@code maxBytes}. */
  TrialJob(Function<JobListener, Job> jobFactory, StateBound bound, long maxBytes) {
    this.jobFactory = jobFactory;
    this.bound = bound;
    this.maxBytes = maxBytes;
    job = jobFactory.apply(this);
  }

  /** The size is absent if the batch has repeatedly lost its executor. */
  CompletableFuture<Optional<StateSize>> getResult() {
    return result;
  }

  @Override
  public void onPartial(ByteBuffer partial) {
    size = size.addInput(bound.measurePartial(partial));
    if (size.totalBytes() > maxBytes) {
      job.cancel();
      onCovered();
    }
  }

  @Override
  public void onCovered() {
    result.complete(Optional.of(size));
  }

  @Override
  public void onExecutorLost() {
    job.cancel();
    size = StateSize.ZERO;
    if (++attemptCount < MAX_ATTEMPT_COUNT) {
      job = jobFactory.apply(this);
    } else {
      result.complete(Optional.empty());
    }
  }
}
