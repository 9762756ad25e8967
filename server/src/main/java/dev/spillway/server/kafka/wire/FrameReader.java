package dev.spillway.server.kafka.wire;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Cuts received bytes into length-prefixed frames. Each byte is copied once, from the socket buffer
 * into a heap buffer of the frame's exact size, which is allocated only after admission.
 */
final class FrameReader {
  private final ArrayDeque<ByteBuf> input = new ArrayDeque<>();
  private final ByteBuffer lengthPrefix = ByteBuffer.allocate(Integer.BYTES);
  private final IntPredicate admission;
  private @Nullable ByteBuffer partialFrame;

  /** {@code admission} receives a frame length and returns false to postpone that frame. */
  FrameReader(IntPredicate admission) {
    this.admission = admission;
  }

  /** Takes ownership of {@code bytes}. */
  void addInput(ByteBuf bytes) {
    input.add(bytes);
  }

  /** Returns the next frame, or null if it is incomplete or not admitted yet. */
  @Nullable ByteBuffer readFrame() {
    ByteBuffer frame = partialFrame;
    if (frame == null) {
      if (!fillBuffer(lengthPrefix) || !admission.test(lengthPrefix.getInt(0))) {
        return null;
      }
      frame = ByteBuffer.allocate(lengthPrefix.getInt(0));
      lengthPrefix.clear();
    }
    boolean complete = fillBuffer(frame);
    partialFrame = complete ? null : frame;
    return complete ? frame.flip() : null;
  }

  boolean hasUnreadInput() {
    return !input.isEmpty();
  }

  /** Returns the memory of the socket buffers that have unread input. */
  long getBufferedBytes() {
    return input.isEmpty() ? 0 : input.stream().mapToLong(ByteBuf::capacity).sum();
  }

  /** Returns the length of the frame that is admitted but incomplete, or 0. */
  int getPartialFrameLength() {
    return partialFrame == null ? 0 : partialFrame.capacity();
  }

  void releaseBuffers() {
    input.forEach(ByteBuf::release);
    input.clear();
    partialFrame = null;
  }

  private boolean fillBuffer(ByteBuffer target) {
    while (target.hasRemaining()) {
      ByteBuf source = input.peek();
      if (source == null) {
        return false;
      }
      int length = Math.min(source.readableBytes(), target.remaining());
      source.readBytes(target.array(), target.arrayOffset() + target.position(), length);
      target.position(target.position() + length);
      if (!source.isReadable()) {
        input.remove().release();
      }
    }
    return true;
  }
}
