package dev.spillway.engine;

import static dev.spillway.engine.Plans.COUNT_ALL;
import static dev.spillway.engine.Plans.ID;
import static dev.spillway.engine.Plans.createCall;
import static dev.spillway.engine.Plans.createLiteral;
import static dev.spillway.engine.Plans.createPlan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import dev.spillway.engine.Plans.ViewBuilder;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.batch.DecompressedSize;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TablePlan;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The disk space that admission counts for a view covers its stored rows. */
class ResultBoundTest {
  private static final int GROUP_COUNT = 500;
  private static final BatchRange BATCH =
      Pipeline.createRange(
          0,
          0,
          new SplittableRandom(1).longs(GROUP_COUNT).mapToObj(id -> "{'id':" + id + "}").toList());

  static Stream<Named<ViewBuilder>> listWideViews() {
    return Stream.of(
        named("a literal longer than a batch", createLabelledView(200_000)),
        named("a literal shorter than a batch", createLabelledView(20_000)),
        named(
            "short literals",
            createView(
                500,
                (view, index) ->
                    view.addOutput("c" + index, createLiteral(createText(index, 100))))),
        named(
            "numeric literals",
            createView(
                4_000,
                (view, index) ->
                    view.addOutput(
                        "c" + index,
                        new Expression.Literal(
                            DataType.decimal(38, 0),
                            new BigDecimal(new BigInteger(120, new Random(index))))))),
        named(
            "long column names",
            createView(
                500, (view, index) -> view.addOutput(createText(index, 100), createLiteral(1)))),
        named(
            "a repeated key",
            createView(500, (view, index) -> view.addOutput("c" + index, view.getKey(0)))),
        named(
            "a literal in a call",
            createView(
                1,
                (view, _) ->
                    view.addOutput(
                        "label",
                        createCall(
                            DataType.STRING,
                            ScalarFunction.CONCAT,
                            createLiteral(createText(0, 200_000)),
                            createCall(DataType.STRING, ScalarFunction.CAST, view.getKey(0)))))));
  }

  @ParameterizedTest
  @MethodSource("listWideViews")
  void theBoundsCoverTheStoredRows(ViewBuilder view) {
    TablePlan plan = createPlan(view);
    long storedBytes =
        new Pipeline(plan, List.of(BATCH), 0)
            .finishOutput(1, 1).stream().mapToLong(chunk -> chunk.batches().remaining()).sum();
    StateSize reserved =
        new StateBound(plan)
            .computeSize(BATCH.batch(), GROUP_COUNT, new DecompressedSize())
            .state();

    assertThat(List.of(reserved, measureState(plan)))
        .allSatisfy(
            size -> assertThat(size.totalBytes() + size.resultBytes()).isGreaterThan(storedBytes));
  }

  @Test
  void aShortLiteralCountsLessThanItsLength() {
    assertThat(measureState(createPlan(createLabelledView(200))).resultBytes())
        .isLessThan(2L * GROUP_COUNT);
  }

  @Test
  void aTopKViewCountsOnlyItsRows() {
    assertThat(measureState(createPlan(createLabelledView(200_000).setTopK(10))).resultBytes())
        .isBetween(10 * 200_000L, 11 * 200_000L);
  }

  private static StateSize measureState(TablePlan plan) {
    return new StateBound(plan)
        .measurePartial(new TaskExecutor(plan, Pipeline.UDFS).execute(List.of(BATCH)))
        .state();
  }

  private static ViewBuilder createLabelledView(int length) {
    return createView(
        1, (view, _) -> view.addOutput("label", createLiteral(createText(0, length))));
  }

  private static ViewBuilder createView(
      int columnCount, BiConsumer<ViewBuilder, Integer> addColumn) {
    ViewBuilder view = new ViewBuilder(List.of(ID), COUNT_ALL);
    for (int index = 0; index < columnCount; index++) {
      addColumn.accept(view, index);
    }
    return view;
  }

  private static String createText(int seed, int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes).substring(0, length);
  }
}
