package dev.spillway.simulator.environment;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The single event queue of a simulation. Events run in order of time and, at equal times, in order
 * of submission, so a run depends only on its seed.
 */
public final class VirtualTime {
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long nextSequence;
  private long fingerprint;
  private @Nullable SimulatedProcess runningProcess;

  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(timeNanos, other.timeNanos);
      return byTime != 0 ? byTime : Long.compare(sequence, other.sequence);
    }
  }

  public long getNowNanos() {
    return nowNanos;
  }

  public long getEventCount() {
    return nextSequence;
  }

  /** Returns a hash of every event and message so far. Equal runs have equal fingerprints. */
  public long getFingerprint() {
    return fingerprint;
  }

  /** Runs {@code action} after {@code delayNanos}, outside any simulated process. */
  public void schedule(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), nextSequence++, action));
  }

  /** Runs every event of the next {@code durationNanos}. */
  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /** Runs events until {@code condition} holds. Returns false if the timeout came first. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      nowNanos = event.timeNanos;
      addToFingerprint(nowNanos ^ event.sequence);
      runningProcess = null;
      event.action.run();
    }
    return true;
  }

  /** Returns the process whose task is running, or null in an event of the simulator itself. */
  public @Nullable SimulatedProcess getRunningProcess() {
    return runningProcess;
  }

  void setRunningProcess(SimulatedProcess process) {
    runningProcess = process;
  }

  void addToFingerprint(long value) {
    fingerprint = fingerprint * 0x9E3779B97F4A7C15L + value;
  }
}
