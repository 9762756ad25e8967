package dev.spillway.server.kafka.produce;

import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.server.kafka.wire.Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/**
 * Appends one batch of a producer with {@code acks=0}, which hears no refusal and never retries.
 * The node retries for it, and reads nothing from its connection in the meantime. A batch with an
 * unknown outcome is not retried, so it counts at most once. Event loop only.
 */
final class UnacknowledgedAppender {
  private static final long RETRY_DELAY_MILLIS = 200;

  private final Request request;
  private final ProduceMetrics metrics;
  private final Supplier<CompletableFuture<AppendResult>> appender;
  private final CompletableFuture<AppendResult> outcome = new CompletableFuture<>();
  private boolean isRefused;

  private UnacknowledgedAppender(
      Request request, ProduceMetrics metrics, Supplier<CompletableFuture<AppendResult>> appender) {
    this.metrics = metrics;
    this.request = request;
    this.appender = appender;
  }

  /** Returns the first outcome of {@code appender} that is not a refusal. */
  static CompletableFuture<AppendResult> appendBatch(
      Request request, ProduceMetrics metrics, Supplier<CompletableFuture<AppendResult>> appender) {
    var instance = new UnacknowledgedAppender(request, metrics, appender);
    instance.startAttempt();
    return instance.outcome;
  }

  private void startAttempt() {
    var _ = appender.get().thenAcceptAsync(this::finishAttempt, request.getEventLoop());
  }

  private void finishAttempt(AppendResult result) {
    boolean wasRefused = isRefused;
    isRefused = result.status() == AppendResult.Status.REFUSED && request.getSession().isOpen();
    if (isRefused != wasRefused) {
      request.getSession().addInputPauses(isRefused ? 1 : -1);
    }
    if (isRefused) {
      metrics.countBatch(Errors.NOT_ENOUGH_REPLICAS);
      var _ =
          request
              .getEventLoop()
              .schedule(this::startAttempt, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      outcome.complete(result);
    }
  }
}
