package dev.spillway.engine.spill;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * An external merge sort of values by the unsigned bytes of their keys. It is stable: entries with
 * equal keys are read in the order in which they were added. Immutable.
 */
public final class SortedEntries {
  public static final SortedEntries EMPTY = new SortedEntries(List.of());

  private static final Comparator<Entry> KEY_ORDER =
      Comparator.comparing(Entry::key, Arrays::compareUnsigned);

  private static final int MAX_ENTRY_HEADER_BYTES = 10;

  private final List<Run> runs;

  /** One element of the sort. */
  @SuppressWarnings("ArrayRecordComponent") // It is compared only by KEY_ORDER.
  public record Entry(byte[] key, ByteBuffer value) {}

  private SortedEntries(List<Run> runs) {
    this.runs = runs;
  }

  /** Stores {@code entries}, which must be in key order, and returns all entries with them. */
  public SortedEntries withRun(Iterator<Entry> entries, BlockStore store) {
    return entries.hasNext()
        ? new SortedEntries(new Run(encodeBlocks(entries, store), store).appendTo(runs))
        : this;
  }

  /** Returns the same entries in few enough runs that {@link #readEntries} needs little memory. */
  public SortedEntries withLimitedFanIn(BlockStore store) {
    return new SortedEntries(
        Run.limitFanIn(runs, store, inputs -> encodeBlocks(new MergingReader(inputs), store)));
  }

  public Iterator<Entry> readEntries() {
    return new MergingReader(runs);
  }

  private static Iterator<ByteBuffer> encodeBlocks(Iterator<Entry> entries, BlockStore store) {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return entries.hasNext();
      }

      @Override
      public ByteBuffer next() {
        Entry entry = entries.next();
        // A buffer that grew for one large entry would take twice its size.
        int entryBytes = entry.key.length + entry.value.remaining() + MAX_ENTRY_HEADER_BYTES;
        WireWriter block = new WireWriter(store.blockBytes() + entryBytes);
        block.writeBytes(entry.key).writeBytes(entry.value);
        while (entries.hasNext() && block.size() < store.blockBytes()) {
          entry = entries.next();
          block.writeBytes(entry.key).writeBytes(entry.value);
        }
        return block.toBuffer();
      }
    };
  }

  /** The position in one run. */
  private static final class Cursor {
    final int runIndex;
    private final Iterator<ByteBuffer> blocks;
    private WireReader block;
    Entry entry;

    Cursor(int runIndex, Run run) {
      this.runIndex = runIndex;
      blocks = run.readBlocks();
      block = new WireReader(blocks.next());
      entry = readEntry(block);
    }

    /** Returns false at the end of the run. */
    boolean tryAdvance() {
      if (block.remaining() == 0) {
        if (!blocks.hasNext()) {
          return false;
        }
        block = new WireReader(blocks.next());
      }
      entry = readEntry(block);
      return true;
    }

    private static Entry readEntry(WireReader block) {
      return new Entry(block.readBytes(), block.readBuffer());
    }
  }

  private static final class MergingReader implements Iterator<Entry> {
    private final PriorityQueue<Cursor> cursors =
        new PriorityQueue<>(
            Comparator.comparing((Cursor cursor) -> cursor.entry, KEY_ORDER)
                .thenComparingInt(cursor -> cursor.runIndex));

    MergingReader(List<Run> runs) {
      for (Run run : runs) {
        cursors.add(new Cursor(cursors.size(), run));
      }
    }

    @Override
    public boolean hasNext() {
      return !cursors.isEmpty();
    }

    @Override
    public Entry next() {
      Cursor cursor = cursors.remove();
      Entry entry = cursor.entry;
      if (cursor.tryAdvance()) {
        cursors.add(cursor);
      }
      return entry;
    }
  }
}
