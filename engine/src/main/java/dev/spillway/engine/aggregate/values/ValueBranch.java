package dev.spillway.engine.aggregate.values;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An inner node of a {@link ValueSet}. It has no empty child, and no child at all if it is empty.
 */
final class ValueBranch extends ValueSet {
  private static final int MAX_CHILD_COUNT = 64;
  private static final int MAX_SPLIT_CHILD_COUNT = 48;
  private static final int OBJECT_BYTES = 80;
  private static final int CHILD_BYTES = 12;

  /** With fewer affected children, the next level is divided among the helper threads instead. */
  private static final int MIN_PARALLEL_CHILD_COUNT = 4;

  private ValueSet[] children = {};

  /**
   * A child has the keys above the previous child's bound, up to its own. The last has no limit.
   */
  private long[] upperBounds = {};

  private long size;
  private long memoryBytes;

  /** The entries of a sorted page from {@code start} to below {@code end}, with their child. */
  private record ChildRange(ValueSet child, int start, int end) {}

  ValueBranch(List<ValueSet> children) {
    setChildren(children);
  }

  @Override
  public long getSize() {
    return size;
  }

  @Override
  public long getFirstKey() {
    return children[0].getFirstKey();
  }

  @Override
  public long getLastKey() {
    return children[children.length - 1].getLastKey();
  }

  @Override
  long getMemoryBytes() {
    return memoryBytes;
  }

  @Override
  public long countAtMost(long key) {
    int lastIndex = findChildIndex(key);
    long count = children[lastIndex].countAtMost(key);
    for (int index = 0; index < lastIndex; index++) {
      count += children[index].getTotalCount();
    }
    return count;
  }

  @Override
  int countMissing(ValuePage other, int start, int end) {
    int missingCount = 0;
    for (ChildRange range : listChildRanges(other, start, end)) {
      missingCount += range.child.countMissing(other, range.start, range.end);
    }
    return missingCount;
  }

  @Override
  void addEntries(ValueBatch batch, int start, int end, HelperThreads helpers) {
    List<ChildRange> ranges = listChildRanges(batch.entries, start, end);
    ranges.forEach(range -> addTotals(range.child, -1));
    if (ranges.size() >= MIN_PARALLEL_CHILD_COUNT) {
      helpers.runForEach(
          ranges,
          end - start,
          range -> range.child.addEntries(batch, range.start, range.end, HelperThreads.NONE));
    } else {
      ranges.forEach(range -> range.child.addEntries(batch, range.start, range.end, helpers));
    }
    for (ChildRange range : ranges) {
      if (range.child.isOverfull() || range.child.getSize() == 0) {
        rebalanceChildren();
        return;
      }
      addTotals(range.child, 1);
    }
  }

  private List<ChildRange> listChildRanges(ValuePage page, int start, int end) {
    List<ChildRange> ranges = new ArrayList<>();
    for (int rangeStart = start; rangeStart < end; rangeStart = ranges.getLast().end) {
      int index = findChildIndex(page.keys[rangeStart]);
      int rangeEnd = page.findIndexAbove(upperBounds[index], rangeStart, end);
      ranges.add(new ChildRange(children[index], rangeStart, rangeEnd));
    }
    return ranges;
  }

  private int findChildIndex(long key) {
    int index = Arrays.binarySearch(upperBounds, 0, children.length - 1, key);
    return index < 0 ? -index - 1 : index;
  }

  private void rebalanceChildren() {
    List<ValueSet> balanced = new ArrayList<>();
    for (ValueSet child : children) {
      if (child.isOverfull()) {
        child.split(balanced);
      } else if (child.getSize() > 0) {
        balanced.add(child);
      }
    }
    setChildren(balanced);
  }

  private void setChildren(List<ValueSet> nodes) {
    children = nodes.toArray(new ValueSet[0]);
    upperBounds = new long[children.length];
    for (int index = 0; index < children.length; index++) {
      upperBounds[index] =
          index + 1 < children.length ? children[index].getLastKey() : Long.MAX_VALUE;
    }
    size = 0;
    totalCount = 0;
    memoryBytes = OBJECT_BYTES;
    for (ValueSet child : children) {
      addTotals(child, 1);
    }
  }

  private void addTotals(ValueSet child, int sign) {
    size += sign * child.getSize();
    totalCount += sign * child.getTotalCount();
    memoryBytes += sign * (CHILD_BYTES + child.getMemoryBytes());
  }

  @Override
  boolean isOverfull() {
    return children.length > MAX_CHILD_COUNT;
  }

  @Override
  void split(List<ValueSet> parts) {
    int count = children.length;
    int partSize = Math.ceilDiv(count, Math.ceilDiv(count, MAX_SPLIT_CHILD_COUNT));
    for (int start = 0; start < count; start += partSize) {
      parts.add(
          new ValueBranch(
              Arrays.asList(children).subList(start, Math.min(start + partSize, count))));
    }
  }

  @Override
  void collectLeaves(List<ValueSet> leaves) {
    for (ValueSet child : children) {
      child.collectLeaves(leaves);
    }
  }
}
