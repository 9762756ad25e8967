package dev.spillway.engine.running;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Iterators;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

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

  /** {@code groups} is a result of {@code GroupTable.encodeGroups}. */
  record Entry(ByteBuffer groups, long step) {
    static Entry readFrom(WireReader reader) {
      long step = reader.readSignedVarLong();
      return new Entry(reader.readBuffer(), step);
    }

    WireWriter writeTo(WireWriter writer) {
      return writer.writeSignedVarLong(step).writeBytes(groups);
    }

    ByteBuffer encode() {
      return writeTo(new WireWriter(24 + groups.remaining())).toBuffer();
    }
  }

  /** Merges the entries of two logs. */
  static Iterator<Entry> mergeEntries(Iterator<Entry> left, Iterator<Entry> right) {
    return Iterators.mergeSorted(left, right, Comparator.comparingLong(Entry::step));
  }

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
    new Entry(groups, step).writeTo(tail);
    if (tail.size() >= PAGE_BYTES) {
      sealTail();
    }
  }

  /** Appends {@code entries}, and moves each full page to {@code store} at once. */
  void appendAll(Iterator<Entry> entries, BlockStore store) {
    entries.forEachRemaining(
        entry -> {
          append(entry.groups, entry.step);
          pages.spillBlocks(store);
        });
    spillPages(store);
  }

  /** As {@link #append}, for groups that are on disk, and stay there as a page of their own. */
  void appendSpilled(Block groups, long step) {
    sealTail();
    groups.setDecorator(bytes -> new Entry(bytes, step).encode());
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
      Entry entry = Entry.readFrom(reader);
      if (entry.step >= firstStep) {
        return;
      }
      consumer.accept(entry.groups, entry.step);
      head =
          reader.remaining() == 0
              ? ByteBuffer.allocate(0)
              : head.position(head.limit() - reader.remaining());
    }
  }

  /** The log must not change until the last entry has been read. */
  Iterator<Entry> readEntries() {
    Stream<Iterator<ByteBuffer>> parts =
        Stream.of(
            List.of(head).iterator(), pages.readBlocks(), List.of(tail.toBuffer()).iterator());
    return Iterators.flatten(Iterators.flatten(parts.iterator(), part -> part), StepLog::readPage);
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

  private static Iterator<Entry> readPage(ByteBuffer page) {
    List<Entry> entries = new ArrayList<>();
    for (WireReader reader = new WireReader(page); reader.remaining() > 0; ) {
      entries.add(Entry.readFrom(reader));
    }
    return entries.iterator();
  }
}
