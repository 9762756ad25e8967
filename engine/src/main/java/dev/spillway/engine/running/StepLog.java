package dev.spillway.engine.running;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.spill.BlockStore;
import java.nio.ByteBuffer;
import java.util.function.ObjLongConsumer;

/**
 * The steps of a HOP that have not expired, the oldest first. An entry is the number of a step and
 * some of its encoded groups. Entries share pages, so that a week of short steps is few objects.
 */
final class StepLog {
  private static final int PAGE_BYTES = 16 << 10;
  private static final int MIN_SPILLED_BYTES = 1 << 10;

  /** The rest of the oldest page. It is always in memory. */
  private ByteBuffer head = ByteBuffer.allocate(0);

  private final BlockQueue pages = new BlockQueue();
  private WireWriter tail = new WireWriter(0);

  long getMemoryBytes() {
    return head.capacity() + pages.getMemoryBytes() + 2L * tail.size();
  }

  long getContentBytes() {
    return head.remaining() + pages.getContentBytes() + tail.size();
  }

  boolean isEmpty() {
    return getContentBytes() == 0;
  }

  void append(ByteBuffer groups, long step) {
    writeEntry(tail, groups, step);
    if (tail.size() >= PAGE_BYTES) {
      sealTail();
    }
  }

  /** As {@link #append}, for groups that are on disk, and stay there as a page of their own. */
  void appendSpilled(Block groups, long step) {
    sealTail();
    groups.setDecorator(bytes -> writeEntry(new WireWriter(), bytes, step).toBuffer());
    pages.add(groups);
  }

  /** Removes the entries before {@code firstStep}, and passes each to {@code consumer}. */
  void removeBefore(long firstStep, ObjLongConsumer<ByteBuffer> consumer) {
    while (!isEmpty()) {
      if (!head.hasRemaining()) {
        if (pages.isEmpty()) {
          sealTail();
        }
        head = pages.removeBytes();
      }
      WireReader reader = new WireReader(head);
      long step = reader.readSignedVarLong();
      if (step >= firstStep) {
        return;
      }
      consumer.accept(reader.readBuffer(), step);
      head =
          reader.remaining() == 0
              ? ByteBuffer.allocate(0)
              : head.position(head.limit() - reader.remaining());
    }
  }

  /** Passes the groups and the step of each entry to {@code consumer}. */
  void readEntries(ObjLongConsumer<ByteBuffer> consumer) {
    readPage(head, consumer);
    pages.readBlocks(page -> readPage(page, consumer));
    readPage(tail.toBuffer(), consumer);
  }

  void spillPages(BlockStore store) {
    if (tail.size() >= MIN_SPILLED_BYTES) {
      sealTail();
    }
    pages.spillBlocks(store);
  }

  void clear() {
    head = ByteBuffer.allocate(0);
    pages.clear();
    tail = new WireWriter(0);
  }

  private void sealTail() {
    if (tail.size() > 0) {
      pages.add(new Block(tail.toBuffer()));
      tail = new WireWriter(0);
    }
  }

  private static WireWriter writeEntry(WireWriter page, ByteBuffer groups, long step) {
    return page.writeSignedVarLong(step).writeBytes(groups);
  }

  private static void readPage(ByteBuffer page, ObjLongConsumer<ByteBuffer> consumer) {
    for (WireReader reader = new WireReader(page); reader.remaining() > 0; ) {
      long step = reader.readSignedVarLong();
      consumer.accept(reader.readBuffer(), step);
    }
  }
}
