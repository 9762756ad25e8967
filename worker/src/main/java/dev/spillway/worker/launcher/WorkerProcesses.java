package dev.spillway.worker.launcher;

import dev.spillway.transport.Address;
import dev.spillway.worker.process.CpuMeter;
import dev.spillway.worker.process.WorkerCommand;
import dev.spillway.worker.protocol.CpuSet;
import dev.spillway.worker.protocol.StartTimeouts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The launcher's workers, from the request to the exit. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // The scheduled tasks handle their own failures.
final class WorkerProcesses {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerProcesses.class);

  /** A spawn blocks for some milliseconds, and hundreds may be due at once. */
  private static final int SPAWN_THREAD_COUNT = 8;

  private final LauncherConfig config;
  private final WorkerCommand command;
  private final @Nullable WorkerPlatform platform;
  private final ChildWorkers children;
  private final PlatformWorkers platformWorkers;
  private final FaultInjector faults;
  private final int coreCount;
  private final CpuSet cpus;
  private final ScheduledExecutorService scheduler =
      Executors.newScheduledThreadPool(
          SPAWN_THREAD_COUNT, Thread.ofPlatform().daemon().name("spawn-", 0).factory());
  private final Map<Long, Slot> slotsByWorkerId = new HashMap<>();

  private final Set<Address> knownNodes = new HashSet<>();
  private List<Address> liveNodes = List.of();

  private static final class Slot {
    final Address requester;
    final LongConsumer endListener;

    /** Null during the start delay of a worker on a platform. */
    @Nullable WorkerHandle handle;

    /** Whether the requester has been fenced since, so that the worker serves another node. */
    boolean isMoved;

    Slot(Address requester, LongConsumer endListener) {
      this.requester = requester;
      this.endListener = endListener;
    }
  }

  WorkerProcesses(LauncherConfig config, WorkerCommand command, @Nullable WorkerPlatform platform) {
    this.config = config;
    this.command = command;
    this.platform = platform;
    coreCount =
        platform != null
            ? config.maxWorkers()
            : Math.min(config.maxWorkers(), Runtime.getRuntime().availableProcessors());
    cpus =
        platform == null && config.workerCpus() == null ? new CpuMeter().getCpus() : CpuSet.UNKNOWN;
    children = new ChildWorkers(config, command);
    platformWorkers = new PlatformWorkers(config.startTimeoutMillis(), System::nanoTime);
    faults = new FaultInjector(config.faults());
  }

  void start() {
    scheduler.scheduleAtFixedRate(platformWorkers::checkDeadlines, 1, 1, TimeUnit.SECONDS);
    scheduler.scheduleAtFixedRate(
        () -> faults.injectFaults(children.listProcesses()),
        FaultInjector.INTERVAL_MILLIS,
        FaultInjector.INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  boolean hasPlatform() {
    return platform != null;
  }

  StartTimeouts getStartTimeouts() {
    return (hasPlatform() ? platformWorkers.getStartTimeouts() : StartTimeouts.DEFAULT)
        .addStartDelay(config.maxStartDelayMillis());
  }

  synchronized void recordOwnedWorkers(Address node, Set<Long> workerIds) {
    // A launcher may dial a node by another name than the one in the membership.
    boolean isFenced = knownNodes.contains(node) && !liveNodes.contains(node);
    platformWorkers.recordOwnedWorkers(node, !isFenced, workerIds);
  }

  CpuSet getCpus() {
    return cpus;
  }

  int getCoreCount() {
    return coreCount;
  }

  synchronized int getFreeSlotCount() {
    return config.maxWorkers() - slotsByWorkerId.size();
  }

  /** Returns the workers' ids once they differ from {@code knownIds}, or after the timeout. */
  synchronized Set<Long> awaitWorkerIds(Set<Long> knownIds, long timeoutMillis)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    while (knownIds.equals(slotsByWorkerId.keySet()) && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    return Set.copyOf(slotsByWorkerId.keySet());
  }

  /**
   * Starts a worker after the start delay.
   *
   * @param endListener receives {@code workerId} when the launch is refused or the worker has
   *     ended; it must not block
   */
  synchronized void launch(long workerId, Address requester, LongConsumer endListener) {
    if (scheduler.isShutdown()
        || getFreeSlotCount() <= 0
        || slotsByWorkerId.containsKey(workerId)) {
      endListener.accept(workerId);
      return;
    }
    slotsByWorkerId.put(workerId, new Slot(requester, endListener));
    notifyAll();
    long extraMillis = faults.drawExtraStartDelayMillis();
    long delayMillis =
        ThreadLocalRandom.current()
                .nextLong(config.minStartDelayMillis(), config.maxStartDelayMillis() + 1)
            + extraMillis;
    Runnable start;
    if (platform == null) {
      // A late process would make more workers late than the fault plan asks for.
      ChildWorkers.Assignment assignment = children.assignWorker(workerId, extraMillis == 0);
      attachWorker(workerId, assignment.getHandle());
      start = () -> assignment.start(listDialOrder(workerId));
    } else {
      platformWorkers.addWorker(workerId, delayMillis);
      start = () -> startOnPlatform(platform, workerId);
    }
    scheduler.schedule(start, delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Tells the workers the non-empty {@code nodes}, so that those of a missing node move. */
  synchronized void setLiveNodes(List<Address> nodes) {
    boolean hasChanged = !nodes.equals(liveNodes);
    liveNodes = nodes;
    knownNodes.addAll(nodes);
    if (hasChanged && !scheduler.isShutdown()) {
      for (Slot slot : slotsByWorkerId.values()) {
        slot.isMoved |= !nodes.contains(slot.requester);
      }
      children.sendLiveNodes(nodes);
    }
  }

  /** Ends a worker, unless it has left {@code sender}, which may not know that yet. */
  synchronized void kill(long workerId, Address sender) {
    Slot slot = slotsByWorkerId.get(workerId);
    if (slot != null && !(slot.isMoved && slot.requester.equals(sender))) {
      end(workerId);
    }
  }

  /** Kills a worker or cancels its start, and frees its slot. */
  private synchronized void end(long workerId) {
    Slot slot = slotsByWorkerId.remove(workerId);
    if (slot != null) {
      if (slot.handle != null) {
        slot.handle.terminator().run();
      }
      platformWorkers.removeWorker(workerId);
      slot.endListener.accept(workerId);
      notifyAll();
    }
  }

  /** Kills every worker, and forgets the nodes of their cluster. */
  synchronized void leaveCluster() {
    List.copyOf(slotsByWorkerId.keySet()).forEach(this::end);
    knownNodes.clear();
    liveNodes = List.of();
  }

  /** Kills every worker and waits for the exits. */
  void close() {
    List<WorkerHandle> handles;
    synchronized (this) {
      scheduler.shutdownNow();
      handles =
          slotsByWorkerId.values().stream()
              .map(slot -> slot.handle)
              .filter(Objects::nonNull)
              .toList();
      List.copyOf(slotsByWorkerId.keySet()).forEach(this::end);
    }
    // A spawn in progress kills its process when it finds no slot.
    scheduler.close();
    handles.forEach(handle -> handle.exit().handle((_, _) -> true).join());
    children.listProcesses().forEach(process -> process.onExit().join());
  }

  private void startOnPlatform(WorkerPlatform target, long workerId) {
    List<Address> nodes = listDialOrder(workerId);
    if (nodes.isEmpty()) {
      return;
    }
    try {
      WorkerHandle handle =
          target.startWorker(command.createStandaloneEnvironment(workerId, nodes));
      attachWorker(workerId, platformWorkers.followWorker(workerId, handle));
    } catch (IOException | RuntimeException e) {
      LOG.error("Cannot start worker {}: {}", workerId, e.toString());
      end(workerId);
    }
  }

  /** Returns no node if the start was cancelled. */
  private synchronized List<Address> listDialOrder(long workerId) {
    Slot slot = slotsByWorkerId.get(workerId);
    if (slot == null) {
      return List.of();
    }
    List<Address> nodes = new ArrayList<>(liveNodes);
    if (slot.isMoved) {
      Collections.rotate(nodes, Math.floorMod(workerId, nodes.size()));
    } else {
      nodes.remove(slot.requester);
      nodes.addFirst(slot.requester);
    }
    return nodes;
  }

  private synchronized void attachWorker(long workerId, WorkerHandle handle) {
    Slot slot = slotsByWorkerId.get(workerId);
    if (slot == null) {
      handle.terminator().run();
    } else {
      slot.handle = handle;
      handle.exit().whenComplete((_, _) -> end(workerId));
    }
  }

  String getZone() {
    return config.zone();
  }
}
