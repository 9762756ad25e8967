package dev.spillway.dataflow.exchange;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.dataflow.runtime.DelayTrace;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * The rows that one source adds to one merge.
 *
 * @param sliceEndMillis the end of the last slice that the source covers
 * @param spilledRows what did not fit the memory of the sender. The merge reads it from there
 * @param rows in the engine's encoding, which includes the source's record count
 */
public record Contribution(
    ContributionId id,
    long sliceEndMillis,
    DelayTrace trace,
    Optional<SpilledRows> spilledRows,
    ByteBuffer rows) {
  public Contribution(ContributionId id, long sliceEndMillis, DelayTrace trace, ByteBuffer rows) {
    this(id, sliceEndMillis, trace, Optional.empty(), rows);
  }

  static Contribution readFrom(WireReader reader) {
    return new Contribution(
        ContributionId.readFrom(reader),
        reader.readVarLong(),
        DelayTrace.readFrom(reader),
        reader.readOptional(SpilledRows::readFrom),
        reader.readBuffer());
  }

  public static long sumRowBytes(List<Contribution> contributions) {
    return contributions.stream().mapToLong(entry -> entry.rows.remaining()).sum();
  }

  /** Returns the bytes that precede {@code rows} on the wire, so that the rows need no copy. */
  ByteBuffer encodeHeader() {
    WireWriter writer = new WireWriter(48);
    id.writeTo(writer);
    trace.writeTo(writer.writeVarLong(sliceEndMillis));
    writer.writeOptional(spilledRows, SpilledRows::writeTo);
    return writer.writeVarInt(rows.remaining()).toBuffer();
  }

  Contribution withTrace(DelayTrace otherTrace) {
    return new Contribution(id, sliceEndMillis, otherTrace, spilledRows, rows);
  }
}
