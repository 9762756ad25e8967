package dev.spillway.engine.aggregate.values;

import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Iterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves the leaves of one accumulator's sets to disk and back. The sets of a long window change at
 * each step, so unlike sorted runs they must stay searchable. Not thread-safe.
 */
final class SpilledLeaves {
  private final ValueCodec codec;
  private final Set<SpilledLeaf> leaves = new LinkedHashSet<>();
  private long spilledBytes;

  /** Sets are read in key order, so keeping the last leaf reads each block once per pass. */
  private @Nullable SpilledLeaf cachedLeaf;

  private @Nullable ValuePage cachedEntries;

  SpilledLeaves(ValueCodec codec) {
    this.codec = codec;
  }

  /** Returns what the blocks would take in memory. */
  long getSpilledBytes() {
    return spilledBytes;
  }

  /**
   * Returns a set with the entries of {@code set}, all of which are on disk. If {@code store}
   * throws, {@code set} stays valid.
   */
  ValueSet spillSet(ValueSet set, BlockStore store) {
    List<ValueSet> oldLeaves = set.listLeaves();
    List<ValueSet> newLeaves = new ArrayList<>();
    List<SpilledLeaf> writtenLeaves = new ArrayList<>();
    try {
      for (int start = 0; start < oldLeaves.size(); ) {
        int end = start;
        while (end < oldLeaves.size() && !isUnchanged(oldLeaves.get(end))) {
          end++;
        }
        if (end == start) {
          newLeaves.add(oldLeaves.get(start++));
          continue;
        }
        Iterator<ValuePage> pages =
            Iterators.transform(oldLeaves.subList(start, end).iterator(), ValueSet::readLeaf);
        for (var slices = codec.slicePages(pages, store.blockBytes()); slices.hasNext(); ) {
          writtenLeaves.add(writeLeaf(slices.next(), store));
          newLeaves.add(writtenLeaves.getLast());
        }
        start = end;
      }
    } catch (RuntimeException e) {
      writtenLeaves.forEach(this::releaseLeaf);
      throw e;
    } finally {
      clearCache();
    }
    for (ValueSet leaf : oldLeaves) {
      if (leaf instanceof SpilledLeaf replaced && !isUnchanged(replaced)) {
        releaseLeaf(replaced);
      }
    }
    return new ValueBranch(newLeaves).splitRoot();
  }

  private static boolean isUnchanged(ValueSet leaf) {
    return leaf instanceof SpilledLeaf spilled && spilled.getChanges().getSize() == 0;
  }

  private SpilledLeaf writeLeaf(ValuePage content, BlockStore store) {
    SpilledLeaf leaf =
        new SpilledLeaf(this, store.writer().apply(codec.encodePage(content)), content);
    leaves.add(leaf);
    spilledBytes += leaf.blockMemoryBytes;
    return leaf;
  }

  /** Returns a set in memory that replaces {@code set}. */
  ValueSet loadSet(ValueSet set) {
    List<ValueSet> pages = new ArrayList<>();
    for (ValueSet leaf : set.listLeaves()) {
      if (leaf instanceof SpilledLeaf) {
        leaf.split(pages);
      } else {
        pages.add(leaf);
      }
    }
    return new ValueBranch(pages).splitRoot();
  }

  /** The caller may change the result only together with the changes of {@code leaf}. */
  ValuePage readEntries(SpilledLeaf leaf) {
    ValuePage entries = cachedEntries;
    if (entries == null || !leaf.equals(cachedLeaf)) {
      entries = codec.decodePage(leaf.block.get());
      ValueBatch changes = codec.createBatch();
      leaf.getChanges().readPages().forEachRemaining(page -> changes.appendAll(page, 0, page.size));
      entries.addEntries(changes, 0, changes.entries.size, HelperThreads.NONE);
      cachedLeaf = leaf;
      cachedEntries = entries;
    }
    return entries;
  }

  void clearCache() {
    cachedLeaf = null;
    cachedEntries = null;
  }

  void releaseLeaf(SpilledLeaf leaf) {
    leaves.remove(leaf);
    spilledBytes -= leaf.blockMemoryBytes;
    BlockStore.releaseBlock(leaf.block);
    clearCache();
  }

  /** Releases all blocks, so that no set with one can be used afterwards. */
  void releaseAll() {
    List.copyOf(leaves).forEach(this::releaseLeaf);
  }
}
