package dev.spillway.simulator.environment;

import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Scheduler;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * One thread of a {@link SimulatedProcess}. Tasks run in FIFO order, each after a random delay, so
 * the seed decides how threads interleave. An exception that escapes a task fails the simulation.
 */
public final class SimulatedScheduler implements Scheduler {
  private final SimulatedProcess process;
  private final VirtualTime time;
  private final LongSupplier taskDelayNanos;
  private final ArrayDeque<Runnable> readyTasks = new ArrayDeque<>();
  private final Runnable nextTaskEvent = this::runNextTask;
  private boolean isNextTaskScheduled;
  private long stallEndNanos = Long.MIN_VALUE;

  SimulatedScheduler(SimulatedProcess process, VirtualTime time, LongSupplier taskDelayNanos) {
    this.process = process;
    this.time = time;
    this.taskDelayNanos = taskDelayNanos;
  }

  @Override
  public void execute(Runnable task) {
    if (process.isAlive()) {
      readyTasks.add(task);
      scheduleNextTask();
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Timer timer = new Timer(task);
    time.schedule(delayNanos, timer::expire);
    return timer;
  }

  /** Blocks the thread, as a slow system call does, while the rest of the process runs. */
  public void stall(long nanos) {
    stallEndNanos = time.getNowNanos() + nanos;
    time.schedule(nanos, this::scheduleNextTask);
  }

  private boolean isBlocked() {
    return process.isPaused() || time.getNowNanos() < stallEndNanos;
  }

  void scheduleNextTask() {
    if (!isNextTaskScheduled && !readyTasks.isEmpty() && !isBlocked()) {
      isNextTaskScheduled = true;
      time.schedule(taskDelayNanos.getAsLong(), nextTaskEvent);
    }
  }

  private void runNextTask() {
    isNextTaskScheduled = false;
    if (!process.isAlive()) {
      readyTasks.clear();
    } else if (!isBlocked()) {
      time.setRunningProcess(process);
      try {
        readyTasks.remove().run();
      } catch (RuntimeException | Error failure) {
        process.exitIfExpected(failure);
        // A process that has exited during the task has no further effect, whatever it throws.
        if (process.isAlive()) {
          throw new AssertionError("Uncaught exception in " + process + ": " + failure, failure);
        }
      }
      scheduleNextTask();
    }
  }

  private final class Timer implements Cancellable, Runnable {
    private Runnable task;
    private boolean isCancelled;

    Timer(Runnable task) {
      this.task = task;
    }

    void expire() {
      if (!isCancelled) {
        execute(this);
      }
    }

    @Override
    public void run() {
      task.run();
    }

    @Override
    public void cancel() {
      isCancelled = true;
      task = () -> {};
    }
  }
}
