package dev.spillway.simulator.cluster;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.mirror.MirrorSource;
import dev.spillway.engine.plan.UdfLoader;
import dev.spillway.simulator.environment.SimulatedConnection;
import dev.spillway.simulator.environment.SimulatedConnection.Side;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.simulator.environment.SimulatedScheduler;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.worker.TaskClock;
import dev.spillway.worker.WorkerInbox;
import dev.spillway.worker.WorkerLease;
import dev.spillway.worker.WorkerSession;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.WorkerMessage.Hello;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Runs the production {@link WorkerSession} in a simulated process. It takes the scenario's time
 * for each record, and exits when its owner's connection closes.
 */
final class SimulatedWorker {
  private static final int WARM_UP_RECORD_COUNT = 128;

  // The CPU times of a new JVM with the fraud example; see journal/onset.md.
  private static final long START_NANOS = TimeUnit.MILLISECONDS.toNanos(130);
  private static final long PLAN_NANOS = TimeUnit.MILLISECONDS.toNanos(22);
  private static final long WARM_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(63);
  private static final long INITIALIZATION_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The JIT compiler's work decays with this much CPU time of tasks. */
  private static final double COMPILATION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final double COLD_EXTRA_COST = 1.8;

  private final World world;
  private final SimulatedProcess process;
  private final SimulatedScheduler thread;
  private final long workerId;
  private final MirrorSource mirrors;
  private final Supplier<ExecutorDefect> defect;
  private final boolean startsCold;
  private final WorkerLease lease = new WorkerLease();
  private final WorkerInbox<Runnable> inbox = new WorkerInbox<>();
  private boolean isBusy;
  private boolean isInitialized;
  private long taskNanos;
  private long cpuNanos;
  private long totalTaskNanos;

  SimulatedWorker(
      World world,
      SimulatedProcess process,
      long workerId,
      MirrorSource mirrors,
      Supplier<ExecutorDefect> defect,
      boolean startsCold) {
    this.world = world;
    this.process = process;
    this.workerId = workerId;
    this.mirrors = mirrors;
    this.defect = defect;
    this.startsCold = startsCold;
    thread = process.createScheduler(world.scenario().workers().messageDelay());
  }

  /** Runs {@code onStarted} when the JVM is ready to dial. */
  void startJvm(Runnable onStarted) {
    if (startsCold) {
      thread.compute(START_NANOS, getLoadCores(), onStarted);
    } else {
      onStarted.run();
    }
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

  /** Returns 1 for a new JVM, and 0 once its code is compiled. */
  private double getColdShare() {
    return startsCold ? Math.exp(-(double) totalTaskNanos / COMPILATION_NANOS) : 0;
  }

  /** The compiler threads run beside the task thread. */
  private double getLoadCores() {
    return 1 + 0.6 * getColdShare();
  }

  private void handleNextMessage() {
    if (isBusy) {
      return;
    }
    Runnable handler = inbox.poll();
    if (handler != null) {
      isBusy = true;
      handler.run();
      return;
    }
    long timeoutNanos = lease.reassign(world.time().getNowNanos());
    if (timeoutNanos > 0) {
      thread.schedule(timeoutNanos, this::handleNextMessage);
    }
  }

  private final class RouterLink implements ConnectionListener, TaskClock {
    private final Connection router;
    private final ExecutorRole role;
    private final WorkerSession session;
    private final Map<Integer, Long> nanosPerRecordByPlanId = new HashMap<>();
    private boolean isRunningTask;
    private long nextReadingNanos;

    RouterLink(Connection router, ExecutorRole role) {
      this.router = router;
      this.role = role;
      UdfLoader udfs = _ -> SimulatedWorker.class.getClassLoader();
      session =
          new WorkerSession(
              new Hello(workerId, role), udfs, mirrors, Runnable::run, this, lease, router);
      session.start();
      if (role != ExecutorRole.BORROWED) {
        lease.setOwner(router);
      }
    }

    @Override
    public void onMessage(ByteBuffer bytes) {
      RouterMessage message = RouterMessage.decode(bytes);
      long arrivalNanos = world.time().getNowNanos();
      lease.recordArrival(router, message, arrivalNanos);
      inbox.add(router, message, () -> startMessage(message, arrivalNanos));
      handleNextMessage();
    }

    @Override
    public void onClose() {
      session.onClose();
      if (role != ExecutorRole.BORROWED || session.isFinished()) {
        process.kill();
      }
    }

    private void startMessage(RouterMessage message, long arrivalNanos) {
      nextReadingNanos = world.time().getNowNanos();
      long reportedNanos = 0;
      long workNanos = 0;
      if (message instanceof RouterMessage.LoadPlan load) {
        double costShare = world.scenario().schema().getCostShare(load.plan());
        long nanosPerRecord = (long) (world.scenario().workers().nanosPerRecord() * costShare);
        nanosPerRecordByPlanId.put(load.planId(), nanosPerRecord);
        // A warm-up reports the true cost per record, whatever its duration.
        reportedNanos = nanosPerRecord * WARM_UP_RECORD_COUNT;
        if (startsCold && role == ExecutorRole.OWNED) {
          isInitialized = load.warmUpMillis() > 0;
          workNanos = PLAN_NANOS + (isInitialized ? WARM_UP_NANOS : 0);
        }
      } else if (message instanceof RouterMessage.RunTask task) {
        workNanos = computeTaskNanos(task);
        reportedNanos = workNanos;
      }
      long finalReportedNanos = reportedNanos;
      thread.compute(
          workNanos,
          getLoadCores(),
          () -> finishMessage(message, arrivalNanos, finalReportedNanos));
    }

    private long computeTaskNanos(RouterMessage.RunTask task) {
      long recordCount = task.ranges().stream().mapToLong(BatchRange::recordCount).sum();
      long warmNanos = recordCount * nanosPerRecordByPlanId.getOrDefault(task.planId(), 0L);
      long nanos = (long) (warmNanos * (1 + COLD_EXTRA_COST * getColdShare()));
      totalTaskNanos += nanos;
      nanos += startsCold && !isInitialized ? INITIALIZATION_NANOS : 0;
      isInitialized = true;
      return nanos;
    }

    private void finishMessage(RouterMessage message, long arrivalNanos, long reportedNanos) {
      taskNanos = reportedNanos;
      isRunningTask = message instanceof RouterMessage.RunTask;
      session.handleMessage(message, arrivalNanos);
      isBusy = false;
      handleNextMessage();
    }

    /** A task is evaluated at the end of its simulated time, so its first reading is its start. */
    @Override
    public long getMonotonicNanos() {
      long nanos = nextReadingNanos;
      nextReadingNanos = world.time().getNowNanos();
      return nanos;
    }

    @Override
    public long getWaitNanos() {
      return 0;
    }

    /**
     * A task costs its time once, after the first reading. Each round of a warm-up has one reading.
     */
    @Override
    public long getCpuNanos() {
      long nanos = cpuNanos;
      cpuNanos += taskNanos;
      taskNanos = isRunningTask ? 0 : taskNanos;
      return nanos;
    }
  }
}
