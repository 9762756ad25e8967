package dev.spillway.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Reads all sockets of an event loop into one buffer, which stays in the CPU cache and needs no
 * allocation. While a handler retains that buffer, each read allocates its own.
 */
public final class ReadBufferAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  private final int bufferBytes;

  private final FastThreadLocal<ByteBuf> loopBuffer =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return ByteBufAllocator.DEFAULT.directBuffer(bufferBytes, bufferBytes);
        }

        @Override
        protected void onRemoval(ByteBuf buffer) {
          buffer.release();
        }
      };

  public ReadBufferAllocator(int bufferBytes, int maxReadsPerTurn) {
    super(maxReadsPerTurn);
    this.bufferBytes = bufferBytes;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        ByteBuf buffer = loopBuffer.get();
        return buffer.refCnt() == 1 ? buffer.clear().retain() : super.allocate(allocator);
      }

      @Override
      public int guess() {
        return bufferBytes;
      }
    };
  }
}
