package dev.spillway.server.http.protocol;

import java.time.Duration;

/**
 * Bounds on what clients can make a node hold.
 *
 * @param maxConnections a further connection replaces an unauthenticated one, or gets 503
 * @param maxStreamedResponses further reads of results get 429
 * @param maxBufferedBodyBytes the request bodies of all connections, until each is answered
 * @param maxConnectionBytes the headers, unprocessed input and unsent responses of authenticated
 *     connections, and separately those of the others
 * @param idleTimeout the wait for a request's headers, for more of its body, or for a client to
 *     read
 */
public record HttpLimits(
    int maxConnections,
    long maxStreamedResponses,
    long maxBufferedBodyBytes,
    long maxConnectionBytes,
    Duration idleTimeout) {
  /**
   * A stalled response holds 128 KiB of direct memory, whose limit equals the heap's, and at most
   * about as much heap.
   */
  private static final int HEAP_BYTES_PER_STREAMED_RESPONSE = 512 << 10;

  public static final HttpLimits DEFAULTS =
      new HttpLimits(
          10_000,
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_STREAMED_RESPONSE,
          Math.clamp(Runtime.getRuntime().maxMemory() / 12, 32L << 20, 128L << 20),
          Runtime.getRuntime().maxMemory() / 24,
          Duration.ofSeconds(60));
}
