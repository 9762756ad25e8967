package dev.spillway.engine;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.eventtime.EventTimes;
import java.nio.ByteBuffer;

/**
 * One output's state for a set of records: a section of a partial, a combiner's message to a key
 * group, a key group's top-k candidates, or a chunk of a pane.
 *
 * @param deadLetterCount the records that the output does not count, for any cause
 * @param deadLetterDigest identifies the records that failed in this view only; 0 if none did. Two
 *     computations of the same records differ in it if a UDF failed in only one of them
 * @param omittedGroupCount for candidates, the omitted groups that {@code state} does not list
 * @param eventTimes empty unless the output is that of a collector
 */
record EncodedState(
    int outputId,
    long recordCount,
    long deadLetterCount,
    long deadLetterDigest,
    long omittedGroupCount,
    ByteBuffer state,
    EventTimes eventTimes) {
  /** Covers this record, the states' encodings and the distribution hash. Panes store all three. */
  private static final int PLAIN_VERSION = 2;

  /** The version of a state whose {@link #eventTimes} follow it. */
  private static final int EVENT_TIME_VERSION = Format.AGGREGATE_STATE.getVersion();

  private static final int MAX_HEADER_BYTES = 64;

  EncodedState(
      int outputId,
      long recordCount,
      long deadLetterCount,
      long deadLetterDigest,
      long omittedGroupCount,
      ByteBuffer state) {
    this(
        outputId,
        recordCount,
        deadLetterCount,
        deadLetterDigest,
        omittedGroupCount,
        state,
        EventTimes.NONE);
  }

  void writeTo(WireWriter writer) {
    writer.writeByte(eventTimes.isEmpty() ? PLAIN_VERSION : EVENT_TIME_VERSION);
    writer.writeSignedVarLong(outputId).writeVarLong(recordCount);
    writer.writeVarLong(deadLetterCount).writeVarLong(deadLetterDigest);
    writer.writeVarLong(omittedGroupCount).writeBytes(state);
    if (!eventTimes.isEmpty()) {
      eventTimes.writeTo(writer);
    }
  }

  static EncodedState readFrom(WireReader reader) {
    int version = Format.AGGREGATE_STATE.readVersion(reader);
    return new EncodedState(
        (int) reader.readSignedVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBuffer(),
        version == EVENT_TIME_VERSION ? EventTimes.readFrom(reader) : EventTimes.NONE);
  }

  int getMaxEncodedBytes() {
    return MAX_HEADER_BYTES + state.remaining() + eventTimes.estimateEncodedBytes();
  }

  ByteBuffer encode() {
    WireWriter writer = new WireWriter(getMaxEncodedBytes());
    writeTo(writer);
    return writer.toBuffer();
  }
}
