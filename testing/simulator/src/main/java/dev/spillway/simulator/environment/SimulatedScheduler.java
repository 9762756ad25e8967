package dev.spillway.simulator.environment;

import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Scheduler;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One thread of a {@link SimulatedProcess}. Tasks run in FIFO order, each after a random delay, so
 * the seed decides how threads interleave. An exception that escapes a task fails the simulation.
 */
public final class SimulatedScheduler implements Scheduler {
  /** A computation notices a change of its host's load after this much CPU time. */
  private static final long COMPUTE_STEP_NANOS = 10_000_000;

  private final SimulatedProcess process;
  private final VirtualTime time;
  private final RandomGenerator random;
  private final LongSupplier taskDelayNanos;
  private final StallSchedule stalls = new StallSchedule();
  private final StallSchedule computeStalls = new StallSchedule();
  private final ArrayDeque<Runnable> readyTasks = new ArrayDeque<>();
  private final Runnable nextTaskEvent = this::runNextTask;
  private boolean isNextTaskScheduled;

  /** Whether a computation has just ended, so that the next task needs no wake-up. */
  private boolean hasCpu;

  private long stallEndNanos = Long.MIN_VALUE;
  private @Nullable CpuMeter meter;

  SimulatedScheduler(
      SimulatedProcess process,
      VirtualTime time,
      RandomGenerator random,
      LongSupplier taskDelayNanos) {
    this.process = process;
    this.time = time;
    this.random = random;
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

  /**
   * Runs {@code task} once the process has got {@code cpuNanos} from its host. Other tasks run
   * meanwhile.
   *
   * @param loadCores what the computation adds to the host's load
   */
  public void compute(long cpuNanos, double loadCores, Runnable task) {
    HostCpus cpus = process.getHost().getCpus();
    cpus.addLoad(loadCores);
    long stepNanos = Math.min(cpuNanos, cpus.isLimited() ? COMPUTE_STEP_NANOS : Long.MAX_VALUE);
    time.schedule(
        computeStalls.getElapsedNanos(time.getNowNanos(), stepNanos, cpus.getStallShare(), random),
        () -> {
          cpus.addLoad(-loadCores);
          if (stepNanos < cpuNanos && process.isAlive()) {
            compute(cpuNanos - stepNanos, loadCores, task);
          } else {
            hasCpu = true;
            execute(task);
          }
        });
  }

  /** Blocks the thread, as a slow system call does, while the rest of the process runs. */
  public void stall(long nanos) {
    stallEndNanos = time.getNowNanos() + nanos;
    time.schedule(nanos, this::scheduleNextTask);
  }

  /** Blocks the thread for {@code nanos}, and then runs {@code task} before any other. */
  void runAfterStall(long nanos, Runnable task) {
    readyTasks.addFirst(task);
    stall(nanos);
  }

  /**
   * Charges each later task's CPU time to {@code nextMeter}, or none if that is null. A task has
   * its effects when it starts, and then blocks the thread.
   */
  public void setCpuMeter(@Nullable CpuMeter nextMeter) {
    meter = nextMeter;
  }

  /** Runs {@code action}, which belongs to the simulator, within the current task at no cost. */
  public void runUncharged(Runnable action) {
    if (meter == null) {
      action.run();
    } else {
      meter.runExcluded(action);
    }
  }

  private boolean isBlocked() {
    return process.isPaused() || time.getNowNanos() < stallEndNanos;
  }

  void scheduleNextTask() {
    if (!isNextTaskScheduled && !readyTasks.isEmpty() && !isBlocked()) {
      isNextTaskScheduled = true;
      double stallShare = process.getHost().getCpus().getStallShare();
      long stallNanos = hasCpu ? 0 : stalls.getDelayNanos(time.getNowNanos(), stallShare, random);
      time.schedule(taskDelayNanos.getAsLong() + stallNanos, nextTaskEvent);
    }
  }

  private void runNextTask() {
    isNextTaskScheduled = false;
    hasCpu = false;
    if (!process.isAlive()) {
      readyTasks.clear();
    } else if (!isBlocked()) {
      time.setRunningProcess(process);
      try {
        if (meter == null) {
          readyTasks.remove().run();
        } else {
          stall(meter.runTask(readyTasks.remove()));
        }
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
