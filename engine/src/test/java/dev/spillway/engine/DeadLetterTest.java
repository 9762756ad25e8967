package dev.spillway.engine;

import static dev.spillway.engine.Pipeline.createRange;
import static dev.spillway.engine.Plans.COUNT_ALL;
import static dev.spillway.engine.Plans.DEAD_LETTERS;
import static dev.spillway.engine.Plans.ID;
import static dev.spillway.engine.Plans.NAME;
import static dev.spillway.engine.Plans.createAggregate;
import static dev.spillway.engine.Plans.createCall;
import static dev.spillway.engine.Plans.createLiteral;
import static dev.spillway.engine.Plans.createPlan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.Plans.ViewBuilder;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.UdfLoader;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadLetterTest {
  private static final Expression QUOTIENT =
      createCall(DataType.BIGINT, ScalarFunction.DIVIDE, createLiteral(10), ID);
  private static final TablePlan COUNT_PLAN = createPlan(new ViewBuilder(List.of(ID), COUNT_ALL));

  /** The UDFs of these tests. */
  public static final class Functions {
    static final AtomicInteger CALL_COUNT = new AtomicInteger();

    private Functions() {}

    public static long addLength(long id, String name) {
      CALL_COUNT.incrementAndGet();
      if (name == null) {
        throw new IllegalArgumentException("name is null");
      }
      return id + name.length();
    }
  }

  @Test
  void anInvalidRecordIsOneDeadLetterAndItsNeighborsCount() {
    Pipeline pipeline =
        new Pipeline(COUNT_PLAN, "{'id':1}", "{'id':'x'}", null, "{'id':1,'amount':'unread'}");

    assertThat(pipeline.getRows(1)).containsExactly("{'k0':1,'a0':2}");
    assertThat(pipeline.getRows(DEAD_LETTERS))
        .containsExactly(
            "{'table':'events','view':'v1','partition':0,'offset':1,'record_count':1,"
                + "'arrival_time':'2027-01-15T08:00:00.005Z','window_start':'2027-01-15T08:00:00Z',"
                + "'reason':'GROUP BY: column id: 'x' is not a number','payload_length':10,"
                + "'payload_encoding':'utf-8','payload':'{\\'id\\':\\'x\\'}'}",
            "{'table':'events','view':null,'partition':0,'offset':2,'record_count':1,"
                + "'arrival_time':'2027-01-15T08:00:00.005Z','window_start':'2027-01-15T08:00:00Z',"
                + "'reason':'record value is null','payload_length':0,"
                + "'payload_encoding':'utf-8','payload':null}");
    checkCounts(pipeline, 1, 4, 2);
  }

  @Test
  void aFailedExpressionRejectsTheRecordForThatViewOnly() {
    TablePlan plan =
        createPlan(
            new ViewBuilder(
                List.of(NAME), COUNT_ALL, createAggregate(AggregateFunction.SUM, QUOTIENT)),
            new ViewBuilder(List.of(), COUNT_ALL));

    Pipeline pipeline = new Pipeline(plan, "{'id':0,'name':'a'}", "{'id':5,'name':'b'}", "{");

    assertThat(pipeline.getRows(1)).containsExactly("{'k0':'b','a0':1,'a1':2}");
    assertThat(pipeline.getRows(2)).containsExactly("{'a0':2}");
    assertThat(pipeline.getRows(DEAD_LETTERS).getFirst())
        .contains("'view':'v1','partition':0,'offset':0", "aggregate argument: division by zero");
    checkCounts(pipeline, 1, 3, 2);
    checkCounts(pipeline, 2, 3, 1);
    checkCounts(pipeline, DEAD_LETTERS, 3, 2);
  }

  @Test
  void skippedBranchesDoNotFail() {
    Expression isZero = createCall(DataType.BOOLEAN, ScalarFunction.EQUAL, ID, createLiteral(0));
    Expression isFive =
        createCall(DataType.BOOLEAN, ScalarFunction.EQUAL, QUOTIENT, createLiteral(5));
    Expression isNonZero = createCall(DataType.BOOLEAN, ScalarFunction.NOT, isZero);
    List<Expression> keys =
        List.of(
            createCall(DataType.BIGINT, ScalarFunction.CASE, isZero, createLiteral(-1), QUOTIENT),
            createCall(DataType.BIGINT, ScalarFunction.COALESCE, ID, QUOTIENT),
            createCall(DataType.BOOLEAN, ScalarFunction.OR, isZero, isFive),
            createCall(DataType.BOOLEAN, ScalarFunction.AND, isNonZero, isFive));

    Pipeline pipeline =
        new Pipeline(createPlan(new ViewBuilder(keys)), "{'id':0}", "{'id':2}", "{}");

    assertThat(pipeline.getRows(1))
        .containsExactly(
            "{'k0':null,'k1':null,'k2':null,'k3':null}",
            "{'k0':-1,'k1':0,'k2':true,'k3':false}",
            "{'k0':5,'k1':2,'k2':true,'k3':true}");
    assertThat(pipeline.getRows(DEAD_LETTERS)).isEmpty();
  }

  @Test
  void aUdfRunsOncePerRecordAndItsExceptionIsADeadLetterPerView() {
    var function =
        new FunctionDefinition("add_length", Functions.class.getName(), "addLength", List.of());
    var view =
        new ViewBuilder(
            List.of(new Expression.UdfCall(DataType.BIGINT, function, List.of(ID, NAME))));
    Functions.CALL_COUNT.set(0);

    Pipeline pipeline =
        new Pipeline(createPlan(view, view), "{'id':1,'name':'ab'}", "{'name':'a'}", "{'id':1}");

    assertThat(Functions.CALL_COUNT).hasValue(2);
    assertThat(pipeline.getRows(2)).containsExactly("{'k0':null}", "{'k0':3}");
    String reason = "function add_length threw java.lang.IllegalArgumentException: name is null";
    assertThat(pipeline.getRows(DEAD_LETTERS))
        .satisfiesExactly(
            row -> assertThat(row).contains("'view':'v1'", "'offset':2", reason),
            row -> assertThat(row).contains("'view':'v2'", "'offset':2", reason));
  }

  @Test
  void viewsReportAnInvalidRecordThatTheFinalDeadLettersOfItsTableLack() {
    BatchRange input = createRange(0, 0, List.of("{'id':1}", "{'id':"));
    BatchRange marked =
        new BatchRange(
            input.batch(),
            0,
            0,
            input.arrivalMillis(),
            2,
            0,
            2,
            Map.of(BatchRange.FINAL_TABLE_DEAD_LETTERS, BatchRange.PUBLISHED_REASON));
    TablePlan plan = createPlan(new ViewBuilder(List.of(ID)));
    Combiner combiner = new Combiner(plan);
    combiner.add(new TaskExecutor(plan, Pipeline.UDFS).execute(List.of(marked)));
    WindowMerger merger = new WindowMerger(-1, Optional.empty(), WindowMerger.MAX_ROW_BYTES);

    merger.add(combiner.split(-1, KeyGroups.SINGLE)[0]);

    assertThat(merger.finish(0, 1000).encodeAll().rowCount()).isEqualTo(1);
  }

  @Test
  void loaderFinishesCallsThatReturnAndCallsThatThrow() {
    FunctionDefinition function =
        new FunctionDefinition("add_length", Functions.class.getName(), "addLength", List.of());
    TablePlan plan =
        createPlan(
            new ViewBuilder(
                List.of(new Expression.UdfCall(DataType.BIGINT, function, List.of(ID, NAME)))));
    List<Integer> finishedCallCounts = new ArrayList<>();
    UdfLoader loader =
        new UdfLoader() {
          @Override
          public ClassLoader getClassLoader(FunctionDefinition definition) {
            return Pipeline.UDFS;
          }

          @Override
          public void finishCall() {
            finishedCallCounts.add(Functions.CALL_COUNT.get());
          }
        };
    Functions.CALL_COUNT.set(0);

    new TaskExecutor(plan, loader, null)
        .execute(List.of(createRange(0, 0, List.of("{'id':1}", "{'id':2,'name':'a'}"))));

    assertThat(finishedCallCounts).containsExactly(1, 2);
  }

  /** The JDK's conversions take hours for these strings, so that a task would time out. */
  @ParameterizedTest
  @CsvSource({"UPPER, \u00DF", "LOWER, \u0130"})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void caseConversionOfMillionsOfExpandingCharactersEnds(ScalarFunction function, String text) {
    Expression length =
        createCall(
            DataType.INT, ScalarFunction.CHAR_LENGTH, createCall(DataType.STRING, function, NAME));

    Pipeline pipeline =
        new Pipeline(
            createPlan(new ViewBuilder(List.of(length))),
            "{'name':'" + text.repeat(3_000_000) + "'}");

    assertThat(pipeline.getRows(1)).containsExactly("{'k0':6000000}");
  }

  @Test
  void anInvalidBatchIsOneRowForItsDeclaredCountInEverySplit() {
    BatchRange valid = createRange(0, 0, List.of("{'id':1}", "{'id':2}"));
    BatchRange misstated =
        new BatchRange(valid.batch(), 1, 70, valid.arrivalMillis(), 500, 0, 500, null);
    String payload = Base64.getEncoder().encodeToString(Utils.toArray(valid.batch()));
    for (int seed = 0; seed < 5; seed++) {
      Pipeline pipeline = new Pipeline(COUNT_PLAN, List.of(misstated, valid), seed);

      assertThat(pipeline.getRows(1)).containsExactly("{'k0':1,'a0':1}", "{'k0':2,'a0':1}");
      assertThat(pipeline.getRows(DEAD_LETTERS))
          .singleElement()
          .asString()
          .contains(
              "'partition':1,'offset':70,'record_count':500", "declares 500 records but holds 2")
          .endsWith("'payload_encoding':'base64','payload':'" + payload + "'}");
      checkCounts(pipeline, 1, 502, 500);
    }
  }

  @Test
  void poisonedRecordsAreNotEvaluated() {
    BatchRange whole = createRange(0, 0, List.of("{'id':1}", "{'id':2}"));
    BatchRange poisoned =
        new BatchRange(
            whole.batch(),
            0,
            0,
            whole.arrivalMillis(),
            2,
            1,
            1,
            Map.of(DEAD_LETTERS, "executor hung"));

    Pipeline pipeline = new Pipeline(COUNT_PLAN, List.of(poisoned), 0);

    assertThat(pipeline.getRows(1)).isEmpty();
    assertThat(pipeline.getRows(DEAD_LETTERS))
        .singleElement()
        .asString()
        .contains("'offset':1", "executor hung", ":2}");
  }

  /** The table's dead letters may come from a scan or a copy that ran before the mark existed. */
  @Test
  void viewReportsARecordThatIsMarkedForAllViews() {
    BatchRange whole = createRange(0, 0, List.of("{'id':1}"));
    var marked =
        new BatchRange(
            whole.batch(), 0, 0, whole.arrivalMillis(), 1, 0, 1, Map.of(DEAD_LETTERS, "exit"));
    Combiner combiner = new Combiner(COUNT_PLAN);
    combiner.add(new TaskExecutor(COUNT_PLAN, Pipeline.UDFS).execute(List.of(marked)));

    ResultChunk rows = mergeOutput(combiner, 1);
    ResultChunk viewDeadLetters = mergeOutput(combiner, -1);

    assertThat(rows.deadLetterCount()).isEqualTo(1);
    assertThat(viewDeadLetters.rowCount()).isEqualTo(1);
    assertThat(rows.deadLetterDigest()).isNotZero().isEqualTo(viewDeadLetters.deadLetterDigest());
    assertThat(mergeOutput(combiner, DEAD_LETTERS).rowCount()).isZero();
  }

  private static ResultChunk mergeOutput(Combiner combiner, int outputId) {
    WindowMerger merger = new WindowMerger(COUNT_PLAN, outputId);
    merger.add(combiner.split(outputId, KeyGroups.SINGLE)[0]);
    return merger.finish(Pipeline.WINDOW_START, Pipeline.WINDOW_START + 1000).encodeAll();
  }

  @Test
  void deadLettersStayCompressedAndLongPayloadsAreBounded() {
    List<String> events = new ArrayList<>(Collections.nCopies(5000, "not JSON ".repeat(400)));
    events.add("x".repeat(17 << 20));
    List<BatchRange> ranges = List.of(createRange(0, 0, events));
    Combiner combiner = new Combiner(COUNT_PLAN);

    combiner.add(new TaskExecutor(COUNT_PLAN, Pipeline.UDFS).execute(ranges));

    assertThat(combiner.getMemoryBytes()).isBetween(5000L, 200_000L);
    List<String> rows = new Pipeline(COUNT_PLAN, ranges, 0).getRows(DEAD_LETTERS);
    assertThat(rows).hasSize(5001);
    assertThat(rows.getLast())
        .contains("'record_index':5000,'payload_length':17825792")
        .hasSizeLessThan(2 * ranges.getFirst().batch().remaining());
  }

  private static void checkCounts(
      Pipeline pipeline, int outputId, long recordCount, long deadLetterCount) {
    assertThat(pipeline.finishOutput(outputId, 2))
        .allSatisfy(
            result -> {
              assertThat(result.recordCount()).isEqualTo(recordCount);
              assertThat(result.deadLetterCount()).isEqualTo(deadLetterCount);
            });
  }
}
