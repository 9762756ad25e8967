package dev.spillway.engine.aggregate.values;

import java.util.Arrays;

/**
 * The sets that have only ever had one value of a fixed width, in two arrays. Most sets of a view
 * with millions of groups are such, and a {@link ValuePage} would be three objects of 100 bytes.
 */
final class SingleValues {
  private final ValueCodec codec;
  private long[] keys = {};

  /** It is 0 for a group that is not here. In a set without counts, it is otherwise 1. */
  private long[] counts = {};

  SingleValues(ValueCodec codec) {
    this.codec = codec;
  }

  void grow(int capacity) {
    if (!codec.hasTexts()) {
      keys = Arrays.copyOf(keys, capacity);
      counts = Arrays.copyOf(counts, capacity);
    }
  }

  long getMemoryBytes() {
    return 16L * keys.length;
  }

  boolean contains(int group) {
    return !codec.hasTexts() && counts[group] != 0;
  }

  /** Adds {@code entries} and returns true, unless the group would then have another value too. */
  boolean tryAdd(int group, ValuePage entries) {
    if (entries.size != 1
        || codec.hasTexts()
        || (contains(group) && keys[group] != entries.keys[0])) {
      return false;
    }
    keys[group] = entries.keys[0];
    counts[group] = codec.hasCounts() ? counts[group] + entries.counts[0] : 1;
    return true;
  }

  /** Returns a copy of the set of a group that it {@link #contains}. */
  ValuePage createPage(int group) {
    ValuePage page = new ValuePage(codec.hasCounts(), false);
    page.keys = new long[] {keys[group]};
    page.size = 1;
    if (codec.hasCounts()) {
      page.counts = new long[] {counts[group]};
      page.totalCount = counts[group];
    }
    return page;
  }

  /** As {@link #createPage}, and removes the group. */
  ValuePage removePage(int group) {
    ValuePage page = createPage(group);
    counts[group] = 0;
    return page;
  }
}
