package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * How far a table has copied a partition of another Kafka cluster. The sequencer compares only the
 * first two components. With the others, a task checks that the source still has the last record.
 *
 * @param generation rises when an operator moves the position, after a rollback of the source
 * @param endOffset the offset of the last record, plus 1
 * @param leaderEpoch that of the last record, or -1
 * @param checksum the unsigned 32-bit checksum of the last record, or {@link #UNKNOWN_CHECKSUM}
 */
public record SourcePosition(int generation, long endOffset, int leaderEpoch, long checksum) {
  public static final long UNKNOWN_CHECKSUM = -1;

  public static SourcePosition readFrom(WireReader reader) {
    return new SourcePosition(
        reader.readVarInt(), reader.readVarLong(), reader.readInt(), reader.readVarLong());
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(generation).writeVarLong(endOffset).writeInt(leaderEpoch);
    writer.writeVarLong(checksum);
  }
}
