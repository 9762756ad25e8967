package dev.spillway.engine.running;

import dev.spillway.engine.aggregate.KeyIndex;
import dev.spillway.engine.plan.RankFunction;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.result.GroupClassifier;
import dev.spillway.engine.vector.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The groups of one table that pass HAVING, in a {@link RankHeap} for each top-k partition. */
final class RankIndex {
  /** A heap keeps this share of its groups in memory, so that the others seldom reach the top. */
  private static final int RESERVE_DIVISOR = 16;

  private final TopK topK;
  private final KeyIndex partitions;

  /** The heap of a removed partition is empty. */
  private final List<RankHeap> heaps = new ArrayList<>();

  private int[] positions = new int[0];

  /** It stays empty for an overall top-k, whose only partition is 0. */
  private int[] partitionByGroup = new int[0];

  private long heapBytes;

  /** Keeps the compiler from removing the loads that only fill the cache. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  RankIndex(ViewDefinition view) {
    topK = view.topK().orElseThrow();
    partitions =
        KeyIndex.create(
            topK.partitionKeys().stream().map(index -> view.groupKeys().get(index).type()).toList(),
            List.of());
  }

  long getMemoryBytes() {
    return heapBytes
        + partitions.getMemoryBytes()
        + 4L * (positions.length + partitionByGroup.length);
  }

  void grow(int capacity) {
    if (capacity > positions.length) {
      positions = Arrays.copyOf(positions, capacity);
      partitionByGroup = Arrays.copyOf(partitionByGroup, isPartitioned() ? capacity : 0);
    }
  }

  /** Ranks the passed rows of a batch, which has {@code count} groups from index {@code start}. */
  void putRows(GroupClassifier classifier, int[] groups, int start, int count) {
    Selection rows = classifier.getPassedRows();
    int[] partitionByRow = new int[count];
    partitions.addRows(classifier.getPartitionKeys(), rows, partitionByRow);
    while (heaps.size() < partitions.getSize()) {
      heaps.add(new RankHeap());
      heapBytes += heaps.getLast().getMemoryBytes();
    }
    for (int index = 0; index < rows.count; index++) {
      int row = rows.rows[index];
      prefetchSum += heaps.get(partitionByRow[row]).prefetchEntries(positions[groups[start + row]]);
    }
    long[] prefix = new long[2];
    for (int index = 0; index < rows.count; index++) {
      int row = rows.rows[index];
      int group = groups[start + row];
      if (isPartitioned()) {
        partitionByGroup[group] = partitionByRow[row];
      }
      classifier.encodeRankPrefix(row, prefix);
      RankHeap heap = heaps.get(partitionByRow[row]);
      heapBytes -= heap.getMemoryBytes();
      heap.put(group, prefix[0], prefix[1], positions);
      heapBytes += heap.getMemoryBytes();
    }
  }

  boolean contains(int group) {
    return positions[group] != 0;
  }

  /** Does nothing if {@code group} is not ranked. */
  void remove(int group) {
    if (positions[group] == 0) {
      return;
    }
    int partition = isPartitioned() ? partitionByGroup[group] : 0;
    RankHeap heap = heaps.get(partition);
    heap.remove(group, positions);
    if (heap.getSize() == 0 && heap.findColdBound() == null) {
      heaps.set(partition, new RankHeap());
      heapBytes += heaps.get(partition).getMemoryBytes() - heap.getMemoryBytes();
      partitions.remove(partition);
      partitions.compact(1);
    }
  }

  /**
   * Adds the groups that can be in the top-k to {@code candidates}. Returns false if a group on
   * disk can be one too.
   *
   * @param overallBound the bound of an overall top-k, which the tables of a step share
   */
  boolean trySelectCandidates(RankBound overallBound, BitSet candidates) {
    for (RankHeap heap : heaps) {
      RankBound.Prefix coldBound = heap.findColdBound();
      if (isPartitioned() && heap.getSize() <= topK.limit() && coldBound == null) {
        for (int index = 0; index < heap.getSize(); index++) {
          candidates.set(heap.getGroup(index));
        }
      } else {
        RankBound bound = isPartitioned() ? new RankBound(topK) : overallBound;
        searchHeap(heap, bound, candidates);
        if (coldBound != null && bound.admits(coldBound)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Adds the best groups of each partition to {@code keptGroups}, far more than a step needs. */
  void selectReserve(BitSet keptGroups) {
    for (RankHeap heap : heaps) {
      int share = topK.function() == RankFunction.DENSE_RANK ? 0 : heap.getSize() / RESERVE_DIVISOR;
      searchHeap(heap, new RankBound(topK, 2 * topK.limit() + share), keptGroups);
    }
  }

  /** Removes all groups. The caller must put {@code keptGroups} again, under any numbers. */
  void clear(BitSet keptGroups) {
    heaps.forEach(heap -> heap.clear(keptGroups));
    heapBytes = heaps.stream().mapToLong(RankHeap::getMemoryBytes).sum();
    positions = new int[0];
    partitionByGroup = new int[0];
  }

  /** Searches breadth first. No entry below one that the bound rejects can be better. */
  private static void searchHeap(RankHeap heap, RankBound bound, BitSet candidates) {
    List<Integer> admitted = new ArrayList<>();
    if (heap.getSize() > 0 && bound.offer(heap.getPrefix(0))) {
      admitted.add(0);
    }
    for (int next = 0; next < admitted.size(); next++) {
      int firstChild = 2 * admitted.get(next) + 1;
      for (int child = firstChild; child < Math.min(firstChild + 2, heap.getSize()); child++) {
        if (bound.offer(heap.getPrefix(child))) {
          admitted.add(child);
        }
      }
    }
    for (int index : admitted) {
      if (bound.admits(heap.getPrefix(index))) {
        candidates.set(heap.getGroup(index));
      }
    }
  }

  private boolean isPartitioned() {
    return !topK.partitionKeys().isEmpty();
  }
}
