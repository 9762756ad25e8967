package dev.spillway.engine;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.aggregate.OutputState;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.result.RowSource;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/**
 * A table's dead letters, as blocks of finished, compressed rows. Nodes reorder and renumber the
 * blocks but never open them, so invalid input costs a node per compressed byte, as valid input
 * does.
 */
final class DeadLetterBlocks implements OutputState {
  private static final int BLOCK_OVERHEAD_BYTES = 112;

  private final List<Block> blocks = new ArrayList<>();
  private long memoryBytes;

  /** Adds a copy of the rows of one {@link BatchRange}, which starts at {@code firstOffset}. */
  void addBlock(int partition, long firstOffset, ByteBuffer batches) {
    ByteBuffer copy = ByteBuffer.allocate(batches.remaining()).put(batches.duplicate()).flip();
    blocks.add(new Block(partition, firstOffset, copy));
    memoryBytes += BLOCK_OVERHEAD_BYTES + copy.remaining();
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
      List<Block> members = keyGroup == 0 ? blocks : List.of();
      WireWriter writer =
          new WireWriter(Integer.BYTES + (keyGroup == 0 ? Math.toIntExact(memoryBytes) : 0))
              .writeVarInt(members.size());
      for (Block block : members) {
        writer
            .writeVarInt(block.partition)
            .writeVarLong(block.firstOffset)
            .writeBytes(block.batches);
      }
      encoded[keyGroup] = writer.toBuffer();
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

  /** Returns the rows in order of partition, offset and view. */
  RowSource openRows() {
    blocks.sort(Comparator.comparingInt(Block::partition).thenComparingLong(Block::firstOffset));
    Queue<ByteBuffer> unwritten =
        new ArrayDeque<>(blocks.stream().map(block -> block.batches.duplicate()).toList());
    return writer -> {
      while (!unwritten.isEmpty() && writer.appendBatches(unwritten.element())) {
        unwritten.remove();
      }
      return unwritten.isEmpty();
    };
  }

  private record Block(int partition, long firstOffset, ByteBuffer batches) {}
}
