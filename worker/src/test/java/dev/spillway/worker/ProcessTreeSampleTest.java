package dev.spillway.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.worker.ProcessTreeSample.ThreadState;
import java.nio.file.Path;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class ProcessTreeSampleTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long INTERVAL_NANOS = 100 * MILLISECOND;

  @Test
  void pollingThreadsDoNotHideABlockedCall() {
    long nanos =
        estimateNanos(
            64,
            step ->
                new ThreadState(true, step * MILLISECOND, step * 10L * MILLISECOND, step * 20L));

    assertThat(nanos).isEqualTo(90 * MILLISECOND);
  }

  @Test
  void loopOfSynchronousWritesCounts() {
    long nanos =
        estimateNanos(1, step -> new ThreadState(true, step * 5L * MILLISECOND, 0, step * 50L));

    assertThat(nanos).isEqualTo(INTERVAL_NANOS);
  }

  @Test
  void waitForAStalledDiskDoesNotCount() {
    assertThat(estimateNanos(1, _ -> new ThreadState(true, 0, 0, 50))).isZero();
  }

  @Test
  void delaysOfComputingThreadsAddUp() {
    long nanos =
        estimateNanos(
            4,
            step ->
                new ThreadState(
                    false, step * 4L * MILLISECOND, step * 20L * MILLISECOND, step * 4L));

    assertThat(nanos).isEqualTo(20 * MILLISECOND);
  }

  private static long estimateNanos(int threadCount, IntFunction<ThreadState> stateByStep) {
    ProcessTreeSample first = new ProcessTreeSample(null);
    ProcessTreeSample second = new ProcessTreeSample(first);
    for (int index = 0; index < threadCount; index++) {
      first.putState(Path.of("thread" + index), stateByStep.apply(1));
      second.putState(Path.of("thread" + index), stateByStep.apply(2));
    }
    return second.estimateUnloadedNanos(first, INTERVAL_NANOS);
  }
}
