package dev.spillway.engine.aggregate.values;

/** A reusable buffer of sorted, distinct entries, which are added to one {@link ValueSet}. */
final class ValueBatch {
  /** Enough to divide among threads, and few enough to stay in the CPU cache. */
  static final int MAX_SIZE = 1 << 16;

  final ValuePage entries;

  /** For each entry, where its page will insert it. Threads use disjoint ranges. */
  int[] positions = {};

  ValueBatch(boolean hasCounts, boolean hasTexts) {
    entries = new ValuePage(hasCounts, hasTexts);
  }

  /** Ensures that {@code addedCount} further entries fit. */
  void reserve(int addedCount) {
    if (entries.size + addedCount > positions.length) {
      positions = new int[Math.max(entries.size + addedCount, 2 * positions.length)];
      entries.setCapacity(positions.length);
    }
  }

  /** Appends to reserved space. {@code count} and {@code text} are ignored if it has none. */
  void appendEntry(long key, long count, byte[] text) {
    int index = entries.size++;
    entries.keys[index] = key;
    if (entries.hasCounts) {
      entries.counts[index] = count;
    }
    if (entries.hasTexts) {
      entries.texts[index] = text;
    }
  }

  /** Appends the entries of {@code page} from {@code start} to below {@code end}. */
  void appendAll(ValuePage page, int start, int end) {
    reserve(end - start);
    for (int index = start; index < end; index++) {
      entries.setEntry(entries.size++, page, index);
    }
  }

  /** Returns a page with the entries, and no spare capacity. */
  ValuePage toPage() {
    ValuePage page = entries.createEmpty();
    page.addEntries(this, 0, entries.size, HelperThreads.NONE);
    return page;
  }

  void clear() {
    entries.size = 0;
  }
}
