package dev.spillway.log.consensus.health;

import dev.spillway.transport.Clock;
import java.util.ArrayDeque;
import java.util.Deque;

/** Counts the events of the last {@code memoryMillis}. */
final class RecentEvents {
  private final Clock clock;
  private final long memoryMillis;
  private final Deque<Long> timesMillis = new ArrayDeque<>();

  RecentEvents(Clock clock, long memoryMillis) {
    this.clock = clock;
    this.memoryMillis = memoryMillis;
  }

  void record() {
    removeExpired();
    timesMillis.add(clock.getMonotonicMillis());
  }

  int count() {
    removeExpired();
    return timesMillis.size();
  }

  private void removeExpired() {
    timesMillis.removeIf(millis -> clock.getMonotonicMillis() - millis > memoryMillis);
  }
}
