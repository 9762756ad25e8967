package dev.spillway.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.batch.BatchRange;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A committed window that admission would have refused, as release 0.2.0 can leave one. */
class OversizedWindowTest {
  private static final int BATCH_COUNT = 40;
  private static final int BATCH_RECORD_COUNT = 1_000;
  private static final int KEY_BYTES = 1_500;

  @Test
  void isPublishedWithALargerHeap() throws Exception {
    assertPublished("768m");
  }

  @Test
  @ExpectedToFail(
      value = "M3: committed input whose window state exceeds the heap ends the node",
      withExceptions = AssertionError.class)
  void isPublishedWithAHeapSmallerThanItsState() throws Exception {
    assertPublished("48m");
  }

  private static void assertPublished(String heapSize) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapSize,
                "-cp",
                System.getProperty("java.class.path"),
                OversizedWindowTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Computes the window, and throws unless it has one row per record. */
  public static void main(String[] arguments) {
    List<BatchRange> batches =
        IntStream.range(0, BATCH_COUNT)
            .mapToObj(index -> createBatch(index * BATCH_RECORD_COUNT))
            .toList();
    var plan = Plans.createPlan(new Plans.ViewBuilder(List.of(Plans.NAME), Plans.COUNT_ALL));
    assertThat(new Pipeline(plan, batches, 0).finishOutput(1, 1))
        .map(ResultChunk::rowCount)
        .containsExactly(BATCH_COUNT * BATCH_RECORD_COUNT);
  }

  private static BatchRange createBatch(int baseOffset) {
    return Pipeline.createRange(
        0,
        baseOffset,
        IntStream.range(baseOffset, baseOffset + BATCH_RECORD_COUNT)
            .mapToObj(offset -> "{'name':'" + offset + "a".repeat(KEY_BYTES) + "'}")
            .toList());
  }
}
