package dev.spillway.engine;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;

/**
 * One output's state for a set of records: a section of a partial, a combiner's message to a key
 * group, or a key group's top-k candidates.
 *
 * @param omittedGroupCount for candidates, the omitted groups that {@code state} does not list
 */
record Contribution(
    int outputId,
    long recordCount,
    long deadLetterCount,
    long omittedGroupCount,
    ByteBuffer state) {
  /** Covers this record, the states' encodings and the distribution hash. */
  static final int FORMAT_VERSION = 1;

  private static final int MAX_HEADER_BYTES = 64;

  void writeTo(WireWriter writer) {
    writer.writeByte(FORMAT_VERSION).writeSignedVarLong(outputId).writeVarLong(recordCount);
    writer.writeVarLong(deadLetterCount).writeVarLong(omittedGroupCount).writeBytes(state);
  }

  static Contribution readFrom(WireReader reader) {
    reader.readVersion("contribution", FORMAT_VERSION);
    return new Contribution(
        (int) reader.readSignedVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBuffer());
  }

  int getMaxEncodedBytes() {
    return MAX_HEADER_BYTES + state.remaining();
  }

  ByteBuffer encode() {
    WireWriter writer = new WireWriter(getMaxEncodedBytes());
    writeTo(writer);
    return writer.toBuffer();
  }
}
