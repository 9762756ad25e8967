package dev.spillway.dataflow.exchange;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.dataflow.memory.SpillFile;
import java.util.List;

/** The further rows of a contribution, in a temporary file of {@code incarnation}. */
public record SpilledRows(int incarnation, int fileId, List<SpillFile.Block> blocks) {
  static SpilledRows readFrom(WireReader reader) {
    return new SpilledRows(
        reader.readVarInt(), reader.readVarInt(), reader.readList(SpillFile.Block::readFrom));
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(incarnation).writeVarInt(fileId).writeList(blocks, SpillFile.Block::writeTo);
  }
}
