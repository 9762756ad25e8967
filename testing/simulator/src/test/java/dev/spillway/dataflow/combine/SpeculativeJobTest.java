package dev.spillway.dataflow.combine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.input.InputBatch;
import dev.spillway.log.state.input.InputChunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SpeculativeJobTest {
  private static final TablePlan PLAN = createPlan("events");

  private final List<Optional<List<ByteBuffer>>> outcomes = new ArrayList<>();
  private final RecordingJobRunner runner = new RecordingJobRunner();
  private final SpeculativeJob job = new SpeculativeJob(runner, PLAN, 1000, createChunk(5));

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
    assertThat(runner.cancelledCount).isOne();
  }

  @Test
  void survivesALostExecutorAndIsCancelledBeforeAnyRecordIsSuspected() {
    job.whenFinished(outcomes::add);
    job.onExecutorLost();
    assertThat(outcomes).isEmpty();

    job.onRecordsSuspected();

    assertThat(outcomes).containsExactly(Optional.empty());
    assertThat(runner.cancelledCount).isOne();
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
}
