package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.migration.Version8SourceOffsets.Range;
import org.jspecify.annotations.Nullable;

/**
 * The offsets that the records of a batch have in the Kafka partition from which they are copied.
 *
 * @param requiredOffset the end offset that the table must have reached in this generation, or 0
 * @param firstOffset that of the first record. Offsets may have gaps, as after compaction
 * @param end the position after the last record
 * @param version8Range present in sequencer entries up to version 8
 */
public record SourceRange(
    long requiredOffset, long firstOffset, SourcePosition end, @Nullable Range version8Range) {
  public SourceRange(long requiredOffset, long firstOffset, SourcePosition end) {
    this(requiredOffset, firstOffset, end, null);
  }

  public SourceRange(Range old) {
    this(
        old.requiredOffset(),
        old.firstOffset(),
        new SourcePosition(0, old.endOffset(), old.leaderEpoch(), SourcePosition.UNKNOWN_CHECKSUM),
        old);
  }

  static SourceRange readFrom(WireReader reader) {
    return reader.getVersion() <= 8
        ? new SourceRange(Range.readFrom(reader))
        : new SourceRange(
            reader.readVarLong(), reader.readVarLong(), SourcePosition.readFrom(reader));
  }

  void writeTo(WireWriter writer) {
    end.writeTo(writer.writeVarLong(requiredOffset).writeVarLong(firstOffset));
  }
}
