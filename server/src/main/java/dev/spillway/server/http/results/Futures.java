package dev.spillway.server.http.results;

import dev.spillway.server.http.protocol.ApiException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Blocking waits for the node's futures. Never call these on an event loop. */
final class Futures {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private Futures() {}

  /** Rethrows an unchecked failure as it is, so that callers can catch it by type. */
  static <T> T await(CompletableFuture<T> future) {
    return awaitWithin(future, TIMEOUT.toNanos());
  }

  static <T> T awaitWithoutTimeout(CompletableFuture<T> future) {
    return awaitWithin(future, Long.MAX_VALUE);
  }

  /** Returns whether {@code future} has completed, normally or not, within {@code timeout}. */
  static boolean waitUntilDone(CompletableFuture<?> future, Duration timeout) {
    return future
        .handle((_, _) -> true)
        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  private static <T> T awaitWithin(CompletableFuture<T> future, long timeoutNanos) {
    try {
      return future.get(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw ApiException.from(e);
    } catch (ExecutionException | TimeoutException e) {
      Throwable cause = ApiException.unwrap(e);
      throw cause instanceof RuntimeException unchecked
          ? unchecked
          : new CompletionException(cause);
    }
  }
}
