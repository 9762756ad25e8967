package dev.spillway.engine;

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
import dev.spillway.engine.plan.LengthBound;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TablePlan;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A view stores no string that is longer than what was reserved for it. */
class ComputedStringTest {
  private static final int GROUP_OVERHEAD_BYTES = 16;
  private static final Expression PADDED_TO_ID =
      callString(ScalarFunction.LPAD, NAME, ID, createLiteral("x"));

  static Stream<Expression> listExpandingKeys() {
    return Stream.of(
        callString(ScalarFunction.UPPER, NAME),
        callString(ScalarFunction.CONCAT_WS, NAME, NAME, NAME, NAME),
        callString(ScalarFunction.RPAD, NAME, createLiteral(9000), createLiteral("𝄞")),
        callString(ScalarFunction.REPLACE, NAME, createLiteral("ΐ"), createLiteral("1234")),
        takePrefix(callString(ScalarFunction.REPLACE, NAME, createLiteral("ΐ"), NAME), 30_000));
  }

  @ParameterizedTest
  @MethodSource("listExpandingKeys")
  void theLengthBoundCoversAnExpandingKey(Expression key) {
    TablePlan plan = createPlan(new ViewBuilder(List.of(key), COUNT_ALL));
    BatchRange batch = createBatch("ΐ".repeat(500));

    ByteBuffer partial = new TaskExecutor(plan, Pipeline.UDFS).execute(List.of(batch));
    assertThat(Partials.hasDeadLetters(partial)).isFalse();
    int inputBytes = 2 + "ΐ".repeat(500).getBytes(StandardCharsets.UTF_8).length;
    LengthBound bound = LengthBound.of(key);
    double keyBytes = bound.constantBytes() + bound.getMaxFactor() * inputBytes;
    assertThat((keyBytes + GROUP_OVERHEAD_BYTES) * batch.recordCount())
        .isBetween((double) partial.remaining(), 3.0 * partial.remaining());
  }

  @Test
  void aStoredStringPastItsLimitIsADeadLetterOfThatView() {
    Pipeline pipeline =
        new Pipeline(
            createPlan(
                new ViewBuilder(List.of(PADDED_TO_ID)),
                new ViewBuilder(List.of(ID), createAggregate(AggregateFunction.MAX, PADDED_TO_ID)),
                new ViewBuilder(
                    List.of(ID), createAggregate(AggregateFunction.COUNT, PADDED_TO_ID)),
                new ViewBuilder(List.of(takePrefix(PADDED_TO_ID, 5000)))),
            "{'id':1031,'name':'abc'}",
            "{'id':1032,'name':'abc'}");

    assertThat(List.of(1, 2, 3, 4))
        .map(id -> pipeline.getRows(id).size())
        .containsExactly(1, 1, 2, 2);
    assertThat(pipeline.getRows(DEAD_LETTERS))
        .hasSize(2)
        .allMatch(row -> row.contains("1032 bytes, above its limit of 1031"));
  }

  @Test
  void anOutputColumnPastItsLimitIsAnError() {
    ViewBuilder view = new ViewBuilder(List.of(ID));
    view.addOutput(
        "bar",
        callString(ScalarFunction.LPAD, createLiteral(""), view.getKey(0), createLiteral("#")));

    List<String> rows = new Pipeline(createPlan(view), "{'id':3}", "{'id':5000}").getRows(1);
    assertThat(rows.getFirst()).isEqualTo("{'k0':3,'bar':'###'}");
    assertThat(rows.getLast()).contains("'bar':null", "5000 bytes", "LEFT(expression, length)");
  }

  @ParameterizedTest
  @CsvSource({"1000, 1, false", "500000, 1, true", "1000000, 20, true"})
  void anExecutorDeclinesATaskWithALargeOutputAndStaysUsable(
      int length, int viewCount, boolean isDeclined) {
    Expression key =
        callString(
            ScalarFunction.RPAD, NAME, createLiteral(length), createLiteral("x".repeat(1000)));
    TablePlan plan =
        createPlan(
            Stream.generate(() -> new ViewBuilder(List.of(key)))
                .limit(viewCount)
                .toArray(ViewBuilder[]::new));
    TaskExecutor executor = new TaskExecutor(plan, Pipeline.UDFS);

    TaskLimits limits = TaskLimits.forPartialBytes(TaskLimits.MAX_ORDINARY_PARTIAL_BYTES);
    assertThat(executor.tryExecute(List.of(createBatch("")), limits).hasRemaining())
        .isNotEqualTo(isDeclined);
    List<BatchRange> oneRecord = List.of(Pipeline.createRange(0, 0, List.of("{'name':'a'}")));
    assertThat(executor.tryExecute(oneRecord, limits))
        .isEqualTo(new TaskExecutor(plan, Pipeline.UDFS).execute(oneRecord));
  }

  private static BatchRange createBatch(String suffix) {
    return Pipeline.createRange(
        0,
        0,
        IntStream.range(0, 50)
            .mapToObj(id -> "{'id':%d,'name':'%d%s'}".formatted(id, id, suffix))
            .toList());
  }

  private static Expression takePrefix(Expression text, int length) {
    return callString(ScalarFunction.SUBSTRING, text, createLiteral(1), createLiteral(length));
  }

  private static Expression callString(ScalarFunction function, Expression... arguments) {
    return createCall(DataType.STRING, function, arguments);
  }
}
