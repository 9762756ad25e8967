package dev.spillway.engine.eventtime;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * What the sequencer knows of one chunk of a collector, or of the dead letters of a table with a
 * WATERMARK.
 *
 * @param firstStepMillis the start of the step of its first block
 * @param lastStepMillis that of its last block. Without blocks, it is the lesser of the two
 * @param eventTimes those of the collector's window in the last chunk of the first key group, and
 *     otherwise empty
 */
public record StepSummary(long firstStepMillis, long lastStepMillis, EventTimes eventTimes) {
  public static final StepSummary EMPTY = new StepSummary(1, 0, EventTimes.NONE);

  public StepSummary withEventTimes(EventTimes times) {
    return new StepSummary(firstStepMillis, lastStepMillis, times);
  }

  public void writeTo(WireWriter writer) {
    eventTimes.writeTo(writer.writeVarLong(firstStepMillis).writeVarLong(lastStepMillis));
  }

  public static StepSummary readFrom(WireReader reader) {
    return new StepSummary(reader.readVarLong(), reader.readVarLong(), EventTimes.readFrom(reader));
  }
}
