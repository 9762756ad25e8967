package dev.spillway.engine;

import static dev.spillway.engine.AggregationTest.ALL_AGGREGATES;
import static dev.spillway.engine.Plans.AMOUNT;
import static dev.spillway.engine.Plans.ID;
import static dev.spillway.engine.Plans.NAME;
import static dev.spillway.engine.Plans.SCORE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.codec.FormatException;
import dev.spillway.engine.Plans.ViewBuilder;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.TablePlan;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PartialValidatorTest {
  private static final List<String> EVENTS =
      List.of(
          "{'id':1,'name':'\u00e9t\u00e9','amount':99999999999999999999999999999999999.5,'score':1e308}",
          "{'id':-9223372036854775808,'name':'','amount':-0.01,'score':-0.5}",
          "{'name':'\\u0000'}",
          "not JSON");
  private static final TablePlan PLAN =
      Plans.createPlan(
          new ViewBuilder(List.of(), ALL_AGGREGATES),
          new ViewBuilder(List.of(SCORE), ALL_AGGREGATES),
          new ViewBuilder(List.of(NAME, AMOUNT, SCORE), Plans.COUNT_ALL),
          new ViewBuilder(List.of(ID, NAME), ALL_AGGREGATES).setTopK(2, 1),
          new ViewBuilder(List.of(SCORE), Plans.COUNT_ALL));

  private final PartialValidator validator = new PartialValidator(PLAN);
  private final ByteBuffer partial =
      new TaskExecutor(PLAN, Pipeline.UDFS).execute(List.of(Pipeline.createRange(0, 0, EVENTS)));

  @Test
  void rejectsAWrongRecordCount() {
    validator.validate(partial, EVENTS.size());
    assertThatThrownBy(() -> validator.validate(partial, 5))
        .hasMessage("partial has 4 records, expected 5");
  }

  @Test
  void rejectsEveryTruncation() {
    for (int length = 0; length < partial.remaining(); length++) {
      ByteBuffer prefix = partial.slice(0, length);
      assertThatThrownBy(() -> validator.validate(prefix, EVENTS.size()))
          .isInstanceOf(FormatException.class);
    }
  }

  @Test
  void everyAcceptedMutationCanBeCombinedMergedAndEncoded() {
    SplittableRandom random = new SplittableRandom(1);
    int mutationCount = 30_000;
    int acceptedCount = 0;
    for (int round = 0; round < mutationCount; round++) {
      ByteBuffer mutated = ByteBuffer.allocate(partial.remaining()).put(partial.duplicate()).flip();
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        mutated.put(random.nextInt(mutated.limit()), (byte) random.nextInt());
      }
      try {
        validator.validate(mutated, EVENTS.size());
      } catch (FormatException _) {
        continue;
      }
      acceptedCount++;
      finishWindow(mutated);
    }
    assertThat(acceptedCount).isBetween(mutationCount / 20, mutationCount / 2);
  }

  private void finishWindow(ByteBuffer mutated) {
    Combiner combiner = new Combiner(PLAN);
    combiner.add(partial);
    combiner.add(mutated);
    for (int outputId : List.of(1, 2, 3, 4, 5, Plans.DEAD_LETTERS)) {
      WindowMerger merger = new WindowMerger(PLAN, outputId);
      for (ByteBuffer contribution : combiner.split(outputId, KeyGroups.onePerPartition(2))) {
        merger.add(contribution);
      }
      assertThat(merger.finish(0, 1_000).encodeAll().rowCount()).isPositive();
    }
  }
}
