package dev.spillway.engine.aggregate.values;

import dev.spillway.engine.spill.Iterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * A node of a B+ tree with the distinct values of one group. A small set is a single {@link
 * ValuePage}.
 *
 * <p>An <em>entry</em> has a long key. If the values have no fixed width, the key is their hash,
 * and the entry also has their bytes, which order the entries of one key. In a multiset it has a
 * count, and is removed when that becomes 0. The entries of one key are always in one page.
 *
 * <p>The tree changes only by sorted batches, so each page is searched and shifted once per batch.
 * No change costs more than the pages that it touches, because nothing is ever rehashed.
 */
public abstract sealed class ValueSet permits ValuePage, ValueBranch, SpilledLeaf {
  long totalCount;

  /** Returns a set that must stay empty. */
  public static ValueSet createEmptySet() {
    return new ValuePage(true, false);
  }

  /** Returns the number of entries. */
  public abstract long getSize();

  /** Returns the sum of the counts of a multiset. */
  public final long getTotalCount() {
    return totalCount;
  }

  /** Returns the sum of the counts of the entries up to and including {@code key}. */
  public abstract long countAtMost(long key);

  /** Requires an entry. */
  public abstract long getFirstKey();

  /** Requires an entry. */
  public abstract long getLastKey();

  /**
   * Passes on the text and the key of each entry. The text is empty if values have a fixed width.
   */
  public final void forEachEntry(ObjLongConsumer<byte[]> consumer) {
    for (Iterator<ValuePage> pages = readPages(); pages.hasNext(); ) {
      ValuePage page = pages.next();
      for (int index = 0; index < page.size; index++) {
        consumer.accept(page.hasTexts ? page.texts[index] : ValueCodec.NO_TEXT, page.keys[index]);
      }
    }
  }

  abstract long getMemoryBytes();

  /** Adds the entries of {@code batch} from {@code start} to below {@code end}. */
  abstract void addEntries(ValueBatch batch, int start, int end, HelperThreads helpers);

  /** Returns how many entries of {@code other} from {@code start} to below {@code end} it lacks. */
  abstract int countMissing(ValuePage other, int start, int end);

  abstract boolean isOverfull();

  /** Adds nodes of a permitted size that replace this one to {@code parts}, in order. */
  abstract void split(List<ValueSet> parts);

  /** Adds the leaves that have entries to {@code leaves}, in order. */
  abstract void collectLeaves(List<ValueSet> leaves);

  final List<ValueSet> listLeaves() {
    List<ValueSet> leaves = new ArrayList<>();
    collectLeaves(leaves);
    return leaves;
  }

  /** Returns the entries of an element of {@link #listLeaves}. */
  static ValuePage readLeaf(ValueSet leaf) {
    return leaf instanceof SpilledLeaf spilled ? spilled.readEntries() : (ValuePage) leaf;
  }

  /** Returns all entries in order, in pages that are not empty. */
  final Iterator<ValuePage> readPages() {
    return Iterators.transform(listLeaves().iterator(), ValueSet::readLeaf);
  }

  /** Adds all of {@code batch} to the tree with this root, and returns the new root. */
  final ValueSet addBatch(ValueBatch batch, HelperThreads helpers) {
    addEntries(batch, 0, batch.entries.size, helpers);
    return splitRoot();
  }

  /** Adds levels above this root until the new one, which it returns, is not overfull. */
  final ValueSet splitRoot() {
    ValueSet root = this;
    while (root.isOverfull()) {
      List<ValueSet> parts = new ArrayList<>();
      root.split(parts);
      root = new ValueBranch(parts);
    }
    return root;
  }
}
