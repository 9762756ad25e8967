package dev.spillway.engine.aggregate.values;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;

/**
 * A leaf of a {@link ValueSet} whose entries are one block on disk, plus the changes since that was
 * written. It keeps its totals, so only a change or a search inside its key range reads the block.
 * Once the changes are as large as the block, it is overfull, and splits into pages in memory.
 */
final class SpilledLeaf extends ValueSet {
  /** With its reader, its empty changes and its entry in {@link SpilledLeaves}. */
  private static final int OBJECT_BYTES = 192;

  final Supplier<ByteBuffer> block;

  /** What the entries of {@link #block} take in memory. */
  final long blockMemoryBytes;

  private final SpilledLeaves owner;

  /** The entries that were added to the block. In a multiset, their counts can be negative. */
  private ValueSet changes;

  private long size;
  private long firstKey;
  private long lastKey;

  /** {@code block} has the entries of {@code content}. */
  SpilledLeaf(SpilledLeaves owner, Supplier<ByteBuffer> block, ValuePage content) {
    this.owner = owner;
    this.block = block;
    blockMemoryBytes = content.getMemoryBytes();
    changes = content.createEmpty();
    copyTotals(content);
  }

  private void copyTotals(ValuePage content) {
    size = content.size;
    totalCount = content.getTotalCount();
    if (size > 0) {
      firstKey = content.getFirstKey();
      lastKey = content.getLastKey();
    }
  }

  ValueSet getChanges() {
    return changes;
  }

  @Override
  public long getSize() {
    return size;
  }

  @Override
  public long getFirstKey() {
    return firstKey;
  }

  @Override
  public long getLastKey() {
    return lastKey;
  }

  @Override
  long getMemoryBytes() {
    return OBJECT_BYTES + changes.getMemoryBytes();
  }

  @Override
  public long countAtMost(long key) {
    return key >= lastKey ? totalCount : readEntries().countAtMost(key);
  }

  @Override
  int countMissing(ValuePage other, int start, int end) {
    return readEntries().countMissing(other, start, end);
  }

  @Override
  void addEntries(ValueBatch batch, int start, int end, HelperThreads helpers) {
    ValuePage content = readEntries();
    content.addEntries(batch, start, end, helpers);
    // Values that a set without counts already has would only take memory.
    if (content.hasCounts || content.size != size) {
      changes.addEntries(batch, start, end, helpers);
      changes = changes.getSize() == 0 ? content.createEmpty() : changes.splitRoot();
    }
    copyTotals(content);
    if (size == 0) {
      owner.releaseLeaf(this);
    }
  }

  @Override
  boolean isOverfull() {
    return size > 0 && changes.getMemoryBytes() > blockMemoryBytes;
  }

  @Override
  void split(List<ValueSet> parts) {
    readEntries().split(parts);
    owner.releaseLeaf(this);
  }

  @Override
  void collectLeaves(List<ValueSet> leaves) {
    leaves.add(this);
  }

  /** Returns the block's entries with the changes applied. */
  ValuePage readEntries() {
    return owner.readEntries(this);
  }
}
