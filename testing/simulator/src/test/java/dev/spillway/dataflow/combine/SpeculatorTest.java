package dev.spillway.dataflow.combine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.spillway.dataflow.routing.Job;
import dev.spillway.dataflow.routing.JobListener;
import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.dataflow.routing.RouterStatus;
import dev.spillway.dataflow.runtime.DataflowMetrics;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.BatchDescriptor;
import dev.spillway.log.state.InputBatch;
import dev.spillway.log.state.InputChunk;
import dev.spillway.log.state.ProducerKey;
import dev.spillway.log.state.Slice;
import dev.spillway.log.state.Slices;
import dev.spillway.sql.SqlPlanner;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which uncommitted batches are aggregated, under plans from the SQL planner. */
class SpeculatorTest implements JobRunner, Job {
  private static final long CHUNK_ID = 7;
  private static final int TABLE_ID = 1;
  private static final long END_MILLIS = 1_000;
  private static final long DUE_MILLIS = END_MILLIS - 10;
  private static final List<BatchDescriptor> BATCHES = List.of(createBatch(TABLE_ID, 5, 100));

  private final Speculator speculator =
      new Speculator(this, new DataflowMetrics(new PrometheusRegistry()));
  private final List<InputChunk> startedChunks = new ArrayList<>();
  private int cancelledCount;

  /** The commit sets the arrival time, and may do so in the next window. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          COUNT(*) | TRUE | id | 1
          MAX(arrival_time) | TRUE | id | 0
          MAX(PROCTIME()) | TRUE | id | 0
          COUNT(*) FILTER (WHERE EXTRACT(SECOND FROM window_end) = 1) | TRUE | id | 0
          COUNT(*) | EXTRACT(SECOND FROM window_start) = 1 | id | 0
          COUNT(*) | TRUE | EXTRACT(SECOND FROM arrival_time) | 0
          """)
  void startsOnlyIfNoRecordExpressionReadsTheArrivalTime(
      String aggregate, String filter, String key, int expectedCount) {
    Slice slice = createSlice(aggregate, filter, key, END_MILLIS);

    speculator.startIfDue(slice, DUE_MILLIS, CHUNK_ID, BATCHES);

    assertThat(startedChunks).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"1000, 929, 0", "1000, 930, 1", "1000, 999, 1", "1000, 1000, 0", "800, 790, 0"})
  void startsOnlyShortlyBeforeAWindowEnds(long sliceEndMillis, long nowMillis, int expectedCount) {
    speculator.startIfDue(createCountingSlice(sliceEndMillis), nowMillis, CHUNK_ID, BATCHES);

    assertThat(startedChunks).hasSize(expectedCount);
  }

  @Test
  void skipsTheBytesOfOtherTables() {
    List<BatchDescriptor> batches =
        List.of(createBatch(9, 1, 70), createBatch(TABLE_ID, 2, 80), createBatch(TABLE_ID, 3, 90));

    speculator.startIfDue(createCountingSlice(END_MILLIS), DUE_MILLIS, CHUNK_ID, batches);

    assertThat(startedChunks.getFirst().getBatches())
        .extracting(InputBatch::byteOffset, InputBatch::length, InputBatch::recordCount)
        .containsExactly(tuple(70, 80, 2), tuple(150, 90, 3));
  }

  @Test
  void cancelsTheJobOfAChunkThatCommitsWithoutOneOfItsBatches() {
    Slice slice = createCountingSlice(END_MILLIS);
    List<BatchDescriptor> batches =
        List.of(createBatch(TABLE_ID, 2, 80), createBatch(TABLE_ID, 3, 90));
    speculator.startIfDue(slice, DUE_MILLIS, CHUNK_ID, batches);
    InputChunk committed =
        InputChunk.create(CHUNK_ID, DUE_MILLIS, List.of(new InputBatch(80, 90, 0, 0, 3)));

    assertThat(speculator.take(slice.plan(), committed)).isNull();
    assertThat(cancelledCount).isOne();
  }

  @Test
  void cancelsTheJobOfAChunkThatDoesNotCommit() {
    Slice slice = createCountingSlice(END_MILLIS);
    speculator.startIfDue(slice, DUE_MILLIS, CHUNK_ID, BATCHES);
    speculator.startIfDue(slice, DUE_MILLIS, CHUNK_ID + 1, BATCHES);

    speculator.cancelDecided(chunkId -> chunkId == CHUNK_ID);

    assertThat(cancelledCount).isOne();
    assertThat(speculator.take(slice.plan(), startedChunks.getFirst())).isNull();
    assertThat(speculator.take(slice.plan(), startedChunks.getLast())).isNotNull();
  }

  private static Slice createCountingSlice(long endMillis) {
    return createSlice("COUNT(*)", "TRUE", "id", endMillis);
  }

  private static Slice createSlice(String aggregate, String filter, String key, long endMillis) {
    String script =
        """
        CREATE TABLE events (id BIGINT, arrival_time AS PROCTIME()) WITH ('format' = 'json');
        CREATE VIEW totals AS SELECT window_start, window_end, %s AS total
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
        WHERE %s GROUP BY window_start, window_end, %s
        """
            .formatted(aggregate, filter, key);
    Catalog catalog =
        new SqlPlanner(SpeculatorTest.class.getClassLoader()).apply(Catalog.EMPTY, script);
    return Slices.createOpenSlice(catalog.getTablePlan(catalog.tables().getFirst()), 0, endMillis);
  }

  private static BatchDescriptor createBatch(int tableId, int recordCount, int length) {
    return new BatchDescriptor(tableId, 0, ProducerKey.forKafka(1, 0, 0), recordCount, 0, length);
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
    throw new UnsupportedOperationException("the speculator reads no status");
  }

  @Override
  public void addChunk(InputChunk chunk) {
    startedChunks.add(chunk);
  }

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
    cancelledCount++;
  }
}
