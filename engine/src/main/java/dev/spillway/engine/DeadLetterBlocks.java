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
import java.util.function.Consumer;

/**
 * A table's dead letters, as blocks of finished, compressed rows. Nodes reorder and renumber the
 * blocks but never open them, so invalid input costs a node per compressed byte, as valid input
 * does.
 */
final class DeadLetterBlocks implements OutputState {
  private static final int BLOCK_OVERHEAD_BYTES = 112;

  private final List<Block> blocks = new ArrayList<>();
  private long memoryBytes;

  /** The blocks that {@link #spillBlocks} has removed from {@link #blocks}. */
  private SortedEntries spilledBlocks = SortedEntries.EMPTY;

  /** Adds a copy of the rows of one {@link BatchRange}, which starts at {@code firstOffset}. */
  void addBlock(int partition, long firstOffset, ByteBuffer batches) {
    ByteBuffer copy = ByteBuffer.allocate(batches.remaining()).put(batches.duplicate()).flip();
    blocks.add(new Block(partition, firstOffset, copy));
    memoryBytes += blocks.getLast().getMemoryBytes();
  }

  @Override
  public void merge(ByteBuffer encoded) {
    WireReader reader = new WireReader(encoded);
    for (int count = reader.readCount(); count > 0; count--) {
      addBlock(reader.readVarInt(), reader.readVarLong(), reader.readBuffer());
    }
  }

  /** Checks the batches' headers and checksums, and returns the number of rows that they state. */
  static long validate(ByteBuffer encoded) {
    WireReader reader = new WireReader(encoded);
    long rowCount = 0;
    for (int count = reader.readCount(); count > 0; count--) {
      reader.readVarInt();
      reader.readVarLong();
      rowCount += RecordBatchWriter.validateBatches(reader.readBuffer());
    }
    return rowCount;
  }

  /** Puts every block into key group 0. */
  @Override
  public ByteBuffer[] split(KeyGroups keyGroups) {
    ByteBuffer[] encoded = new ByteBuffer[keyGroups.count()];
    for (int keyGroup = 0; keyGroup < encoded.length; keyGroup++) {
      encoded[keyGroup] = encodeBlocks(keyGroup == 0 ? blocks : List.of());
    }
    return encoded;
  }

  @Override
  public long getKeyCount() {
    return 0;
  }

  @Override
  public long getMemoryBytes() {
    return memoryBytes;
  }

  /** Passes the blocks to {@code consumer}, as arguments of {@link #merge} of about that size. */
  void encodeSlices(int sliceBytes, Consumer<ByteBuffer> consumer) {
    int start = 0;
    long byteCount = 0;
    for (int end = 1; end <= blocks.size(); end++) {
      byteCount += blocks.get(end - 1).getMemoryBytes();
      if (byteCount >= sliceBytes || end == blocks.size()) {
        consumer.accept(encodeBlocks(blocks.subList(start, end)));
        start = end;
        byteCount = 0;
      }
    }
  }

  private static ByteBuffer encodeBlocks(List<Block> members) {
    long byteCount = members.stream().mapToLong(Block::getMemoryBytes).sum();
    WireWriter writer =
        new WireWriter(Integer.BYTES + Math.toIntExact(byteCount)).writeVarInt(members.size());
    for (Block block : members) {
      writer.writeVarInt(block.partition).writeVarLong(block.firstOffset).writeBytes(block.batches);
    }
    return writer.toBuffer();
  }

  /** Moves the blocks in memory to {@code store}. Only {@link #openRows} reads them again. */
  void spillBlocks(BlockStore store) {
    spilledBlocks = spilledBlocks.withRun(sortBlocks(), store);
    blocks.clear();
    memoryBytes = 0;
  }

  void limitFanIn(BlockStore store) {
    spilledBlocks = spilledBlocks.withLimitedFanIn(store);
  }

  /**
   * Returns the rows in order of partition, offset and view. Either all blocks or none must be
   * spilled.
   */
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
    blocks.sort(Comparator.comparingInt(Block::partition).thenComparingLong(Block::firstOffset));
    return Iterators.transform(blocks.iterator(), Block::toEntry);
  }

  private record Block(int partition, long firstOffset, ByteBuffer batches) {
    long getMemoryBytes() {
      return (long) BLOCK_OVERHEAD_BYTES + batches.remaining();
    }

    /** Neither number is negative, so the order of the key's bytes is theirs. */
    Entry toEntry() {
      ByteBuffer key = ByteBuffer.allocate(Integer.BYTES + Long.BYTES);
      return new Entry(key.putInt(partition).putLong(firstOffset).array(), batches.duplicate());
    }
  }
}
