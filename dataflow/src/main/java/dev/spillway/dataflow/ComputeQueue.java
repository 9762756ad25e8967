package dev.spillway.dataflow;

import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs one incarnation's table work on the {@link ComputeThreads}, in order per thread. Admission
 * control bounds the queue through {@link #getQueuedBytes}.
 */
final class ComputeQueue {
  private final Scheduler mainLoop;
  private final AtomicLong queuedBytes = new AtomicLong();
  private volatile boolean isClosed;

  ComputeQueue(Scheduler mainLoop) {
    this.mainLoop = mainLoop;
  }

  /** Passes {@code rows} to {@code consumer} on {@code thread}. */
  void submitRows(Scheduler thread, ByteBuffer rows, Consumer<ByteBuffer> consumer) {
    int byteCount = rows.remaining();
    queuedBytes.addAndGet(byteCount);
    thread.execute(
        () -> {
          if (!isClosed) {
            consumer.accept(rows);
          }
          queuedBytes.addAndGet(-byteCount);
        });
  }

  /** Runs {@code work} on {@code thread}, then {@code callback} on the main loop. */
  <T> void submit(Scheduler thread, Supplier<T> work, Consumer<T> callback) {
    thread.execute(
        () -> {
          if (!isClosed) {
            T result = work.get();
            runOnMainLoop(() -> callback.accept(result));
          }
        });
  }

  private void runOnMainLoop(Runnable task) {
    mainLoop.execute(
        () -> {
          if (!isClosed) {
            task.run();
          }
        });
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** Skips all remaining work and callbacks. */
  void close() {
    isClosed = true;
  }
}
