package dev.spillway.transport.netty;

import java.net.SocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs at most one failed handshake a second: a misconfigured peer retries much more often. */
final class RefusalLog {
  private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);
  private static long nextNanos = System.nanoTime();

  private RefusalLog() {}

  static synchronized void warn(@Nullable SocketAddress remoteAddress, Throwable cause) {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextNanos >= 0) {
      nextNanos = nowNanos + TimeUnit.SECONDS.toNanos(1);
      LOG.warn("Closing the connection with {}: {}", remoteAddress, cause.getMessage());
    }
  }
}
