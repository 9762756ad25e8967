package dev.spillway.dataflow.combine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.spillway.dataflow.runtime.DataflowMetrics;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.input.InputBatch;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.Slices;
import dev.spillway.sql.SqlPlanner;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which uncommitted batches are aggregated, under plans from the SQL planner. */
class SpeculatorTest {
  private static final long CHUNK_ID = 7;
  private static final int TABLE_ID = 1;
  private static final long END_MILLIS = 1_000;
  private static final long DUE_MILLIS = END_MILLIS - 10;
  private static final List<BatchDescriptor> BATCHES = List.of(createBatch(TABLE_ID, 5, 100));

  private final RecordingJobRunner runner = new RecordingJobRunner();
  private final Speculator speculator =
      new Speculator(runner, new DataflowMetrics(new PrometheusRegistry()));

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

    assertThat(runner.startedChunks).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"1000, 799, 0", "1000, 800, 1", "1000, 999, 1", "1000, 1000, 0", "800, 790, 0"})
  void startsOnlyShortlyBeforeAWindowEnds(long sliceEndMillis, long nowMillis, int expectedCount) {
    speculator.startIfDue(createCountingSlice(sliceEndMillis), nowMillis, CHUNK_ID, BATCHES);

    assertThat(runner.startedChunks).hasSize(expectedCount);
  }

  @Test
  void skipsTheBytesOfOtherTables() {
    List<BatchDescriptor> batches =
        List.of(createBatch(9, 1, 70), createBatch(TABLE_ID, 2, 80), createBatch(TABLE_ID, 3, 90));

    speculator.startIfDue(createCountingSlice(END_MILLIS), DUE_MILLIS, CHUNK_ID, batches);

    assertThat(runner.startedChunks.getFirst().getBatches())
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
    assertThat(runner.cancelledCount).isOne();
  }

  @Test
  void cancelsTheJobOfAChunkThatDoesNotCommit() {
    Slice slice = createCountingSlice(END_MILLIS);
    speculator.startIfDue(slice, DUE_MILLIS, CHUNK_ID, BATCHES);
    speculator.startIfDue(slice, DUE_MILLIS, CHUNK_ID + 1, BATCHES);

    speculator.cancelDecided(chunkId -> chunkId == CHUNK_ID);

    assertThat(runner.cancelledCount).isOne();
    assertThat(speculator.take(slice.plan(), runner.startedChunks.getFirst())).isNull();
    assertThat(speculator.take(slice.plan(), runner.startedChunks.getLast())).isNotNull();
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
}
