package dev.spillway.server.kafka.wire;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiMessage;

/** Answers Kafka requests. Called on the event loop of the connection, so it must not block. */
@FunctionalInterface
public interface ApiHandler {
  /**
   * Starts a request. The future may complete on any thread. An exception, thrown or in the future,
   * closes the connection, which every client treats as an unknown outcome. The future is cancelled
   * if the connection closes first.
   */
  CompletableFuture<? extends ApiMessage> handle(Request request);
}
