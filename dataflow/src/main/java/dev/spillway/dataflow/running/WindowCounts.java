package dev.spillway.dataflow.running;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Window;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** The records and dead letters in a running state, which its window's receipt reports. */
final class WindowCounts {
  private static final int PAGE_BYTES = 1 << 10;

  private final Window window;

  /**
   * A sliding window keeps the counts of each step with input, oldest first: {@link #oldest}, the
   * rest of {@link #reader}, the pages, {@link #writer} and {@link #latest}. It can have millions,
   * so those in between are encoded in a few bytes each.
   */
  private final Deque<ByteBuffer> pages = new ArrayDeque<>();

  private StepCounts oldest = StepCounts.NONE;
  private WireReader reader = new WireReader(ByteBuffer.allocate(0));
  private WireWriter writer = new WireWriter();
  private StepCounts latest = StepCounts.NONE;
  private long lastWrittenMillis;

  private long recordCount;
  private long deadLetterCount;

  private record StepCounts(long endMillis, long recordCount, long deadLetterCount) {
    static final StepCounts NONE = new StepCounts(0, 0, 0);
  }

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
    return (long) PAGE_BYTES * pages.size();
  }

  /** The blocks must come in time order. */
  void addBlock(PaneBlock block) {
    recordCount += block.recordCount();
    deadLetterCount += block.deadLetterCount();
    if (window.kind() == Window.Kind.HOP) {
      long endMillis = window.getStepEnd(block.startMillis());
      if (endMillis != latest.endMillis) {
        writeLatest();
      }
      latest =
          new StepCounts(
              endMillis,
              latest.recordCount + block.recordCount(),
              latest.deadLetterCount + block.deadLetterCount());
    }
  }

  /** Subtracts the steps of a sliding window that lie before {@code windowStartMillis}. */
  void expireSteps(long windowStartMillis) {
    if (latest.endMillis <= windowStartMillis) {
      writeLatest();
    }
    while (oldest.endMillis <= windowStartMillis) {
      recordCount -= oldest.recordCount;
      deadLetterCount -= oldest.deadLetterCount;
      if (reader.remaining() == 0 && !tryOpenPage()) {
        oldest = new StepCounts(oldest.endMillis, 0, 0);
        return;
      }
      oldest =
          new StepCounts(
              oldest.endMillis + reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
    }
  }

  private void writeLatest() {
    if (latest.recordCount > 0) {
      writer.writeVarLong(latest.endMillis - lastWrittenMillis);
      writer.writeVarLong(latest.recordCount).writeVarLong(latest.deadLetterCount);
      lastWrittenMillis = latest.endMillis;
    }
    latest = StepCounts.NONE;
    if (writer.size() >= PAGE_BYTES) {
      endPage();
    }
  }

  private void endPage() {
    pages.add(ByteBuffer.wrap(writer.toArray()));
    writer = new WireWriter();
  }

  private boolean tryOpenPage() {
    if (pages.isEmpty() && writer.size() > 0) {
      endPage();
    }
    ByteBuffer page = pages.poll();
    if (page != null) {
      reader = new WireReader(page);
    }
    return page != null;
  }
}
