package dev.spillway.dataflow.running;

import dev.spillway.engine.plan.Window;
import java.util.ArrayDeque;
import java.util.Deque;

/** The records and dead letters in a running state, which its window's receipt reports. */
final class WindowCounts {
  private static final int BYTES_PER_STEP = 48;

  private final Window window;

  /** The steps with input, oldest first. Only a sliding window has to keep them apart. */
  private final Deque<StepCounts> steps = new ArrayDeque<>();

  private long recordCount;
  private long deadLetterCount;

  private record StepCounts(long endMillis, long recordCount, long deadLetterCount) {}

  WindowCounts(Window window) {
    this.window = window;
  }

  long getRecordCount() {
    return recordCount;
  }

  long getDeadLetterCount() {
    return deadLetterCount;
  }

  long getMemoryBytes() {
    return (long) BYTES_PER_STEP * steps.size();
  }

  void addBlock(PaneBlock block) {
    recordCount += block.recordCount();
    deadLetterCount += block.deadLetterCount();
    if (window.kind() == Window.Kind.HOP) {
      long endMillis = window.getStepEnd(block.startMillis());
      StepCounts earlier =
          !steps.isEmpty() && steps.getLast().endMillis == endMillis
              ? steps.removeLast()
              : new StepCounts(endMillis, 0, 0);
      steps.add(
          new StepCounts(
              endMillis,
              earlier.recordCount + block.recordCount(),
              earlier.deadLetterCount + block.deadLetterCount()));
    }
  }

  /** Subtracts the steps of a sliding window that lie before {@code windowStartMillis}. */
  void expireSteps(long windowStartMillis) {
    while (!steps.isEmpty() && steps.getFirst().endMillis <= windowStartMillis) {
      StepCounts expired = steps.removeFirst();
      recordCount -= expired.recordCount;
      deadLetterCount -= expired.deadLetterCount;
    }
  }
}
