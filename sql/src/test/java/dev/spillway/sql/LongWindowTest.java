package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.running.RunningState;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.sql.LongWindowPipeline.WindowRows;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares each window from running state, bit for bit, with one direct aggregation of its records.
 * {@code -Dsql.firstSeed} and {@code -Dsql.seedCount} select other seeds.
 */
class LongWindowTest {
  private static final String RANKED =
      " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end";

  /** They fall into few shards, which thus get enough groups to move some of them to the disk. */
  private static final int[] KEYS =
      IntStream.iterate(0, key -> key + 1)
          .filter(key -> KeyGroups.reduceHash(Bytes.mixBits(Bytes.mixBits(key)), 64) == 0)
          .limit(3000)
          .toArray();

  static LongStream listSeeds() {
    return DuckDbComparisonTest.listSeeds();
  }

  @Test
  void updatingViewLoadsItsPastAsColdGroups() {
    List<String> records =
        IntStream.range(0, 20_000).mapToObj(key -> "{\"k\":" + key + "}").toList();

    RunningState state =
        new LongWindowPipeline("SELECT DISTINCT k FROM events", records, 0).loadAndSpillSegment();

    assertThat(state.getGroupCount()).isEqualTo(records.size());
    assertThat(state.isSpilled()).as("whether a step must merge whole shards").isFalse();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void randomQueryMatchesDirectAggregation(long seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    RandomEvents events = new RandomEvents(random, 1 + random.nextInt(500));
    assertWindowsMatch(RandomQuery.generate(random).spillway(), events.getRecords(), random);
  }

  /** The records have many keys, doubles whose sums round, and sums that overflow a long. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT tag, SUM(d), AVG(d), MIN(d), SUM(b), SUM(i), MAX(s) FROM $windows $group, tag",
        "SELECT SUM(d * 1e278), SUM(CAST(b AS DECIMAL(38, 19))) FROM $windows $group",
        "SELECT s, COUNT(*), MAX(d) FROM $windows $group, s HAVING COUNT(*) >= 3",
        "SELECT k FROM $windows $group, k HAVING 10 / (COUNT(*) - 2) > 0",
        "SELECT k FROM $windows $group, k HAVING MOD(COUNT(*), 5) = MOD(SECOND(window_end), 5)",
        "SELECT k, COUNT(*) FROM $windows $group, k" + RANKED + " ORDER BY COUNT(*) DESC) <= 20",
        "SELECT k FROM $windows $group, k" + RANKED + " ORDER BY 10 / (COUNT(*) - 2)) <= 5",
        "SELECT s FROM $windows $group, s" + RANKED + " ORDER BY COUNT(*), s DESC) <= 5",
        "SELECT k, tag FROM $windows $group, tag, k HAVING COUNT(*) < 3"
            + RANKED
            + ", tag ORDER BY MAX(d) DESC) <= 2",
        "SELECT k FROM $windows $group, k QUALIFY RANK() OVER (PARTITION BY window_end ORDER BY COUNT(*) DESC) <= 9",
        "SELECT k FROM $windows $group, k QUALIFY DENSE_RANK() OVER (PARTITION BY window_end ORDER BY COUNT(*) DESC) <= 3",
        "SELECT tag, COUNT(DISTINCT s), APPROX_COUNT_DISTINCT(b), PERCENTILE(d, 0.9), LAST_VALUE(s) FROM $windows $group, tag",
        "SELECT COUNT(DISTINCT k), COUNT(DISTINCT s, b), PERCENTILE(b, 0.3) FROM $windows $group",
        "SELECT s, COUNT(DISTINCT b) FROM $windows $group, s"
            + RANKED
            + " ORDER BY PERCENTILE(d, 0.5)) <= 9",
        "SELECT tag, SUM(DISTINCT d), AVG(DISTINCT b), SUM(DISTINCT CAST(b AS DECIMAL(30, 2))) FROM $windows $group, tag",
        "SELECT k, COUNT(*), SUM(d), COUNT(DISTINCT tag), LAST_VALUE(s) FROM events GROUP BY k",
        "SELECT k, s, i FROM events QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY arrival) = 1",
        "SELECT MIN(s), MAX(s || s), FIRST_VALUE(s), VAR_POP(b) FROM $windows $group",
        "SELECT k, MAX(d), SUM(d), COUNT(DISTINCT tag), LAST_VALUE(b) FROM $windows $group, k HAVING COUNT(*) = 3",
        "SELECT k FROM $windows $group, k" + RANKED + " ORDER BY MIN(arrival), MAX(d)) <= 4",
        "SELECT k FROM $windows $group, k" + RANKED + " ORDER BY SUM(d)) <= 4",
        "SELECT k, s FROM $windows $group, s, k" + RANKED + ", s ORDER BY SUM(d)) = 1",
        "SELECT k FROM $windows $group, k"
            + RANKED
            + " ORDER BY MOD(k + SECOND(window_start), 7), SUM(i)) <= 3"
      })
  void largeStateMatchesDirectAggregation(String query) {
    Random random = new Random(query.hashCode() + Long.getLong("sql.firstSeed", 0));
    for (int runCount = 0; runCount < 3; runCount++) {
      List<String> records = Stream.generate(() -> generateRecord(random)).limit(8000).toList();
      assertWindowsMatch(query, records, random);
    }
  }

  private static String generateRecord(Random random) {
    int key = random.nextInt(1 + random.nextInt(KEYS.length));
    return "{\"k\":%s,\"tag\":\"t%d\",\"s\":\"a prefix of more than 16 bytes %d\",\"d\":%s,\"b\":%d,\"i\":%s}"
        .formatted(
            key == 7 ? null : KEYS[key],
            random.nextInt(3),
            key / 2,
            random.nextGaussian() * Math.pow(10, random.nextInt(-30, 30)),
            random.nextInt(9) == 0 ? Long.MIN_VALUE : random.nextLong(),
            random.nextInt(500) == 0 ? random.nextInt(3) : null);
  }

  private static void assertWindowsMatch(String query, List<String> records, Random random) {
    String longQuery = query.replace("$windows", LongWindowPipeline.generateWindows(random));
    LongWindowPipeline pipeline = new LongWindowPipeline(longQuery, records, random.nextLong());
    for (WindowRows window : pipeline.finishWindows()) {
      assertThat(window.rows())
          .as("the window until %d of %s", window.endMillis(), longQuery)
          .isEqualTo(pipeline.aggregateDirectly(window));
    }
  }
}
