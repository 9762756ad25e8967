package dev.spillway.server.http.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The blocking sink of a streamed body. It holds one buffer being filled and one being sent, so a
 * client that stops reading costs at most two buffers until the stall timeout disconnects it.
 */
public final class BodyOutput {
  static final int BUFFER_BYTES = 64 * 1024;

  private final Channel channel;
  private final Duration stallTimeout;
  private ChannelFuture lastWrite;
  private @Nullable ByteBuf buffer;

  BodyOutput(Channel channel, Duration stallTimeout) {
    this.channel = channel;
    this.stallTimeout = stallTimeout;
    this.lastWrite = channel.newSucceededFuture();
  }

  /**
   * Buffers a prefix of {@code bytes} from {@code offset} and returns its length. Never blocks, so
   * that callers can drop their reference to a large array before they call {@link #flush}.
   */
  public int offer(byte[] bytes, int offset) {
    int remaining = bytes.length - offset;
    if (buffer == null) {
      buffer = channel.alloc().directBuffer(Math.min(BUFFER_BYTES, remaining + 1024), BUFFER_BYTES);
    }
    int length = Math.min(remaining, buffer.maxWritableBytes());
    buffer.writeBytes(bytes, offset, length);
    return length;
  }

  public void write(byte[] bytes) throws IOException, InterruptedException {
    for (int offset = offer(bytes, 0); offset < bytes.length; offset += offer(bytes, offset)) {
      flush();
    }
  }

  public void write(String text) throws IOException, InterruptedException {
    write(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Waits until the socket has taken the previous buffer, then starts to send the current one. */
  public void flush() throws IOException, InterruptedException {
    if (!lastWrite.await(stallTimeout.toMillis())) {
      throw new StalledClientException(stallTimeout);
    }
    if (!lastWrite.isSuccess() || !channel.isActive()) {
      throw new ClosedChannelException();
    }
    if (buffer != null) {
      send(new DefaultHttpContent(buffer));
      buffer = null;
    }
  }

  void send(HttpContent content) {
    lastWrite = channel.writeAndFlush(content);
  }

  void releaseBuffer() {
    if (buffer != null) {
      buffer.release();
      buffer = null;
    }
  }

  /** The client read nothing for the stall timeout. */
  static final class StalledClientException extends IOException {
    private static final long serialVersionUID = 1;

    StalledClientException(Duration timeout) {
      super("the client read nothing for " + timeout.toMillis() + " ms");
    }
  }
}
