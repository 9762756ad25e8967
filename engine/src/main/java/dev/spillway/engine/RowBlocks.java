package dev.spillway.engine;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.aggregate.OutputState;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.result.RowSource;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Iterators;
import dev.spillway.engine.spill.SortedEntries;
import dev.spillway.engine.spill.SortedEntries.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Dead letters, or the rows of a view without an aggregate, as blocks of finished, compressed rows.
 * Nodes reorder and renumber the blocks but never open them, so such rows cost a node per
 * compressed byte, as its input does.
 */
final class RowBlocks implements OutputState {
  private static final int BLOCK_OVERHEAD_BYTES = 112;

  private final List<Block> blocks = new ArrayList<>();
  private long memoryBytes;

  /** The blocks that {@link #spillBlocks} has removed from {@link #blocks}. */
  private SortedEntries spilledBlocks = SortedEntries.EMPTY;

  private final boolean isSplitByPartition;

  private RowBlocks(boolean isSplitByPartition) {
    this.isSplitByPartition = isSplitByPartition;
  }

  static RowBlocks forDeadLetters() {
    return new RowBlocks(false);
  }

  /** The rows of one partition of the table all go to one partition of the view. */
  static RowBlocks forRowStream() {
    return new RowBlocks(true);
  }

  /**
   * Adds a copy of the rows of one {@link BatchRange}, which starts at {@code firstOffset}. The
   * blocks are sorted by the first three arguments.
   */
  void addBlock(long timeMillis, int partition, long firstOffset, ByteBuffer batches) {
    ByteBuffer copy = ByteBuffer.allocate(batches.remaining()).put(batches.duplicate()).flip();
    blocks.add(new Block(timeMillis, partition, firstOffset, copy));
    memoryBytes += blocks.getLast().getMemoryBytes();
  }

  @Override
  public void merge(ByteBuffer encoded) {
    WireReader reader = new WireReader(encoded);
    for (int count = reader.readCount(); count > 0; count--) {
      addBlock(
          reader.readVarLong(), reader.readVarInt(), reader.readVarLong(), reader.readBuffer());
    }
  }

  /** Checks the batches' headers and checksums, and returns the number of rows that they state. */
  static long validate(ByteBuffer encoded) {
    WireReader reader = new WireReader(encoded);
    long rowCount = 0;
    for (int count = reader.readCount(); count > 0; count--) {
      reader.readVarLong();
      reader.readVarInt();
      reader.readVarLong();
      rowCount += RecordBatchWriter.validateBatches(reader.readBuffer());
    }
    return rowCount;
  }

  @Override
  public ByteBuffer[] split(KeyGroups keyGroups) {
    ByteBuffer[] encoded = new ByteBuffer[keyGroups.count()];
    List<List<Block>> members = listBlocksByKeyGroup(keyGroups);
    for (int keyGroup = 0; keyGroup < encoded.length; keyGroup++) {
      encoded[keyGroup] = encodeBlocks(members.get(keyGroup));
    }
    return encoded;
  }

  /**
   * Only the first key group of each partition gets blocks, so that the order of a partition's rows
   * does not depend on the number of key groups.
   */
  private List<List<Block>> listBlocksByKeyGroup(KeyGroups keyGroups) {
    List<List<Block>> members = new ArrayList<>();
    while (members.size() < keyGroups.count()) {
      members.add(new ArrayList<>());
    }
    for (Block block : blocks) {
      members
          .get(isSplitByPartition ? Math.floorMod(block.partition, keyGroups.partitionCount()) : 0)
          .add(block);
    }
    return members;
  }

  @Override
  public long getKeyCount() {
    return 0;
  }

  @Override
  public long getMemoryBytes() {
    return memoryBytes;
  }

  /**
   * Passes the blocks to {@code consumer} with their key group, as arguments of {@link #merge} of
   * about {@code sliceBytes}.
   */
  void encodeSlices(KeyGroups keyGroups, int sliceBytes, ObjIntConsumer<ByteBuffer> consumer) {
    List<List<Block>> membersByKeyGroup = listBlocksByKeyGroup(keyGroups);
    for (int keyGroup = 0; keyGroup < keyGroups.count(); keyGroup++) {
      List<Block> members = membersByKeyGroup.get(keyGroup);
      int start = 0;
      long byteCount = 0;
      for (int end = 1; end <= members.size(); end++) {
        byteCount += members.get(end - 1).getMemoryBytes();
        if (byteCount >= sliceBytes || end == members.size()) {
          consumer.accept(encodeBlocks(members.subList(start, end)), keyGroup);
          start = end;
          byteCount = 0;
        }
      }
    }
  }

  /** Removes the blocks that are not spilled. */
  void clear() {
    blocks.clear();
    memoryBytes = 0;
  }

  private static ByteBuffer encodeBlocks(List<Block> members) {
    long byteCount = members.stream().mapToLong(Block::getMemoryBytes).sum();
    WireWriter writer =
        new WireWriter(Integer.BYTES + Math.toIntExact(byteCount)).writeVarInt(members.size());
    for (Block block : members) {
      writer.writeVarLong(block.timeMillis).writeVarInt(block.partition);
      writer.writeVarLong(block.firstOffset).writeBytes(block.batches);
    }
    return writer.toBuffer();
  }

  /** Moves the blocks in memory to {@code store}. Only {@link #openRows} reads them again. */
  void spillBlocks(BlockStore store) {
    spilledBlocks = spilledBlocks.withRun(sortBlocks(), store);
    clear();
  }

  void limitFanIn(BlockStore store) {
    spilledBlocks = spilledBlocks.withLimitedFanIn(store);
  }

  /** Returns the rows in the order of their blocks. Either all blocks or none must be spilled. */
  RowSource openRows() {
    Iterator<Entry> unwritten = blocks.isEmpty() ? spilledBlocks.readEntries() : sortBlocks();
    return new RowSource() {
      private ByteBuffer batches = ByteBuffer.allocate(0);

      @Override
      public boolean writeRows(RecordBatchWriter writer) {
        while (writer.appendBatches(batches)) {
          if (!unwritten.hasNext()) {
            return true;
          }
          batches = unwritten.next().value();
        }
        return false;
      }
    };
  }

  private Iterator<Entry> sortBlocks() {
    blocks.sort(
        Comparator.comparingLong(Block::timeMillis)
            .thenComparingInt(Block::partition)
            .thenComparingLong(Block::firstOffset));
    return Iterators.transform(blocks.iterator(), Block::toEntry);
  }

  private record Block(long timeMillis, int partition, long firstOffset, ByteBuffer batches) {
    long getMemoryBytes() {
      return (long) BLOCK_OVERHEAD_BYTES + batches.remaining();
    }

    /** No number is negative, so the order of the key's bytes is theirs. */
    Entry toEntry() {
      ByteBuffer key = ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES).putLong(timeMillis);
      return new Entry(key.putInt(partition).putLong(firstOffset).array(), batches.duplicate());
    }
  }
}
