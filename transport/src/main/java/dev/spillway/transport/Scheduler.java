package dev.spillway.transport;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Runs tasks one at a time. Tasks given to {@link #execute} run in order, never inside the call.
 * Every method may be called from any thread.
 */
public interface Scheduler extends Executor {
  Cancellable schedule(long delayNanos, Runnable task);

  /** As {@link #schedule}, for a task that syncs a file. The simulator adds the disk's delay. */
  default Cancellable scheduleBlocking(long delayNanos, Runnable task) {
    return schedule(delayNanos, task);
  }

  /** Runs {@code task} once, after at most {@code intervalMillis}, which must be positive. */
  default void scheduleTick(long intervalMillis, Runnable task) {
    schedule(TimeUnit.MILLISECONDS.toNanos(intervalMillis), task);
  }

  /** Runs {@code task} once per {@code intervalMillis}, for the life of the scheduler. */
  default void repeat(long intervalMillis, Runnable task) {
    scheduleTick(
        intervalMillis,
        () -> {
          task.run();
          repeat(intervalMillis, task);
        });
  }
}
