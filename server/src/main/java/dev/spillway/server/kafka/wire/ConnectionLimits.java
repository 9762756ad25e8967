package dev.spillway.server.kafka.wire;

import java.time.Duration;

/**
 * Bounds on what clients can make a node hold.
 *
 * @param maxConnections further connections are closed at once
 * @param maxFrameBytes a larger request closes its connection
 * @param maxRequestBytes total size of unanswered requests; at the limit producers' sockets are not
 *     read. It also sizes {@link ParsedMemory}
 * @param maxResponseBytes total size of unsent responses; above a quarter of it, stalled readers
 *     are disconnected, and above twice as much, those that have held memory longest
 * @param stallTimeout time allowed to authenticate, to send one frame or to read more of a response
 * @param idleTimeout time without a request after which a connection is closed
 */
public record ConnectionLimits(
    int maxConnections,
    int maxFrameBytes,
    long maxRequestBytes,
    long maxResponseBytes,
    Duration stallTimeout,
    Duration idleTimeout) {

  /**
   * Above the limit of a batch, so that a larger batch gets an error code. Kafka allows 100 MiB.
   */
  private static final int MAX_FRAME_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16, 32 << 20, 100 << 20);

  /** The idle timeout is above the 9 minutes after which the Java client disconnects by itself. */
  public static final ConnectionLimits DEFAULT =
      new ConnectionLimits(
          10_000,
          MAX_FRAME_BYTES,
          64 << 20,
          128 << 20,
          Duration.ofSeconds(30),
          Duration.ofMinutes(10));
}
