package dev.spillway.transport;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A {@link Scheduler} on a single-threaded executor: a plain thread or a Netty event loop. Tasks
 * that are submitted after the executor has shut down are dropped.
 */
public final class ExecutorScheduler implements Scheduler {
  private static final long IDLE_TIMEOUT_MINUTES = 10;

  /** Windows end at whole seconds, and their results must not wait for all periodic tasks. */
  private static final long TICK_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final ScheduledExecutorService executor;
  private final Consumer<Throwable> errorHandler;

  /** {@code errorHandler} receives what a task throws; in production it halts the process. */
  public ExecutorScheduler(ScheduledExecutorService executor, Consumer<Throwable> errorHandler) {
    this.executor = executor;
    this.errorHandler = errorHandler;
  }

  /**
   * Returns a scheduler on a new daemon thread, for work that blocks or takes long. The thread ends
   * while it has no task, so an unused scheduler needs no shutdown.
   */
  public static ExecutorScheduler startThread(String name, Consumer<Throwable> errorHandler) {
    ScheduledThreadPoolExecutor executor =
        new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name(name).daemon().factory());
    executor.setKeepAliveTime(IDLE_TIMEOUT_MINUTES, TimeUnit.MINUTES);
    executor.allowCoreThreadTimeOut(true);
    executor.setRemoveOnCancelPolicy(true);
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    return new ExecutorScheduler(executor, errorHandler);
  }

  public ScheduledExecutorService getExecutor() {
    return executor;
  }

  @Override
  public void execute(Runnable task) {
    try {
      executor.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException ignored) {
      // The process is shutting down.
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    try {
      Future<?> future =
          executor.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
      return () -> future.cancel(false);
    } catch (RejectedExecutionException e) {
      return () -> {};
    }
  }

  /**
   * Ticks {@link #TICK_LEAD_NANOS} before the multiples of the interval on the wall clock, so that
   * periodic tasks share a wake-up.
   */
  @Override
  public void scheduleTick(long intervalMillis, Runnable task) {
    long intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMillis);
    long wallNanos = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
    schedule(intervalNanos - Math.floorMod(wallNanos + TICK_LEAD_NANOS, intervalNanos), task);
  }

  /** Runs {@code task} at once. The caller must be on this scheduler's thread. */
  public void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (Throwable error) {
      errorHandler.accept(error);
    }
  }
}
