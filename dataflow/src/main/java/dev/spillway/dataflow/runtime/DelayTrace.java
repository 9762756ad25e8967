package dev.spillway.dataflow.runtime;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * The longest step so far on one path from a window's end to its result. A merge continues the
 * trace of its last contribution, so the trace of a result follows the critical path.
 *
 * @param timeMillis the sequencer time at which the latest step ended
 */
public record DelayTrace(long timeMillis, Step longestStep, int longestNodeId, long longestMillis) {
  public static final int UNKNOWN_NODE_ID = -1;

  private static final Step[] STEPS = Step.values();

  /** The steps, in their usual order. */
  public enum Step {
    CLOSING_ENTRY,
    /** Waiting until a late or failed node's work was started elsewhere. */
    FAILOVER,
    LAST_TASKS,
    SPLIT,
    EXCHANGE,
    MERGE,
    RESULT_COMMIT
  }

  public static DelayTrace startAt(long endMillis, int nodeId) {
    return new DelayTrace(endMillis, Step.CLOSING_ENTRY, nodeId, 0);
  }

  /** Returns the trace after {@code step} has ended on {@code nodeId} at {@code nowMillis}. */
  public DelayTrace append(Step step, int nodeId, long nowMillis) {
    long stepMillis = Math.max(0, nowMillis - timeMillis);
    return stepMillis > longestMillis
        ? new DelayTrace(nowMillis, step, nodeId, stepMillis)
        : new DelayTrace(timeMillis + stepMillis, longestStep, longestNodeId, longestMillis);
  }

  public static DelayTrace readFrom(WireReader reader) {
    return new DelayTrace(
        reader.readVarLong(), reader.readEnum(STEPS), reader.readVarInt(), reader.readVarLong());
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarLong(timeMillis).writeEnum(longestStep);
    writer.writeVarInt(longestNodeId).writeVarLong(longestMillis);
  }
}
