package dev.spillway.cli.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Closes a response body when one read blocks for too long. The JDK's HTTP client times out only
 * the response headers, so a paused node would otherwise block its reader indefinitely.
 */
final class IdleTimeoutInputStream extends FilterInputStream {
  private final Duration timeout;

  IdleTimeoutInputStream(InputStream input, Duration timeout) {
    super(input);
    this.timeout = timeout;
  }

  @Override
  public int read() throws IOException {
    byte[] singleByte = new byte[1];
    return read(singleByte, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(singleByte[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    // Starting a timer wakes its thread.
    if (in.available() > 0) {
      return in.read(buffer, offset, length);
    }
    CompletableFuture<Boolean> timedOut =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, timeout.toMillis(), TimeUnit.MILLISECONDS);
    var _ = timedOut.thenAccept(this::closeIfTimedOut);
    try {
      return in.read(buffer, offset, length);
    } catch (IOException e) {
      throw timedOut.getNow(false)
          ? new IOException("no data for " + timeout.toSeconds() + " s", e)
          : e;
    } finally {
      timedOut.complete(false);
    }
  }

  private void closeIfTimedOut(boolean timedOut) {
    try {
      if (timedOut) {
        in.close();
      }
    } catch (IOException ignored) {
      // The blocked read reports the failure.
    }
  }
}
