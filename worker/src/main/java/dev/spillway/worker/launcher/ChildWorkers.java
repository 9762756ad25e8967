package dev.spillway.worker.launcher;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.spillway.transport.Address;
import dev.spillway.worker.process.ProcessSharing;
import dev.spillway.worker.process.WorkerCommand;
import dev.spillway.worker.process.WorkerProcess;
import dev.spillway.worker.protocol.ExitCodes;
import dev.spillway.worker.protocol.ProcessControl;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs workers as threads of the launcher's child processes. Thread-safe.
 *
 * <p>A request joins the newest process while that has room and is responsive, and otherwise
 * creates one. A process is spawned after the start delay of the request that created it. A worker
 * starts after that and after its own delay, so sharing shortens no injected delay. A process is
 * killed with its last worker, so none runs between bursts.
 */
final class ChildWorkers {
  private static final Logger LOG = LoggerFactory.getLogger(ChildWorkers.class);

  private static final long FIRST_HEARTBEAT_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_000);

  /** A router replaces the workers of a paused process only after a longer silence. */
  private static final long HEARTBEAT_TIMEOUT_NANOS =
      MILLISECONDS.toNanos(5 * ProcessControl.HEARTBEAT_INTERVAL_MILLIS / 2);

  /** A record that has ended a process is retried, and should end only one worker then. */
  private static final long UNSHARED_NANOS = MILLISECONDS.toNanos(30_000);

  private final LauncherConfig config;
  private final WorkerCommand command;
  private final ProcessSharing sharing;
  private final List<Group> groups = new ArrayList<>();
  private @Nullable Group openGroup;

  private long sharingResumeNanos = System.nanoTime();

  /** One process and the workers that are assigned to it, from the first request on. */
  private static final class Group {
    final int capacity;
    final long firstWorkerId;
    final int jarVersion;
    final Map<Long, CompletableFuture<Void>> exitsByWorkerId = new HashMap<>();

    /** The dial order of each worker whose delay has ended before the spawn. */
    final Map<Long, List<Address>> dueWorkers = new HashMap<>();

    int assignedCount;
    long heartbeatDeadlineNanos;
    @Nullable WorkerProcess process;

    Group(int capacity, long firstWorkerId, int jarVersion) {
      this.capacity = capacity;
      this.firstWorkerId = firstWorkerId;
      this.jarVersion = jarVersion;
    }
  }

  /** A worker's slot in a process. */
  final class Assignment {
    private final Group group;
    private final long workerId;
    private final CompletableFuture<Void> exit = new CompletableFuture<>();

    private Assignment(Group group, long workerId) {
      this.group = group;
      this.workerId = workerId;
      group.assignedCount++;
      group.exitsByWorkerId.put(workerId, exit);
    }

    WorkerHandle getHandle() {
      return new WorkerHandle(exit, () -> stopWorker(group, workerId));
    }

    /** Call it at the end of the start delay, even if the worker has been stopped. May block. */
    void start(List<Address> nodes) {
      startWorker(group, workerId, nodes);
      if (workerId == group.firstWorkerId && hasWorkers(group)) {
        spawnProcess(group);
      }
    }
  }

  ChildWorkers(LauncherConfig config, WorkerCommand command) {
    this.config = config;
    this.command = command;
    sharing = command.getSharing();
  }

  /** Without {@code canShare}, the worker gets a process of its own. */
  synchronized Assignment assignWorker(long workerId, boolean canShare) {
    canShare &= System.nanoTime() - sharingResumeNanos >= 0;
    Group group = openGroup;
    if (!canShare || group == null || !acceptsWorker(group)) {
      int jarVersion = sharing.getVersion();
      int capacity =
          canShare ? Math.min(config.workersPerProcess(), sharing.getMaxWorkerCount()) : 1;
      group = new Group(capacity, workerId, jarVersion);
      groups.add(group);
      openGroup = canShare ? group : openGroup;
    }
    return new Assignment(group, workerId);
  }

  private boolean acceptsWorker(Group group) {
    WorkerProcess process = group.process;
    return group.assignedCount < Math.min(group.capacity, sharing.getMaxWorkerCount())
        && hasWorkers(group)
        && group.jarVersion == sharing.getVersion()
        && (process == null
            || (process.getProcess().isAlive()
                && System.nanoTime() - group.heartbeatDeadlineNanos < 0));
  }

  synchronized void sendLiveNodes(List<Address> nodes) {
    for (Group group : groups) {
      if (group.process != null) {
        group.process.sendLiveNodes(nodes);
      }
      group.dueWorkers.replaceAll((_, dialOrder) -> keepLiveNodes(dialOrder, nodes));
    }
  }

  private static List<Address> keepLiveNodes(List<Address> dialOrder, List<Address> liveNodes) {
    List<Address> nodes = dialOrder.stream().filter(liveNodes::contains).toList();
    return nodes.isEmpty() ? liveNodes : nodes;
  }

  synchronized List<Process> listProcesses() {
    List<Process> processes = new ArrayList<>();
    for (Group group : groups) {
      if (group.process != null) {
        processes.add(group.process.getProcess());
      }
    }
    return processes;
  }

  private synchronized boolean hasWorkers(Group group) {
    return !group.exitsByWorkerId.isEmpty();
  }

  private synchronized void startWorker(Group group, long workerId, List<Address> nodes) {
    if (!group.exitsByWorkerId.containsKey(workerId) || nodes.isEmpty()) {
      return;
    }
    if (group.process == null) {
      group.dueWorkers.put(workerId, nodes);
    } else {
      group.process.startWorker(workerId, nodes);
    }
  }

  private void spawnProcess(Group group) {
    try {
      WorkerProcess process =
          command.startWorkerProcess(
              group.capacity, config.workerCpus(), workerIds -> handleReport(group, workerIds));
      attachProcess(group, process);
      var _ = process.getProcess().onExit().thenAccept(ended -> endGroup(group, ended.exitValue()));
    } catch (IOException | RuntimeException e) {
      LOG.error("Cannot start worker {}: {}", group.firstWorkerId, e.toString());
      endGroup(group, 0);
    }
  }

  private synchronized void attachProcess(Group group, WorkerProcess process) {
    group.process = process;
    group.heartbeatDeadlineNanos = System.nanoTime() + FIRST_HEARTBEAT_TIMEOUT_NANOS;
    group.dueWorkers.forEach(process::startWorker);
    group.dueWorkers.clear();
    killIfUnused(group);
  }

  private synchronized void handleReport(Group group, List<Long> endedWorkerIds) {
    group.heartbeatDeadlineNanos = System.nanoTime() + HEARTBEAT_TIMEOUT_NANOS;
    endedWorkerIds.forEach(workerId -> removeWorker(group, workerId));
  }

  private synchronized void stopWorker(Group group, long workerId) {
    if (removeWorker(group, workerId) && group.process != null) {
      group.process.stopWorker(workerId);
    }
  }

  private boolean removeWorker(Group group, long workerId) {
    CompletableFuture<Void> exit = group.exitsByWorkerId.remove(workerId);
    group.dueWorkers.remove(workerId);
    killIfUnused(group);
    if (exit != null) {
      // Its listeners take other locks.
      var _ = exit.completeAsync(() -> null);
    }
    return exit != null;
  }

  private void killIfUnused(Group group) {
    if (hasWorkers(group)) {
      return;
    }
    if (group.process == null) {
      groups.remove(group);
    } else {
      group.process.getProcess().destroyForcibly();
    }
  }

  private synchronized void endGroup(Group group, int exitCode) {
    groups.remove(group);
    if (exitCode == ExitCodes.PROCESS_STATE_USED) {
      sharing.disable(group.jarVersion, "a UDF uses process-wide state");
    }
    if (exitCode != 0 && ExitCodes.isCausedByEvaluation(exitCode)) {
      sharingResumeNanos = System.nanoTime() + UNSHARED_NANOS;
    }
    List.copyOf(group.exitsByWorkerId.keySet()).forEach(workerId -> removeWorker(group, workerId));
  }
}
