package dev.spillway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.eventtime.EventTimes.StepCount;
import dev.spillway.engine.eventtime.StepCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StepCountsTest {
  @ParameterizedTest
  @ValueSource(ints = {10, 300, 20_000})
  void behavesAsASortedMapWithTheSameEncoding(int timeCount) {
    SplittableRandom random = new SplittableRandom(timeCount);
    StepCounts counts = new StepCounts();
    NavigableMap<Long, StepCount> expected = new TreeMap<>();
    for (int round = 0; round < 300; round++) {
      StepCounts copy = counts.copy();
      List<StepCount> previous = List.copyOf(expected.values());
      long startMillis = random.nextLong(timeCount);
      if (random.nextInt(3) == 0) {
        long endMillis = startMillis + random.nextLong(timeCount / 2);
        counts.removeRange(startMillis, endMillis);
        expected.subMap(startMillis, endMillis).clear();
      } else {
        List<StepCount> steps = createSteps(random, startMillis, 1 + random.nextInt(timeCount / 4));
        counts.mergeAll(steps);
        steps.forEach(step -> expected.merge(step.startMillis(), step, StepCount::add));
      }

      long timeMillis = random.nextLong(-1, timeCount + 1);
      assertThat(List.copyOf(counts)).isEqualTo(List.copyOf(expected.values()));
      assertThat(List.copyOf(copy)).isEqualTo(previous);
      assertThat(counts.size()).isEqualTo(expected.size());
      assertThat(counts.findFirstFrom(timeMillis))
          .isEqualTo(
              Optional.ofNullable(expected.ceilingEntry(timeMillis)).map(Map.Entry::getValue));
      assertThat(counts.countBefore(timeMillis, 1000))
          .isEqualTo(Math.min(1000, expected.headMap(timeMillis).size()));
    }

    WireWriter writer = new WireWriter();
    counts.writeTo(writer);
    assertThat(writer.toArray())
        .isEqualTo(new WireWriter().writeList(expected.values(), StepCount::writeTo).toArray());
    assertThat(StepCounts.readFrom(new WireReader(writer.toArray()))).isEqualTo(counts);
  }

  /** The steps mostly ascend. Some repeat or go back. */
  private static List<StepCount> createSteps(SplittableRandom random, long startMillis, int count) {
    List<StepCount> steps = new ArrayList<>();
    long timeMillis = startMillis;
    for (int index = 0; index < count; index++) {
      steps.add(
          new StepCount(timeMillis, random.nextLong(1L << random.nextInt(40)), random.nextInt(2)));
      timeMillis += random.nextInt(3000) == 0 ? -random.nextInt(500) : random.nextInt(3);
    }
    return steps;
  }
}
