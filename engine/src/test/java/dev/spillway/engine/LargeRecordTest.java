package dev.spillway.engine;

import static dev.spillway.engine.Plans.COUNT_ALL;
import static dev.spillway.engine.Plans.ID;
import static dev.spillway.engine.Plans.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.Plans.ViewBuilder;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TablePlan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** One record's partial, dead letters and result rows have bounds, whatever the views are. */
class LargeRecordTest {
  private static final int MEBIBYTE = 1 << 20;

  @Test
  void theDeadLettersOfManyViewsHoldALargePayloadOnce() {
    byte[] bytes = new byte[MEBIBYTE];
    new SplittableRandom(1).nextBytes(bytes);
    String image = Base64.getEncoder().encodeToString(bytes);
    String event = "{'id':'x','image':'" + image + "'}";
    TablePlan plan = createViews(99, _ -> new ViewBuilder(List.of(ID)));

    assertThat(computePartial(plan, event).remaining()).isBetween(MEBIBYTE, 2 * MEBIBYTE);
    List<String> rows = new Pipeline(plan, event).getRows(Plans.DEAD_LETTERS);
    assertThat(rows)
        .hasSize(99)
        .allMatch(row -> row.contains("'payload_length':" + event.length()));
    assertThat(rows.stream().filter(row -> row.contains(image))).hasSize(1);
  }

  @Test
  void aDeadLetterKeepsAllOfARecordAbove16Mib() {
    String value = "x".repeat(20 * MEBIBYTE) + "end";

    String row =
        new Pipeline(createWidePlan(0), "{}", value).getRows(Plans.DEAD_LETTERS).getFirst();

    String prefix =
        "'record_index':1,'payload_length':"
            + value.length()
            + ",'payload_encoding':'record-batch','payload':'";
    assertThat(row.contains(prefix)).isTrue();
    byte[] batch =
        Base64.getDecoder()
            .decode(row.substring(row.indexOf(prefix) + prefix.length(), row.length() - 2));
    assertThat(MemoryRecords.readableRecords(ByteBuffer.wrap(batch)).records())
        .map(record -> Utils.utf8(record.value()).equals(value))
        .containsExactly(false, true);
  }

  @Test
  void anExecutorDeclinesARecordAboveItsLimitAndNamesItsLargestViews() {
    TablePlan plan =
        createViews(
            21,
            index ->
                new ViewBuilder(
                    List.of(),
                    index == 0 ? COUNT_ALL : Plans.createAggregate(AggregateFunction.MAX, NAME)));
    TaskExecutor executor = new TaskExecutor(plan, Pipeline.UDFS);

    ByteBuffer partial =
        executor.tryExecute(createRanges(createEvent(7 * MEBIBYTE)), TaskLimits.LARGE_RECORD);

    assertThat(partial.remaining()).isZero();
    assertThat(executor.getOversizedViewIds()).hasSizeGreaterThan(15).doesNotContain(1);
  }

  @Test
  void theStringsThatViewsComputeForOneRecordDoNotAddUp() {
    TablePlan plan =
        createViews(
            300,
            index ->
                new ViewBuilder(
                    List.of(),
                    Plans.createAggregate(
                        AggregateFunction.MAX,
                        Plans.createCall(
                            DataType.STRING,
                            ScalarFunction.SUBSTRING,
                            concatenate(Plans.createLiteral("%03d".formatted(index % 290)), NAME),
                            Plans.createLiteral(1),
                            Plans.createLiteral(4)))));

    Pipeline pipeline = new Pipeline(plan, createEvent(8 * MEBIBYTE));

    for (int index = 0; index < 300; index++) {
      assertThat(pipeline.getRows(index + 1))
          .containsExactly("{'a0':'%03da'}".formatted(index % 290));
    }
  }

  @Test
  void aSharedWideDecimalIsExactAfterStringsAreReleased() {
    DataType type = Plans.AMOUNT.type();
    Expression doubled = Plans.createCall(type, ScalarFunction.ADD, Plans.AMOUNT, Plans.AMOUNT);
    Expression negated = Plans.createCall(type, ScalarFunction.NEGATE, Plans.AMOUNT);
    List<Expression> longKeys =
        IntStream.range(0, 5)
            .mapToObj(index -> concatenate(NAME, Plans.createLiteral("x" + index)))
            .toList();
    TablePlan plan =
        Plans.createPlan(
            new ViewBuilder(List.of(doubled)),
            new ViewBuilder(longKeys),
            new ViewBuilder(List.of(negated, doubled)));
    String event = "{'amount':1e20,'name':'" + "a".repeat(7 * MEBIBYTE) + "'}";

    assertThat(new Pipeline(plan, event).getRows(3))
        .containsExactly("{'k0':-100000000000000000000.00,'k1':200000000000000000000.00}");
  }

  @Test
  void aSharedKeyCountsOnceUntilTheSplit() {
    TablePlan plan = createViews(50, _ -> new ViewBuilder(List.of(NAME), COUNT_ALL));

    Combiner combiner = new Combiner(plan);
    combiner.add(computePartial(plan, createEvent(MEBIBYTE)));

    assertThat(combiner.getMemoryBytes()).isBetween((long) MEBIBYTE, 3L * MEBIBYTE);
    assertThat(combiner.getSplitBytes()).isGreaterThan(50L * MEBIBYTE);
  }

  @Test
  void theStringsOfOneGroupShareALimit() {
    Aggregate[] maxima = new Aggregate[64];
    Arrays.fill(maxima, Plans.createAggregate(AggregateFunction.MAX, NAME));
    TablePlan plan =
        Plans.createPlan(
            new ViewBuilder(List.of(), maxima), new ViewBuilder(List.of(), maxima[0], COUNT_ALL));

    Pipeline pipeline = new Pipeline(plan, createEvent(MEBIBYTE + 1), "{'name':'A'}");

    assertThat(pipeline.getRows(1).getFirst()).startsWith("{'a0':'A','a1':'A'");
    assertThat(pipeline.getRows(2).getFirst()).endsWith("'a1':2}");
    assertThat(pipeline.getRows(Plans.DEAD_LETTERS))
        .map(row -> row.contains("exceeds 1048576 bytes, the limit for each of 64 MIN and MAX"))
        .containsExactly(true);
  }

  @Test
  void aLongRowIsExact() {
    String name = "a".repeat(3 * MEBIBYTE);

    List<String> rows =
        new Pipeline(createWidePlan(1), createEvent(1), createEvent(name.length()), "{'name':'b'}")
            .getRows(1);

    assertThat(rows.stream().map(row -> row.replace(name, "long")))
        .containsExactly(
            "{'k0':'a','a0':1,'c0':'a0'}",
            "{'k0':'long','a0':1,'c0':'long0'}",
            "{'k0':'b','a0':1,'c0':'b0'}");
  }

  @Test
  void onlyTheColumnsThatDoNotFitARowFail() {
    TablePlan plan = createWidePlan(40);
    Combiner combiner = new Combiner(plan);
    combiner.add(computePartial(plan, createEvent(8 * MEBIBYTE), "{'name':'b'}"));
    WindowMerger merger = new WindowMerger(1, Optional.of(plan.views().getFirst()), 20 * MEBIBYTE);
    merger.add(combiner.split(1, KeyGroups.SINGLE)[0]);

    List<String> rows = new ArrayList<>();
    for (var record :
        MemoryRecords.readableRecords(merger.finish(0, 1000).encodeAll().batches()).records()) {
      assertThat(record.valueSize()).isLessThan(20 * MEBIBYTE);
      rows.add(
          Utils.utf8(record.value()).replace("a".repeat(8 * MEBIBYTE), "long").replace('"', '\''));
    }

    assertThat(rows).hasSize(2);
    assertThat(rows.getFirst())
        .startsWith("{'k0':'long','a0':1,'c0':'long0','c1':null")
        .contains("'_error':'column c1: the strings of the row exceed");
    assertThat(rows.getLast()).endsWith("'c39':'b39'}");
  }

  private static TablePlan createViews(int viewCount, IntFunction<ViewBuilder> views) {
    return Plans.createPlan(
        IntStream.range(0, viewCount).mapToObj(views).toArray(ViewBuilder[]::new));
  }

  private static TablePlan createWidePlan(int columnCount) {
    ViewBuilder view = new ViewBuilder(List.of(NAME), COUNT_ALL);
    for (int index = 0; index < columnCount; index++) {
      view.addOutput(
          "c" + index, concatenate(view.getKey(0), Plans.createLiteral(Integer.toString(index))));
    }
    return Plans.createPlan(view);
  }

  private static Expression concatenate(Expression left, Expression right) {
    return Plans.createCall(DataType.STRING, ScalarFunction.CONCAT, left, right);
  }

  private static String createEvent(int nameLength) {
    return "{'name':'" + "a".repeat(nameLength) + "'}";
  }

  private static List<BatchRange> createRanges(String... events) {
    return List.of(Pipeline.createRange(0, 0, List.of(events)));
  }

  private static ByteBuffer computePartial(TablePlan plan, String... events) {
    return new TaskExecutor(plan, Pipeline.UDFS)
        .tryExecute(createRanges(events), TaskLimits.LARGE_RECORD);
  }
}
