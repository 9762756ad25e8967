package dev.spillway.simulator.environment;

import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Scheduler;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/**
 * One thread of a {@link SimulatedProcess}. Tasks run in FIFO order, each after a random delay, so
 * the seed decides how threads interleave. An exception that escapes a task fails the simulation.
 */
final class SimulatedScheduler implements Scheduler {
  private final SimulatedProcess process;
  private final VirtualTime time;
  private final RandomGenerator random;
  private final DelayDistribution taskDelay;
  private final ArrayDeque<Runnable> readyTasks = new ArrayDeque<>();
  private final Runnable nextTaskEvent = this::runNextTask;
  private boolean isNextTaskScheduled;

  SimulatedScheduler(
      SimulatedProcess process,
      VirtualTime time,
      RandomGenerator random,
      DelayDistribution taskDelay) {
    this.process = process;
    this.time = time;
    this.random = random;
    this.taskDelay = taskDelay;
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

  void scheduleNextTask() {
    if (!isNextTaskScheduled && !readyTasks.isEmpty() && !process.isPaused()) {
      isNextTaskScheduled = true;
      time.schedule(taskDelay.sampleNanos(random), nextTaskEvent);
    }
  }

  private void runNextTask() {
    isNextTaskScheduled = false;
    if (!process.isAlive()) {
      readyTasks.clear();
    } else if (!process.isPaused()) {
      time.setRunningProcess(process);
      try {
        readyTasks.remove().run();
      } catch (RuntimeException | Error failure) {
        // A process that has exited during the task has no further effect, whatever it throws.
        if (process.isAlive()) {
          throw new AssertionError("Uncaught exception in " + process + ": " + failure, failure);
        }
      }
      scheduleNextTask();
    }
  }

  private final class Timer implements Cancellable, Runnable {
    private final Runnable task;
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
      if (!isCancelled) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }
  }
}
