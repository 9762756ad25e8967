package dev.spillway.engine.result;

import dev.spillway.engine.aggregate.KeyIndex;
import dev.spillway.engine.plan.RankFunction;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.spill.Iterators;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.RowFailures;
import dev.spillway.engine.vector.ValueVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first groups of each top-k partition. Whenever a partition's list has grown by half, it
 * is sorted and cut at the limit. Sort keys are compared as encoded bytes, so a group that is after
 * that cut allocates nothing.
 *
 * <p>Computed sort keys can be far larger than the groups, and the memory pool counts only those.
 * So once the retained keys are as large as the table, a further entry retains only a prefix of its
 * key. Two entries whose retained bytes do not decide their order are encoded again.
 */
final class TopKSelector {
  private static final int PREFIX_BYTES = 64;

  /** What the retained keys may take in addition to the size of the table. */
  private static final int EXTRA_KEY_BYTES = 4 << 20;

  private final TopK topK;
  private final GroupCursor cursor;
  private final SortKeyEncoder encoder;
  private final Supplier<GroupCursor> createCursor;
  private final Comparator<Entry> rankOrder = this::compareEntries;
  private final ValueVector[] partitionKeys;
  private final KeyIndex partitions;
  private final int[] partitionByRow;
  private final ByteArena sortKey = new ByteArena(64);

  private final List<Partition> keptGroups = new ArrayList<>();

  /** Restores truncated keys. It has a cursor of its own, so that the loaded rows stay valid. */
  private @Nullable SortKeyEncoder restoringEncoder;

  private long freeKeyBytes;

  /** {@code createCursor} returns a further cursor of the table, which has {@code tableBytes}. */
  TopKSelector(TopK topK, GroupCursor cursor, Supplier<GroupCursor> createCursor, long tableBytes) {
    this.topK = topK;
    this.cursor = cursor;
    this.createCursor = createCursor;
    encoder = new SortKeyEncoder(topK.sortKeys(), cursor);
    freeKeyBytes = tableBytes + EXTRA_KEY_BYTES;
    partitionKeys =
        topK.partitionKeys().stream().map(index -> cursor.keys[index]).toArray(ValueVector[]::new);
    partitions =
        KeyIndex.create(Arrays.stream(partitionKeys).map(key -> key.type).toList(), List.of());
    partitionByRow = new int[cursor.capacity];
  }

  /** Offers the cursor's rows, which are {@code groups} from index {@code start}. */
  void addRows(int[] groups, int start, RowFailures failures) {
    encoder.evaluateRows(failures);
    partitions.addRows(partitionKeys, cursor.rows, partitionByRow);
    for (int index = 0; index < cursor.rows.count; index++) {
      int row = cursor.rows.rows[index];
      if (partitionByRow[row] == keptGroups.size()) {
        keptGroups.add(new Partition(topK.limit()));
      }
      addRow(keptGroups.get(partitionByRow[row]), row, groups[start + row]);
    }
  }

  private void addRow(Partition partition, int row, int group) {
    byte[] worstKey = partition.lastAdmitted == null ? null : getSortKey(partition.lastAdmitted);
    sortKey.setSize(0);
    for (int index = 0; index < topK.orderKeyCount(); index++) {
      encoder.appendValue(sortKey, index, row);
      if (worstKey != null && isPrefixAfter(worstKey)) {
        return;
      }
    }
    int orderLength = sortKey.getSize();
    for (int index = topK.orderKeyCount(); index < topK.sortKeys().size(); index++) {
      encoder.appendValue(sortKey, index, row);
    }
    boolean isTruncated = sortKey.getSize() > Math.max(PREFIX_BYTES, freeKeyBytes);
    byte[] retainedKey =
        Arrays.copyOf(sortKey.getArray(), isTruncated ? PREFIX_BYTES : sortKey.getSize());
    freeKeyBytes -= retainedKey.length;
    partition.entries.add(new Entry(retainedKey, isTruncated, orderLength, group));
    if (partition.entries.size() > partition.keptCount + partition.keptCount / 2) {
      cutAtLimit(partition);
    }
  }

  /** Sorts and ranks the entries, and removes those whose rank is above the limit. */
  private void cutAtLimit(Partition partition) {
    List<Entry> entries = partition.entries;
    entries.sort(rankOrder);
    RankCounter ranks = new RankCounter(topK.function());
    int count = 0;
    for (; count < entries.size(); count++) {
      Entry entry = entries.get(count);
      entry.rank = ranks.addGroup(count > 0 && isTie(entries.get(count - 1), entry));
      if (entry.rank > topK.limit()) {
        partition.lastAdmitted = entries.get(count - 1);
        break;
      }
    }
    while (entries.size() > count) {
      freeKeyBytes += entries.removeLast().retainedKey.length;
    }
    partition.keptCount = Math.max(count, topK.limit());
  }

  private boolean isTie(Entry left, Entry right) {
    int length = left.orderLength;
    return topK.function() != RankFunction.ROW_NUMBER
        && length == right.orderLength
        && Arrays.equals(getOrderKey(left), 0, length, getOrderKey(right), 0, length);
  }

  /** Returns at least the part of the sort key that decides ties. */
  private byte[] getOrderKey(Entry entry) {
    return entry.orderLength <= entry.retainedKey.length ? entry.retainedKey : getSortKey(entry);
  }

  private int compareEntries(Entry left, Entry right) {
    if (left.isTruncated || right.isTruncated) {
      int length = Math.min(left.retainedKey.length, right.retainedKey.length);
      if (Arrays.equals(left.retainedKey, 0, length, right.retainedKey, 0, length)) {
        return Arrays.compareUnsigned(getSortKey(left), getSortKey(right));
      }
    }
    return Arrays.compareUnsigned(left.retainedKey, right.retainedKey);
  }

  private byte[] getSortKey(Entry entry) {
    if (!entry.isTruncated) {
      return entry.retainedKey;
    }
    if (restoringEncoder == null) {
      restoringEncoder = new SortKeyEncoder(topK.sortKeys(), createCursor.get());
    }
    return restoringEncoder.encodeGroup(entry.group);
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
      for (Entry entry : listSortedEntries(partition)) {
        groups.add(entry.group);
        rowNumbers.add(entry.rank);
      }
    }
    return new Ranking(groups.build().toArray(), rowNumbers.build().toArray());
  }

  /** As {@link #getRanking}, with keys that order the groups of several tables. */
  Iterator<RankedGroup> readRankedGroups() {
    return Iterators.flatten(Arrays.stream(listSortedPartitions()).iterator(), this::readPartition);
  }

  private Iterator<RankedGroup> readPartition(int partition) {
    List<Entry> entries = listSortedEntries(partition);
    cursor.load(new int[] {entries.getFirst().group}, 0);
    sortKey.setSize(0);
    for (ValueVector key : partitionKeys) {
      KeyEncoding.append(sortKey, key, 0);
    }
    byte[] partitionKey = sortKey.toArray();
    return Iterators.transform(
        entries.iterator(),
        entry -> new RankedGroup(partitionKey, getSortKey(entry), entry.orderLength, entry.group));
  }

  private int[] listSortedPartitions() {
    int[] sortedPartitions = partitions.listGroups();
    partitions.sortGroups(sortedPartitions);
    return sortedPartitions;
  }

  private List<Entry> listSortedEntries(int partition) {
    cutAtLimit(keptGroups.get(partition));
    return keptGroups.get(partition).entries;
  }

  /**
   * A kept group. Both keys have the order of their unsigned bytes.
   *
   * @param orderLength how many first bytes of {@code sortKey} decide ties
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record RankedGroup(byte[] partitionKey, byte[] sortKey, int orderLength, int group) {}

  /** Parallel arrays of groups and their ranks from 1. */
  static final class Ranking {
    final int[] groups;
    final int[] rowNumbers;

    Ranking(int[] groups, int[] rowNumbers) {
      this.groups = groups;
      this.rowNumbers = rowNumbers;
    }
  }

  private static final class Partition {
    final List<Entry> entries = new ArrayList<>(1);

    /** The number of entries after the last cut, and at least the limit. */
    int keptCount;

    /** No group that ranks after this one can be kept. Null until a cut has removed an entry. */
    @Nullable Entry lastAdmitted;

    Partition(int limit) {
      keptCount = limit;
    }
  }

  private static final class Entry {
    final byte[] retainedKey;
    final boolean isTruncated;

    /** How many first bytes of the sort key decide ties. */
    final int orderLength;

    final int group;

    /** As of the last cut. */
    int rank;

    Entry(byte[] retainedKey, boolean isTruncated, int orderLength, int group) {
      this.retainedKey = retainedKey;
      this.isTruncated = isTruncated;
      this.orderLength = orderLength;
      this.group = group;
    }
  }
}
