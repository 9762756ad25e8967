package dev.spillway.engine.aggregate.values;

import dev.spillway.engine.spill.Iterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Reads the union of several sets as consecutive, non-empty key ranges, with one page of each set
 * in memory. A range ends at the lowest last key of those pages, because no set can have an unread
 * entry up to that key.
 */
final class SetMerger implements Iterator<ValueSet> {
  private final List<Cursor> cursors = new ArrayList<>();
  private final ValueBatch batch;
  private ValueSet nextRange;

  /** The unread entries of one set, which has at least one. */
  private static final class Cursor {
    final Iterator<ValuePage> pages;
    ValuePage page;
    int start;

    Cursor(Iterator<ValuePage> pages) {
      this.pages = pages;
      page = pages.next();
    }
  }

  /** The ranges have the columns of {@code codec}. No page of {@code sets} may be empty. */
  SetMerger(List<Iterator<ValuePage>> sets, ValueCodec codec) {
    batch = codec.createBatch();
    nextRange = batch.entries.createEmpty();
    sets.stream().filter(Iterator::hasNext).map(Cursor::new).forEach(cursors::add);
  }

  /** Returns the entries of all remaining ranges. */
  Iterator<ValuePage> readPages() {
    return Iterators.flatten(this, ValueSet::readPages);
  }

  @Override
  public boolean hasNext() {
    while (nextRange.getSize() == 0 && !cursors.isEmpty()) {
      long lastKey = Long.MAX_VALUE;
      for (Cursor cursor : cursors) {
        lastKey = Math.min(lastKey, cursor.page.getLastKey());
      }
      for (Iterator<Cursor> unread = cursors.iterator(); unread.hasNext(); ) {
        if (!addEntries(unread.next(), lastKey)) {
          unread.remove();
        }
      }
    }
    return nextRange.getSize() > 0;
  }

  @Override
  public ValueSet next() {
    var _ = hasNext();
    ValueSet range = nextRange;
    nextRange = batch.entries.createEmpty();
    return range;
  }

  /**
   * Adds the entries up to {@code lastKey} to the range. Returns whether the set has further ones.
   */
  private boolean addEntries(Cursor cursor, long lastKey) {
    int end = cursor.page.findIndexAbove(lastKey, cursor.start, cursor.page.size);
    if (end > cursor.start) {
      batch.clear();
      batch.appendAll(cursor.page, cursor.start, end);
      cursor.start = end;
      ValueSet root = nextRange.getSize() == 0 ? batch.entries.createEmpty() : nextRange;
      nextRange = root.addBatch(batch, HelperThreads.NONE);
    }
    if (end < cursor.page.size) {
      return true;
    }
    if (!cursor.pages.hasNext()) {
      return false;
    }
    cursor.page = cursor.pages.next();
    cursor.start = 0;
    return true;
  }
}
