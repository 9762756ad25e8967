package dev.spillway.sql;

import static dev.spillway.sql.LocalPipeline.runQuery;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.TablePlan;
import dev.spillway.sql.diagnostic.SizeLimit;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TimeZone;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** The promises about result rows. Each test repeats with different task splits. */
class WindowResultTest {
  private static final int SPLIT_COUNT = 10;

  private long seed;

  @BeforeEach
  void selectSeed(RepetitionInfo repetition) {
    seed = new SplittableRandom(repetition.getCurrentRepetition()).nextLong();
  }

  @RepeatedTest(SPLIT_COUNT)
  void windowIsCoveredWhenFilterRemovesEveryRecord() {
    // The pipeline asserts that each result accounts for every input record.
    assertThat(run("SELECT COUNT(*) FROM $windows WHERE k < 0 $group", nCopies(50, "{\"k\":1}")))
        .isEmpty();
  }

  @RepeatedTest(SPLIT_COUNT)
  void rowsCarryWindowBoundsInUtcWhateverTheDefaultZone() {
    TimeZone original = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("Asia/Kathmandu"));
    try {
      String query =
          "SELECT window_start, window_end, MAX(arrival) AS a, MAX(HOUR(ts)) AS h"
              + " FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '0.1' SECOND))"
              + " WHERE arrival >= window_start AND arrival < window_end $group";
      assertThat(run(query, List.of("{\"ts\":\"2020-01-01 23:30:00\"}")))
          .containsExactly(
              "{\"window_start\":\"2027-01-08T23:59:59Z\",\"window_end\":\"2027-01-08T23:59:59.100Z\","
                  + "\"a\":\"2027-01-08T23:59:59.050Z\",\"h\":23}");
    } finally {
      TimeZone.setDefault(original);
    }
  }

  @RepeatedTest(SPLIT_COUNT)
  void topKRanksCompleteTotalsAndBreaksTiesByKey() {
    // Key 0 has the largest total, but the smallest sum in any task that holds only part of it.
    List<String> records = new ArrayList<>(List.of("{\"i\":99}", "{\"k\":-1}"));
    for (int key = 100; key > 0; key--) {
      records.add("{\"k\":0,\"i\":1}");
      records.add("{\"k\":" + key + ",\"i\":99}");
    }
    String query =
        "SELECT ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY SUM(i) DESC) AS r, k, SUM(i) AS n"
            + " FROM $windows $group, k QUALIFY r <= 4";
    assertThat(run(query, records))
        .containsExactly(
            "{\"r\":1,\"k\":0,\"n\":100}",
            "{\"r\":2,\"k\":null,\"n\":99}",
            "{\"r\":3,\"k\":1,\"n\":99}",
            "{\"r\":4,\"k\":2,\"n\":99}");
  }

  @RepeatedTest(SPLIT_COUNT)
  void doubleSumIsIndependentOfMergeOrder() {
    Random random = new Random(7);
    List<String> records = new ArrayList<>();
    BigDecimal exactSum = BigDecimal.ZERO;
    for (int index = 0; index < 300; index++) {
      double large = random.nextGaussian() * Math.pow(10, random.nextInt(18));
      double small = random.nextInt(1024) / 1024.0;
      DoubleStream.of(large, small, -large).forEach(value -> records.add("{\"d\":" + value + "}"));
      exactSum = exactSum.add(new BigDecimal(small));
    }
    Collections.shuffle(records, new Random(seed));
    assertThat(run("SELECT SUM(d) AS x FROM $windows $group", records))
        .containsExactly("{\"x\":" + exactSum.doubleValue() + "}");

    // With this range the sum cannot be exact, but every split must round it in the same way.
    records.addAll(List.of("{\"d\":1e35}", "{\"d\":-1e35}"));
    String query = "SELECT SUM(d) AS x FROM $windows $group";
    assertThat(run(query, records)).isEqualTo(runQuery(query, records.reversed(), seed + 1).rows());
  }

  @RepeatedTest(SPLIT_COUNT)
  void failingHavingOmitsGroupAndReportsIt() {
    List<String> records = List.of("{\"k\":1,\"i\":1}", "{\"k\":2,\"i\":0}");
    assertThat(run("SELECT k FROM $windows $group, k HAVING 1 / SUM(i) > 0", records))
        .satisfiesExactlyInAnyOrder(
            row -> assertThat(row).isEqualTo("{\"k\":1}"),
            row ->
                assertThat(row)
                    .contains("division by zero", "\"_omitted_group_count\":1,\"_first_key\":[2]"));
  }

  @RepeatedTest(SPLIT_COUNT)
  void numbersKeepEveryDigitAndTheDeclaredScale() {
    List<String> records =
        List.of(
            "{\"b\":9007199254740993,\"amount\":1.5e1,\"wide\":12345678901234567890123456.7891}");
    assertThat(run("SELECT b, amount, wide FROM $windows $group, b, amount, wide", records))
        .containsExactly(
            "{\"b\":9007199254740993,\"amount\":15.00,\"wide\":12345678901234567890123456.7891}");
  }

  @RepeatedTest(SPLIT_COUNT)
  void sumsWidenInsteadOfWrapping() {
    List<String> records =
        nCopies(1000, "{\"i\":2147483647,\"b\":-9223372036854775808,\"amount\":9999999999.99}");
    assertThat(
            run("SELECT SUM(i) i, SUM(b) b, AVG(b) a, SUM(amount) m FROM $windows $group", records))
        .containsExactly(
            "{\"i\":2147483647000,\"b\":-9223372036854775808000,\"a\":-9223372036854775808.000000,"
                + "\"m\":9999999999990.00}");
  }

  @RepeatedTest(SPLIT_COUNT)
  void partialSumMayExceedThirtyEightDigits() {
    String digits = "9".repeat(38);
    List<String> records = new ArrayList<>(nCopies(21, "{\"s\":\"" + digits + "\"}"));
    records.addAll(nCopies(20, "{\"s\":\"-" + digits + "\"}"));
    assertThat(run("SELECT SUM(CAST(s AS DECIMAL(38, 0))) AS x FROM $windows $group", records))
        .containsExactly("{\"x\":" + digits + "}");
  }

  @RepeatedTest(SPLIT_COUNT)
  void nullAndMissingKeysFormOneGroup() {
    List<String> records =
        List.of("{}", "{\"k\":null}", "{\"k\":0,\"s\":\"\"}", "{\"k\":0}", "{\"s\":null}");
    assertThat(run("SELECT k, s, COUNT(*) AS n FROM $windows $group, k, s", records))
        .containsExactlyInAnyOrder(
            "{\"k\":null,\"s\":null,\"n\":3}",
            "{\"k\":0,\"s\":\"\",\"n\":1}",
            "{\"k\":0,\"s\":null,\"n\":1}");
  }

  @RepeatedTest(SPLIT_COUNT)
  void badRecordsBecomeDeadLettersAndNeighborsAreCounted() {
    List<byte[]> badValues =
        new ArrayList<>(
            LocalPipeline.encode(
                List.of(
                    "",
                    "null",
                    "[1]",
                    "{\"k\":1",
                    "{\"k\":1}}",
                    "{\"s\":\"open",
                    "{\"k\":\"one\"}",
                    "{\"k\":{}}",
                    "{\"k\":1.5}",
                    "{\"k\":2147483648}",
                    "{\"k\":" + "9".repeat(5000) + "}",
                    "{\"amount\":1e999999999}",
                    "{\"k\":1,\"unknown\":tru}",
                    "{\"unknown\":" + "[".repeat(100_000) + "}")));
    badValues.add(null);
    badValues.add(new byte[] {'{', '"', 's', '"', ':', '"', (byte) 0xC3, '(', '"', '}'});
    List<byte[]> values = new ArrayList<>();
    for (byte[] badValue : badValues) {
      values.add(badValue);
      values.add("{\"amount\":1}".getBytes(StandardCharsets.UTF_8));
    }
    TablePlan plan = Fixtures.planViews("SELECT k, s, SUM(amount) AS n FROM $windows $group, k, s");
    LocalPipeline pipeline = new LocalPipeline(plan, values, seed);
    assertThat(pipeline.finishView(0))
        .isEqualTo(new LocalPipeline.Result(List.of("{\"k\":null,\"s\":null,\"n\":16.00}"), 16));
    assertThat(pipeline.finishDeadLetters().rows()).hasSize(16);
  }

  @RepeatedTest(SPLIT_COUNT)
  void failingExpressionRejectsRecordOnlyInItsOwnView() {
    TablePlan plan =
        Fixtures.planViews(
            "SELECT k, COUNT(*) AS n, SUM(requirePositive(i)) AS x FROM $windows $group, k",
            "SELECT COUNT(*) AS n, SUM(requirePositive(i)) FILTER (WHERE i > 0) AS x FROM $windows $group");
    List<String> records = List.of("{\"k\":1,\"i\":5}", "{\"k\":1,\"i\":0}", "{\"k\":2,\"i\":-1}");
    LocalPipeline pipeline = new LocalPipeline(plan, LocalPipeline.encode(records), seed);
    assertThat(pipeline.finishView(0))
        .isEqualTo(new LocalPipeline.Result(List.of("{\"k\":1,\"n\":1,\"x\":5}"), 2));
    assertThat(pipeline.finishView(1))
        .isEqualTo(new LocalPipeline.Result(List.of("{\"n\":3,\"x\":5}"), 0));
    assertThat(pipeline.finishDeadLetters().rows())
        .hasSize(2)
        .allMatch(row -> row.contains("is not positive"));
  }

  @RepeatedTest(1)
  void engineEvaluatesExpressionsNearThePlannerLimits() {
    String wide =
        IntStream.range(0, 4000)
            .mapToObj(value -> "k = " + value)
            .collect(Collectors.joining(" OR "));
    String deep = "b" + " + 1".repeat(SizeLimit.MAX_DEPTH - 2);
    List<String> records = List.of("{\"k\":3999,\"b\":0}", "{\"k\":4000,\"b\":0}");
    assertThat(
            run("SELECT SUM(" + deep + ") AS x FROM $windows WHERE " + wide + " $group", records))
        .containsExactly("{\"x\":198}");
  }

  private List<String> run(String query, List<String> records) {
    LocalPipeline.Result result = runQuery(query, records, seed);
    assertThat(result.deadLetterCount()).isZero();
    return result.rows();
  }
}
