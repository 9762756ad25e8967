package dev.spillway.engine;

import static dev.spillway.engine.Pipeline.createRange;
import static dev.spillway.engine.Plans.AMOUNT;
import static dev.spillway.engine.Plans.COUNT_ALL;
import static dev.spillway.engine.Plans.ID;
import static dev.spillway.engine.Plans.NAME;
import static dev.spillway.engine.Plans.SCORE;
import static dev.spillway.engine.Plans.createAggregate;
import static dev.spillway.engine.Plans.createCall;
import static dev.spillway.engine.Plans.createLiteral;
import static dev.spillway.engine.Plans.createPlan;
import static dev.spillway.engine.plan.AggregateFunction.COUNT;
import static dev.spillway.engine.plan.AggregateFunction.MAX;
import static dev.spillway.engine.plan.AggregateFunction.MIN;
import static dev.spillway.engine.plan.AggregateFunction.SUM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.spillway.codec.FormatException;
import dev.spillway.engine.Plans.ViewBuilder;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class AggregationTest {
  static final Aggregate[] ALL_AGGREGATES = {
    COUNT_ALL,
    createAggregate(SUM, ID),
    createAggregate(SUM, AMOUNT),
    createAggregate(SUM, SCORE),
    createAggregate(MIN, NAME),
    createAggregate(MAX, AMOUNT),
    createAggregate(MIN, SCORE)
  };

  @Test
  void outputIsIdenticalForEverySplit() {
    TablePlan plan =
        createPlan(
            new ViewBuilder(List.of(), ALL_AGGREGATES),
            new ViewBuilder(List.of(ID), ALL_AGGREGATES),
            new ViewBuilder(List.of(SCORE), ALL_AGGREGATES),
            new ViewBuilder(List.of(NAME, AMOUNT), ALL_AGGREGATES),
            new ViewBuilder(List.of(NAME), ALL_AGGREGATES).setTopK(7),
            new ViewBuilder(List.of(ID, NAME), ALL_AGGREGATES).setTopK(2, 1));
    List<BatchRange> batches = generateBatches(new SplittableRandom(1));
    Pipeline unsplit = new Pipeline(plan, batches, 0);
    for (int seed = 1; seed <= 4; seed++) {
      Pipeline split = new Pipeline(plan, batches, seed);
      assertThat(split.getRows(Plans.DEAD_LETTERS))
          .isNotEmpty()
          .isEqualTo(unsplit.getRows(Plans.DEAD_LETTERS));
      for (ViewDefinition view : plan.views()) {
        assertThat(split.finishOutput(view.id(), 5)).isEqualTo(unsplit.finishOutput(view.id(), 5));
        assertThat(split.getRows(view.id(), 5).stream().sorted().toList())
            .isNotEmpty()
            .isEqualTo(unsplit.getRows(view.id()).stream().sorted().toList());
      }
    }
  }

  @Test
  void manyGroupsAreCountedAndSortedByKey() {
    SplittableRandom random = new SplittableRandom(2);
    List<String> events = new ArrayList<>();
    Map<Long, Integer> countById = new TreeMap<>();
    Map<String, Integer> countByName = new TreeMap<>();
    for (int index = 0; index < 50_000; index++) {
      long id = random.nextLong() >> random.nextInt(64);
      String name = "common prefix ".repeat(index % 3) + id;
      events.add("{'id':" + id + ",'name':'" + name + "'}");
      countById.merge(id, 1, Integer::sum);
      countByName.merge(name, 1, Integer::sum);
    }
    TablePlan plan =
        createPlan(
            new ViewBuilder(List.of(ID), COUNT_ALL), new ViewBuilder(List.of(NAME), COUNT_ALL));

    Pipeline pipeline = new Pipeline(plan, List.of(createRange(0, 0, events)), 3);

    assertThat(pipeline.getRows(1)).isEqualTo(formatRows("{'k0':%d,'a0':%d}", countById));
    assertThat(pipeline.getRows(2)).isEqualTo(formatRows("{'k0':'%s','a0':%d}", countByName));
    for (int viewId = 1; viewId <= 2; viewId++) {
      int meanRowCount = pipeline.getRows(viewId).size() / 8;
      assertThat(pipeline.finishOutput(viewId, 8))
          .allSatisfy(
              result ->
                  assertThat(result.rowCount())
                      .isBetween(meanRowCount * 9 / 10, meanRowCount * 11 / 10));
    }
  }

  @Test
  void nullIsAGroupAndAggregatesIgnoreIt() {
    var view =
        new ViewBuilder(
            List.of(ID),
            COUNT_ALL,
            createAggregate(COUNT, NAME),
            createAggregate(SUM, AMOUNT),
            createAggregate(MAX, NAME));

    Pipeline pipeline =
        new Pipeline(
            createPlan(view),
            "{'id':0,'amount':-0.5}",
            "{'name':'a\\n'}",
            "{'id':null}",
            "{'id':-1}");

    assertThat(pipeline.getRows(1))
        .containsExactly(
            "{'k0':null,'a0':2,'a1':1,'a2':null,'a3':'a\\u000a'}",
            "{'k0':-1,'a0':1,'a1':0,'a2':null,'a3':null}",
            "{'k0':0,'a0':1,'a1':0,'a2':-0.50,'a3':null}");
  }

  @Test
  void sumsNeverWrap() {
    String large = "{'id':9223372036854775807,'amount':9e35}";
    TablePlan plan =
        createPlan(
            new ViewBuilder(List.of(), createAggregate(SUM, ID), createAggregate(SUM, AMOUNT)));

    assertThat(new Pipeline(plan, large, large, "{'amount':-9e35}", "{'amount':0.01}").getRows(1))
        .containsExactly("{'a0':18446744073709551614,'a1':9" + "0".repeat(35) + ".01}");
    assertThat(new Pipeline(plan, large, large).getRows(1).getFirst())
        .contains("'a1':null,'_error':'column a1: value 18", "out of range for DECIMAL(38, 2)");
  }

  @Test
  void doubleSumsAreCorrectlyRounded() {
    SplittableRandom random = new SplittableRandom(4);
    TablePlan plan = createPlan(new ViewBuilder(List.of(), createAggregate(SUM, SCORE)));
    for (int exponent : new int[] {-1070, -1000, -20, 0, 40, 980}) {
      List<String> events = new ArrayList<>();
      BigDecimal exactSum = BigDecimal.ZERO;
      for (int index = 0; index < 500; index++) {
        double value = Math.scalb(random.nextDouble(-1, 1), exponent + random.nextInt(25));
        events.add("{'score':" + value + "}");
        exactSum = exactSum.add(new BigDecimal(value));
      }
      assertThat(new Pipeline(plan, List.of(createRange(0, 0, events)), 1).getRows(1))
          .containsExactly("{'a0':" + exactSum.doubleValue() + "}");
    }
  }

  @Test
  void keysOfAnyLengthAreMergedAndSorted() {
    List<String> names =
        IntStream.range(0, 60).mapToObj(index -> "x".repeat(2 * index * index * index)).toList();
    List<String> events =
        Stream.concat(names.reversed().stream(), names.stream())
            .map(name -> "{'name':'" + name + "'}")
            .toList();
    TablePlan plan = createPlan(new ViewBuilder(List.of(NAME), COUNT_ALL));

    assertThat(new Pipeline(plan, List.of(createRange(0, 0, events)), 3).getRows(1))
        .isEqualTo(names.stream().map(name -> "{'k0':'" + name + "','a0':2}").toList());
  }

  @Test
  void topKRanksCompleteTotalsAndBreaksTiesByKey() {
    List<String> events =
        new ArrayList<>(List.of("{'name':'b'}", "{'name':'b'}", "{'id':7,'name':'a'}"));
    IntStream.range(0, 1000).forEach(id -> events.add("{'id':" + (999 - id) + ",'name':'a'}"));
    TablePlan plan =
        createPlan(
            new ViewBuilder(List.of(ID), COUNT_ALL).setTopK(3),
            new ViewBuilder(List.of(ID, NAME), COUNT_ALL).setTopK(2, 1));

    Pipeline pipeline = new Pipeline(plan, List.of(createRange(0, 0, events)), 5);

    assertThat(pipeline.getRows(1, 4))
        .containsExactly(
            "{'k0':null,'a0':2,'rank':1}", "{'k0':7,'a0':2,'rank':2}", "{'k0':0,'a0':1,'rank':3}");
    assertThat(pipeline.finishOutput(1, 4).getFirst().recordCount()).isEqualTo(1003);
    assertThat(pipeline.getRows(2, 4))
        .containsExactlyInAnyOrder(
            "{'k0':7,'k1':'a','a0':2,'rank':1}",
            "{'k0':0,'k1':'a','a0':1,'rank':2}",
            "{'k0':null,'k1':'b','a0':2,'rank':1}");
  }

  @Test
  void failuresInHavingAreReportedInOneRow() {
    assertThat(rankOddIds(new ViewBuilder(List.of(ID), COUNT_ALL).setTopK(1)))
        .containsExactly(
            "{'k0':1,'a0':1,'rank':1}",
            "{'window_start':'2027-01-15T08:00:00Z','window_end':'2027-01-15T08:00:01Z',"
                + "'_error':'HAVING: division by zero','_omitted_group_count':50,'_first_key':[2]}");
  }

  @Test
  void eachResultGroupOfAPartitionedTopKReportsItsOwnFailures() {
    assertThat(rankOddIds(new ViewBuilder(List.of(ID, NAME), COUNT_ALL).setTopK(1, 1)))
        .map(row -> row.replaceFirst(".*division by zero',", ""))
        .containsExactlyInAnyOrder(
            "{'k0':1,'k1':'low','a0':1,'rank':1}",
            "'_omitted_group_count':10,'_first_key':[2,'low']}",
            "{'k0':21,'k1':'high','a0':1,'rank':1}",
            "'_omitted_group_count':40,'_first_key':[22,'high']}");
  }

  /** Returns the rows of {@code view} with a HAVING clause that fails for even ids. */
  private static List<String> rankOddIds(ViewBuilder view) {
    Expression parity =
        createCall(DataType.BIGINT, ScalarFunction.MODULO, view.getKey(0), createLiteral(2));
    Expression quotient =
        createCall(DataType.BIGINT, ScalarFunction.DIVIDE, createLiteral(1), parity);
    view.setHaving(createCall(DataType.BOOLEAN, ScalarFunction.EQUAL, quotient, createLiteral(1)));
    String[] events =
        IntStream.rangeClosed(1, 100)
            .mapToObj(id -> "{'id':%d,'name':'%s'}".formatted(id, id <= 20 ? "low" : "high"))
            .toArray(String[]::new);
    return new Pipeline(createPlan(view), events).getRows(1, 4);
  }

  @Test
  void cachedRegularExpressionResultsSurviveCollisionsAndEviction() {
    Expression digits =
        createCall(
            DataType.STRING,
            ScalarFunction.REGEXP_EXTRACT,
            NAME,
            createLiteral("^([0-9]*[1-9])-"),
            createLiteral(1));
    SplittableRandom random = new SplittableRandom(6);
    List<String> events = new ArrayList<>();
    Map<String, Integer> expectedCounts = new TreeMap<>();
    for (int index = 0; index < 40_000; index++) {
      int number = random.nextInt(index % 2 == 0 ? 50 : 50_000);
      events.add("{'name':'" + number + "-" + "x".repeat(300 + number % 250) + "'}");
      expectedCounts.merge(number % 10 == 0 ? "null" : "'" + number + "'", 1, Integer::sum);
    }

    Pipeline pipeline =
        new Pipeline(
            createPlan(new ViewBuilder(List.of(digits), COUNT_ALL)), events.toArray(String[]::new));

    assertThat(pipeline.getRows(1).stream().sorted().toList())
        .isEqualTo(formatRows("{'k0':%s,'a0':%d}", expectedCounts));
  }

  @Test
  void executionAllocatesPerGroupAndBatchButNotPerEvent() {
    String event = "{'id':7,'name':'a\\tb','amount':1.25,'score':0.12345678901234567,'x':[{}]}";
    List<BatchRange> ranges =
        Collections.nCopies(50, createRange(0, 0, Collections.nCopies(2000, event)));
    Expression isOther =
        createCall(DataType.BOOLEAN, ScalarFunction.NOT_EQUAL, NAME, createLiteral("purchase"));
    TablePlan plan =
        createPlan(new ViewBuilder(List.of(ID, NAME), ALL_AGGREGATES).setFilter(isOther));
    TaskExecutor executor = new TaskExecutor(plan, _ -> Pipeline.UDFS, Runnable::run);
    ByteBuffer expectedPartial = executor.execute(ranges);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytesBefore = threads.getCurrentThreadAllocatedBytes();

    ByteBuffer partial = executor.execute(ranges);

    assertThat(threads.getCurrentThreadAllocatedBytes() - bytesBefore).isLessThan(2 * 100_000);
    assertThat(partial).isEqualTo(expectedPartial);
  }

  @Test
  void syntheticInputIsValidAndSatisfiesFilters() {
    Expression isPurchase =
        createCall(DataType.BOOLEAN, ScalarFunction.EQUAL, NAME, createLiteral("purchase"));
    TablePlan plan = createPlan(new ViewBuilder(List.of(ID), ALL_AGGREGATES).setFilter(isPurchase));

    ResultChunk result =
        new Pipeline(plan, SyntheticInput.generate(plan, 1234, 1), 0).finishOutput(1, 1).getFirst();

    assertThat(result.recordCount()).isEqualTo(1234);
    assertThat(result.deadLetterCount()).isZero();
    assertThat(result.rowCount()).isGreaterThan(100);
  }

  @Test
  void aTruncatedOrForeignPartialChangesNothing() {
    var view = new ViewBuilder(List.of(ID), COUNT_ALL);
    ByteBuffer partial =
        new TaskExecutor(createPlan(view), Pipeline.UDFS)
            .execute(List.of(createRange(0, 0, List.of("{}"))));
    Combiner combiner = new Combiner(createPlan(view));

    assertThatThrownBy(() -> combiner.add(partial.slice(0, partial.limit() - 1)))
        .isInstanceOf(FormatException.class);
    assertThatThrownBy(() -> new Combiner(createPlan(view, view)).add(partial))
        .hasMessage("partial has outputs [1, -100], expected [1, 2, -100]");
    assertThat(combiner.getKeyCount()).isZero();
    assertThat(Partials.readRecordCount(partial)).isEqualTo(1);
  }

  private static List<String> formatRows(String format, Map<?, Integer> counts) {
    return counts.entrySet().stream()
        .map(entry -> format.formatted(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static List<BatchRange> generateBatches(SplittableRandom random) {
    List<BatchRange> batches = new ArrayList<>();
    for (int batchIndex = 0; batchIndex < 8; batchIndex++) {
      List<String> events =
          Stream.generate(() -> generateEvent(random)).limit(1 + random.nextInt(1500)).toList();
      batches.add(createRange(batchIndex % 3, 2000L * batchIndex, events));
    }
    return batches;
  }

  private static String generateEvent(SplittableRandom random) {
    List<String> members =
        new ArrayList<>(
            List.of(
                "'id':" + (random.nextLong() >> (random.nextBoolean() ? 58 : 0)),
                "'name':'\\u00e9" + random.nextInt(40) + "'",
                "'amount':" + random.nextInt(-9, 9) + "e" + random.nextInt(-2, 30),
                "'score':" + Math.scalb(random.nextInt(-9, 9) * 0.1, random.nextInt(200))));
    members.removeIf(_ -> random.nextInt(10) == 0);
    return "{" + String.join(",", members) + (random.nextInt(50) == 0 ? "" : "}");
  }

  @Test
  void recordKeyIsTheGroupKeyUnlessTheViewHidesAPartOfIt() {
    TablePlan plan =
        createPlan(
            new ViewBuilder(List.of(ID, NAME), COUNT_ALL).setTopK(5),
            new ViewBuilder(List.of(), COUNT_ALL),
            new ViewBuilder(List.of(ID, NAME), COUNT_ALL).removeOutput(1));
    Pipeline pipeline = new Pipeline(plan, "{'id':1,'name':'" + "n".repeat(100) + "'}", "{'id':2}");
    assertThat(listRecordKeys(pipeline, 1))
        .containsExactly("{'k0':1,'k1':'" + "n".repeat(100) + "'}", "{'k0':2,'k1':null}");
    assertThat(listRecordKeys(pipeline, 2)).containsExactly("null");
    assertThat(listRecordKeys(pipeline, 3)).containsExactly("null", "null");
  }

  private static List<String> listRecordKeys(Pipeline pipeline, int outputId) {
    List<String> keys = new ArrayList<>();
    for (var record :
        MemoryRecords.readableRecords(pipeline.finishOutput(outputId, 1).getFirst().batches())
            .records()) {
      keys.add(record.hasKey() ? Utils.utf8(record.key()).replace('"', '\'') : "null");
    }
    return keys;
  }
}
