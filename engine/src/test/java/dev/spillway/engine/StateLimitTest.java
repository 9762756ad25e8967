package dev.spillway.engine;

import static dev.spillway.engine.Plans.COUNT_ALL;
import static dev.spillway.engine.Plans.DEAD_LETTERS;
import static dev.spillway.engine.Plans.ID;
import static dev.spillway.engine.Plans.NAME;
import static dev.spillway.engine.Plans.createAggregate;
import static dev.spillway.engine.Plans.createPlan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.Plans.ViewBuilder;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.batch.DecompressedSize;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TablePlan;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The bound on the state of input that is not aggregated yet, and the size of a result's chunks.
 */
class StateLimitTest {
  private static final int RECORD_COUNT = 2000;

  @ParameterizedTest
  @ValueSource(ints = {0, 5000})
  void theBoundCoversDistinctKeysOfAnyLength(int paddingLength) {
    TablePlan plan =
        createPlan(
            new ViewBuilder(List.of(NAME), COUNT_ALL),
            new ViewBuilder(List.of(ID, NAME)),
            new ViewBuilder(List.of(ID), createAggregate(AggregateFunction.MAX, NAME)));
    BatchRange batch = createBatch(paddingLength);
    long partialBytes = new TaskExecutor(plan, Pipeline.UDFS).execute(List.of(batch)).remaining();

    assertThat(computeBound(plan, batch))
        .isBetween(partialBytes, 2 * partialBytes + 300L * RECORD_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 300000", "30, 1, 200000", "5000, 5000, 100"})
  void theBoundCoversRecordsThatEveryViewRejects(int recordCount, int distinctCount, int length) {
    Expression failingKey = Plans.createCall(DataType.BIGINT, ScalarFunction.CAST, NAME);
    TablePlan plan =
        createPlan(
            Stream.generate(() -> new ViewBuilder(List.of(failingKey)))
                .limit(10)
                .toArray(ViewBuilder[]::new));
    List<String> events = new ArrayList<>();
    for (int index = 0; index < recordCount; index++) {
      byte[] bytes = new byte[length];
      new SplittableRandom(index % distinctCount).nextBytes(bytes);
      events.add("{'name':'x','other':'" + Base64.getEncoder().encodeToString(bytes) + "'}");
    }
    BatchRange batch = Pipeline.createRange(0, 0, events);

    long partialBytes = new TaskExecutor(plan, Pipeline.UDFS).execute(List.of(batch)).remaining();
    assertThat(partialBytes)
        .isBetween((long) batch.batch().remaining(), computeBound(plan, batch) * 11 / 10);
  }

  @Test
  void stringsThatNoViewStoresCountOnlyAsCompressedDeadLetters() {
    TablePlan plan =
        createPlan(new ViewBuilder(List.of(ID), createAggregate(AggregateFunction.COUNT, NAME)));

    assertThat(computeBound(plan, createBatch(5000))).isLessThan(1000L * RECORD_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3000})
  void chunksHoldAllRowsOfAView(int chunkBytes) {
    ViewBuilder view = new ViewBuilder(List.of(ID, NAME), COUNT_ALL);
    TablePlan plan = createPlan(view, new ViewBuilder(List.of(ID, NAME), COUNT_ALL).setTopK(1, 0));
    for (int outputId = 1; outputId <= 2; outputId++) {
      assertChunksHoldAllRows(
          new Pipeline(plan, List.of(createBatch(500)), 7), outputId, chunkBytes, RECORD_COUNT);
    }
  }

  @Test
  void chunksHoldAllDeadLetters() {
    List<BatchRange> batches =
        List.of(
            Pipeline.createRange(0, 0, List.of("{")),
            Pipeline.createRange(0, 1, IntStream.range(0, 3000).mapToObj(i -> "{" + i).toList()));
    Pipeline pipeline = new Pipeline(createPlan(new ViewBuilder(List.of(ID))), batches, 0);

    assertChunksHoldAllRows(pipeline, DEAD_LETTERS, 1000, 3001);
  }

  private static void assertChunksHoldAllRows(
      Pipeline pipeline, int outputId, int chunkBytes, int rowCount) {
    List<String> expectedRows = pipeline.getRows(outputId);
    pipeline.setChunkBytes(chunkBytes);
    assertThat(pipeline.getRows(outputId)).hasSize(rowCount).isEqualTo(expectedRows);
    assertThat(pipeline.finishOutput(outputId, 1))
        .hasSizeGreaterThan(2)
        .allMatch(chunk -> chunk.rowCount() > 0);
  }

  static long computeBound(TablePlan plan, BatchRange batch) {
    return new StateBound(plan)
        .computeSize(batch.batch(), batch.recordCount(), new DecompressedSize())
        .state()
        .totalBytes();
  }

  private static BatchRange createBatch(int paddingLength) {
    String padding = "x".repeat(paddingLength);
    return Pipeline.createRange(
        0,
        0,
        IntStream.range(0, RECORD_COUNT)
            .mapToObj(id -> "{'id':%d,'name':'%d%s'}".formatted(id, id, padding))
            .toList());
  }
}
