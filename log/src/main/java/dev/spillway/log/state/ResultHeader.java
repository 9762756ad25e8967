package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * Names the result of one group in one window, and its counts.
 *
 * @param recordCount the input records that the result covers, dead letters included
 */
public record ResultHeader(
    int outputId,
    long windowStartMillis,
    int group,
    int rowCount,
    long recordCount,
    long deadLetterCount) {

  static ResultHeader readFrom(WireReader reader) {
    return new ResultHeader(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(outputId).writeVarLong(windowStartMillis).writeVarInt(group);
    writer.writeVarInt(rowCount).writeVarLong(recordCount).writeVarLong(deadLetterCount);
  }
}
