package dev.spillway.simulator.environment;

import dev.spillway.transport.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * One run of an operating-system process: a set of threads that pause and end together. A restart
 * is a new instance.
 */
public final class SimulatedProcess {
  private final String name;
  private final Host host;
  private final VirtualTime time;
  private final RandomGenerator random;
  private final List<SimulatedScheduler> schedulers = new ArrayList<>();
  private final List<ExitListener> exitListeners = new ArrayList<>();
  private final TrafficCounter traffic = new TrafficCounter();
  private Predicate<Throwable> isFailureExpected = _ -> false;
  private boolean isAlive = true;
  private boolean isPaused;

  /** Observes the end of a process. */
  @FunctionalInterface
  public interface ExitListener {
    /** {@code isPowerLoss}: sockets were not closed and unsynced writes are at risk. */
    void onExit(boolean isPowerLoss);
  }

  public SimulatedProcess(String name, VirtualTime time, RandomGenerator random) {
    this(name, new Host(), time, random);
  }

  public SimulatedProcess(String name, Host host, VirtualTime time, RandomGenerator random) {
    this.name = name;
    this.host = host;
    this.time = time;
    this.random = random;
  }

  /** Creates a thread on which each task waits for a sample of {@code taskDelay}. */
  public SimulatedScheduler createScheduler(DelayDistribution taskDelay) {
    return addScheduler(() -> taskDelay.sampleNanos(random));
  }

  /** As {@link #createScheduler}, for a thread whose tasks also wait for the host's disk. */
  public SimulatedScheduler createDiskScheduler(DelayDistribution taskDelay) {
    return addScheduler(() -> taskDelay.sampleNanos(random) + host.getDiskDelayNanos());
  }

  /**
   * As {@link #createScheduler}, for a thread of which only the blocking tasks wait for the disk.
   */
  public Scheduler createWriterLoop(DelayDistribution taskDelay, DelayDistribution diskDelay) {
    SimulatedScheduler loop = createScheduler(taskDelay);
    return new SimulatedWriterLoop(
        loop, () -> diskDelay.sampleNanos(random) + host.getDiskDelayNanos());
  }

  public Host getHost() {
    return host;
  }

  private SimulatedScheduler addScheduler(LongSupplier taskDelayNanos) {
    SimulatedScheduler scheduler = new SimulatedScheduler(this, time, random, taskDelayNanos);
    schedulers.add(scheduler);
    return scheduler;
  }

  public void addExitListener(ExitListener listener) {
    exitListeners.add(listener);
  }

  /** Such an uncaught exception ends this process, as in production. Any other fails the run. */
  public void expectFailure(Predicate<Throwable> condition) {
    isFailureExpected = condition;
  }

  void exitIfExpected(Throwable failure) {
    if (isFailureExpected.test(failure)) {
      kill();
    }
  }

  public TrafficCounter getTraffic() {
    return traffic;
  }

  public boolean isAlive() {
    return isAlive;
  }

  public boolean isPaused() {
    return isPaused;
  }

  /** SIGSTOP: tasks, timers and messages queue up until {@link #resume}. */
  public void pause() {
    isPaused = true;
  }

  public void resume() {
    isPaused = false;
    schedulers.forEach(SimulatedScheduler::scheduleNextTask);
  }

  /** SIGKILL: peers see closed sockets, and unsynced writes stay in the page cache. */
  public void kill() {
    exit(false);
  }

  /** Ends the process without closing its sockets, and loses or tears its unsynced writes. */
  public void cutPower() {
    exit(true);
  }

  private void exit(boolean isPowerLoss) {
    if (isAlive) {
      isAlive = false;
      List.copyOf(exitListeners).forEach(listener -> listener.onExit(isPowerLoss));
      exitListeners.clear();
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
