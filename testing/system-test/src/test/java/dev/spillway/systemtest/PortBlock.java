package dev.spillway.systemtest;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;

/**
 * Consecutive loopback ports that no concurrent test takes, also while their node is down. A socket
 * on the port after the last one holds the reservation.
 */
public final class PortBlock implements Closeable {
  static final int SIZE = 48;

  /** Above the internal ports that {@code cluster start} chooses, and below the ephemeral ports. */
  private static final int MIN_PORT = 28_000;

  private static final int MAX_PORT = 32_000;

  private final ServerSocket lock;

  private PortBlock(ServerSocket lock) {
    this.lock = lock;
  }

  public static PortBlock reserve() throws IOException {
    for (int lockPort = MIN_PORT + SIZE; lockPort < MAX_PORT; lockPort += SIZE + 1) {
      try {
        return reserve(lockPort);
      } catch (BindException _) {
        // Another test or program uses this block.
      }
    }
    throw new IOException(
        "found no %d free ports from %d to %d".formatted(SIZE, MIN_PORT, MAX_PORT));
  }

  private static PortBlock reserve(int lockPort) throws IOException {
    PortBlock block = new PortBlock(bindPort(lockPort));
    try {
      for (int index = 0; index < SIZE; index++) {
        bindPort(block.getPort(index)).close();
      }
      return block;
    } catch (IOException e) {
      block.close();
      throw e;
    }
  }

  public int getPort(int index) {
    return lock.getLocalPort() - SIZE + index;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
