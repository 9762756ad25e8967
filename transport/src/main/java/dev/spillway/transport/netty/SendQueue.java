package dev.spillway.transport.netty;

import dev.spillway.transport.Frames;
import dev.spillway.transport.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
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

  private static final int WRITE_BYTES = 256 << 10;

  /** The approximate heap cost of an entry, so that empty messages are bounded too. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private record Message(List<ByteBuffer> parts, int length) {}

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
    List<ByteBuffer> views = new ArrayList<>(parts.length);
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

  /** Writes messages until the queue is empty or {@code channel} is not writable. */
  void writeTo(Channel channel) {
    while (channel.isWritable() && !messages.isEmpty()) {
      List<Message> batch = new ArrayList<>();
      int byteCount = 0;
      while (byteCount < WRITE_BYTES && !messages.isEmpty()) {
        Message message = removeMessage();
        batch.add(message);
        byteCount += Frames.HEADER_BYTES + message.length;
      }
      ByteBuf output = channel.alloc().ioBuffer(byteCount);
      for (Message message : batch) {
        output.writeInt(message.length);
        message.parts.forEach(output::writeBytes);
      }
      var _ = channel.writeAndFlush(output, channel.voidPromise());
    }
  }

  void clear() {
    while (!messages.isEmpty()) {
      removeMessage();
    }
  }

  private Message removeMessage() {
    Message message = messages.remove();
    queuedBytes.addAndGet(-(message.length + ENTRY_OVERHEAD_BYTES));
    return message;
  }
}
