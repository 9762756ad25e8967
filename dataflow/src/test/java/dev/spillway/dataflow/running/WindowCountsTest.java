package dev.spillway.dataflow.running;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Window;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WindowCountsTest {
  private static final long STEP_MILLIS = 100;

  @ParameterizedTest
  @ValueSource(ints = {2, 7, 1000})
  void slidingCountsAreThoseOfTheWindowsSteps(int stepCount) {
    Window window = new Window(Window.Kind.HOP, stepCount * STEP_MILLIS, STEP_MILLIS, 0);
    WindowCounts counts = new WindowCounts(window);
    NavigableMap<Long, Long> expected = new TreeMap<>();
    SplittableRandom random = new SplittableRandom(stepCount);

    long startMillis = 1_000_000;
    for (int step = 0; step < 5000; step++) {
      startMillis += STEP_MILLIS * (random.nextInt(500) == 0 ? 2 * stepCount : 1);
      for (int pane = random.nextInt(3); pane > 0; pane--) {
        long count = random.nextLong(1, 1 << 20);
        counts.addBlock(
            new PaneBlock(startMillis, startMillis + 1, 2 * count, count, ByteBuffer.allocate(0)));
        expected.merge(startMillis, count, Long::sum);
      }
      long windowStart = window.getStart(startMillis + STEP_MILLIS);
      counts.expireSteps(windowStart);
      expected.headMap(windowStart).clear();

      long sum = expected.values().stream().mapToLong(Long::longValue).sum();
      assertThat(counts.getRecordCount()).isEqualTo(2 * sum);
      assertThat(counts.getDeadLetterCount()).isEqualTo(sum);
    }
  }
}
