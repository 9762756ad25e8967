package dev.spillway.simulator.cluster;

import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.SimulatedConnection;
import dev.spillway.simulator.environment.SimulatedConnection.Side;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.worker.WorkerSession;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Runs the production {@link WorkerSession} in simulated processes. */
final class WorkerHosts {
  private static final DelayDistribution TASK_DELAY =
      DelayDistribution.uniform(200_000, 8_000_000).withStalls(0.005, 300_000_000);

  private final World world;
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private int startedCount;

  WorkerHosts(World world) {
    this.world = world;
  }

  /** Returns a process that dials {@code node} after its start delay, unless it has exited. */
  SimulatedProcess startWorker(NodeProcess node, long workerId, boolean isResident) {
    SimulatedProcess process = world.createProcess("worker " + workerId);
    processes.add(process);
    process.addExitListener(_ -> processes.remove(process));
    startedCount += isResident ? 0 : 1;
    Side side =
        new Side(
            process,
            process.createScheduler(TASK_DELAY),
            connection -> new Worker(process, connection, workerId, isResident));
    world.runAfter(
        100,
        300,
        () -> {
          if (process.isAlive()) {
            SimulatedConnection.connect(world.time(), world.network(), side, node.getWorkerSide());
          }
        });
    return process;
  }

  /** Returns the running workers and resident executors. */
  List<SimulatedProcess> getProcesses() {
    return processes;
  }

  int getStartedCount() {
    return startedCount;
  }

  /** Like the real process, a worker exits when its connection closes. */
  private final class Worker implements ConnectionListener {
    private final SimulatedProcess process;
    private final WorkerSession session;
    private long cpuNanos;

    Worker(SimulatedProcess process, Connection router, long workerId, boolean isResident) {
      this.process = process;
      ClassLoader udfs = WorkerHosts.class.getClassLoader();
      session =
          new WorkerSession(
              workerId,
              isResident,
              udfs,
              () -> cpuNanos += world.scenario().taskCpuNanos(),
              router);
      session.start();
    }

    @Override
    public void onMessage(ByteBuffer message) {
      session.onMessage(message);
    }

    @Override
    public void onClose() {
      session.onClose();
      process.kill();
    }
  }
}
