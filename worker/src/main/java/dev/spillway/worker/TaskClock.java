package dev.spillway.worker;

/** The clocks with which a {@link WorkerSession} measures its tasks. */
public interface TaskClock {
  long getMonotonicNanos();

  /** Returns the cumulative CPU time of the task thread. */
  long getCpuNanos();

  /** Returns the cumulative time for which the task thread slept or was blocked. */
  long getWaitNanos();
}
