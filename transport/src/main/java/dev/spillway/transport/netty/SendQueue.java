package dev.spillway.transport.netty;

import dev.spillway.transport.Frames;
import dev.spillway.transport.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The bounded outgoing messages of one connection. However many messages are added during one turn
 * of the event loop, they cost one wake-up and one write call. They stay in the senders' buffers
 * until the socket can take them.
 */
final class SendQueue {
  /** A message is accepted while fewer bytes than this are queued, so any legal size passes. */
  static final int MAX_QUEUED_BYTES = 64 << 20;

  /** A buffer of this size is pooled, and is still in the CPU cache when the kernel copies it. */
  private static final int WRITE_BYTES = 256 << 10;

  /** The approximate heap cost of an entry, so that empty messages are bounded too. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** {@code parts} starts with the frame header. Writing advances their positions. */
  private record Message(ArrayDeque<ByteBuffer> parts, int length) {}

  private final Queue<Message> messages = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean notified = new AtomicBoolean();
  private final Scheduler loop;
  private final Runnable notification;

  /** {@code onMessagesQueued} runs on {@code loop} after one or more calls of {@link #offer}. */
  SendQueue(Scheduler loop, Runnable onMessagesQueued) {
    this.loop = loop;
    notification =
        () -> {
          notified.set(false);
          onMessagesQueued.run();
        };
  }

  /** Returns false if the queue is full. Thread-safe. */
  boolean offer(ByteBuffer... parts) {
    int length = Frames.getLength(parts);
    if (queuedBytes.get() >= MAX_QUEUED_BYTES) {
      return false;
    }
    ArrayDeque<ByteBuffer> views = new ArrayDeque<>(parts.length + 1);
    views.add(ByteBuffer.allocate(Frames.HEADER_BYTES).putInt(0, length));
    for (ByteBuffer part : parts) {
      views.add(part.duplicate());
    }
    queuedBytes.addAndGet(length + ENTRY_OVERHEAD_BYTES);
    messages.add(new Message(views, length));
    if (notified.compareAndSet(false, true)) {
      loop.execute(notification);
    }
    return true;
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  /**
   * Writes until the queue is empty or {@code channel} is not writable. A message may be left
   * partly written, so {@link #clear} must precede the use of another channel.
   */
  void writeTo(Channel channel) {
    while (channel.isWritable() && !messages.isEmpty()) {
      int capacity = (int) Math.min(WRITE_BYTES, queuedBytes.get());
      ByteBuf output = channel.alloc().ioBuffer(capacity, capacity);
      while (output.isWritable() && !messages.isEmpty()) {
        copyNextPart(output);
      }
      var _ = channel.writeAndFlush(output, channel.voidPromise());
    }
  }

  private void copyNextPart(ByteBuf output) {
    ArrayDeque<ByteBuffer> parts = messages.element().parts;
    ByteBuffer part = parts.element();
    int limit = part.limit();
    output.writeBytes(
        part.limit(part.position() + Math.min(part.remaining(), output.writableBytes())));
    if (!part.limit(limit).hasRemaining()) {
      parts.remove();
      if (parts.isEmpty()) {
        removeMessage();
      }
    }
  }

  void clear() {
    while (!messages.isEmpty()) {
      removeMessage();
    }
  }

  private void removeMessage() {
    queuedBytes.addAndGet(-(messages.remove().length + ENTRY_OVERHEAD_BYTES));
  }
}
