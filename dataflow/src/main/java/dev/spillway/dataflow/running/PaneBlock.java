package dev.spillway.dataflow.running;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Some groups of a committed pane, or of merged panes. A chunk of a packed segment is a list of
 * these.
 *
 * @param recordCount that of the whole pane in its first block, and 0 in the others
 * @param deadLetterCount likewise
 * @param rows a chunk of the pane, or no bytes if the pane has no groups
 */
public record PaneBlock(
    long startMillis, long endMillis, long recordCount, long deadLetterCount, ByteBuffer rows) {
  private static final int MAX_HEADER_BYTES = 48;

  /** Returns a chunk of a packed segment. */
  public static ByteBuffer encodeAll(List<PaneBlock> blocks) {
    int byteCount = blocks.stream().mapToInt(PaneBlock::getMaxEncodedBytes).sum();
    WireWriter writer =
        new WireWriter(MAX_HEADER_BYTES + byteCount).writeByte(Format.PACKED_PANES.getVersion());
    return writer.writeList(blocks, PaneBlock::writeTo).toBuffer();
  }

  /** The blocks share the bytes of {@code chunk}. */
  static List<PaneBlock> decodeAll(ByteBuffer chunk) {
    WireReader reader = new WireReader(chunk);
    Format.PACKED_PANES.readVersion(reader);
    return reader.readList(PaneBlock::readFrom);
  }

  public int getMaxEncodedBytes() {
    return MAX_HEADER_BYTES + rows.remaining();
  }

  PaneBlock withoutCounts() {
    return new PaneBlock(startMillis, endMillis, 0, 0, rows);
  }

  private static PaneBlock readFrom(WireReader reader) {
    long startMillis = reader.readVarLong();
    return new PaneBlock(
        startMillis,
        startMillis + reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBuffer());
  }

  private void writeTo(WireWriter writer) {
    writer.writeVarLong(startMillis).writeVarLong(endMillis - startMillis);
    writer.writeVarLong(recordCount).writeVarLong(deadLetterCount).writeBytes(rows);
  }
}
