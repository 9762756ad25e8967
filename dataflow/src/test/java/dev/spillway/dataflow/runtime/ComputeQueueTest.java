package dev.spillway.dataflow.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.admission.TableSize;
import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ComputeQueueTest {
  private final ManualScheduler mainLoop = new ManualScheduler();
  private final ManualScheduler thread = new ManualScheduler();
  private final ComputeQueue queue = new ComputeQueue(mainLoop, 1000);
  private final List<String> steps = new ArrayList<>();
  private TableSize tableSize = TableSize.EMPTY;
  private final ComputeQueue.Sequence sequence = queue.createSequence(thread, () -> tableSize);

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
    tableSize = TableSize.forBuffers(100);
    sequence.submit(100, () -> steps.add("finish"), _ -> steps.add("callback"));
    assertThat(steps).isEmpty();

    thread.runTasks();
    queue.close();
    mainLoop.runTasks();
    assertThat(steps).containsExactly("finish");
  }

  private static final class ManualScheduler implements Scheduler {
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException("the compute queue sets no timers");
    }

    void runTasks() {
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
  }
}
