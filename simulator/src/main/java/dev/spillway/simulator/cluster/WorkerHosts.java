package dev.spillway.simulator.cluster;

import dev.spillway.engine.BatchRange;
import dev.spillway.engine.plan.UdfLoader;
import dev.spillway.simulator.environment.Host;
import dev.spillway.simulator.environment.SimulatedConnection;
import dev.spillway.simulator.environment.SimulatedConnection.Side;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.Scheduler;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.worker.WorkerSession;
import dev.spillway.worker.protocol.RouterMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Runs the production {@link WorkerSession} in simulated processes. */
final class WorkerHosts {
  private static final int WARM_UP_RECORD_COUNT = 128;

  private final World world;
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private int startedCount;

  WorkerHosts(World world) {
    this.world = world;
  }

  /** Returns a process that dials {@code node} after its start delay, unless it has exited. */
  SimulatedProcess startWorker(NodeProcess node, long workerId, boolean isResident) {
    SimulatedProcess process =
        world.createProcess(
            "worker " + workerId, isResident ? node.getProcess().getHost() : new Host());
    processes.add(process);
    process.addExitListener(_ -> processes.remove(process));
    startedCount += isResident ? 0 : 1;
    Scheduler thread = process.createScheduler(world.scenario().workers().messageDelay());
    Supplier<ExecutorDefect> defect =
        isResident ? node::getExecutorDefect : () -> ExecutorDefect.NONE;
    Side side =
        new Side(
            process,
            thread,
            router ->
                new Worker(
                    process,
                    thread,
                    new DefectiveConnection(router, defect),
                    workerId,
                    isResident));
    world.runAfter(
        100,
        300,
        () -> {
          if (defect.get() == ExecutorDefect.EXIT_AT_START) {
            process.kill();
          } else if (process.isAlive()) {
            SimulatedConnection.connect(
                world.time(),
                world.network(),
                side,
                node.getWorkerSide(new WorkerIdentity(workerId, isResident)));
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

  /** Takes the scenario's time for each record, and exits when its connection closes. */
  private final class Worker implements ConnectionListener {
    private final SimulatedProcess process;
    private final Scheduler thread;
    private final WorkerSession session;
    private long busyUntilNanos;
    private long taskNanos;
    private long cpuNanos;

    Worker(
        SimulatedProcess process,
        Scheduler thread,
        Connection router,
        long workerId,
        boolean isResident) {
      this.process = process;
      this.thread = thread;
      UdfLoader udfs = _ -> WorkerHosts.class.getClassLoader();
      // The session reads the CPU clock before and after each task.
      session =
          new WorkerSession(
              workerId, isResident, udfs, Runnable::run, () -> cpuNanos += taskNanos, router);
      session.start();
    }

    @Override
    public void onMessage(ByteBuffer message) {
      long nanosPerRecord = world.scenario().workers().nanosPerRecord();
      long nowNanos = world.time().getNowNanos();
      busyUntilNanos = Math.max(busyUntilNanos, nowNanos);
      long durationNanos;
      if (RouterMessage.decode(message) instanceof RouterMessage.RunTask task) {
        durationNanos =
            nanosPerRecord * task.ranges().stream().mapToLong(BatchRange::recordCount).sum();
        busyUntilNanos += durationNanos;
      } else {
        // A warm-up reports the true cost per record, but its time is part of the start delay.
        durationNanos = nanosPerRecord * WARM_UP_RECORD_COUNT;
      }
      thread.schedule(
          busyUntilNanos - nowNanos,
          () -> {
            taskNanos = durationNanos;
            session.onMessage(message);
          });
    }

    @Override
    public void onClose() {
      session.onClose();
      process.kill();
    }
  }
}
