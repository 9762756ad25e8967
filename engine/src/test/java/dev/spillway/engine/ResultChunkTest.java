package dev.spillway.engine;

import static dev.spillway.engine.Plans.COUNT_ALL;
import static dev.spillway.engine.Plans.DEAD_LETTERS;
import static dev.spillway.engine.Plans.ID;
import static dev.spillway.engine.Plans.NAME;
import static dev.spillway.engine.Plans.createPlan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.Plans.ViewBuilder;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.TablePlan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The chunks of a result hold all of its rows, whatever their size. */
class ResultChunkTest {
  private static final int RECORD_COUNT = 2000;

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
