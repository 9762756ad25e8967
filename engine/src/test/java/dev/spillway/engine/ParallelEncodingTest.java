package dev.spillway.engine;

import static dev.spillway.engine.Plans.COUNT_ALL;
import static dev.spillway.engine.Plans.ID;
import static dev.spillway.engine.Plans.NAME;
import static dev.spillway.engine.Plans.createAggregate;
import static dev.spillway.engine.Plans.createCall;
import static dev.spillway.engine.Plans.createLiteral;
import static dev.spillway.engine.Plans.createPlan;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.Plans.ViewBuilder;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rows and bytes of a result do not depend on which threads encode it. */
class ParallelEncodingTest {
  private static final List<Executor> BLOCKED_HELPERS = List.of(_ -> {});

  @ParameterizedTest
  @CsvSource({
    "4096, 2097152", // One round.
    "70001, 2097152", // Three rounds in one chunk.
    "70001, 500000", // Shortened rounds in several chunks.
    "9000, 3000" // Slices that are too small for further rounds.
  })
  void helpersEncodeEachRowOnceInKeyOrder(int groupCount, int chunkBytes) {
    var view = new ViewBuilder(List.of(ID), createAggregate(AggregateFunction.MAX, NAME));
    Pipeline pipeline = createPipeline(view, groupCount).setChunkBytes(chunkBytes);
    List<ResultChunk> expectedChunks =
        pipeline.setHelperThreads(BLOCKED_HELPERS).finishOutput(1, 1);

    try (ExecutorService threads = Executors.newFixedThreadPool(3)) {
      pipeline.setHelperThreads(Collections.nCopies(3, threads));

      assertThat(pipeline.finishOutput(1, 1)).isEqualTo(expectedChunks);
      assertThat(pipeline.getRows(1))
          .isEqualTo(
              IntStream.range(0, groupCount)
                  .mapToObj(id -> "{'k0':%d,'a0':'%s'}".formatted(id, createName(id)))
                  .toList());
    }
    for (ResultChunk chunk : expectedChunks) {
      List<Long> offsets = new ArrayList<>();
      for (var batch : MemoryRecords.readableRecords(chunk.batches()).batches()) {
        batch.ensureValid();
        batch.forEach(record -> offsets.add(record.offset()));
      }
      assertThat(offsets).isEqualTo(LongStream.range(0, chunk.rowCount()).boxed().toList());
      assertThat(chunk.batches().remaining()).isLessThan(2 * chunkBytes);
    }
  }

  @Test
  void resultDoesNotWaitForBusyHelper() {
    List<Runnable> queuedTasks = new ArrayList<>();
    Pipeline pipeline =
        createPipeline(new ViewBuilder(List.of(NAME), COUNT_ALL), 5000)
            .setHelperThreads(List.of(queuedTasks::add));

    assertThat(pipeline.getRows(1)).hasSize(5000).isSorted();
    assertThat(queuedTasks).hasSize(1);
  }

  @Test
  void rowOfOmittedGroupsFollowsLastRound() {
    var view = new ViewBuilder(List.of(ID), COUNT_ALL);
    Expression quotient =
        createCall(DataType.BIGINT, ScalarFunction.DIVIDE, view.getKey(0), view.getKey(0));
    view.setHaving(createCall(DataType.BOOLEAN, ScalarFunction.EQUAL, quotient, createLiteral(1)));

    List<String> rows = createPipeline(view, 5000).setHelperThreads(BLOCKED_HELPERS).getRows(1);

    assertThat(rows).hasSize(5000);
    assertThat(rows.get(4998)).isEqualTo("{'k0':4999,'a0':1}");
    assertThat(rows.getLast()).endsWith("'_omitted_group_count':1,'_first_key':[0]}");
  }

  @Test
  void expensiveCallsUseNoHelper() {
    var view = new ViewBuilder(List.of(NAME), COUNT_ALL);
    view.addOutput(
        "has_digit",
        createCall(
            DataType.BOOLEAN, ScalarFunction.REGEXP, view.getKey(0), createLiteral("[0-9]")));
    List<Runnable> queuedTasks = new ArrayList<>();
    Executor helper = queuedTasks::add;

    assertThat(createPipeline(view, 5000).setHelperThreads(List.of(helper)).getRows(1))
        .hasSize(5000);
    assertThat(queuedTasks).isEmpty();
  }

  private static Pipeline createPipeline(ViewBuilder view, int groupCount) {
    String[] events =
        IntStream.range(0, groupCount)
            .map(index -> groupCount - 1 - index)
            .mapToObj(id -> "{'id':%d,'name':'%s'}".formatted(id, createName(id)))
            .toArray(String[]::new);
    return new Pipeline(createPlan(view), events);
  }

  /** Returns a name that compresses badly. */
  private static String createName(int id) {
    return UUID.nameUUIDFromBytes(Integer.toString(id).getBytes(UTF_8)).toString();
  }
}
