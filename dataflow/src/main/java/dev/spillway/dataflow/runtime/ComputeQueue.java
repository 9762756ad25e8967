package dev.spillway.dataflow.runtime;

import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs one incarnation's table work on the {@link ComputeThreads}. Its producers ask before they
 * add to it, because what they would add can wait on a disk or be requested again.
 */
public final class ComputeQueue {
  /** Merging this much, or splitting or ranking such a table, takes about a millisecond. */
  private static final int MAX_INLINE_ROW_BYTES = 64 << 10;

  public static final int MAX_INLINE_TABLE_BYTES = 2 << 20;

  private final Scheduler mainLoop;
  private final long maxQueuedBytes;
  private final AtomicLong queuedBytes = new AtomicLong();
  private volatile boolean isClosed;

  public ComputeQueue(Scheduler mainLoop, long maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
    this.mainLoop = mainLoop;
  }

  /** {@code tableBytes} returns the size that decides whether work may run inside the call. */
  public Sequence createSequence(Scheduler thread, LongSupplier tableBytes) {
    return new Sequence(thread, tableBytes, queuedBytes);
  }

  /**
   * As {@link #createSequence}, for a thread that can be busy for long. Its rows must not stop the
   * work of other tables, so they count only in {@code ownQueuedBytes}, which the caller bounds.
   */
  public Sequence createIsolatedSequence(
      Scheduler thread, LongSupplier tableBytes, AtomicLong ownQueuedBytes) {
    return new Sequence(thread, tableBytes, ownQueuedBytes);
  }

  public long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** Tasks stop first, which leaves space for their running attempts and for other nodes. */
  public boolean canStartTasks() {
    return queuedBytes.get() <= maxQueuedBytes / 4;
  }

  /** A contribution that is not accepted is requested again later. */
  public boolean canAcceptContributions() {
    return queuedBytes.get() <= maxQueuedBytes;
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Skips all remaining work and callbacks. */
  public void close() {
    isClosed = true;
  }

  /**
   * The work on one table, in order and never concurrently. On a busy node, waking a thread and the
   * main loop again takes longer than a short step, so a step that a result waits for runs inside
   * the call if nothing is queued. Submit on the main loop only.
   */
  public final class Sequence {
    private final Scheduler thread;
    private final LongSupplier tableBytes;
    private final AtomicLong rowBytes;
    private final AtomicInteger queuedCount = new AtomicInteger();

    private volatile boolean isAbandoned;

    private Sequence(Scheduler thread, LongSupplier tableBytes, AtomicLong rowBytes) {
      this.rowBytes = rowBytes;
      this.thread = thread;
      this.tableBytes = tableBytes;
    }

    /** Passes {@code rows} to {@code consumer}. */
    public void submitRows(ByteBuffer rows, boolean isUrgent, Consumer<ByteBuffer> consumer) {
      int byteCount = rows.remaining();
      rowBytes.addAndGet(byteCount);
      runInOrder(
          isUrgent && byteCount <= MAX_INLINE_ROW_BYTES ? MAX_INLINE_TABLE_BYTES : 0,
          () -> {
            if (!isAbandoned) {
              consumer.accept(rows);
            }
            rowBytes.addAndGet(-byteCount);
          });
    }

    /**
     * Runs {@code work}, and then {@code callback} as a task of the main loop.
     *
     * @param maxInlineBytes the work runs inline only if the table is smaller than this
     */
    public <T> void submit(long maxInlineBytes, Supplier<T> work, Consumer<T> callback) {
      runInOrder(
          maxInlineBytes,
          () -> {
            if (!isAbandoned) {
              T result = work.get();
              mainLoop.execute(() -> runUnlessClosed(() -> callback.accept(result)));
            }
          });
    }

    /** Skips the work and the callbacks of all submissions that have not run yet. */
    public void abandonWork() {
      isAbandoned = true;
    }

    public void execute(Runnable work) {
      runInOrder(0, work);
    }

    private void runInOrder(long maxInlineBytes, Runnable task) {
      if (queuedCount.get() == 0 && maxInlineBytes > 0 && tableBytes.getAsLong() < maxInlineBytes) {
        runUnlessClosed(task);
        return;
      }
      queuedCount.incrementAndGet();
      thread.execute(
          () -> {
            runUnlessClosed(task);
            queuedCount.decrementAndGet();
          });
    }

    private void runUnlessClosed(Runnable task) {
      if (!isClosed) {
        task.run();
      }
    }
  }
}
