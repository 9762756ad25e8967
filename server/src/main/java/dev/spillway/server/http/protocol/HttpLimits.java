package dev.spillway.server.http.protocol;

import java.time.Duration;

/**
 * Bounds on what clients can make a node hold.
 *
 * @param maxConnections further connections get 503 and are closed
 * @param maxBufferedBodyBytes the request bodies of all connections, until each is answered
 * @param idleTimeout the wait for a request's headers, for its body, or for a client to read
 */
public record HttpLimits(int maxConnections, long maxBufferedBodyBytes, Duration idleTimeout) {
  public static final HttpLimits DEFAULTS =
      new HttpLimits(10_000, 128L << 20, Duration.ofSeconds(60));
}
