package dev.spillway.engine;

import static dev.spillway.engine.Plans.AMOUNT;
import static dev.spillway.engine.Plans.COUNT_ALL;
import static dev.spillway.engine.Plans.ID;
import static dev.spillway.engine.Plans.NAME;
import static dev.spillway.engine.Plans.SCORE;
import static dev.spillway.engine.Plans.createAggregate;
import static dev.spillway.engine.Plans.createCall;
import static dev.spillway.engine.Plans.createLiteral;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.Plans.ViewBuilder;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TablePlan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Groups that pass through blocks and sorted runs give the rows of a merge in memory. */
class SpilledMergeTest {
  private static final int BLOCK_BYTES = 60;
  private static final long START = Pipeline.WINDOW_START;

  static Stream<TablePlan> listPlans() {
    return Stream.of(
            new ViewBuilder(List.of(), COUNT_ALL),
            new ViewBuilder(List.of(ID), COUNT_ALL, createAggregate(AggregateFunction.MAX, NAME)),
            new ViewBuilder(List.of(NAME, ID), createAggregate(AggregateFunction.SUM, AMOUNT)),
            new ViewBuilder(List.of(NAME), createAggregate(AggregateFunction.SUM, SCORE)),
            new ViewBuilder(List.of(ID), COUNT_ALL)
                .setHaving(new Expression.Literal(DataType.BOOLEAN, false)),
            addFailingHaving(new ViewBuilder(List.of(ID, NAME), COUNT_ALL), 1),
            addFailingHaving(new ViewBuilder(List.of(ID, NAME), COUNT_ALL), 7),
            addFailingHaving(new ViewBuilder(List.of(ID), COUNT_ALL).setTopK(5), 1),
            addFailingHaving(new ViewBuilder(List.of(ID, NAME), COUNT_ALL).setTopK(2, 1), 1))
        .map(Plans::createPlan);
  }

  @ParameterizedTest
  @MethodSource("listPlans")
  void rowsAreEqual(TablePlan plan) {
    assertSameRows(plan, merger -> readRows(merger.finish(START, START + 1000)));
  }

  @ParameterizedTest
  @MethodSource("listPlans")
  void partitionsAreEqual(TablePlan plan) {
    List<Integer> keyIndexes =
        plan.views().getFirst().groupKeys().isEmpty() ? List.of() : List.of(0);
    Partitioning partitioning = new Partitioning(keyIndexes, 3);

    assertSameRows(plan, merger -> readRows(merger.finish(START, START + 1000, partitioning)));
  }

  @ParameterizedTest
  @MethodSource("listPlans")
  void panesAreEqual(TablePlan plan) {
    assertSameRows(
        plan,
        merger -> {
          WindowMerger window = new WindowMerger(plan, 1);
          readChunks(merger.finishPane()).forEach(chunk -> window.add(chunk.batches()));
          return readRows(window.finish(START, START + 1000));
        });
  }

  static Stream<TablePlan> listRankedPlans() {
    return listPlans().filter(plan -> plan.views().getFirst().topK().isPresent());
  }

  @ParameterizedTest
  @MethodSource("listRankedPlans")
  void candidatesAreEqual(TablePlan plan) {
    assertSameRows(
        plan,
        merger -> {
          List<String> rows = new ArrayList<>();
          for (ByteBuffer candidates :
              merger.selectCandidates(START, START + 1000, KeyGroups.onePerPartition(3))) {
            WindowMerger ranking = new WindowMerger(plan, 1);
            ranking.addCandidates(candidates);
            rows.addAll(readRows(ranking.finish(START, START + 1000)));
          }
          return rows;
        });
  }

  /** The clause fails for even ids, and passes for the others only if {@code quotient} is 1. */
  private static ViewBuilder addFailingHaving(ViewBuilder view, long quotient) {
    Expression parity =
        createCall(DataType.BIGINT, ScalarFunction.MODULO, view.getKey(0), createLiteral(2));
    Expression division =
        createCall(DataType.BIGINT, ScalarFunction.DIVIDE, createLiteral(1), parity);
    return view.setHaving(
        createCall(DataType.BOOLEAN, ScalarFunction.EQUAL, division, createLiteral(quotient)));
  }

  private static void assertSameRows(TablePlan plan, Function<WindowMerger, List<String>> finish) {
    Random random = new Random(1);
    TaskExecutor executor = new TaskExecutor(plan, Pipeline.UDFS);
    Combiner retained = new Combiner(plan);
    Combiner drained = new Combiner(plan);
    WindowMerger inMemory = new WindowMerger(plan, 1);
    WindowMerger spilled = new WindowMerger(plan, 1);
    for (int task = 0; task < 12; task++) {
      List<String> events = IntStream.range(0, 400).mapToObj(_ -> createEvent(random)).toList();
      ByteBuffer partial = executor.execute(List.of(Pipeline.createRange(0, 400L * task, events)));
      retained.add(partial);
      drained.add(partial);
      if (task < 11) {
        drained.drainGroups(_ -> KeyGroups.SINGLE, BLOCK_BYTES, (_, _, rows) -> spilled.add(rows));
        spilled.spillGroups(BLOCK_BYTES, block -> block::duplicate);
      }
    }
    inMemory.add(retained.split(1, KeyGroups.SINGLE)[0]);
    spilled.add(drained.split(1, KeyGroups.SINGLE)[0]);

    assertThat(spilled.getRecordCount()).isEqualTo(4_800);
    assertThat(finish.apply(spilled)).isEqualTo(finish.apply(inMemory));
  }

  private static String createEvent(Random random) {
    return "{'id':%s,'name':'%s','amount':%d.25,'score':%s}"
        .formatted(
            random.nextInt(50) == 0 ? "null" : random.nextInt(-700, 700),
            Integer.toString(random.nextInt(600), 36).repeat(3),
            random.nextInt(),
            random.nextDouble());
  }

  private static List<ResultChunk> readChunks(ResultEncoder encoder) {
    List<ResultChunk> chunks = new ArrayList<>();
    do {
      chunks.add(encoder.encodeChunk(500));
    } while (!chunks.getLast().isLast());
    assertThat(chunks.size() == 1 || chunks.stream().allMatch(chunk -> chunk.rowCount() > 0))
        .isTrue();
    return chunks;
  }

  private static List<String> readRows(ResultEncoder encoder) {
    List<String> rows = new ArrayList<>();
    for (ResultChunk chunk : readChunks(encoder)) {
      for (var record : MemoryRecords.readableRecords(chunk.batches()).records()) {
        rows.add(chunk.partition() + " " + Utils.utf8(record.value()));
      }
    }
    return rows;
  }
}
