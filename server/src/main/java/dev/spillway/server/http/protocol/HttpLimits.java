package dev.spillway.server.http.protocol;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Bounds on what clients can make a node hold.
 *
 * @param maxConnections a further connection replaces an unauthenticated one, or gets 503
 * @param maxStreamedResponses further reads of results, other than event streams, get 429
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

  /** A connection with an event stream holds at most about half of this, on and off the heap. */
  private static final int HEAP_BYTES_PER_CONNECTION = 40 << 10;

  /** One connection in this many is kept from event streams, for ingest and for monitoring. */
  private static final int RESERVED_CONNECTION_INTERVAL = 64;

  public static final HttpLimits DEFAULTS =
      new HttpLimits(
          computeDefaultMaxConnections(),
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_STREAMED_RESPONSE,
          Math.clamp(Runtime.getRuntime().maxMemory() / 12, 32L << 20, 128L << 20),
          Runtime.getRuntime().maxMemory() / 24,
          Duration.ofSeconds(60));

  /** The other half of the open files is left to the log, the workers and Kafka clients. */
  private static int computeDefaultMaxConnections() {
    long maxFileCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE;
    return (int)
        Math.min(maxFileCount / 2, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION);
  }

  /** Returns the number of open event streams past which a further one gets 429. */
  int computeMaxEventStreams() {
    return maxConnections - maxConnections / RESERVED_CONNECTION_INTERVAL;
  }
}
