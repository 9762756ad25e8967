package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.List;

/**
 * Numbers the distinct group keys from 0, in order of first appearance.
 *
 * <p>Nothing is ever read in slot order, so slot hashes affect no output and can have a per-process
 * seed. That defeats crafted collisions, and the quadratic probing that arises when one hash table
 * is inserted into another in hash order.
 */
public interface KeyIndex {
  long SLOT_SEED = Bytes.mixBits(System.nanoTime());

  /** {@code distributionKeys} are the indexes of the keys that select a group's result group. */
  static KeyIndex create(List<DataType> types, List<Integer> distributionKeys) {
    boolean fitsLong =
        types.isEmpty() || (types.size() == 1 && KeyEncoding.isFixedWidth(types.getFirst()));
    return fitsLong ? new LongKeyIndex() : new BytesKeyIndex(types.size(), distributionKeys);
  }

  int getSize();

  long getMemoryBytes();

  /** Sets {@code groupByRow} for each selected row, adding the keys that are new. */
  void addRows(ValueVector[] keys, Selection selection, int[] groupByRow);

  /** Returns the total length of these keys, if they have no fixed width. */
  default int countKeyBytes(int[] groups) {
    return 0;
  }

  /** Returns the length of the longest key, if they have no fixed width. */
  default int getMaxKeyBytes() {
    return 0;
  }

  void write(WireWriter writer, int[] groups);

  /** Reads {@code groups.length} keys, adds those that are new, and fills {@code groups}. */
  void merge(WireReader reader, int[] groups);

  /**
   * Forgets the key of {@code group}, and gives that number to a later key. Until then, {@link
   * #getSize} and {@link #listGroups} still count it.
   */
  void remove(int group);

  /** Frees the bytes of removed keys, if they exceed {@code maxRatio} times those of the others. */
  default void compact(double maxRatio) {}

  /** Reads {@code groupCount} keys of {@code types}, and throws unless they can be merged. */
  void validate(WireReader reader, int groupCount, List<DataType> types);

  /** Loads the keys of {@code count} groups from index {@code start} into rows from 0. */
  void load(int[] groups, int start, int count, ValueVector[] keys);

  /** Hashes all keys. The result is the same in every process and release. */
  long computeKeyHash(int group);

  /** As {@link #computeKeyHash}, for the distribution keys only. */
  default long computeDistributionHash(int group) {
    return computeKeyHash(group);
  }

  /** As {@link #computeDistributionHash}, for the keys at {@code keyIndexes} in that order. */
  default long computePartitionHash(int group, List<Integer> keyIndexes) {
    return computeKeyHash(group);
  }

  /** Compares two groups by key, with NULL lowest. */
  int compareGroups(int left, int right);

  /** Sorts distinct {@code groups} in place, in the order of {@link #compareGroups}. */
  void sortGroups(int[] groups);

  /** Returns all groups, in order of first appearance. */
  default int[] listGroups() {
    int[] groups = new int[getSize()];
    for (int group = 0; group < groups.length; group++) {
      groups[group] = group;
    }
    return groups;
  }
}
