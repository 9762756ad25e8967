package dev.spillway.log.state.input;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/** A committed batch: where it lies in its chunk, and the offsets of its records. */
public record InputBatch(
    int byteOffset, int length, int partition, long baseOffset, int recordCount) {
  /** No record has this offset, so no poison mark applies to a speculative batch. */
  public static final long UNKNOWN_OFFSET = 1L << 62;

  /**
   * Bounds the unverified {@code declaredCount} of a batch of {@code length} bytes, for estimates
   * of work. Most records take a byte or more after compression. A denser batch is still processed
   * in full, so this is no bound on memory.
   */
  public static int getPlausibleRecordCount(int declaredCount, int length) {
    return Math.min(declaredCount, length);
  }

  public int getPlausibleRecordCount() {
    return getPlausibleRecordCount(recordCount, length);
  }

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
