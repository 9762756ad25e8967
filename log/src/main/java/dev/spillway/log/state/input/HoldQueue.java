package dev.spillway.log.state.input;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * <em>Holds</em> in the order of their creation. A hold is an event time from which a writer may
 * still have unsent events. Their limits ascend, because a hold replaces the earlier ones that it
 * implies.
 */
final class HoldQueue {
  /** Holds that are created within this time become one. */
  private static final long RESOLUTION_MILLIS = 500;

  private static final int MAX_HOLD_COUNT = 1_000;

  /**
   * @param limitMillis the event time
   * @param startMillis the arrival time of its creation
   * @param endMillis the arrival time of the last hold that it includes
   * @param endServiceMillis the same in service time
   * @param expiryMillis the arrival time at which it has expired, or the highest long
   */
  record Hold(
      long limitMillis,
      long startMillis,
      long endMillis,
      long endServiceMillis,
      long expiryMillis) {}

  /** Expired holds remain until the input before their expiry is processed. */
  private final Deque<Hold> expired = new ArrayDeque<>();

  private final Deque<Hold> pending = new ArrayDeque<>();

  /** Returns the hold with the lowest limit. */
  Optional<Hold> findLowest() {
    return Optional.ofNullable(expired.isEmpty() ? pending.peekFirst() : expired.peekFirst());
  }

  boolean isEmpty() {
    return expired.isEmpty() && pending.isEmpty();
  }

  void clear() {
    expired.clear();
    pending.clear();
  }

  /** Returns the lowest limit, or the highest long. */
  long getLimitMillis() {
    return findLowest().map(Hold::limitMillis).orElse(Long.MAX_VALUE);
  }

  void add(long limitMillis, long nowMillis, long serviceMillis) {
    long startMillis = nowMillis;
    for (Deque<Hold> holds : List.of(pending, expired)) {
      while (!holds.isEmpty() && holds.getLast().limitMillis >= limitMillis) {
        startMillis = holds.removeLast().startMillis;
      }
    }
    Hold hold = new Hold(limitMillis, startMillis, nowMillis, serviceMillis, Long.MAX_VALUE);
    if (!pending.isEmpty()
        && (nowMillis - pending.getLast().startMillis < RESOLUTION_MILLIS
            || pending.size() + expired.size() >= MAX_HOLD_COUNT)) {
      Hold last = pending.removeLast();
      hold = new Hold(last.limitMillis, last.startMillis, nowMillis, serviceMillis, Long.MAX_VALUE);
    }
    pending.add(hold);
  }

  /** Expires the holds that end before both {@code maxEndMillis} and {@code maxServiceMillis}. */
  void expire(long maxEndMillis, long maxServiceMillis, long nowMillis) {
    while (!pending.isEmpty()
        && pending.getFirst().endMillis < maxEndMillis
        && pending.getFirst().endServiceMillis < maxServiceMillis) {
      Hold hold = pending.removeFirst();
      expired.add(
          new Hold(
              hold.limitMillis,
              hold.startMillis,
              hold.endMillis,
              hold.endServiceMillis,
              nowMillis));
    }
  }

  /**
   * Removes the holds that have expired before {@code processedMillis}, and returns their lowest
   * limit, or the highest long.
   */
  long removeExpired(long processedMillis) {
    long limitMillis = Long.MAX_VALUE;
    while (!expired.isEmpty() && expired.getFirst().expiryMillis < processedMillis) {
      limitMillis = Math.min(limitMillis, expired.removeFirst().limitMillis);
    }
    return limitMillis;
  }

  void restore(WireReader reader) {
    expired.addAll(reader.readList(HoldQueue::readHold));
    pending.addAll(reader.readList(HoldQueue::readHold));
  }

  void writeTo(WireWriter writer) {
    writer.writeList(expired, HoldQueue::writeHold).writeList(pending, HoldQueue::writeHold);
  }

  private static Hold readHold(WireReader reader) {
    return new Hold(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  private static void writeHold(Hold hold, WireWriter writer) {
    writer.writeVarLong(hold.limitMillis).writeVarLong(hold.startMillis);
    writer.writeVarLong(hold.endMillis).writeVarLong(hold.endServiceMillis);
    writer.writeVarLong(hold.expiryMillis);
  }
}
