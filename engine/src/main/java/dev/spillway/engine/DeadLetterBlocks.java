package dev.spillway.engine;

import dev.spillway.codec.BatchFormat;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.aggregate.OutputState;
import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.json.JsonOutput;
import dev.spillway.engine.result.ViewFinalizer;
import dev.spillway.engine.vector.ByteArena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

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
  public ByteBuffer[] split(int keyGroupCount) {
    ByteBuffer[] encoded = new ByteBuffer[keyGroupCount];
    for (int keyGroup = 0; keyGroup < keyGroupCount; keyGroup++) {
      List<Block> members = keyGroup == 0 ? blocks : List.of();
      WireWriter writer = new WireWriter().writeVarInt(members.size());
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

  /**
   * Writes the rows in order of partition, offset and view. Past {@code maxBytes}, one last row
   * reports how many are omitted.
   */
  void writeRows(RecordBatchWriter writer, int maxBytes) {
    blocks.sort(Comparator.comparingInt(Block::partition).thenComparingLong(Block::firstOffset));
    long omittedCount = 0;
    for (Block block : blocks) {
      if (omittedCount == 0
          && block.batches.remaining() <= maxBytes - writer.getCompressedBytes()) {
        writer.appendBatches(block.batches);
      } else {
        omittedCount += countRows(block.batches);
      }
    }
    if (omittedCount > 0) {
      ByteArena text = new ByteArena(128);
      JsonOutput.appendSyntax(text, "{\"_error\":");
      JsonOutput.appendString(text, ViewFinalizer.getSizeLimitReason(maxBytes));
      JsonOutput.appendSyntax(text, ",\"_omitted_row_count\":" + omittedCount + "}");
      writer.appendRecord(text);
    }
  }

  private static long countRows(ByteBuffer batches) {
    long rowCount = 0;
    for (int start = 0; start < batches.limit(); ) {
      rowCount += batches.getInt(start + BatchFormat.RECORD_COUNT);
      start += BatchFormat.LEADER_EPOCH + batches.getInt(start + BatchFormat.LENGTH);
    }
    return rowCount;
  }

  private record Block(int partition, long firstOffset, ByteBuffer batches) {}
}
