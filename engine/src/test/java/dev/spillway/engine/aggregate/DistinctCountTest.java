package dev.spillway.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The error, the size and the stored format of the exact and the approximate distinct count. */
class DistinctCountTest {
  private static final Aggregate EXACT =
      Accumulators.createAggregate(AggregateFunction.COUNT_DISTINCT, DataType.BIGINT);

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 300, 5_000, 40_000})
  void theStandardErrorOfConsecutiveIdsIsBelowOnePercent(int count) {
    for (DataType type : List.of(DataType.BIGINT, DataType.STRING)) {
      Aggregate aggregate =
          Accumulators.createAggregate(AggregateFunction.APPROX_COUNT_DISTINCT, type);
      // A small count errs rarely but then by much, so its mean error needs many trials.
      int trialCount = Math.max(60, 100_000 / count);
      double squareSum = 0;
      for (long trial = 0; trial < trialCount; trial++) {
        List<?> ids =
            LongStream.range(trial * count, (trial + 1) * count)
                .mapToObj(id -> type.equals(DataType.STRING) ? "user-" + id : (Object) id)
                .toList();
        double estimate = Accumulators.computeResult(aggregate, ids).doubleValue();
        squareSum += Math.pow(estimate / count - 1, 2);
      }

      assertThat(Math.sqrt(squareSum / trialCount)).as("%s", type).isLessThan(0.01);
    }
  }

  @Test
  void aLargeSetTakesLessThanTwelveBytesPerValueAndUsesHelperThreads() {
    SplittableRandom random = new SplittableRandom(1);
    List<Runnable> helperTasks = new ArrayList<>();
    Accumulator merged = Accumulators.accumulate(EXACT, List.of());
    merged.setHelperThreads(List.<Executor>of(helperTasks::add));
    for (int step = 1; step <= 20; step++) {
      Accumulator added = Accumulators.accumulate(EXACT, random.longs(20_000).boxed().toList());
      merged.merge(new WireReader(Accumulators.encodeState(added)), new int[] {0});

      assertThat(merged.getMemoryBytes()).isLessThan(12L * 20_000 * step);
    }
    assertThat(helperTasks).as("a busy helper thread is not awaited").isNotEmpty();
    helperTasks.forEach(Runnable::run);
    assertThat(Accumulators.loadResult(EXACT, merged::load)).isEqualTo(400_000L);
  }

  @Test
  void aSlidingSetOfOneValueTakesTwentyBytesAndKeepsItsCountWhenItGrows() {
    SlidingAccumulator sliding = ((LargeAccumulator) Accumulator.create(EXACT)).createSliding();
    sliding.grow(1);
    int[] group = {0};
    List<ByteBuffer> steps =
        Stream.of(7L, 7L, 8L)
            .map(value -> Accumulators.encodeState(Accumulators.accumulate(EXACT, List.of(value))))
            .toList();

    sliding.addStep(new WireReader(steps.get(0)), group, 0);
    sliding.addStep(new WireReader(steps.get(1)), group, 1);
    assertThat(sliding.getMemoryBytes()).isEqualTo(20);
    assertThat(Accumulators.loadResult(EXACT, sliding::load)).isEqualTo(1L);

    sliding.addStep(new WireReader(steps.get(2)), group, 2);
    List<Number> counts = new ArrayList<>();
    for (int step = 0; step < steps.size(); step++) {
      sliding.expireStep(new WireReader(steps.get(step)), group, step);
      counts.add(Accumulators.loadResult(EXACT, sliding::load));
    }
    assertThat(counts).containsExactly(2L, 1L, 0L);
  }

  /** Panes keep these bytes for days, so the hashes and encodings must stay as they are. */
  @ParameterizedTest
  @CsvSource({
    "COUNT_DISTINCT, false, 030302ac0200",
    "COUNT_DISTINCT, true, 030362636401610000",
    "APPROX_COUNT_DISTINCT, false, 03c2ec0cc2e72983ef01",
    "APPROX_COUNT_DISTINCT, true, 0381c51dc3c517c3b803"
  })
  void theStoredFormatIsStable(AggregateFunction function, boolean isString, String expectedHex) {
    Aggregate aggregate =
        Accumulators.createAggregate(function, isString ? DataType.STRING : DataType.BIGINT);
    List<?> values = isString ? List.of("a", "", "bcd", "a") : List.of(300L, -2L, 0L, 300L);
    ByteBuffer state = Accumulators.encodeState(Accumulators.accumulate(aggregate, values));

    assertThat(HexFormat.of().formatHex(new WireWriter().writeRaw(state).toArray()))
        .isEqualTo(expectedHex);
  }

  @ParameterizedTest
  @CsvSource({
    "COUNT_DISTINCT, 02020000, a repeated value",
    "COUNT_DISTINCT, 0104010200, a descending section",
    "COUNT_DISTINCT, 0104, no end",
    "APPROX_COUNT_DISTINCT, 0100, the rank 0",
    "APPROX_COUNT_DISTINCT, 01818040, the register 16384"
  })
  void anInvalidStateIsRejected(AggregateFunction function, String hex, String defect) {
    Accumulator accumulator =
        Accumulator.create(Accumulators.createAggregate(function, DataType.BIGINT));
    WireReader state = new WireReader(HexFormat.of().parseHex(hex));

    assertThatThrownBy(() -> accumulator.validate(state, 1, DataType.BIGINT), defect)
        .isInstanceOf(FormatException.class);
  }
}
