package dev.spillway.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.junit.jupiter.api.Test;

class ReadBufferAllocatorTest {
  private final ReadBufferAllocator allocator = new ReadBufferAllocator(1024, 1);

  @Test
  void reusesItsBufferOnlyAfterTheHandlerHasReleasedIt() {
    ByteBuf retained = allocateBuffer().writeInt(1);
    ByteBuf other = allocateBuffer().writeInt(2);
    assertThat(retained.getInt(0)).isEqualTo(1);

    retained.release();
    other.release();
    ByteBuf reused = allocateBuffer();

    assertThat(reused).isSameAs(retained);
    assertThat(reused.writableBytes()).isEqualTo(1024);
    reused.release();
  }

  private ByteBuf allocateBuffer() {
    return allocator.newHandle().allocate(ByteBufAllocator.DEFAULT);
  }
}
