package dev.spillway.engine.aggregate.values;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Divides the work on one large set among threads. The caller takes items too, so it never waits
 * for a thread that is busy with other work.
 */
record HelperThreads(List<? extends Executor> threads) {
  static final HelperThreads NONE = new HelperThreads(List.of());

  /** Fewer entries take about as long as waking a thread. */
  private static final int MIN_ENTRY_COUNT = 8_192;

  /** Returns once {@code action} has ended for all items, which have {@code entryCount} entries. */
  <T> void runForEach(List<T> items, long entryCount, Consumer<T> action) {
    if (threads.isEmpty() || entryCount < MIN_ENTRY_COUNT) {
      items.forEach(action);
      return;
    }
    List<CompletableFuture<T>> results =
        Stream.generate(CompletableFuture<T>::new).limit(items.size()).toList();
    AtomicInteger nextIndex = new AtomicInteger();
    Runnable takeItems =
        () -> {
          int index;
          while ((index = nextIndex.getAndIncrement()) < items.size()) {
            T item = items.get(index);
            var _ = results.get(index).completeAsync(() -> runAction(action, item), Runnable::run);
          }
        };
    threads.forEach(thread -> thread.execute(takeItems));
    takeItems.run();
    results.forEach(CompletableFuture::join);
  }

  private static <T> T runAction(Consumer<T> action, T item) {
    action.accept(item);
    return item;
  }
}
