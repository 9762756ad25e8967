package dev.spillway.dataflow.exchange;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.dataflow.memory.SpillFile;

/** Names one block of {@link SpilledRows}, and the merge that reads it. */
public record BlockId(MergeTarget target, int incarnation, int fileId, SpillFile.Block block) {
  static BlockId readFrom(WireReader reader) {
    return new BlockId(
        MergeTarget.readFrom(reader),
        reader.readVarInt(),
        reader.readVarInt(),
        SpillFile.Block.readFrom(reader));
  }

  WireWriter writeTo(WireWriter writer) {
    target.writeTo(writer);
    block.writeTo(writer.writeVarInt(incarnation).writeVarInt(fileId));
    return writer;
  }
}
