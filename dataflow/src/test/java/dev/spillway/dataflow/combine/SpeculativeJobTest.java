package dev.spillway.dataflow.combine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.routing.Job;
import dev.spillway.dataflow.routing.JobListener;
import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.dataflow.routing.RouterStatus;
import dev.spillway.engine.BatchRange;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.InputBatch;
import dev.spillway.log.state.InputChunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SpeculativeJobTest implements JobRunner, Job {
  private static final TablePlan PLAN = createPlan("events");

  private final List<Optional<List<ByteBuffer>>> outcomes = new ArrayList<>();
  private final SpeculativeJob job = new SpeculativeJob(this, PLAN, 1000, createChunk(5));
  private boolean isCancelled;

  @Test
  void partialsAreHeldUntilTheJobIsCovered() {
    ByteBuffer partial = computePartial();
    job.onPartial(partial);
    job.whenFinished(outcomes::add);
    assertThat(outcomes).isEmpty();

    job.onCovered();
    assertThat(outcomes).containsExactly(Optional.of(List.of(partial)));
  }

  @Test
  void aDeadLetterDiscardsAllPartials() {
    job.onPartial(computePartial());
    job.onPartial(computePartial(new BatchRange(ByteBuffer.allocate(9), 0, 0, 0, 1, 0, 1, null)));
    job.whenFinished(outcomes::add);

    assertThat(outcomes).containsExactly(Optional.empty());
    assertThat(isCancelled).isTrue();
  }

  @Test
  void aLostExecutorCancelsTheJobBeforeAnyRecordIsSuspected() {
    job.whenFinished(outcomes::add);
    job.onExecutorLost();

    assertThat(outcomes).containsExactly(Optional.empty());
    assertThat(isCancelled).isTrue();
  }

  @Test
  void matchesOnlyAllOfItsRecordsUnderTheSamePlan() {
    assertThat(job.matches(createPlan("events"), createChunk(5))).isTrue();
    assertThat(job.matches(PLAN, createChunk(4))).isFalse();
    assertThat(job.matches(createPlan("orders"), createChunk(5))).isFalse();
  }

  private static TablePlan createPlan(String tableName) {
    return new TablePlan(
        new TableDefinition(1, tableName, "", false, List.of(), List.of()), List.of());
  }

  private static InputChunk createChunk(int recordCount) {
    return InputChunk.create(7, 0, List.of(new InputBatch(0, 100, 0, 0, recordCount)));
  }

  private static ByteBuffer computePartial(BatchRange... ranges) {
    return new TaskExecutor(PLAN, ClassLoader.getPlatformClassLoader()).execute(List.of(ranges));
  }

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
    throw new UnsupportedOperationException("a speculative job reads no status");
  }

  @Override
  public void addChunk(InputChunk chunk) {}

  @Override
  public void addUnstoredChunk(InputChunk chunk, ByteBuffer content) {
    throw new AssertionError("a speculative chunk is in the log");
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}

  @Override
  public void cancel() {
    isCancelled = true;
  }
}
