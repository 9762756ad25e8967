package dev.spillway.simulator.environment;

import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Scheduler;
import java.util.function.LongSupplier;

/** A thread that blocks for the disk's delay before each blocking task, and runs nothing then. */
record SimulatedWriterLoop(SimulatedScheduler loop, LongSupplier diskDelayNanos)
    implements Scheduler {
  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, task);
  }

  @Override
  public Cancellable scheduleBlocking(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, () -> loop.runAfterStall(diskDelayNanos.getAsLong(), task));
  }
}
