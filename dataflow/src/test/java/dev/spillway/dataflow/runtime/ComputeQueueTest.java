package dev.spillway.dataflow.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.ManualScheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ComputeQueueTest {
  private final ManualScheduler mainLoop = new ManualScheduler();
  private final ManualScheduler thread = new ManualScheduler();
  private final ComputeQueue queue = new ComputeQueue(mainLoop, 1000);
  private final List<String> steps = new ArrayList<>();
  private long tableBytes;
  private final ComputeQueue.Sequence sequence = queue.createSequence(thread, () -> tableBytes);

  @Test
  void shortUrgentWorkRunsInlineAndItsCallbackLater() {
    sequence.submitRows(ByteBuffer.allocate(10), true, _ -> steps.add("rows"));
    sequence.submit(100, () -> steps.add("finish"), _ -> steps.add("callback"));
    assertThat(steps).containsExactly("rows", "finish");

    mainLoop.runTasks();
    assertThat(steps).endsWith("callback");
  }

  @Test
  void urgentWorkDoesNotOvertakeQueuedWork() {
    sequence.submitRows(ByteBuffer.allocate(10), false, _ -> steps.add("first"));
    sequence.submitRows(ByteBuffer.allocate(5), true, _ -> steps.add("second"));
    assertThat(queue.getQueuedBytes()).isEqualTo(15);

    thread.runTasks();
    assertThat(steps).containsExactly("first", "second");
    assertThat(queue.getQueuedBytes()).isZero();
  }

  @Test
  void workOnALargeTableStaysOffTheMainLoop() {
    tableBytes = 100;
    sequence.submit(100, () -> steps.add("finish"), _ -> steps.add("callback"));
    assertThat(steps).isEmpty();

    thread.runTasks();
    queue.close();
    mainLoop.runTasks();
    assertThat(steps).containsExactly("finish");
  }
}
