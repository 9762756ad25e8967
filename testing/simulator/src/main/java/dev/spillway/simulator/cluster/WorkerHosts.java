package dev.spillway.simulator.cluster;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.UdfLoader;
import dev.spillway.simulator.environment.Host;
import dev.spillway.simulator.environment.SimulatedConnection;
import dev.spillway.simulator.environment.SimulatedConnection.Side;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.Scheduler;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.worker.WorkerLease;
import dev.spillway.worker.WorkerSession;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.WorkerMessage.Hello;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Runs the production {@link WorkerSession} in simulated processes. */
final class WorkerHosts {
  private static final int WARM_UP_RECORD_COUNT = 128;

  private final World world;
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private final List<NodeProcess> nodes = new ArrayList<>();
  private int startedCount;

  WorkerHosts(World world) {
    this.world = world;
  }

  /** Lets later workers offer themselves to {@code node}. */
  void addNode(NodeProcess node) {
    nodes.add(node);
    node.getProcess().addExitListener(_ -> nodes.remove(node));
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
    Worker worker = new Worker(process, thread, workerId, defect);
    world.runAfter(
        100,
        300,
        () -> {
          if (defect.get() == ExecutorDefect.EXIT_AT_START) {
            process.kill();
          } else if (process.isAlive()) {
            worker.dial(node, isResident ? ExecutorRole.RESIDENT : ExecutorRole.OWNED);
            if (!isResident) {
              world.runAfter(50, 100, () -> worker.dialBorrowers(node));
            }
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

  /** Takes the scenario's time for each record, and exits when its owner's connection closes. */
  private final class Worker {
    private final SimulatedProcess process;
    private final Scheduler thread;
    private final long workerId;
    private final Supplier<ExecutorDefect> defect;
    private final WorkerLease lease = new WorkerLease();
    private int pendingMessageCount;
    private long busyUntilNanos;
    private long taskNanos;
    private long cpuNanos;

    Worker(
        SimulatedProcess process,
        Scheduler thread,
        long workerId,
        Supplier<ExecutorDefect> defect) {
      this.process = process;
      this.thread = thread;
      this.workerId = workerId;
      this.defect = defect;
    }

    void dial(NodeProcess node, ExecutorRole role) {
      SimulatedConnection.connect(
          world.time(),
          world.network(),
          new Side(
              process,
              thread,
              router -> new RouterLink(new DefectiveConnection(router, defect), role)),
          node.getWorkerSide(new WorkerIdentity(workerId, role == ExecutorRole.RESIDENT)));
    }

    void dialBorrowers(NodeProcess owner) {
      List<NodeProcess> borrowers = new ArrayList<>(nodes);
      borrowers.remove(owner);
      Collections.rotate(borrowers, world.random().nextInt(borrowers.size() + 1));
      if (process.isAlive()) {
        borrowers.stream()
            .limit(ExecutorRole.MAX_ROUTERS_PER_WORKER - 1)
            .forEach(node -> dial(node, ExecutorRole.BORROWED));
      }
    }

    private void reassignLease() {
      long timeoutNanos = pendingMessageCount > 0 ? 0 : lease.reassign(world.time().getNowNanos());
      if (timeoutNanos > 0) {
        thread.schedule(timeoutNanos, this::reassignLease);
      }
    }

    private final class RouterLink implements ConnectionListener {
      private final Connection router;
      private final ExecutorRole role;
      private final WorkerSession session;
      private final Map<Integer, Double> costShareByPlanId = new HashMap<>();
      private boolean isRunningTask;

      RouterLink(Connection router, ExecutorRole role) {
        this.router = router;
        this.role = role;
        UdfLoader udfs = _ -> WorkerHosts.class.getClassLoader();

        session =
            new WorkerSession(
                new Hello(workerId, role),
                udfs,
                Runnable::run,
                this::readCpuNanos,
                () -> 0,
                router);
        session.start();
        if (role != ExecutorRole.BORROWED) {
          lease.setOwner(router);
        }
      }

      /**
       * A task costs its time once, after the first reading. Each round of a warm-up has one
       * reading.
       */
      private long readCpuNanos() {
        long nanos = cpuNanos;
        cpuNanos += taskNanos;
        taskNanos = isRunningTask ? 0 : taskNanos;
        return nanos;
      }

      @Override
      public void onMessage(ByteBuffer bytes) {
        long nanosPerRecord = world.scenario().workers().nanosPerRecord();
        long nowNanos = world.time().getNowNanos();
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos);
        RouterMessage message = RouterMessage.decode(bytes);
        if (message instanceof RouterMessage.LoadPlan load) {
          double costShare = world.scenario().schema().getCostShare(load.plan());
          costShareByPlanId.put(load.planId(), costShare);
          nanosPerRecord = (long) ((double) nanosPerRecord * costShare);
        }
        long durationNanos;
        if (message instanceof RouterMessage.RunTask task) {
          nanosPerRecord =
              (long) ((double) nanosPerRecord * costShareByPlanId.getOrDefault(task.planId(), 1.0));
          durationNanos =
              nanosPerRecord * task.ranges().stream().mapToLong(BatchRange::recordCount).sum();
          busyUntilNanos += durationNanos;
          lease.recordUse(busyUntilNanos);
        } else {
          // A warm-up reports the true cost per record, but its time is part of the start delay.
          durationNanos = nanosPerRecord * WARM_UP_RECORD_COUNT;
        }
        if (message instanceof RouterMessage.RequestLease) {
          lease.request(router);
        }
        pendingMessageCount++;
        thread.schedule(
            busyUntilNanos - nowNanos,
            () -> {
              taskNanos = durationNanos;
              isRunningTask = message instanceof RouterMessage.RunTask;
              session.onMessage(bytes);
              pendingMessageCount--;
              reassignLease();
            });
      }

      @Override
      public void onClose() {
        session.onClose();
        if (role != ExecutorRole.BORROWED || session.isFinished()) {
          process.kill();
        }
      }
    }
  }
}
