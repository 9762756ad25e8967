package dev.spillway.server.kafka.wire;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiMessage;

/** Runs a few requests at a time, of an API whose responses are much larger than its requests. */
public final class ConcurrencyLimiter implements ApiHandler {
  private static final int MAX_REQUEST_COUNT = 16;

  private final AsyncSemaphore permits = new AsyncSemaphore(MAX_REQUEST_COUNT);
  private final ApiHandler handler;

  public ConcurrencyLimiter(ApiHandler handler) {
    this.handler = handler;
  }

  @Override
  public CompletableFuture<? extends ApiMessage> handle(Request request) {
    var response = new CompletableFuture<ApiMessage>();
    CompletableFuture<Void> grant = permits.acquire(1);
    var _ = response.whenComplete((_, _) -> grant.cancel(false));
    var _ = grant.thenRunAsync(() -> runHandler(request, response), request.getEventLoop());
    return response;
  }

  private void runHandler(Request request, CompletableFuture<ApiMessage> response) {
    var _ =
        CompletableFuture.completedFuture(request)
            .thenCompose(handler::handle)
            .handle(
                (message, failure) ->
                    failure == null
                        ? response.complete(message)
                        : response.completeExceptionally(failure))
            // Queued behind the write of the response, which then counts as unsent.
            .thenRunAsync(() -> permits.release(1), request.getEventLoop());
  }
}
