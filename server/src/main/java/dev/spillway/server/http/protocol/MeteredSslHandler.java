package dev.spillway.server.http.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;

/** Netty's TLS handler, with an estimate of the input that it and its engine hold. */
final class MeteredSslHandler extends SslHandler {
  /** The engine buffers an incomplete handshake message of up to 32 KiB, and its transcript. */
  private static final int MAX_HANDSHAKE_BYTES = 64 * 1024;

  private long receivedBytes;

  MeteredSslHandler(SSLEngine engine, Executor handshakeExecutor) {
    super(engine, handshakeExecutor);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    receivedBytes += ((ByteBuf) message).readableBytes();
    super.channelRead(context, message);
  }

  /** Moves an incomplete TLS record from the socket's read buffer to one of its exact size. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    ByteBuf input = internalBuffer();
    if (input.isReadable() && input.readableBytes() < input.capacity()) {
      byte[] partialRecord = new byte[input.readableBytes()];
      input.readBytes(partialRecord);
      // Netty releases the exhausted buffer, and retains this one instead.
      super.channelRead(context, Unpooled.wrappedBuffer(partialRecord));
    }
    super.channelReadComplete(context);
  }

  /** Any input of a client that is not authenticated may have been handshake messages. */
  long getHeldBytes(boolean isAuthenticated) {
    return internalBuffer().capacity()
        + (isAuthenticated ? 0 : Math.min(receivedBytes, MAX_HANDSHAKE_BYTES));
  }
}
