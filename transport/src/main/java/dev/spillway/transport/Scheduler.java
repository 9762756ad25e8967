package dev.spillway.transport;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Runs tasks one at a time. Tasks given to {@link #execute} run in order, never inside the call.
 * Every method may be called from any thread.
 */
public interface Scheduler extends Executor {
  Cancellable schedule(long delayNanos, Runnable task);

  /** Runs {@code task} for the life of the scheduler, with {@code intervalMillis} between runs. */
  default void repeat(long intervalMillis, Runnable task) {
    schedule(
        TimeUnit.MILLISECONDS.toNanos(intervalMillis),
        () -> {
          task.run();
          repeat(intervalMillis, task);
        });
  }
}
