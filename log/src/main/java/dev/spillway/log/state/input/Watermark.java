package dev.spillway.log.state.input;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.input.migration.Level1Backlog;
import dev.spillway.log.state.input.migration.Level1ProducerBacklog;
import dev.spillway.log.state.producer.AppendResult.Status;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The watermark of one table: the lesser of its greatest event time and the arrival time, minus the
 * declared delay. It changes only between entries, never decreases, and each slice pins its value.
 *
 * <p>The invariant: it is at most what that formula gives for the committed input, unless the table
 * is idle or a {@link ForcedAdvance} ends a refusal. A report that is missing or late therefore
 * delays results, but makes no event late.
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

  /**
   * Why the watermark is behind the table's input.
   *
   * @param writer the one that it waits for, if that is known
   * @param startMillis the arrival time from which windows are delayed
   */
  public record Wait(String cause, Optional<String> writer, long startMillis) {}

  private final ServiceClock clock = new ServiceClock();
  private final ProducerBacklog backlog = new ProducerBacklog(clock);
  private final SourceBacklog sources = new SourceBacklog(clock);
  private final ForcedAdvance forced = new ForcedAdvance();

  /** It replaces the four above until the first entry of feature level 2. */
  private @Nullable Level1Backlog level1 = new Level1Backlog();

  private Mode mode = Mode.NO_INPUT;
  private long millis;
  private long greatestMillis;

  /** Whether the current entry has refused a batch, at feature level 1. */
  private boolean hasRefusal;

  /** The time of the last batch or of {@link #startWith}, or 0. */
  private long activeMillis;

  /** The same in service time. */
  private long activeServiceMillis;

  /** The event time that the table had reached at the last update, without holds. */
  private long positionMillis;

  /** The declared delay at the last update. */
  private long delayMillis;

  /** The oldest batch before the first watermark. */
  private long oldestMillis = Long.MAX_VALUE;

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

  /** Returns why the mode is {@link Mode#BACKLOG} or {@link Mode#SOURCE}, from feature level 2. */
  public Optional<Wait> findWait() {
    return switch (mode) {
      case BACKLOG -> backlog.findWait();
      case SOURCE -> sources.findWait();
      default -> Optional.empty();
    };
  }

  /** Returns the arrival time at which steps were last closed to end a refusal, or 0. */
  public long getForcedMillis() {
    return forced.getLastAdvanceMillis();
  }

  public long getInputBoundMillis() {
    return inputBoundMillis;
  }

  public void raiseInputBound(long timeMillis) {
    inputBoundMillis = Math.max(inputBoundMillis, timeMillis);
  }

  /** Takes a report of a Kafka Connect task. */
  public void addSourceTimes(Map<Long, Long> copiedMillisBySource, long nowMillis) {
    if (level1 == null) {
      sources.addReport(copiedMillisBySource, nowMillis);
    } else {
      level1.sources().addReport(copiedMillisBySource, nowMillis);
    }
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

  /** Takes note of a batch that the node {@code nodeId} has received. */
  public void addBatch(BatchDescriptor batch, Status status, int nodeId, long nowMillis) {
    boolean isCommitted = status == Status.COMMITTED;
    if (isCommitted || status == Status.REFUSED) {
      activeMillis = nowMillis;
      activeServiceMillis = clock.getMillis();
      if (level1 == null) {
        clock.addAttempt(isCommitted, nowMillis);
        backlog.addBatch(batch, isCommitted, nodeId, nowMillis);
      } else {
        hasRefusal |= !isCommitted;
        level1.producers().addBatch(batch, isCommitted, nowMillis);
      }
    }
  }

  /** Starts the idle timeout of a table without input, once {@code joined} has begun. */
  public void startWith(Watermark joined, long nowMillis) {
    if (activeMillis == 0 && joined.activeMillis != 0) {
      activeMillis = nowMillis;
      activeServiceMillis = clock.getMillis();
    }
  }

  /** Takes what a collector has found in all input up to the arrival time {@code endMillis}. */
  public void addInput(long endMillis, EventTimes times) {
    addEventTime(times.greatestMillis());
    if (level1 != null) {
      level1.producers().addInput(endMillis, times.oldestBatchMillis());
      return;
    }
    backlog.addInput(endMillis, times.oldestBatchMillis(), delayMillis);
    if (millis == 0) {
      oldestMillis = Math.min(oldestMillis, times.oldestBatchMillis());
    }
  }

  /**
   * Advances the watermark after the commands of an entry.
   *
   * @param previousMillis the time of the previous entry
   */
  public void update(
      WatermarkDefinition definition,
      long previousMillis,
      long nowMillis,
      Availability availability,
      ViewDemands demands) {
    delayMillis = definition.delayMillis();
    if (level1 != null) {
      leaveLevel1(level1, nowMillis);
    }
    WriterTimeouts timeouts = WriterTimeouts.create(definition);
    // Writers that have ended must time out first, if holds alone keep the blocking step open.
    boolean isHeldOpen =
        millis < demands.blockingStepEndMillis()
            && demands.blockingStepEndMillis() <= positionMillis - delayMillis;
    clock.advance(availability, isHeldOpen, previousMillis, nowMillis);
    if (availability.isOutage()
        || availability.hasLostNode()
        || availability.refusals() != Availability.Refusals.NONE
        || availability.inputDelayMillis() > 0
        || clock.hasRefusedBatchAt(nowMillis)) {
      long inputDelayMillis =
          Math.min(availability.inputDelayMillis(), timeouts.getLostNodeMillis());
      backlog.addDisruption(Math.max(0, positionMillis - inputDelayMillis), nowMillis);
    }
    boolean isIdle =
        activeMillis != 0
            && clock.getMillis() - activeServiceMillis >= definition.idleTimeoutMillis();
    long targetMillis = isIdle ? nowMillis : getGreatestUntil(nowMillis);
    positionMillis = Math.max(targetMillis, millis == 0 ? 0 : millis + delayMillis);
    backlog.update(timeouts, availability, positionMillis, demands.hasCollector(), nowMillis);
    sources.update(nowMillis);
    if (activeMillis == 0) {
      return;
    }

    long sourceMillis = sources.getLimitMillis();
    setMode(targetMillis, sourceMillis, backlog.isPending(), isIdle);
    long heldMillis = Math.min(targetMillis, Math.min(sourceMillis, backlog.getLimitMillis()));
    advanceTo(
        Math.max(
            heldMillis - delayMillis,
            computeForcedMillis(demands, isHeldOpen ? timeouts.getSilenceMillis() : 0, nowMillis)),
        demands.maxMillis());
  }

  private long computeForcedMillis(ViewDemands demands, long extraWaitMillis, long nowMillis) {
    long openMillis = millis > 0 ? millis : Math.min(oldestMillis, positionMillis);
    // The publication of a closed step can end the refusal by itself.
    boolean isBlocked = openMillis > 0 && demands.blockingStepEndMillis() > millis;
    return forced.update(
        isBlocked ? demands.blockingStepEndMillis() : Long.MAX_VALUE,
        openMillis,
        positionMillis - delayMillis,
        nowMillis - delayMillis,
        extraWaitMillis,
        nowMillis);
  }

  private void leaveLevel1(Level1Backlog previous, long nowMillis) {
    level1 = null;
    positionMillis = millis == 0 ? 0 : millis + delayMillis;
    activeServiceMillis = clock.getMillis();
    sources.addReport(previous.sources().getCopiedMillisById(), nowMillis);
    if (previous.producers().isPending()) {
      backlog.addDisruption(positionMillis, nowMillis);
    }
  }

  /** Returns whether {@link #update} has never been called. */
  public boolean isAtLevel1() {
    return level1 != null;
  }

  /**
   * As {@link #update}, for an entry of feature level 1.
   *
   * @param isDisrupted whether producers may have been unable to write since the previous entry
   * @param maxMillis see {@link ViewDemands}
   */
  public void updateAtLevel1(
      WatermarkDefinition definition,
      long previousMillis,
      long nowMillis,
      boolean isDisrupted,
      long maxMillis) {
    if (activeMillis == 0) {
      return;
    }

    Level1Backlog rules = Objects.requireNonNull(level1, "the watermark has left level 1");
    Level1ProducerBacklog producers = rules.producers();
    producers.update(
        definition.idleTimeoutMillis(),
        previousMillis - millis - definition.delayMillis(),
        nowMillis,
        isDisrupted || hasRefusal);
    hasRefusal = false;
    boolean isIdle =
        nowMillis - Math.max(activeMillis, producers.getDisruptionMillis())
            >= definition.idleTimeoutMillis();
    long targetMillis = isIdle ? nowMillis : getGreatestUntil(nowMillis);
    long sourceMillis = rules.sources().update(nowMillis, producers.getDisruptionMillis());
    setMode(targetMillis, sourceMillis, producers.isPending(), isIdle);
    long heldMillis = Math.min(targetMillis, Math.min(sourceMillis, producers.getLimitMillis()));
    advanceTo(heldMillis - definition.delayMillis(), maxMillis);
  }

  private void setMode(long targetMillis, long sourceMillis, boolean hasBacklog, boolean isIdle) {
    if (sourceMillis < targetMillis - SourceBacklog.USUAL_LAG_MILLIS) {
      mode = Mode.SOURCE;
    } else {
      mode = hasBacklog ? Mode.BACKLOG : isIdle ? Mode.IDLE : Mode.EVENT_TIME;
    }
  }

  private void advanceTo(long nextMillis, long maxMillis) {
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
    if (reader.getVersion() <= 9 || reader.readBoolean()) {
      level1 = Level1Backlog.readFrom(reader);
      return;
    }
    level1 = null;
    activeServiceMillis = reader.readVarLong();
    positionMillis = reader.readVarLong();
    delayMillis = reader.readVarLong();
    oldestMillis = reader.readVarLong();
    clock.restore(reader);
    sources.restore(reader);
    backlog.restore(reader);
    forced.restore(reader);
  }

  public void writeTo(WireWriter writer) {
    writer.writeEnum(mode).writeVarLong(millis).writeVarLong(greatestMillis);
    writer.writeVarLong(activeMillis).writeVarLong(horizonMillis).writeVarLong(inputBoundMillis);
    if (writer.getVersion() > 9) {
      writer.writeBoolean(level1 != null);
    }
    if (level1 != null) {
      level1.writeTo(writer);
      return;
    }
    writer.writeVarLong(activeServiceMillis).writeVarLong(positionMillis);
    writer.writeVarLong(delayMillis).writeVarLong(oldestMillis);
    clock.writeTo(writer);
    sources.writeTo(writer);
    backlog.writeTo(writer);
    forced.writeTo(writer);
  }
}
