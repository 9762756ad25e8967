package dev.spillway.engine.result;

import dev.spillway.engine.aggregate.KeyIndex;
import dev.spillway.engine.expression.Evaluator;
import dev.spillway.engine.plan.SortKey;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.RowFailures;
import dev.spillway.engine.vector.ValueVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Keeps the first groups of each top-k partition in a bounded heap. Sort keys are compared as
 * encoded bytes, so a group that does not displace another allocates nothing.
 */
final class TopKSelector {
  private static final Comparator<Entry> RANK_ORDER =
      (left, right) -> Arrays.compareUnsigned(left.sortKey, right.sortKey);

  private final TopK topK;
  private final GroupCursor cursor;
  private final Evaluator[] sortKeys;
  private final ValueVector[] partitionKeys;
  private final KeyIndex partitions;
  private final int[] partitionByRow;
  private final ByteArena sortKey = new ByteArena(64);

  /** Per partition; the head is the entry with the worst rank. */
  private final List<PriorityQueue<Entry>> heaps = new ArrayList<>();

  TopKSelector(TopK topK, GroupCursor cursor) {
    this.topK = topK;
    this.cursor = cursor;
    sortKeys =
        topK.sortKeys().stream()
            .map(key -> cursor.compiler.compileStored(key.expression()))
            .toArray(Evaluator[]::new);
    partitionKeys =
        topK.partitionKeys().stream().map(index -> cursor.keys[index]).toArray(ValueVector[]::new);
    partitions =
        KeyIndex.create(Arrays.stream(partitionKeys).map(key -> key.type).toList(), List.of());
    partitionByRow = new int[cursor.capacity];
  }

  /** Offers the cursor's rows, which are {@code groups} from index {@code start}. */
  void addRows(int[] groups, int start, RowFailures failures) {
    for (Evaluator key : sortKeys) {
      failures.collect(key.evaluate(cursor.rows), cursor.rows, "ORDER BY");
    }
    failures.removeFailedRows(cursor.rows);
    partitions.addRows(partitionKeys, cursor.rows, partitionByRow);
    for (int index = 0; index < cursor.rows.count; index++) {
      int row = cursor.rows.rows[index];
      if (partitionByRow[row] == heaps.size()) {
        heaps.add(new PriorityQueue<>(1, RANK_ORDER.reversed()));
      }
      addRow(heaps.get(partitionByRow[row]), row, groups[start + row]);
    }
  }

  private void addRow(PriorityQueue<Entry> heap, int row, int group) {
    byte[] worstKey = heap.size() < topK.limit() ? null : heap.element().sortKey;
    sortKey.setSize(0);
    for (int index = 0; index < sortKeys.length; index++) {
      SortKey order = topK.sortKeys().get(index);
      KeyEncoding.appendSortKey(
          sortKey, sortKeys[index].getResult(), row, order.descending(), order.nullsFirst());
      if (worstKey != null && isPrefixAfter(worstKey)) {
        return;
      }
    }
    if (worstKey != null) {
      heap.remove();
    }
    heap.add(new Entry(sortKey.toArray(), group));
  }

  /** Returns whether the part of the sort key encoded so far ranks after {@code otherKey}. */
  private boolean isPrefixAfter(byte[] otherKey) {
    byte[] prefix = sortKey.getArray();
    int length = Math.min(sortKey.getSize(), otherKey.length);
    for (int index = 0; index < length; index++) {
      if (prefix[index] != otherKey[index]) {
        return (prefix[index] & 0xFF) > (otherKey[index] & 0xFF);
      }
    }
    return false;
  }

  /** Returns the kept groups, ordered by partition key and rank. */
  Ranking getRanking() {
    IntStream.Builder groups = IntStream.builder();
    IntStream.Builder rowNumbers = IntStream.builder();
    for (int partition : listSortedPartitions()) {
      Entry[] entries = listSortedEntries(partition);
      for (int index = 0; index < entries.length; index++) {
        groups.add(entries[index].group);
        rowNumbers.add(index + 1);
      }
    }
    return new Ranking(groups.build().toArray(), rowNumbers.build().toArray());
  }

  /** As {@link #getRanking}, with keys that order the groups of several tables. */
  List<RankedGroup> listRankedGroups() {
    List<RankedGroup> groups = new ArrayList<>();
    for (int partition : listSortedPartitions()) {
      Entry[] entries = listSortedEntries(partition);
      cursor.load(new int[] {entries[0].group}, 0);
      sortKey.setSize(0);
      for (ValueVector key : partitionKeys) {
        KeyEncoding.append(sortKey, key, 0);
      }
      byte[] partitionKey = sortKey.toArray();
      for (Entry entry : entries) {
        groups.add(new RankedGroup(partitionKey, entry.sortKey, entry.group));
      }
    }
    return groups;
  }

  private int[] listSortedPartitions() {
    int[] sortedPartitions = partitions.listGroups();
    partitions.sortGroups(sortedPartitions);
    return sortedPartitions;
  }

  private Entry[] listSortedEntries(int partition) {
    Entry[] entries = heaps.get(partition).toArray(new Entry[0]);
    Arrays.sort(entries, RANK_ORDER);
    return entries;
  }

  /** A kept group. Both keys have the order of their unsigned bytes. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record RankedGroup(byte[] partitionKey, byte[] sortKey, int group) {}

  /** Parallel arrays of groups and their ranks from 1. */
  static final class Ranking {
    final int[] groups;
    final int[] rowNumbers;

    Ranking(int[] groups, int[] rowNumbers) {
      this.groups = groups;
      this.rowNumbers = rowNumbers;
    }
  }

  private static final class Entry {
    final byte[] sortKey;
    final int group;

    Entry(byte[] sortKey, int group) {
      this.sortKey = sortKey;
      this.group = group;
    }
  }
}
