package dev.spillway.engine;

import static dev.spillway.engine.Plans.COUNT_ALL;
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
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TablePlan;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SharedKeysTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3})
  void everyViewHasTheRowsThatItHasAlone(long seed) {
    Expression quotient = createCall(DataType.BIGINT, ScalarFunction.DIVIDE, createLiteral(60), ID);
    Expression isLarge =
        createCall(DataType.BOOLEAN, ScalarFunction.GREATER_THAN, ID, createLiteral(2));
    ViewBuilder[] views = {
      new ViewBuilder(List.of(NAME), createAggregate(AggregateFunction.SUM, quotient)),
      new ViewBuilder(List.of(NAME)),
      new ViewBuilder(List.of(NAME), COUNT_ALL).setFilter(isLarge),
      new ViewBuilder(List.of(NAME), createAggregate(AggregateFunction.MAX, ID)).setTopK(3),
      new ViewBuilder(List.of(NAME), createAggregate(AggregateFunction.MIN, quotient)),
      new ViewBuilder(List.of(), createAggregate(AggregateFunction.MIN, ID)),
      new ViewBuilder(List.of(), COUNT_ALL),
      new ViewBuilder(List.of(quotient), COUNT_ALL),
      new ViewBuilder(List.of(quotient), createAggregate(AggregateFunction.MAX, NAME)),
      new ViewBuilder(List.of(ID, NAME), COUNT_ALL),
      new ViewBuilder(List.of(ID, NAME), COUNT_ALL).setTopK(2, 0)
    };
    List<String> events =
        IntStream.range(0, 2_000)
            .mapToObj(
                index ->
                    "{'id':%s,'name':'n%d'}"
                        .formatted(
                            index % 7 == 0 || index % 11 == 0 ? "'guest'" : index % 5, index % 700))
            .toList();
    List<BatchRange> batches = List.of(Pipeline.createRange(0, 0, events));

    Pipeline together = new Pipeline(createPlan(views), batches, seed);

    for (int index = 0; index < views.length; index++) {
      assertThat(together.getRows(index + 1, 3))
          .as("view %d", index + 1)
          .isNotEmpty()
          .isEqualTo(new Pipeline(createPlan(views[index]), batches, 0).getRows(1, 3));
    }
  }

  /** The marked record has a new key, and is between two others of the same task. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, true", "true, true"})
  void poisonMarkChangesOnlyItsOwnViews(boolean isFirstMarked, boolean isSecondMarked) {
    TablePlan plan =
        createPlan(
            new ViewBuilder(List.of(NAME), COUNT_ALL), new ViewBuilder(List.of(NAME), COUNT_ALL));
    Map<Integer, String> reasons = new HashMap<>(Map.of(1, "exit", 2, "exit"));
    reasons.keySet().removeIf(viewId -> !(viewId == 1 ? isFirstMarked : isSecondMarked));
    ByteBuffer batch = Pipeline.createRange(0, 1, List.of("{'name':'b'}")).batch();
    List<BatchRange> ranges =
        List.of(
            Pipeline.createRange(0, 0, List.of("{'name':'a'}")),
            new BatchRange(batch, 0, 1, Pipeline.WINDOW_START, 1, 0, 1, reasons),
            Pipeline.createRange(0, 2, List.of("{'name':'a'}")));

    Pipeline pipeline = new Pipeline(plan, ranges, 0);

    for (int viewId = 1; viewId <= 2; viewId++) {
      assertThat(pipeline.getRows(viewId))
          .as("view %d", viewId)
          .isEqualTo(
              reasons.containsKey(viewId)
                  ? List.of("{'k0':'a','a0':2}")
                  : List.of("{'k0':'a','a0':2}", "{'k0':'b','a0':1}"));
    }
  }

  @Test
  void partialContainsASharedKeyOnce() {
    TablePlan plan =
        createPlan(
            new ViewBuilder(List.of(NAME), COUNT_ALL),
            new ViewBuilder(List.of(NAME), createAggregate(AggregateFunction.SUM, ID)));
    String event = "{'id':1,'name':'" + "k".repeat(10_000) + "'}";

    ByteBuffer partial =
        new TaskExecutor(plan, Pipeline.UDFS)
            .execute(List.of(Pipeline.createRange(0, 0, List.of(event))));

    assertThat(partial.remaining()).isBetween(10_000, 10_100);
  }
}
