package dev.spillway.experiments.directmerge;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** One replay of a window: its traffic into the nodes, and its results. Thread-safe. */
final class Round {
  final Window window;
  final LongAdder messageCount = new LongAdder();
  final LongAdder byteCount = new LongAdder();

  /** Groups in partials and contributions. The few top-k candidates are left out. */
  final LongAdder rowCount = new LongAdder();

  /** Completes with the {@link System#nanoTime} of the last result. */
  final CompletableFuture<Long> completionNanos = new CompletableFuture<>();

  private final Queue<ByteBuffer> results = new ConcurrentLinkedQueue<>();
  private final AtomicInteger resultCount = new AtomicInteger();

  Round(Window window) {
    this.window = window;
  }

  void addResult(ByteBuffer batches) {
    results.add(batches);
    if (resultCount.incrementAndGet() == window.expectedResults().size()) {
      completionNanos.complete(System.nanoTime());
    }
  }

  void checkResults() {
    if (!Set.copyOf(results).equals(window.expectedResults())) {
      throw new IllegalStateException("the merged results differ from those of a single table");
    }
  }
}
