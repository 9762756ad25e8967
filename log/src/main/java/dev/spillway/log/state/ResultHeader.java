package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * Names one chunk of the result of one group in one window, and its counts.
 *
 * @param chunkIndex counts the result's chunks from 0
 * @param rowCount of this chunk; 0 only if the whole result has no rows
 * @param recordCount the input records that the result covers, dead letters included
 */
public record ResultHeader(
    int outputId,
    long windowStartMillis,
    int group,
    int chunkIndex,
    boolean isLastChunk,
    int rowCount,
    long recordCount,
    long deadLetterCount) {

  static ResultHeader readFrom(WireReader reader) {
    return new ResultHeader(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(outputId).writeVarLong(windowStartMillis).writeVarInt(group);
    writer.writeVarInt(chunkIndex).writeBoolean(isLastChunk);
    writer.writeVarInt(rowCount).writeVarLong(recordCount).writeVarLong(deadLetterCount);
  }
}
