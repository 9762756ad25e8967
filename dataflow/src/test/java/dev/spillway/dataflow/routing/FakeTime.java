package dev.spillway.dataflow.routing;

import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Clock;
import dev.spillway.transport.Scheduler;
import java.util.Comparator;
import java.util.PriorityQueue;

/** A clock and a main loop that advance only in {@link #runFor}. */
final class FakeTime implements Clock, Scheduler {
  private record Event(long nanos, long sequence, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
  private long nowNanos;
  private long lastSequence;

  void runFor(long millis) {
    long endNanos = nowNanos + millis * Nanos.MILLISECOND;
    while (!events.isEmpty() && events.peek().nanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = Math.max(nowNanos, event.nanos());
      event.task().run();
    }
    nowNanos = endNanos;
  }

  /** Advances the clock without running anything, like a paused process. */
  void pauseFor(long millis) {
    nowNanos += millis * Nanos.MILLISECOND;
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return getMonotonicMillis();
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Event event = new Event(nowNanos + delayNanos, ++lastSequence, task);
    events.add(event);
    return () -> events.remove(event);
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }
}
