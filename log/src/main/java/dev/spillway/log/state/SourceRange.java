package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * The offsets that the records of a batch have in the Kafka partition from which they are copied.
 *
 * @param requiredOffset the end offset of the sender's previous batch, or 0 for its first
 * @param firstOffset that of the first record. Offsets may have gaps, as after compaction
 * @param endOffset that of the last record, plus 1
 * @param requiredTimestamp the {@code maxTimestamp} of the sender's previous batch, or 0
 * @param maxTimestamp the highest source timestamp of this batch and the sender's previous ones
 * @param leaderEpoch that of all records, or {@link #UNKNOWN_EPOCH}
 */
public record SourceRange(
    long requiredOffset,
    long firstOffset,
    long endOffset,
    long requiredTimestamp,
    long maxTimestamp,
    int leaderEpoch) {
  public static final int UNKNOWN_EPOCH = -1;

  public SourceRange(
      long requiredOffset,
      long firstOffset,
      long endOffset,
      long requiredTimestamp,
      long maxTimestamp) {
    this(requiredOffset, firstOffset, endOffset, requiredTimestamp, maxTimestamp, UNKNOWN_EPOCH);
  }

  static SourceRange readFrom(WireReader reader) {
    return new SourceRange(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        readEpoch(reader));
  }

  static int readEpoch(WireReader reader) {
    return reader.getVersion() > 7 ? reader.readInt() : UNKNOWN_EPOCH;
  }

  void writeTo(WireWriter writer) {
    writer.writeVarLong(requiredOffset).writeVarLong(firstOffset).writeVarLong(endOffset);
    writer.writeVarLong(requiredTimestamp).writeVarLong(maxTimestamp).writeInt(leaderEpoch);
  }
}
