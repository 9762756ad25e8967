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
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.spillway.engine.Plans.ViewBuilder;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.RankFunction;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** State that passes through blocks and sorted runs gives the rows of a merge in memory. */
class SpilledMergeTest {
  private static final int BLOCK_BYTES = 60;
  private static final BlockStore STORE = new BlockStore(BLOCK_BYTES, block -> block::duplicate);

  /** Each task becomes a run, and there are more than one merge can read. */
  private static final int TASK_COUNT = Run.MAX_OPEN_BLOCK_COUNT + 32;

  private static final int TASK_RECORD_COUNT = 30;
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
            addFailingHaving(new ViewBuilder(List.of(ID, NAME), COUNT_ALL).setTopK(2, 1), 1),
            new ViewBuilder(List.of(ID, NAME), COUNT_ALL).setTopK(3000),
            new ViewBuilder(List.of(ID, NAME), COUNT_ALL).setTopK(2, 0),
            new ViewBuilder(List.of(SCORE, NAME), COUNT_ALL).setTopK(1, 0),
            new ViewBuilder(List.of(ID, NAME), COUNT_ALL).setTopK(1, 1, 0),
            new ViewBuilder(List.of(ID), COUNT_ALL).setTopK(40).setRankFunction(RankFunction.RANK),
            new ViewBuilder(List.of(ID, SCORE), COUNT_ALL)
                .setTopK(2, 1)
                .setRankFunction(RankFunction.DENSE_RANK),
            new ViewBuilder(List.of(), listSetAggregates()),
            new ViewBuilder(List.of(SCORE), listSetAggregates()),
            new ViewBuilder(List.of(SCORE), listSetAggregates()).setTopK(7),
            addFailingRankFilter(new ViewBuilder(List.of(ID, NAME), COUNT_ALL), 1),
            addFailingRankFilter(new ViewBuilder(List.of(ID, NAME), COUNT_ALL), 7))
        .map(Plans::createPlan);
  }

  /** Their sets exceed a block in one task without keys, and in the merge of runs with keys. */
  private static Aggregate[] listSetAggregates() {
    return new Aggregate[] {
      createAggregate(AggregateFunction.COUNT_DISTINCT, ID),
      COUNT_ALL,
      createAggregate(AggregateFunction.COUNT_DISTINCT, NAME),
      createAggregate(AggregateFunction.APPROX_COUNT_DISTINCT, AMOUNT),
      new Aggregate(
          AggregateFunction.PERCENTILE,
          ID,
          Expression.Literal.TRUE,
          DataType.collection(TypeKind.ARRAY, DataType.DOUBLE),
          List.of(0.7, 0.1)),
      createAggregate(AggregateFunction.VAR_SAMP, SCORE)
    };
  }

  @ParameterizedTest
  @MethodSource("listPlans")
  void rowsAreEqual(TablePlan plan) {
    assertSameRows(plan, merger -> readRows(merger, Partitioning.NONE));
  }

  @ParameterizedTest
  @MethodSource("listPlans")
  void partitionsAreEqual(TablePlan plan) {
    List<Integer> keyIndexes =
        plan.views().getFirst().groupKeys().isEmpty() ? List.of() : List.of(0);
    Partitioning partitioning = new Partitioning(keyIndexes, 3);

    assertSameRows(plan, merger -> readRows(merger, partitioning));
  }

  @ParameterizedTest
  @MethodSource("listPlans")
  void panesAreEqual(TablePlan plan) {
    assertSameRows(
        plan,
        merger -> {
          WindowMerger window = new WindowMerger(plan, 1);
          readChunks(merger.finishPane()).forEach(chunk -> window.add(chunk.batches()));
          return readRows(window, Partitioning.NONE);
        });
  }

  static Stream<TablePlan> listRankedPlans() {
    return listPlans().filter(plan -> plan.views().getFirst().getDistribution().isRanked());
  }

  @ParameterizedTest
  @MethodSource("listRankedPlans")
  void candidatesAreEqual(TablePlan plan) {
    assertSameRows(
        plan,
        merger -> {
          int groupCount = plan.views().getFirst().getDistribution().getResultGroupCount(3);
          KeyGroups resultGroups = KeyGroups.onePerPartition(groupCount);
          List<WindowMerger> rankings =
              Stream.generate(() -> new WindowMerger(plan, 1)).limit(groupCount).toList();
          merger.drainCandidates(
              START,
              START + 1000,
              resultGroups,
              (candidates, group) -> {
                rankings.get(group).addCandidates(candidates);
                rankings.get(group).spillState(STORE);
              });
          List<ByteBuffer> remaining = merger.selectCandidates(START, START + 1000, resultGroups);
          List<String> rows = new ArrayList<>();
          for (int group = 0; group < rankings.size(); group++) {
            rankings.get(group).addCandidates(remaining.get(group));
            rankings.get(group).limitFanIn(STORE);
            rows.addAll(readRows(rankings.get(group), Partitioning.NONE));
          }
          return rows;
        });
  }

  @Test
  void deadLettersAreEqual() {
    assertSameRows(
        Plans.createPlan(new ViewBuilder(List.of(ID), COUNT_ALL)),
        Plans.DEAD_LETTERS,
        merger -> {
          List<String> rows = readRows(merger, Partitioning.NONE);
          assertThat(rows).hasSizeGreaterThan(Run.MAX_OPEN_BLOCK_COUNT);
          return rows;
        });
  }

  /** The store fails at its 1st, 2nd, 4th, 8th and so on block, until the step succeeds. */
  @ParameterizedTest
  @MethodSource("listPlans")
  void aStepIsRepeatedAfterTheStoreHasFailed(TablePlan plan) {
    assertSameRows(
        plan,
        merger -> {
          for (int maxBlockCount = 0; ; maxBlockCount = 2 * maxBlockCount + 1) {
            BlockStore failingStore = createFailingStore(maxBlockCount);
            if (catchThrowable(() -> merger.rankRuns(START, START + 1000, failingStore)) == null) {
              return readRows(merger, Partitioning.NONE);
            }
          }
        });
  }

  private static BlockStore createFailingStore(int maxBlockCount) {
    AtomicInteger blockCount = new AtomicInteger();
    return new BlockStore(
        BLOCK_BYTES,
        block -> {
          if (blockCount.incrementAndGet() > maxBlockCount) {
            throw new UncheckedIOException(new IOException("the disk is full"));
          }
          return block::duplicate;
        });
  }

  /** The clause fails for even ids, and passes for the others only if {@code quotient} is 1. */
  private static Expression createFailingCondition(ViewBuilder view, long quotient) {
    Expression parity =
        createCall(DataType.BIGINT, ScalarFunction.MODULO, view.getKey(0), createLiteral(2));
    Expression division =
        createCall(DataType.BIGINT, ScalarFunction.DIVIDE, createLiteral(1), parity);
    return createCall(DataType.BOOLEAN, ScalarFunction.EQUAL, division, createLiteral(quotient));
  }

  private static ViewBuilder addFailingHaving(ViewBuilder view, long quotient) {
    return view.setHaving(createFailingCondition(view, quotient));
  }

  private static ViewBuilder addFailingRankFilter(ViewBuilder view, long quotient) {
    return view.setTopK(3, 1).setRankFilter(createFailingCondition(view, quotient));
  }

  private static void assertSameRows(TablePlan plan, Function<WindowMerger, List<String>> finish) {
    assertSameRows(plan, 1, finish);
  }

  private static void assertSameRows(
      TablePlan plan, int outputId, Function<WindowMerger, List<String>> finish) {
    Random random = new Random(1);
    TaskExecutor executor = new TaskExecutor(plan, Pipeline.UDFS);
    Combiner retained = new Combiner(plan);
    Combiner drained = new Combiner(plan);
    WindowMerger inMemory = new WindowMerger(plan, outputId);
    WindowMerger spilled = new WindowMerger(plan, outputId);
    for (int task = 0; task < TASK_COUNT; task++) {
      List<String> events =
          Stream.generate(() -> createEvent(random)).limit(TASK_RECORD_COUNT).toList();
      // The tasks finish in another order than that of their offsets.
      long baseOffset = (long) TASK_RECORD_COUNT * (TASK_COUNT - task);
      ByteBuffer partial =
          executor.execute(List.of(Pipeline.createRange(task % 3, baseOffset, events)));
      retained.add(partial);
      drained.add(partial);
      if (task < TASK_COUNT - 1) {
        drained.drainState(
            _ -> KeyGroups.SINGLE,
            BLOCK_BYTES,
            (blockOutputId, _, rows) -> {
              if (blockOutputId == outputId) {
                spilled.add(rows);
              }
            });
        spilled.spillState(STORE);
      }
    }
    inMemory.add(retained.split(outputId, KeyGroups.SINGLE)[0]);
    spilled.add(drained.split(outputId, KeyGroups.SINGLE)[0]);
    spilled.spillState(STORE);
    spilled.limitFanIn(STORE);

    assertThat(spilled.getRecordCount()).isEqualTo(TASK_COUNT * TASK_RECORD_COUNT);
    assertThat(finish.apply(spilled)).isEqualTo(finish.apply(inMemory));
  }

  private static String createEvent(Random random) {
    if (random.nextInt(10) == 0) {
      return "invalid " + random.nextInt();
    }
    return "{'id':%s,'name':'%s','amount':%d.25,'score':%s}"
        .formatted(
            random.nextInt(50) == 0 ? "null" : random.nextInt(-700, 700),
            Integer.toString(random.nextInt(600), 36).repeat(3),
            random.nextInt(),
            random.nextInt(-40, 40) / 8.0);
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

  private static List<String> readRows(WindowMerger merger, Partitioning partitioning) {
    merger.rankRuns(START, START + 1000, STORE);
    ResultEncoder encoder = merger.finish(START, START + 1000, partitioning);
    List<String> rows = new ArrayList<>();
    for (ResultChunk chunk : readChunks(encoder)) {
      for (var record : MemoryRecords.readableRecords(chunk.batches()).records()) {
        rows.add(chunk.partition() + " " + Utils.utf8(record.value()));
      }
    }
    return rows;
  }
}
