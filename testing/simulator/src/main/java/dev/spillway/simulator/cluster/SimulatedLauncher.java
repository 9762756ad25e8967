package dev.spillway.simulator.cluster;

import dev.spillway.engine.mirror.MirrorSource;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.Host;
import dev.spillway.simulator.environment.SimulatedConnection;
import dev.spillway.simulator.environment.SimulatedConnection.Side;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.Scheduler;
import dev.spillway.worker.protocol.CpuSet;
import dev.spillway.worker.protocol.LauncherReport;
import dev.spillway.worker.protocol.LauncherRequest;
import dev.spillway.worker.protocol.StartTimeouts;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Speaks the launcher protocol to one node's router, and starts simulated workers for it. */
final class SimulatedLauncher implements ConnectionListener {
  private static final int REPORT_INTERVAL_MILLIS = 200;

  private final NodeProcess node;
  private final WorkerHosts hosts;
  private final SimulatedProcess process;
  private final Connection router;
  private final MirrorSource mirrors;
  private final int slotCount;

  /** Null if each worker gets a host of its own. */
  private final @Nullable Host sharedHost;

  /** Without a shared host it is that of the whole cluster, because a router has one launcher. */
  private final int coreCount;

  private final Map<Long, SimulatedProcess> workers = new TreeMap<>();
  private final List<Long> endedWorkerIds = new ArrayList<>();

  private SimulatedLauncher(
      World world,
      NodeProcess node,
      WorkerHosts hosts,
      @Nullable Host sharedHost,
      SimulatedProcess process,
      Scheduler thread,
      Connection router) {
    this.node = node;
    this.hosts = hosts;
    this.sharedHost = sharedHost;
    this.process = process;
    this.router = router;
    mirrors = SimulatedMirrors.startInLauncher(world, process, hosts.getNodes());
    slotCount = world.scenario().workers().slotsPerNode();
    coreCount =
        sharedHost != null
            ? world.scenario().workers().hardware().workerHostCores()
            : slotCount * world.scenario().nodeCount();
    thread.execute(this::sendReport);
    thread.repeat(REPORT_INTERVAL_MILLIS, this::sendReport);
  }

  /** Returns the launcher's process, which exits when its connection closes. */
  static SimulatedProcess start(
      World world, NodeProcess node, WorkerHosts hosts, @Nullable Host sharedHost) {
    SimulatedProcess process = world.createProcess("launcher of " + node.getProcess());
    Scheduler thread = process.createScheduler(DelayDistribution.NONE);
    Side side =
        new Side(
            process,
            thread,
            router ->
                new SimulatedLauncher(world, node, hosts, sharedHost, process, thread, router));
    SimulatedConnection.connect(world.time(), world.network(), side, node.getLauncherSide());
    return process;
  }

  @Override
  public void onMessage(ByteBuffer message) {
    switch (LauncherRequest.decode(message)) {
      case LauncherRequest.Launch(List<Long> workerIds) -> {
        workerIds.forEach(this::launchWorker);
        sendReport();
      }
      case LauncherRequest.Kill(long workerId) -> {
        SimulatedProcess worker = workers.get(workerId);
        // A paused worker stands for one on an unreachable host, which returns as a zombie.
        if (worker != null && !worker.isPaused()) {
          worker.kill();
        }
      }
      default -> {}
    }
  }

  @Override
  public void onClose() {
    process.kill();
  }

  private void launchWorker(long workerId) {
    if (getWorkerCount() >= slotCount) {
      endedWorkerIds.add(workerId);
      return;
    }
    SimulatedProcess worker =
        hosts.startWorker(node, workerId, sharedHost == null ? new Host() : sharedHost, mirrors);
    workers.put(workerId, worker);
    worker.addExitListener(
        _ -> {
          workers.remove(workerId);
          endedWorkerIds.add(workerId);
        });
  }

  private int getWorkerCount() {
    return sharedHost == null ? workers.size() : hosts.listProcesses(sharedHost).size();
  }

  private void sendReport() {
    long launcherId = sharedHost == null ? 0 : hosts.getSharedHosts().indexOf(sharedHost);
    router.send(
        new LauncherReport(
                launcherId,
                coreCount,
                slotCount - getWorkerCount(),
                endedWorkerIds,
                "",
                StartTimeouts.DEFAULT,
                false,
                CpuSet.UNKNOWN)
            .encode());
    endedWorkerIds.clear();
  }
}
