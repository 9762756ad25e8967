package dev.spillway.dataflow.combine;

import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.dataflow.routing.RouterStatus;
import dev.spillway.dataflow.routing.task.Job;
import dev.spillway.dataflow.routing.task.JobListener;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.input.InputChunk;
import java.util.ArrayList;
import java.util.List;

/** Records the chunks and cancellations of all its jobs, and runs no task. */
final class RecordingJobRunner implements JobRunner, Job {
  final List<InputChunk> startedChunks = new ArrayList<>();
  int cancelledCount;

  @Override
  public Job openJob(TablePlan plan, long endMillis, JobListener listener) {
    return this;
  }

  @Override
  public boolean isSlow(TablePlan plan) {
    return false;
  }

  @Override
  public double getNanosPerRecord(TablePlan plan) {
    return 0;
  }

  @Override
  public RouterStatus getStatus() {
    throw new UnsupportedOperationException("speculation reads no status");
  }

  @Override
  public void addChunk(InputChunk chunk) {
    startedChunks.add(chunk);
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}

  @Override
  public void cancel() {
    cancelledCount++;
  }
}
