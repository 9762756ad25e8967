package dev.spillway.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.expression.EvaluationProgress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records with many elements, whose rows also read the rest of the record. */
class LargeUnnestTest {
  private static final String QUERY =
      "SELECT SUM(%s) AS x FROM $windows CROSS JOIN UNNEST(sizes) WITH ORDINALITY AS e (n, o) $group";

  /** Each expression is the ordinal {@code o}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sizes[o]",
        "COALESCE(sizes[o + 1] - 1, o) + COALESCE(sizes[1 - o], sizes[o + 9999999999], 0)",
        "items[o].quantity",
        "CAST(COALESCE(labels['none' || CAST(o AS STRING)], labels[CAST(n AS STRING)]) AS INT)",
        "o * POSITION(labels['1'] IN '1')",
        "o * CHAR_LENGTH(s) / CARDINALITY(sizes)",
        "IF(STARTSWITH(LOWER(s), LEFT('x', n)), o, 0) * IF(o > 700, POSITION('x' IN LOWER(s)), 1)",
        "IF(o < 0, 1 / (CHAR_LENGTH(s) - CARDINALITY(sizes)), o)"
      })
  void workIsLinearInTheRecordSize(String expression) {
    String query = QUERY.formatted(expression);
    List<Integer> counts = List.of(3, 100, 2_000, 1, 90, 4_000, 5);
    List<String> records = counts.stream().map(LargeUnnestTest::createRecord).toList();
    long expectedSum = counts.stream().mapToLong(count -> count * (count + 1L) / 2).sum();

    for (int seed = 0; seed < 4; seed++) {
      assertThat(LocalPipeline.runQuery(query, records, seed).rows())
          .containsExactly("{\"x\":" + expectedSum + "}");
    }
    assertThat(executeRecord(query, createRecord(8_000)).getWork())
        .isLessThan(3 * executeRecord(query, createRecord(4_000)).getWork() + 1);
  }

  @Test
  void unnestReportsProgressWithinOneRecord() {
    EvaluationProgress progress = executeRecord(QUERY.formatted("n"), createRecord(20_000));

    assertThat(progress.getWorkNumber()).isGreaterThan(20_000 / 512);
  }

  @Test
  void eachBuiltInCallReportsProgress() {
    String sum = joinElements(30, "CHAR_LENGTH(MD5(s || '%d'))"::formatted).replace(',', '+');
    String query = "SELECT SUM(%s) FROM $windows $group".formatted(sum);

    assertThat(executeRecord(query, createRecord(10)).getWorkNumber()).isGreaterThan(30);
  }

  @Test
  void progressEndsAboveTheWorkLimit() {
    String query = QUERY.formatted("POSITION(LEFT('X', n) IN s)");
    String record =
        "{\"s\": \"%s\", \"sizes\": [%s]}"
            .formatted("X".repeat(2_000_000), joinElements(100_000, _ -> "1"));

    assertThat(executeRecord(query, record).getWorkNumber()).isBetween(10_000L, 50_000L);
  }

  @ParameterizedTest
  @CsvSource({"300, 80", "2000, 5000", "65536, 1024"})
  void longKeyMayRepeatInEachRow(int keyLength, int elementCount) {
    assertThat(countRowsByKey(keyLength, elementCount).finishView(0).rows())
        .containsExactly("{\"x\":" + (elementCount + 1) + "}");
  }

  @ParameterizedTest
  @CsvSource({"65536, 1025, more than 64 MiB", "0, 4194305, the limit is 4194304"})
  void recordAboveALimitCountsNoElement(int keyLength, int elementCount, String expectedReason) {
    LocalPipeline pipeline = countRowsByKey(keyLength, elementCount);

    assertThat(pipeline.finishView(0).rows()).containsExactly("{\"x\":1}");
    assertThat(pipeline.finishDeadLetters().rows().stream().map(row -> row.substring(0, 500)))
        .singleElement()
        .asString()
        .contains(expectedReason);
  }

  /**
   * Sends a record with {@code elementCount} elements, and one with one element and the same key.
   */
  private static LocalPipeline countRowsByKey(int keyLength, int elementCount) {
    String prefix = "{\"s\": \"" + "x".repeat(keyLength) + "\", \"sizes\": [";
    return new LocalPipeline(
        Fixtures.planViews("SELECT COUNT(*) AS x FROM $windows, UNNEST(sizes) AS size $group, s"),
        LocalPipeline.encode(
            List.of(prefix + "1,".repeat(elementCount - 1) + "1]}", prefix + "1]}")),
        0);
  }

  /** Each label occurs twice, the second time with an escaped name. */
  private static String createRecord(int count) {
    return "{\"s\": \"%s\", \"sizes\": [ %s ], \"items\": [%s], \"labels\": {%s, %s}}"
        .formatted(
            "X".repeat(count),
            joinElements(count, " %d"::formatted),
            joinElements(count, "{\"quantity\": %d}"::formatted),
            joinElements(count, "\"%d\": \"0\""::formatted),
            joinElements(count, index -> "\"\\u003%1$d\": \"%1$d\"".formatted(index)));
  }

  private static String joinElements(int count, IntFunction<String> format) {
    return IntStream.rangeClosed(1, count).mapToObj(format).collect(joining(","));
  }

  private static EvaluationProgress executeRecord(String query, String record) {
    TaskExecutor executor =
        new TaskExecutor(Fixtures.planViews(query), LargeUnnestTest.class.getClassLoader());
    ByteBuffer batch =
        MemoryRecords.withRecords(
                Compression.NONE, new SimpleRecord(0, record.getBytes(StandardCharsets.UTF_8)))
            .buffer();
    executor.execute(List.of(new BatchRange(batch, 0, 0, 0, 1, 0, 1, null)));
    return executor.getProgress();
  }
}
