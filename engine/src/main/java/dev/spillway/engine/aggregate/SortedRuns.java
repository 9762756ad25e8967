package dev.spillway.engine.aggregate;

import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Iterators;
import dev.spillway.engine.spill.Run;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The groups of a view as runs of blocks in key order, which need not be in memory. A key can be in
 * several runs. They are read as consecutive key ranges, with one block of each run in memory.
 */
public final class SortedRuns {
  private static final int NO_GROUP = -1;

  private final ViewDefinition view;
  private final int blockBytes;
  private final SpilledSets largeSets = new SpilledSets();
  private List<Run> runs = List.of();

  /** The {@code groups} of {@code table} are in key order, and have all their input. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Range(GroupTable table, int[] groups) {}

  public SortedRuns(ViewDefinition view, int blockBytes) {
    this.view = view;
    this.blockBytes = blockBytes;
  }

  /** Stores the groups of {@code table} as a run. */
  public void addRun(GroupTable table, BlockStore store) {
    int[] groups = table.listGroups();
    if (groups.length > 0) {
      table.sortGroups(groups);
      SpilledSets addedSets = new SpilledSets();
      runs =
          new Run(encodeBlocks(new Range(table, groups), addedSets, store), store).appendTo(runs);
      largeSets.addAll(addedSets);
    }
  }

  /** Merges runs until {@link #readRanges} needs little memory. */
  public void limitFanIn(BlockStore store) {
    SpilledSets addedSets = new SpilledSets();
    runs =
        Run.limitFanIn(
            runs,
            store,
            inputs ->
                Iterators.flatten(
                    new RangeReader(inputs), range -> encodeBlocks(range, addedSets, store)));
    largeSets.addAll(addedSets);
    largeSets.limitFanIn(new GroupTable(view), store);
  }

  /** Returns the blocks of {@code range}, after storing its large sets in {@code addedSets}. */
  private Iterator<ByteBuffer> encodeBlocks(Range range, SpilledSets addedSets, BlockStore store) {
    GroupBlocks blocks = new GroupBlocks(range.table, blockBytes);
    addedSets.storeLargeSets(blocks, range.groups, store);
    return blocks.encodeWithoutLargeSets(range.groups);
  }

  /** Returns all groups, in ranges that are not empty. */
  public Iterator<Range> readRanges() {
    return Iterators.transform(
        new RangeReader(runs),
        new Function<>() {
          private Optional<ByteBuffer> lastPartner = Optional.empty();

          @Override
          public Range apply(Range range) {
            largeSets.attachTo(range.table, range.groups);
            lastPartner = range.table.linkPartners(range.groups, lastPartner);
            return range;
          }
        });
  }

  private static final class Cursor {
    final Iterator<ByteBuffer> blocks;

    /** The highest group that was read from this run, unless a returned range has it. */
    int lastGroup = NO_GROUP;

    Cursor(Run run) {
      blocks = run.readBlocks();
    }
  }

  private final class RangeReader implements Iterator<Range> {
    /** The runs that have unread blocks. No key up to the lowest of their last groups is unread. */
    private final List<Cursor> cursors;

    private GroupTable table = new GroupTable(view);

    RangeReader(List<Run> inputs) {
      cursors = new ArrayList<>(inputs.stream().map(Cursor::new).toList());
    }

    @Override
    public boolean hasNext() {
      return !cursors.isEmpty();
    }

    @Override
    public Range next() {
      long maxBytes = table.getMemoryBytes() + (long) Run.MAX_OPEN_BLOCK_COUNT * blockBytes;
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
      int[] groups = table.mergeGroups(cursor.blocks.next());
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
      int[] newGroups = table.mergeGroups(encoded);
      for (int index = 0; index < groups.length; index++) {
        newGroupByOld[groups[index]] = newGroups[index];
      }
      cursors.forEach(cursor -> cursor.lastGroup = newGroupByOld[cursor.lastGroup]);
    }
  }
}
