package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireReader;
import dev.spillway.engine.plan.ViewDefinition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The groups of a view as runs of blocks in key order, which need not be in memory. A key can be in
 * several runs. They are read as consecutive key ranges, with one block of each run in memory.
 */
public final class SortedRuns {
  private static final int BLOCKS_PER_RANGE = 128;
  private static final int NO_GROUP = -1;

  private final ViewDefinition view;
  private final int blockBytes;
  private final List<List<Supplier<ByteBuffer>>> runs = new ArrayList<>();

  /** The {@code groups} of {@code table} are in key order, and have all their input. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Range(GroupTable table, int[] groups) {}

  public SortedRuns(ViewDefinition view, int blockBytes) {
    this.view = view;
    this.blockBytes = blockBytes;
  }

  /** Adds {@code table} as a run, unless {@code store} throws. That returns a block's reader. */
  public void addStoredRun(GroupTable table, Function<ByteBuffer, Supplier<ByteBuffer>> store) {
    addRun(table, groups -> store.apply(table.encodeGroups(groups)));
  }

  /** Adds {@code table} as a run that stays in memory. It must not change afterwards. */
  public void addRetainedRun(GroupTable table) {
    addRun(table, groups -> () -> table.encodeGroups(groups));
  }

  private void addRun(GroupTable table, Function<int[], Supplier<ByteBuffer>> createBlock) {
    int[] groups = table.listGroups();
    if (groups.length > 0) {
      table.sortGroups(groups);
      runs.add(table.sliceGroups(groups, blockBytes).stream().map(createBlock).toList());
    }
  }

  /** Returns all groups, in ranges that are not empty. */
  public Iterator<Range> readRanges() {
    return new RangeReader();
  }

  private static final class Cursor {
    final Iterator<Supplier<ByteBuffer>> blocks;

    /** The highest group that was read from this run, unless a returned range has it. */
    int lastGroup = NO_GROUP;

    Cursor(List<Supplier<ByteBuffer>> run) {
      blocks = run.iterator();
    }
  }

  private final class RangeReader implements Iterator<Range> {
    /** The runs that have unread blocks. No key up to the lowest of their last groups is unread. */
    private final List<Cursor> cursors = new ArrayList<>(runs.stream().map(Cursor::new).toList());

    private GroupTable table = new GroupTable(view);

    @Override
    public boolean hasNext() {
      return !cursors.isEmpty();
    }

    @Override
    public Range next() {
      long maxBytes = table.getMemoryBytes() + (long) BLOCKS_PER_RANGE * blockBytes;
      for (Cursor cursor : List.copyOf(cursors)) {
        if (cursor.lastGroup == NO_GROUP) {
          readBlock(cursor);
        }
      }
      while (!cursors.isEmpty() && table.getMemoryBytes() < maxBytes) {
        readBlock(findLowestCursor());
      }
      int[] groups = table.listGroups();
      table.sortGroups(groups);
      int count = groups.length;
      if (!cursors.isEmpty()) {
        int lastCompleteGroup = findLowestCursor().lastGroup;
        while (groups[count - 1] != lastCompleteGroup) {
          count--;
        }
      }
      Range range = new Range(table, Arrays.copyOf(groups, count));
      retainGroups(Arrays.copyOfRange(groups, count, groups.length));
      return range;
    }

    private Cursor findLowestCursor() {
      return Collections.min(
          cursors, Comparator.comparing(cursor -> cursor.lastGroup, table::compareGroups));
    }

    private void readBlock(Cursor cursor) {
      int[] groups = mergeGroups(cursor.blocks.next().get());
      cursor.lastGroup = groups[groups.length - 1];
      if (!cursor.blocks.hasNext()) {
        cursors.remove(cursor);
      }
    }

    /** Replaces the table with one of {@code groups}. */
    private void retainGroups(int[] groups) {
      int[] newGroupByOld = new int[table.getGroupCount()];
      Arrays.fill(newGroupByOld, NO_GROUP);
      ByteBuffer encoded = table.encodeGroups(groups);
      table = new GroupTable(view);
      int[] newGroups = mergeGroups(encoded);
      for (int index = 0; index < groups.length; index++) {
        newGroupByOld[groups[index]] = newGroups[index];
      }
      cursors.forEach(cursor -> cursor.lastGroup = newGroupByOld[cursor.lastGroup]);
    }

    private int[] mergeGroups(ByteBuffer encoded) {
      WireReader reader = new WireReader(encoded);
      int[] groups = table.mergeKeys(reader, reader.readCount());
      table.mergeValues(reader, groups);
      return groups;
    }
  }
}
