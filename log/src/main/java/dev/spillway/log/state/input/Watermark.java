package dev.spillway.log.state.input;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.log.state.command.BatchDescriptor;
import java.util.Map;

/**
 * The watermark of one table: the lesser of its greatest event time and the arrival time, minus the
 * declared delay. It changes only between entries, never decreases, and each slice pins its value.
 *
 * <p>The invariant: it is at most what that formula gives for the committed input, unless the table
 * is idle. A report that is missing or late therefore delays results, but makes no event late.
 *
 * <p>For example, with a delay of 2 s, an event of 12:00:05.1 is reported at 12:00:05.2. The next
 * slice has the watermark 12:00:03.1, and rejects the events of a step that ends at 12:00:03.
 */
public final class Watermark {
  /** What decides the watermark at present. */
  public enum Mode {
    /** The table has had no input, so it has no watermark. */
    NO_INPUT,
    EVENT_TIME,
    /** It follows the arrival time, because the idle timeout has passed. */
    IDLE,
    /** It waits for the backlog of an outage or a refusal. */
    BACKLOG,
    /** It waits for a Kafka Connect task. */
    SOURCE
  }

  private final ProducerBacklog backlog = new ProducerBacklog();
  private final SourceBacklog sources = new SourceBacklog();
  private Mode mode = Mode.NO_INPUT;
  private long millis;
  private long greatestMillis;

  /** Whether the current entry has refused a batch. */
  private boolean hasRefusal;

  /** The time of the last batch or of {@link #startWith}, or 0. */
  private long activeMillis;

  /** No accepted event has a later time than this. */
  private long horizonMillis;

  /** No event has a later time than this, in the input whose dead letters have committed. */
  private long inputBoundMillis;

  /** Returns the watermark, or 0 if there is none yet. */
  public long getMillis() {
    return millis;
  }

  /** Returns the greatest event time that has been reported, or 0. */
  public long getGreatestMillis() {
    return greatestMillis;
  }

  public Mode getMode() {
    return mode;
  }

  public long getInputBoundMillis() {
    return inputBoundMillis;
  }

  public void raiseInputBound(long timeMillis) {
    inputBoundMillis = Math.max(inputBoundMillis, timeMillis);
  }

  /** Takes a report of a Kafka Connect task. */
  public void addSourceTimes(Map<Long, Long> copiedMillisBySource, long nowMillis) {
    sources.addReport(copiedMillisBySource, nowMillis);
  }

  public long getHorizonMillis() {
    return horizonMillis;
  }

  /** Extends the horizon to a new slice of {@code table}, and returns the slice's watermark. */
  public long pinInSlice(TableDefinition table, long sliceEndMillis) {
    horizonMillis = Math.max(horizonMillis, sliceEndMillis + table.getMaxLeadMillis());
    return millis;
  }

  public void addEventTime(long timeMillis) {
    greatestMillis = Math.max(greatestMillis, timeMillis);
  }

  /** Takes note of a batch that has committed or was refused. */
  public void addBatch(BatchDescriptor batch, boolean isCommitted, long nowMillis) {
    activeMillis = nowMillis;
    hasRefusal |= !isCommitted;
    backlog.addBatch(batch, isCommitted, nowMillis);
  }

  /** Starts the idle timeout of a table without input, once {@code joined} has begun. */
  public void startWith(Watermark joined, long nowMillis) {
    if (activeMillis == 0 && joined.activeMillis != 0) {
      activeMillis = nowMillis;
    }
  }

  /** Takes what a collector has found in all input up to the arrival time {@code endMillis}. */
  public void addInput(long endMillis, EventTimes times) {
    addEventTime(times.greatestMillis());
    backlog.addInput(endMillis, times.oldestBatchMillis());
  }

  /**
   * Advances the watermark after the commands of an entry.
   *
   * @param previousMillis the time of the previous entry
   * @param isDisrupted whether producers may have been unable to write since then
   * @param maxMillis the highest value that the table's views allow now. It delays the first
   *     watermark instead of lowering it
   */
  public void update(
      WatermarkDefinition definition,
      long previousMillis,
      long nowMillis,
      boolean isDisrupted,
      long maxMillis) {
    if (activeMillis == 0) {
      return;
    }

    long positionMillis = millis + definition.delayMillis();
    backlog.update(
        definition.idleTimeoutMillis(),
        previousMillis - positionMillis,
        nowMillis,
        isDisrupted || hasRefusal);
    hasRefusal = false;
    boolean isIdle =
        nowMillis - Math.max(activeMillis, backlog.getDisruptionMillis())
            >= definition.idleTimeoutMillis();
    long targetMillis = isIdle ? nowMillis : getGreatestUntil(nowMillis);
    long sourceMillis = sources.update(nowMillis, backlog.getDisruptionMillis());
    if (sourceMillis < targetMillis - SourceBacklog.USUAL_LAG_MILLIS) {
      mode = Mode.SOURCE;
    } else {
      mode = backlog.isPending() ? Mode.BACKLOG : isIdle ? Mode.IDLE : Mode.EVENT_TIME;
    }
    targetMillis = Math.min(targetMillis, Math.min(sourceMillis, backlog.getLimitMillis()));
    long nextMillis = targetMillis - definition.delayMillis();
    // Views start at the first watermark, and maxMillis is near the epoch if it was estimated
    // before any event time was known.
    if (millis > 0 || nextMillis <= maxMillis) {
      millis = Math.max(millis, Math.min(maxMillis, nextMillis));
    }
  }

  private long getGreatestUntil(long nowMillis) {
    return Math.min(greatestMillis, nowMillis);
  }

  public void restore(WireReader reader) {
    mode = reader.readEnum(Mode.values());
    millis = reader.readVarLong();
    greatestMillis = reader.readVarLong();
    activeMillis = reader.readVarLong();
    horizonMillis = reader.readVarLong();
    inputBoundMillis = reader.readVarLong();
    sources.restore(reader);
    backlog.restore(reader);
  }

  public void writeTo(WireWriter writer) {
    writer.writeEnum(mode).writeVarLong(millis).writeVarLong(greatestMillis);
    writer.writeVarLong(activeMillis).writeVarLong(horizonMillis).writeVarLong(inputBoundMillis);
    sources.writeTo(writer);
    backlog.writeTo(writer);
  }
}
