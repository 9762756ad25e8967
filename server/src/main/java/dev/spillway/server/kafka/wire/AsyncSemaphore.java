package dev.spillway.server.kafka.wire;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Grants permits in the order of their requests, without blocking a thread. A request above the
 * capacity is granted alone. Thread-safe.
 */
public final class AsyncSemaphore {
  private final long capacity;
  private final SequencedMap<CompletableFuture<Void>, Long> waiters = new LinkedHashMap<>();
  private long usedCount;

  public AsyncSemaphore(long capacity) {
    this.capacity = capacity;
  }

  public synchronized boolean tryAcquire(long permitCount) {
    if (!waiters.isEmpty() || !isAvailable(permitCount)) {
      return false;
    }
    usedCount += permitCount;
    return true;
  }

  /** The future completes under a lock, so its stages must be asynchronous. It can be cancelled. */
  public synchronized CompletableFuture<Void> acquire(long permitCount) {
    var grant = new CompletableFuture<Void>();
    waiters.put(grant, permitCount);
    var _ =
        grant.exceptionally(
            _ -> {
              removeWaiter(grant);
              return null;
            });
    grantPermits();
    return grant;
  }

  public synchronized void release(long permitCount) {
    usedCount -= permitCount;
    grantPermits();
  }

  @SuppressWarnings("CollectionUndefinedEquality") // a CompletableFuture equals only itself
  private synchronized void removeWaiter(CompletableFuture<Void> grant) {
    waiters.remove(grant);
    grantPermits();
  }

  private void grantPermits() {
    while (!waiters.isEmpty() && isAvailable(waiters.firstEntry().getValue())) {
      var waiter = waiters.pollFirstEntry();
      if (waiter.getKey().complete(null)) {
        usedCount += waiter.getValue();
      }
    }
  }

  private boolean isAvailable(long permitCount) {
    return usedCount == 0 || usedCount + permitCount <= capacity;
  }
}
