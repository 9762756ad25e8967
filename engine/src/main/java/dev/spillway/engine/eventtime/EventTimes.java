package dev.spillway.engine.eventtime;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a {@link dev.spillway.engine.plan.Collector} has found in a set of records, apart from their
 * groups. It is part of the contribution to the first key group.
 *
 * @param greatestMillis the greatest event time that is not far in the future, or 0
 * @param oldestBatchMillis the least of the batches' greatest event times, or the highest long. It
 *     omits the batches that are wholly behind the watermark
 * @param lateCount the records whose step had closed
 * @param steps must not be changed
 */
public record EventTimes(
    long greatestMillis, long oldestBatchMillis, long lateCount, StepCounts steps) {
  public static final EventTimes NONE = new EventTimes(0, Long.MAX_VALUE, 0, List.of());

  private static final int MAX_NUMBER_BYTES = 10;

  public EventTimes(
      long greatestMillis, long oldestBatchMillis, long lateCount, List<StepCount> steps) {
    this(greatestMillis, oldestBatchMillis, lateCount, StepCounts.of(steps));
  }

  /**
   * The records that the receipts of one step count. A dead letter without a usable event time
   * counts in the step of the watermark.
   *
   * @param recordCount includes the dead letters
   */
  public record StepCount(long startMillis, long recordCount, long deadLetterCount) {
    public StepCount add(StepCount other) {
      return new StepCount(
          startMillis, recordCount + other.recordCount, deadLetterCount + other.deadLetterCount);
    }

    public void writeTo(WireWriter writer) {
      writer.writeVarLong(startMillis).writeVarLong(recordCount).writeVarLong(deadLetterCount);
    }

    public static StepCount readFrom(WireReader reader) {
      return new StepCount(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
    }
  }

  /** The union of disjoint sets of records. */
  public static final class Builder {
    private static final int MAX_RECENT_STEP_COUNT = 1024;

    /** Live input adds to the same few steps again and again, which is faster before packing. */
    private final Map<Long, StepCount> recentStepsByStart = new TreeMap<>();

    private final StepCounts steps = new StepCounts();
    private long greatestMillis;
    private long oldestBatchMillis = Long.MAX_VALUE;
    private long lateCount;

    public void addAll(EventTimes other) {
      addTimes(other.greatestMillis, other.oldestBatchMillis);
      addLateRecords(other.lateCount);
      for (StepCount step : other.steps) {
        addStep(step);
      }
    }

    public void addTimes(long addedGreatestMillis, long addedOldestBatchMillis) {
      greatestMillis = Math.max(greatestMillis, addedGreatestMillis);
      oldestBatchMillis = Math.min(oldestBatchMillis, addedOldestBatchMillis);
    }

    public void addLateRecords(long count) {
      lateCount += count;
    }

    public void addStep(StepCount step) {
      recentStepsByStart.merge(step.startMillis, step, StepCount::add);
      if (recentStepsByStart.size() == MAX_RECENT_STEP_COUNT) {
        packRecentSteps();
      }
    }

    private void packRecentSteps() {
      steps.mergeAll(recentStepsByStart.values());
      recentStepsByStart.clear();
    }

    public EventTimes build() {
      packRecentSteps();
      return new EventTimes(greatestMillis, oldestBatchMillis, lateCount, steps.copy());
    }
  }

  /** Returns whether it equals {@link #NONE}, as that of any other output than a collector does. */
  public boolean isEmpty() {
    return greatestMillis == 0 && oldestBatchMillis == Long.MAX_VALUE && steps.isEmpty();
  }

  public int estimateEncodedBytes() {
    return 4 * MAX_NUMBER_BYTES + steps.estimateEncodedBytes();
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarLong(greatestMillis).writeVarLong(oldestBatchMillis);
    steps.writeTo(writer.writeVarLong(lateCount));
  }

  public static EventTimes readFrom(WireReader reader) {
    return new EventTimes(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        StepCounts.readFrom(reader));
  }
}
