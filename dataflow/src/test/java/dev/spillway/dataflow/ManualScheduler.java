package dev.spillway.dataflow;

import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Runs tasks and timers only when a test asks it to. */
public final class ManualScheduler implements Scheduler {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Runnable> timers = new ArrayList<>();

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    timers.add(task);
    return () -> timers.remove(task);
  }

  /** Runs the timers that were set before the call, and all tasks. */
  public void runTasks() {
    tasks.addAll(timers);
    timers.clear();
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
