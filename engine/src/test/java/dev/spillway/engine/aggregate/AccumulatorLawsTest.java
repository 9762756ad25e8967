package dev.spillway.engine.aggregate;

import static dev.spillway.engine.plan.AggregateFunction.APPROX_COUNT_DISTINCT;
import static dev.spillway.engine.plan.AggregateFunction.APPROX_PERCENTILE;
import static dev.spillway.engine.plan.AggregateFunction.COUNT_DISTINCT;
import static dev.spillway.engine.plan.AggregateFunction.PERCENTILE;
import static dev.spillway.engine.plan.AggregateFunction.VAR_POP;
import static dev.spillway.engine.plan.AggregateFunction.VAR_SAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.spillway.codec.WireReader;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares each way of combining states with one pass over the values, and that with an oracle. */
class AccumulatorLawsTest {
  private static final int[] GROUP = {0};
  private static final int STEP_COUNT = 24;
  private static final int WINDOW_STEP_COUNT = 5;

  /** {@code generator} returns a value for {@code ValueVector.setObject}. */
  record Case(Aggregate aggregate, String values, Function<Random, Object> generator) {
    @Override
    public String toString() {
      return aggregate.function() + " " + aggregate.fractions() + " of " + values;
    }

    /** Most steps are small or empty, and some need a tree of three levels. */
    List<Object> generateStep(Random random) {
      int count = random.nextInt(6) == 0 ? 0 : random.nextInt(1 << random.nextInt(1, 16));
      return Stream.generate(() -> random.nextInt(20) == 0 ? null : generator.apply(random))
          .limit(count)
          .toList();
    }
  }

  static Stream<Case> listCases() {
    List<Case> cases = new ArrayList<>();
    addCases(cases, DataType.BIGINT, "few integers", random -> random.nextLong(-40, 40));
    addCases(cases, DataType.BIGINT, "repeating integers", random -> random.nextLong(60_000));
    addCases(cases, DataType.BIGINT, "any integers", AccumulatorLawsTest::generateInteger);
    addCases(cases, DataType.DOUBLE, "a large mean", random -> 1e15 + random.nextInt(800) / 8.0);
    addCases(cases, DataType.DOUBLE, "zeros", random -> random.nextBoolean() ? 0.0 : -0.0);
    addCases(
        cases,
        DataType.DOUBLE,
        "many magnitudes",
        random -> Math.scalb(random.nextDouble(-1, 0), random.nextInt(-60, 60)));
    addCases(
        cases,
        DataType.decimal(12, 2),
        "decimals",
        random -> BigDecimal.valueOf(random.nextInt(-5_000, 90_000), 2));
    addCases(
        cases,
        DataType.decimal(38, 4),
        "wide decimals",
        random -> new BigDecimal(new BigInteger(random.nextInt(1, 120), random).negate(), 4));
    addCases(
        cases,
        DataType.STRING,
        "strings",
        random -> Integer.toString(random.nextInt(30_000), 36).repeat(random.nextInt(4)));
    return cases.stream();
  }

  private static Object generateInteger(Random random) {
    return switch (random.nextInt(50)) {
      case 0 -> Long.MIN_VALUE;
      case 1 -> Long.MAX_VALUE;
      default -> random.nextLong() >> random.nextInt(Long.SIZE);
    };
  }

  private static void addCases(
      List<Case> cases, DataType type, String values, Function<Random, Object> generator) {
    List<Aggregate> aggregates = new ArrayList<>();
    aggregates.add(Accumulators.createAggregate(COUNT_DISTINCT, type));
    aggregates.add(Accumulators.createAggregate(APPROX_COUNT_DISTINCT, type));
    if (!type.equals(DataType.STRING)) {
      aggregates.add(
          Accumulators.createAggregate(cases.size() % 2 == 0 ? VAR_POP : VAR_SAMP, type));
    }
    if (!type.equals(DataType.STRING) && !type.canBeWide()) {
      aggregates.add(Accumulators.createPercentile(PERCENTILE, type, 0.37));
    }
    if (type.equals(DataType.DOUBLE)) {
      aggregates.add(Accumulators.createPercentile(PERCENTILE, type, 1));
      aggregates.add(Accumulators.createPercentile(APPROX_PERCENTILE, type, 0));
      aggregates.add(Accumulators.createPercentile(APPROX_PERCENTILE, type, 0.95));
    }
    aggregates.forEach(aggregate -> cases.add(new Case(aggregate, values, generator)));
  }

  static Stream<Case> listLargeCases() {
    return listCases()
        .filter(testCase -> Accumulator.create(testCase.aggregate) instanceof LargeAccumulator);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void anyMergeTreeGivesTheBitsOfOnePass(Case testCase) {
    Aggregate aggregate = testCase.aggregate;
    Random random = new Random(testCase.toString().hashCode());
    for (int stepCount : new int[] {1, 2, 3, STEP_COUNT}) {
      List<Object> values = new ArrayList<>();
      List<ByteBuffer> states = new ArrayList<>();
      while (states.size() < stepCount) {
        List<Object> step = testCase.generateStep(random);
        values.addAll(step);
        states.add(Accumulators.encodeState(Accumulators.accumulate(aggregate, step)));
      }
      Accumulator merged;
      do {
        Collections.shuffle(states, random);
        merged = Accumulators.accumulate(aggregate, List.of());
        merged.setHelperThreads(List.of(ForkJoinPool.commonPool(), ForkJoinPool.commonPool()));
        for (int count = random.nextInt(2, 6); count > 0 && !states.isEmpty(); count--) {
          merged.validate(new WireReader(states.getLast()), 1, aggregate.type());
          if (count % 2 == 0) {
            merged.merge(new WireReader(states.removeLast()), GROUP);
          } else {
            merged.mergePartial(new WireReader(states.removeLast()), GROUP);
          }
        }
        states.add(Accumulators.encodeState(merged));
      } while (states.size() > 1);

      Number result = Accumulators.loadResult(aggregate, merged::load);
      assertThat(result).isEqualTo(Accumulators.computeResult(aggregate, values));
      assertMatchesOracle(aggregate, values.stream().filter(Objects::nonNull).toList(), result);
    }
  }

  @ParameterizedTest
  @MethodSource("listLargeCases")
  void slidingAndCumulativeStatesGiveTheBitsOfOnePass(Case testCase) {
    Aggregate aggregate = testCase.aggregate;
    Random random = new Random(testCase.toString().hashCode());
    LargeAccumulator cumulative = (LargeAccumulator) Accumulators.accumulate(aggregate, List.of());
    SlidingAccumulator sliding = cumulative.createSliding();
    sliding.grow(1);
    sliding.setHelperThreads(List.of(ForkJoinPool.commonPool()));
    long emptyBytes = sliding.getMemoryBytes();
    List<List<Object>> steps = new ArrayList<>();
    List<ByteBuffer> states = new ArrayList<>();
    for (int step = 0; step < STEP_COUNT + WINDOW_STEP_COUNT; step++) {
      steps.add(step < STEP_COUNT ? testCase.generateStep(random) : List.of());
      Accumulator pending = Accumulators.accumulate(aggregate, steps.getLast());
      states.add(Accumulators.encodeState(pending));
      int firstStep = step - WINDOW_STEP_COUNT + 1;
      if (firstStep > 0) {
        sliding.expireStep(new WireReader(states.get(firstStep - 1)), GROUP, firstStep - 1);
      }
      List<Object> window =
          steps.stream().skip(Math.max(0, firstStep)).flatMap(List::stream).toList();
      Number expected = Accumulators.computeResult(aggregate, window);

      assertThat(
              Accumulators.loadResult(
                  aggregate,
                  (group, result, row) -> sliding.loadWith(group, pending, 0, result, row)))
          .isEqualTo(expected);
      sliding.addStep(new WireReader(states.getLast()), GROUP, step);
      assertThat(Accumulators.loadResult(aggregate, sliding::load)).isEqualTo(expected);

      Number cumulativeResult =
          Accumulators.loadResult(
              aggregate,
              (group, result, row) -> cumulative.loadWith(group, pending, 0, result, row));
      cumulative.merge(new WireReader(states.getLast()), GROUP);
      assertThat(Accumulators.loadResult(aggregate, cumulative::load)).isEqualTo(cumulativeResult);
    }
    assertThat(sliding.getMemoryBytes()).isEqualTo(emptyBytes);
  }

  private static void assertMatchesOracle(Aggregate aggregate, List<Object> values, Number result) {
    long distinctCount =
        values.stream()
            .map(value -> value instanceof Double number ? (Object) (number + 0.0) : value)
            .distinct()
            .count();
    switch (aggregate.function()) {
      case COUNT_DISTINCT -> assertThat(result).isEqualTo(distinctCount);
      case APPROX_COUNT_DISTINCT ->
          assertThat(result.longValue()).isCloseTo(distinctCount, within(1 + distinctCount / 30));
      case PERCENTILE -> assertClose(result, computePercentile(values, aggregate), 1e-12);
      case APPROX_PERCENTILE -> assertClose(result, computePercentile(values, aggregate), 0.008);
      default -> assertThat(result).isEqualTo(computeVariance(values, aggregate));
    }
  }

  private static void assertClose(Number result, Double expected, double relativeError) {
    if (expected == null) {
      assertThat(result).isNull();
    } else {
      assertThat(result.doubleValue())
          .isCloseTo(expected, within(relativeError * Math.abs(expected)));
    }
  }

  private static Double computePercentile(List<Object> values, Aggregate aggregate) {
    double[] sorted =
        values.stream().mapToDouble(value -> ((Number) value).doubleValue()).sorted().toArray();
    if (sorted.length == 0) {
      return null;
    }
    double position = aggregate.fractions().getFirst() * (sorted.length - 1);
    double lower = sorted[(int) position];
    return lower + (position % 1) * (sorted[(int) Math.ceil(position)] - lower);
  }

  private static Double computeVariance(List<Object> values, Aggregate aggregate) {
    long divisor = values.size() - (aggregate.function() == VAR_SAMP ? 1L : 0L);
    if (divisor <= 0) {
      return null;
    }
    BigDecimal sum = BigDecimal.ZERO;
    BigDecimal squareSum = BigDecimal.ZERO;
    for (Object value : values) {
      BigDecimal exact =
          value instanceof Double number
              ? new BigDecimal(number)
              : new BigDecimal(value.toString());
      sum = sum.add(exact);
      squareSum = squareSum.add(exact.pow(2));
    }
    return squareSum
        .multiply(BigDecimal.valueOf(values.size()))
        .subtract(sum.pow(2))
        .divide(BigDecimal.valueOf(divisor * values.size()), new MathContext(60))
        .doubleValue();
  }
}
