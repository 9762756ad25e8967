package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.engine.plan.Catalog;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A value at the limit of its type can fail its row, but no function may throw on it. */
class ExtremeValueTest {
  private static final int RECORD_COUNT = 200;

  /** Each element has a column and its values. Single quotes stand for double quotes. */
  private static final List<String> COLUMNS =
      List.of(
          "k 0 1 -1 2147483647 -2147483648",
          "i 0 7 -1 2147483647 -2147483648",
          "b 0 -1 9223372036854775807 -9223372036854775808 253402300800000",
          "d -0.0 4.9e-324 1.7976931348623157e308 -1.7976931348623157e308 9.3e18",
          "amount 0 0.01 9999999999.99 -9999999999.99",
          "wide 1e-999999999 99999999999999999999999999.9999 -922337203685477.5808",
          "s '' '1e2147483647' '-9223372036854775808' '+999999999-12-31' '\\ud800' '\\u0000'",
          "flag true false",
          "ts '+292278994-08-17T07:12:55.807Z' '-292275055-05-16T16:47:04.192Z' '0000-01-01' '+10000-01-01'",
          "due '+292278994-08-17' '-292275055-05-17' '-0001-12-31' '9999-12-31'",
          "sizes [] [2147483647,null]");

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("dev.spillway.sql.DuckDbComparisonTest#listSeeds")
  void everyRecordHasARowOrADeadLetter(long seed) throws IOException {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    List<String> records = Stream.generate(() -> createRecord(random)).limit(RECORD_COUNT).toList();
    RandomExpressions expressions = new RandomExpressions(random, Map.of());
    for (char type : RandomExpressions.TYPES.toCharArray()) {
      String query =
          "SELECT SUM(n) AS n, MAX(v) AS v FROM (SELECT window_end, COUNT(*) AS n, %s AS v FROM $windows $group, v) GROUP BY window_end, v"
              .formatted(expressions.generate(type, 2).spillway());
      Catalog catalog = Fixtures.applyScript(Fixtures.CATALOG, "CREATE VIEW v AS " + query);

      LocalPipeline.Result result =
          LocalPipeline.runView(
              catalog,
              catalog.views().getFirst(),
              Map.of(catalog.tables().getFirst().id(), records),
              random);

      long count = result.deadLetterCount();
      for (JsonNode row : result.parseRows()) {
        count += row.required("n").asLong();
      }
      // A constant that fails is no group key, so its one inner row is the dead letter.
      boolean hasKey = !catalog.views().getFirst().listInputs().getFirst().groupKeys().isEmpty();
      assertThat(count)
          .as("seed %d: %s", seed, query)
          .isEqualTo(hasKey || result.deadLetterCount() == 0 ? RECORD_COUNT : 1);
    }
  }

  private static String createRecord(Random random) {
    return COLUMNS.stream()
        .map(column -> column.split(" ", -1))
        .map(words -> "'" + words[0] + "':" + words[random.nextInt(1, words.length)])
        .collect(Collectors.joining(",", "{", "}"))
        .replace('\'', '"');
  }
}
