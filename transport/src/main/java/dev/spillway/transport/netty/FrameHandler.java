package dev.spillway.transport.netty;

import dev.spillway.transport.FatalErrors;
import dev.spillway.transport.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts a connection's bytes into frames. Each byte is copied once, from the socket buffer into the
 * heap buffer that the receiver keeps, which Netty's accumulating decoders cannot do.
 */
abstract class FrameHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(FrameHandler.class);

  private final ByteBuffer header = ByteBuffer.allocate(Frames.HEADER_BYTES);
  private @Nullable ByteBuffer frame;
  private int maxLength = Frames.MAX_HANDSHAKE_BYTES;
  private volatile boolean authenticated;

  /** Handles a frame that arrives before {@link #markAuthenticated}. */
  abstract void onHandshakeFrame(Channel channel, ByteBuffer frame) throws ProtocolException;

  abstract void onMessage(Channel channel, ByteBuffer message);

  static void sendHandshakeFrame(Channel channel, ByteBuffer frame) {
    ByteBuf output = channel.alloc().ioBuffer().writeInt(frame.remaining()).writeBytes(frame);
    var _ = channel.writeAndFlush(output, channel.voidPromise());
  }

  static void closeChannel(Channel channel) {
    var _ = channel.close();
  }

  final void markAuthenticated(Session session) {
    maxLength = session.getMaxMessageBytes();
    authenticated = true;
  }

  final void startHandshakeTimeout(Channel channel, long timeoutMillis) {
    Runnable check =
        () -> {
          if (!authenticated) {
            closeChannel(channel);
          }
        };
    var _ = channel.eventLoop().schedule(check, timeoutMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, ByteBuf input)
      throws ProtocolException {
    Channel channel = context.channel();
    while (input.isReadable() && channel.isOpen()) {
      if (frame == null) {
        if (!fillBuffer(header, input)) {
          return;
        }
        frame = ByteBuffer.allocate(Frames.checkLength(header.clear().getInt(0), maxLength));
      }
      if (fillBuffer(frame, input)) {
        ByteBuffer complete = frame.flip();
        frame = null;
        if (authenticated) {
          onMessage(channel, complete);
        } else {
          onHandshakeFrame(channel, complete);
        }
      }
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Channel channel = context.channel();
    if (cause instanceof VirtualMachineError) {
      FatalErrors.halt(cause);
    } else if (cause instanceof ProtocolException || cause instanceof DecoderException) {
      RefusalLog.warn(channel.remoteAddress(), cause);
    } else if (cause instanceof IOException) {
      LOG.debug("The connection with {} failed", channel.remoteAddress(), cause);
    } else {
      LOG.warn("Closing the connection with {}", channel.remoteAddress(), cause);
    }
    closeChannel(channel);
  }

  /** Returns whether {@code target} is now full. */
  private static boolean fillBuffer(ByteBuffer target, ByteBuf input) {
    int length = Math.min(target.remaining(), input.readableBytes());
    input.readBytes(target.array(), target.arrayOffset() + target.position(), length);
    return !target.position(target.position() + length).hasRemaining();
  }
}
