package dev.spillway.server.http.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The blocking sink of a streamed body. It holds one buffer being filled and one being sent, so a
 * client that stops reading costs at most two buffers until the stall timeout disconnects it. A
 * buffer is small unless the node's quota of large ones has one left. One thread at a time uses it.
 */
public final class BodyOutput {
  static final int BUFFER_BYTES = 64 * 1024;
  private static final int SMALL_BUFFER_BYTES = 4 * 1024;
  private static final String CRLF = "\r\n";

  private final Channel channel;
  private final Duration stallTimeout;
  private final Quota largeBuffers;
  private final boolean isChunked;

  /** Output that is written here bypasses the HTTP encoder, but not TLS. */
  private final @Nullable ChannelHandlerContext encoder;

  private ChannelFuture lastWrite;
  private long lastWriteNanos = System.nanoTime();
  private @Nullable ByteBuf buffer;
  private boolean isBufferLarge;

  BodyOutput(Channel channel, Duration stallTimeout, Quota largeBuffers, boolean isChunked) {
    this.isChunked = isChunked;
    encoder = channel.pipeline().context(HttpResponseEncoder.class);
    this.channel = channel;
    this.stallTimeout = stallTimeout;
    this.largeBuffers = largeBuffers;
    this.lastWrite = channel.newSucceededFuture();
  }

  public EventExecutor getEventLoop() {
    return channel.eventLoop();
  }

  public boolean isConnected() {
    return channel.isActive();
  }

  /** Returns the time since the latest buffer was sent. */
  public long getIdleNanos() {
    return System.nanoTime() - lastWriteNanos;
  }

  /**
   * Buffers a prefix of {@code bytes} from {@code offset} and returns its length. Never blocks, so
   * that callers can drop their reference to a large array before they call {@link #flush}.
   */
  public int offer(byte[] bytes, int offset) {
    int bufferedBytes = buffer == null ? 0 : buffer.writerIndex();
    long requiredBytes = (long) bufferedBytes + bytes.length - offset;
    int capacity = reserveCapacity(requiredBytes);
    if (buffer == null) {
      buffer = channel.alloc().directBuffer((int) Math.min(capacity, requiredBytes + 1024));
    }
    int length = (int) Math.min(requiredBytes, capacity) - bufferedBytes;
    buffer.writeBytes(bytes, offset, length);
    return length;
  }

  /**
   * Sends all of {@code parts} without blocking, or nothing if they exceed a buffer or the socket
   * has not taken all earlier output. It frames the chunk itself, because the encoder's three
   * buffers and their gathering write cost a broadcast a tenth of its time.
   */
  public boolean trySend(List<ByteBuffer> parts) {
    long byteCount = 0;
    for (ByteBuffer part : parts) {
      byteCount += part.remaining();
    }
    if (buffer != null
        || encoder == null
        || !lastWrite.isSuccess()
        || !channel.isActive()
        || byteCount > BUFFER_BYTES
        || byteCount > reserveCapacity(byteCount)) {
      return false;
    }
    String chunkStart = isChunked ? Long.toHexString(byteCount) + CRLF : "";
    ByteBuf content =
        channel.alloc().directBuffer((int) byteCount + chunkStart.length() + CRLF.length());
    content.writeCharSequence(chunkStart, StandardCharsets.US_ASCII);
    for (ByteBuffer part : parts) {
      content.writeBytes(part.array(), part.arrayOffset() + part.position(), part.remaining());
    }
    content.writeCharSequence(isChunked ? CRLF : "", StandardCharsets.US_ASCII);
    recordWrite(encoder.writeAndFlush(content));
    return true;
  }

  private int reserveCapacity(long requiredBytes) {
    if (!isBufferLarge && requiredBytes > SMALL_BUFFER_BYTES) {
      isBufferLarge = largeBuffers.tryAcquire(1);
    }
    return isBufferLarge ? BUFFER_BYTES : SMALL_BUFFER_BYTES;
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
    awaitSent();
    if (buffer != null) {
      recordWrite(channel.writeAndFlush(new DefaultHttpContent(buffer)));
      buffer = null;
    }
  }

  /** Waits until the socket has taken all that was flushed. */
  public void awaitSent() throws IOException, InterruptedException {
    if (!lastWrite.await(stallTimeout.toMillis())) {
      throw new StalledClientException(stallTimeout);
    }
    if (!lastWrite.isSuccess() || !channel.isActive()) {
      throw new ClosedChannelException();
    }
  }

  private void recordWrite(ChannelFuture write) {
    lastWrite = write;
    lastWriteNanos = System.nanoTime();
    if (isBufferLarge) {
      isBufferLarge = false;
      var _ = lastWrite.addListener(_ -> largeBuffers.release(1));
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
    if (isBufferLarge) {
      isBufferLarge = false;
      largeBuffers.release(1);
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
