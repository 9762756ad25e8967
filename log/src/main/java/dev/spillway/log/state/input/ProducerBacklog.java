package dev.spillway.log.state.input;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.BatchDescriptor;
import java.time.Duration;
import java.util.Optional;

/**
 * Keeps a table's {@link Watermark} behind the events that writers could not send. See
 * journal/watermark-holds.md.
 *
 * <ol>
 *   <li>A disruption creates a hold at the event time that the table had reached.
 *   <li>While holds exist, each batch that is older than the watermark's delay creates a hold at
 *       its own time. Its writer sends in order, so nothing before that is missing.
 *   <li>A hold expires after {@link WriterTimeouts#unknownMillis}, once each of the {@link
 *       ActiveWriters} has committed a later batch. No later hold prolongs it.
 *   <li>A backlog must shrink by a tenth of the time that passes. The holds of slower writers are
 *       raised to that floor.
 * </ol>
 *
 * <p>For example, an outage lasts from 12:00:00 to 12:00:20. One producer sends its 20 s at once,
 * and another returns 15 s later and needs 5 s. The watermark stands until 12:00:37, then follows
 * the batches of 10 s before, and is released at 12:00:50.
 */
final class ProducerBacklog {
  /** The floor waits this long in all for the writers of further disruptions. */
  private static final long MAX_FLOOR_WAIT_MILLIS = Duration.ofMinutes(5).toMillis();

  private final ServiceClock clock;
  private final ActiveWriters writers = new ActiveWriters();
  private final HoldQueue disruptions = new HoldQueue();
  private final HoldQueue backlogs = new HoldQueue();
  private final CatchUpFloor floor = new CatchUpFloor();
  private long floorWaitMillis;

  /** The arrival time before which a collector has processed all input. */
  private long processedMillis;

  ProducerBacklog(ServiceClock clock) {
    this.clock = clock;
  }

  boolean isPending() {
    return !(disruptions.isEmpty() && backlogs.isEmpty());
  }

  /** Returns the event time up to which the backlog has arrived, or the highest long. */
  long getLimitMillis() {
    return Math.min(
        disruptions.getLimitMillis(), Math.max(floor.getMillis(), backlogs.getLimitMillis()));
  }

  /** Returns what decides {@link #getLimitMillis}. */
  Optional<Watermark.Wait> findWait() {
    boolean isDisruption = disruptions.getLimitMillis() <= getLimitMillis();
    String cause =
        isDisruption
            ? "an outage, a refusal, or a lost or slow node has delayed the input"
            : "a producer is sending its backlog";
    return (isDisruption ? disruptions : backlogs)
        .findLowest()
        .map(
            hold ->
                new Watermark.Wait(
                    cause,
                    writers.describeOldest().filter(_ -> isWaitingForWriter(hold)),
                    hold.startMillis()));
  }

  private boolean isWaitingForWriter(HoldQueue.Hold hold) {
    return writers.getOldestCommitMillis() - WriterTimeouts.DEFAULT.getInFlightMillis()
        <= hold.endMillis();
  }

  void addBatch(BatchDescriptor batch, boolean isCommitted, int nodeId, long nowMillis) {
    writers.addBatch(batch, isCommitted, nodeId, nowMillis, clock.getMillis());
  }

  void addDisruption(long positionMillis, long nowMillis) {
    disruptions.add(positionMillis, nowMillis, clock.getMillis());
  }

  /** Takes the oldest batch of the input up to the arrival time {@code endMillis}. */
  void addInput(long endMillis, long oldestMillis, long delayMillis) {
    if (endMillis > processedMillis && oldestMillis < endMillis - delayMillis && isPending()) {
      backlogs.add(oldestMillis, endMillis, clock.getMillis());
    }
    processedMillis = Math.max(processedMillis, endMillis);
  }

  /**
   * @param positionMillis the event time that the table has reached, without holds
   * @param hasCollector whether {@link #addInput} will report the present input
   */
  void update(
      WriterTimeouts timeouts,
      Availability availability,
      long positionMillis,
      boolean hasCollector,
      long nowMillis) {
    if (!hasCollector) {
      processedMillis = nowMillis;
    }
    writers.removeTimedOut(timeouts, availability.isResponsive(), clock.getMillis());
    long maxEndMillis = writers.getOldestCommitMillis() - timeouts.getInFlightMillis();
    long maxServiceMillis =
        clock.getMillis()
            - (writers.hasOverflowed() ? timeouts.getSilenceMillis() : timeouts.unknownMillis());
    disruptions.expire(maxEndMillis, maxServiceMillis, nowMillis);
    backlogs.expire(maxEndMillis, maxServiceMillis, nowMillis);
    backlogs.removeExpired(processedMillis);
    advanceFloor();
    if (disruptions.isEmpty() && !backlogs.isEmpty()) {
      // A writer that has gained keeps only the margin for one timeout.
      floor.raiseTo(
          backlogs.getLimitMillis() - timeouts.getSilenceMillis() - timeouts.unknownMillis());
    }
    floor.lowerTo(disruptions.removeExpired(processedMillis) - timeouts.unknownMillis());
    if (disruptions.isEmpty() && floor.getMillis() >= positionMillis) {
      backlogs.clear();
    }
    if (backlogs.isEmpty()) {
      floor.clear();
      floorWaitMillis = 0;
    }
  }

  private void advanceFloor() {
    if (disruptions.isEmpty() || floorWaitMillis >= MAX_FLOOR_WAIT_MILLIS) {
      floor.advance(clock);
    } else if (!clock.hasRefusals()) {
      floorWaitMillis += clock.getElapsedMillis();
    }
  }

  void restore(WireReader reader) {
    writers.restore(reader);
    disruptions.restore(reader);
    backlogs.restore(reader);
    floor.restore(reader);
    floorWaitMillis = reader.readVarLong();
    processedMillis = reader.readVarLong();
  }

  void writeTo(WireWriter writer) {
    writers.writeTo(writer);
    disruptions.writeTo(writer);
    backlogs.writeTo(writer);
    floor.writeTo(writer);
    writer.writeVarLong(floorWaitMillis).writeVarLong(processedMillis);
  }
}
