package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/** A committed batch: where it lies in its chunk, and the offsets of its records. */
public record InputBatch(
    int byteOffset, int length, int partition, long baseOffset, int recordCount) {
  static InputBatch readFrom(WireReader reader) {
    return new InputBatch(
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarInt());
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(byteOffset).writeVarInt(length).writeVarInt(partition);
    writer.writeVarLong(baseOffset).writeVarInt(recordCount);
  }
}
