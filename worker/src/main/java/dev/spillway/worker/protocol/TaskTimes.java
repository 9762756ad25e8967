package dev.spillway.worker.protocol;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * What an executor has measured of one task.
 *
 * @param queuedNanos from the task's arrival to its start
 * @param elapsedNanos from its start to its end, which includes the time without a CPU
 * @param costNanos its CPU time plus {@code waitNanos}
 * @param waitNanos the time for which UDFs slept or were blocked
 * @param rereadNanos the part of {@code costNanos} that each smaller task would repeat
 */
public record TaskTimes(
    long queuedNanos, long elapsedNanos, long costNanos, long waitNanos, long rereadNanos) {
  /** Returns the times of a task whose {@code totalNanos} say nothing about its cost. */
  public static TaskTimes createUnmeasured(long totalNanos) {
    return new TaskTimes(totalNanos, 0, 0, 0, 0);
  }

  static TaskTimes readFrom(WireReader reader) {
    TaskTimes times =
        new TaskTimes(
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readVarLong());
    if ((times.queuedNanos | times.elapsedNanos | times.waitNanos) < 0
        || times.costNanos < times.waitNanos) {
      throw new FormatException("a task has a negative duration or CPU time: " + times);
    }
    return times;
  }

  void writeTo(WireWriter writer) {
    writer.writeVarLong(queuedNanos).writeVarLong(elapsedNanos).writeVarLong(costNanos);
    writer.writeVarLong(waitNanos).writeVarLong(rereadNanos);
  }
}
