package dev.spillway.server.http.protocol;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives concurrent callers one read, which starts after each of their calls. Thousands of clients
 * that connect at once then cost the node's main loop one task at a time. Thread-safe.
 */
public final class SharedRead<T> {
  private final Supplier<CompletableFuture<T>> reader;

  // Guarded by this.
  private boolean isReading;
  private @Nullable CompletableFuture<T> nextResult;

  public SharedRead(Supplier<CompletableFuture<T>> reader) {
    this.reader = reader;
  }

  public CompletableFuture<T> read() {
    CompletableFuture<T> result;
    boolean isFirst;
    synchronized (this) {
      if (nextResult == null) {
        nextResult = new CompletableFuture<>();
      }
      result = nextResult;
      isFirst = !isReading;
      isReading = true;
    }
    if (isFirst) {
      startNextRead();
    }
    return result;
  }

  private void startNextRead() {
    CompletableFuture<T> result;
    synchronized (this) {
      result = nextResult;
      nextResult = null;
      isReading = result != null;
    }
    if (result == null) {
      return;
    }
    // Waking the callers is not left to the thread that completes the read.
    var _ =
        CompletableFuture.completedFuture(reader)
            .thenCompose(Supplier::get)
            .whenCompleteAsync(
                (value, failure) -> {
                  startNextRead();
                  if (failure == null) {
                    result.complete(value);
                  } else {
                    result.completeExceptionally(failure);
                  }
                },
                Thread::startVirtualThread);
  }
}
