package dev.spillway.worker.launcher;

import dev.spillway.transport.Address;
import dev.spillway.worker.process.WorkerCommand;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The launcher's children, from the request to the exit. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // The scheduled tasks handle their own failures.
final class WorkerProcesses {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerProcesses.class);

  /** A spawn blocks for some milliseconds, and hundreds may be due at once. */
  private static final int SPAWN_THREAD_COUNT = 8;

  private final LauncherConfig config;
  private final WorkerCommand command;
  private final FaultInjector faults;
  private final ScheduledExecutorService scheduler =
      Executors.newScheduledThreadPool(
          SPAWN_THREAD_COUNT, Thread.ofPlatform().daemon().name("spawn-", 0).factory());
  private final Map<Long, Slot> slotsByWorkerId = new HashMap<>();

  private static final class Slot {
    final LongConsumer endListener;

    /** Null during the start delay. */
    @Nullable Process process;

    Slot(LongConsumer endListener) {
      this.endListener = endListener;
    }
  }

  WorkerProcesses(LauncherConfig config, WorkerCommand command) {
    this.config = config;
    this.command = command;
    faults = new FaultInjector(config.faults());
  }

  void start() {
    scheduler.scheduleAtFixedRate(
        () -> faults.injectFaults(getProcesses()),
        FaultInjector.INTERVAL_MILLIS,
        FaultInjector.INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  synchronized int getFreeSlotCount() {
    return config.maxWorkers() - slotsByWorkerId.size();
  }

  /**
   * Starts a worker after the start delay.
   *
   * @param endListener receives {@code workerId} when the launch is refused or the worker has
   *     ended; it must not block
   */
  synchronized void launch(long workerId, List<Address> nodes, LongConsumer endListener) {
    if (scheduler.isShutdown()
        || getFreeSlotCount() <= 0
        || slotsByWorkerId.containsKey(workerId)) {
      endListener.accept(workerId);
      return;
    }
    slotsByWorkerId.put(workerId, new Slot(endListener));
    long delayMillis =
        ThreadLocalRandom.current()
                .nextLong(config.minStartDelayMillis(), config.maxStartDelayMillis() + 1)
            + faults.drawExtraStartDelayMillis();
    scheduler.schedule(() -> spawn(workerId, nodes), delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Kills a worker or cancels its start, and frees its slot. */
  synchronized void end(long workerId) {
    Slot slot = slotsByWorkerId.remove(workerId);
    if (slot != null) {
      if (slot.process != null) {
        slot.process.destroyForcibly();
      }
      slot.endListener.accept(workerId);
    }
  }

  /** Kills every worker and waits for the exits. */
  void close() {
    List<Process> processes;
    synchronized (this) {
      scheduler.shutdownNow();
      processes = getProcesses();
      List.copyOf(slotsByWorkerId.keySet()).forEach(this::end);
    }
    // A spawn in progress kills its process when it finds no slot.
    scheduler.close();
    processes.forEach(process -> process.onExit().join());
  }

  private void spawn(long workerId, List<Address> nodes) {
    if (!hasSlot(workerId)) {
      return;
    }
    try {
      Process process = command.startWorker(workerId, nodes, config.workerCpus());
      attachProcess(workerId, process);
      process.onExit().thenRun(() -> end(workerId));
    } catch (IOException e) {
      LOG.error("Cannot start worker {}: {}", workerId, e.getMessage());
      end(workerId);
    }
  }

  private synchronized boolean hasSlot(long workerId) {
    return slotsByWorkerId.containsKey(workerId);
  }

  private synchronized void attachProcess(long workerId, Process process) {
    Slot slot = slotsByWorkerId.get(workerId);
    if (slot == null) {
      process.destroyForcibly();
    } else {
      slot.process = process;
    }
  }

  private synchronized List<Process> getProcesses() {
    return slotsByWorkerId.values().stream()
        .map(slot -> slot.process)
        .filter(Objects::nonNull)
        .toList();
  }
}
