package dev.spillway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.Plans.ViewBuilder;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TablePlan;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Any number of results can wait between two chunks, so none may retain its evaluated rows. */
class PausedResultTest {
  private static final int KEY_BYTES = 2_000;
  private static final int COLUMN_COUNT = 200;
  private static final int GROUP_COUNT = 6;
  private static final int RESULT_COUNT = 40;

  @ParameterizedTest
  @CsvSource({"false, 1, 1", "true, 1, 1", "false, 16, 1000000", "true, 16, 1000000"})
  void retainsNoRowsBetweenChunks(boolean isRanked, int partitionCount, int chunkBytes) {
    ViewBuilder view = isRanked ? createWideView().setTopK(GROUP_COUNT) : createWideView();

    assertNoRowIsRetained(view, new Partitioning(List.of(0), partitionCount), chunkBytes, 1);
  }

  @Test
  void retainsNoRowsBeforeTheOmissionRow() {
    assertNoRowIsRetained(createViewWithOmission(), Partitioning.NONE, 1, GROUP_COUNT - 1);
  }

  @Test
  void rowsRanksAndOmissionsDoNotDependOnTheChunkSize() {
    TablePlan plan = Plans.createPlan(createViewWithOmission());
    String[] events = createEvents().toArray(String[]::new);

    List<String> rows = new Pipeline(plan, events).setChunkBytes(1).getRows(1);

    assertThat(rows).hasSize(GROUP_COUNT).isEqualTo(new Pipeline(plan, events).getRows(1));
    assertThat(rows.getLast()).contains("'_omitted_group_count':1,");
  }

  private static void assertNoRowIsRetained(
      ViewBuilder view, Partitioning partitioning, int chunkBytes, int chunkCount) {
    TablePlan plan = Plans.createPlan(view);
    Combiner combiner = new Combiner(plan);
    combiner.add(
        new TaskExecutor(plan, Pipeline.UDFS)
            .execute(List.of(Pipeline.createRange(0, 0, createEvents()))));
    ByteBuffer groups = combiner.split(1, KeyGroups.SINGLE)[0];
    List<ResultEncoder> encoders = new ArrayList<>();
    long initialBytes = measureUsedHeap();

    for (int index = 0; index < RESULT_COUNT; index++) {
      WindowMerger merger = new WindowMerger(plan, 1);
      merger.add(groups.duplicate());
      encoders.add(merger.finish(0, 1000, partitioning));
      for (int chunk = 0; chunk < chunkCount; chunk++) {
        assertThat(encoders.getLast().encodeChunk(chunkBytes).isLast()).isFalse();
      }
    }

    assertThat((measureUsedHeap() - initialBytes) / RESULT_COUNT)
        .isLessThan((long) KEY_BYTES * COLUMN_COUNT);
    assertThat(encoders).allMatch(encoder -> encoder.encodeChunk(chunkBytes).rowCount() > 0);
  }

  static long measureUsedHeap() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static ViewBuilder createWideView() {
    ViewBuilder view = new ViewBuilder(List.of(Plans.NAME), Plans.COUNT_ALL);
    for (int index = 0; index < COLUMN_COUNT; index++) {
      view.addOutput(
          "c" + index,
          Plans.createCall(
              DataType.STRING,
              ScalarFunction.CONCAT,
              view.getKey(0),
              Plans.createLiteral(Integer.toString(index))));
    }
    return view;
  }

  /** The rank filter divides by zero at rank 2, and is true at every other rank. */
  private static ViewBuilder createViewWithOmission() {
    Expression divisor =
        Plans.createCall(
            DataType.BIGINT,
            ScalarFunction.SUBTRACT,
            Expression.Variable.ROW_NUMBER,
            Plans.createLiteral(2));
    Expression quotient =
        Plans.createCall(DataType.BIGINT, ScalarFunction.DIVIDE, Plans.createLiteral(0), divisor);
    return createWideView()
        .setTopK(GROUP_COUNT)
        .setRankFilter(
            Plans.createCall(
                DataType.BOOLEAN, ScalarFunction.EQUAL, quotient, Plans.createLiteral(0)));
  }

  private static List<String> createEvents() {
    return IntStream.range(0, GROUP_COUNT)
        .mapToObj(index -> "{'name':'" + index + "a".repeat(KEY_BYTES) + "'}")
        .toList();
  }
}
