package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/**
 * One published window of an output, or a run of consecutive windows that had no input.
 *
 * @param outputName the view's name, or for dead letters the table's
 * @param parts one per partition of the output's stream
 * @param receiptOffset the offset of the first window's row in {@code window_receipts}
 */
public record PublishedWindows(
    int outputId,
    String outputName,
    long startMillis,
    long windowMillis,
    long windowCount,
    long acknowledgedCount,
    long deadLetterCount,
    List<Part> parts,
    long receiptOffset,
    long publishedMillis) {

  /** The rows of one partition. {@code chunkId} is 0 when there are none. */
  public record Part(long baseOffset, int rowCount, long chunkId) {
    public long getEndOffset() {
      return baseOffset + rowCount;
    }

    private static Part readFrom(WireReader reader) {
      return new Part(reader.readVarLong(), reader.readVarInt(), reader.readVarLong());
    }

    private void writeTo(WireWriter writer) {
      writer.writeVarLong(baseOffset).writeVarInt(rowCount).writeVarLong(chunkId);
    }
  }

  /** Returns the end of the last window. */
  public long getEndMillis() {
    return startMillis + windowMillis * windowCount;
  }

  public long getRowCount() {
    return parts.stream().mapToLong(Part::rowCount).sum();
  }

  static PublishedWindows readFrom(WireReader reader) {
    return new PublishedWindows(
        reader.readVarInt(),
        reader.readString().intern(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readList(Part::readFrom),
        reader.readVarLong(),
        reader.readVarLong());
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(outputId).writeString(outputName).writeVarLong(startMillis);
    writer.writeVarLong(windowMillis).writeVarLong(windowCount).writeVarLong(acknowledgedCount);
    writer.writeVarLong(deadLetterCount).writeList(parts, Part::writeTo);
    writer.writeVarLong(receiptOffset).writeVarLong(publishedMillis);
  }
}
