package dev.spillway.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.spillway.engine.mirror.MirrorSource;
import dev.spillway.engine.plan.UdfLoader;
import dev.spillway.transport.Connection;
import dev.spillway.worker.WorkerSession.Evaluation;
import dev.spillway.worker.jar.ExecutorUdfLoader;
import dev.spillway.worker.jar.JarCache;
import dev.spillway.worker.jar.JarDownloader;
import dev.spillway.worker.jar.SharedProcess;
import dev.spillway.worker.jar.UdfFailures;
import dev.spillway.worker.jar.UdfInitializers;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.ExitCodes;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.WorkerMessage;
import dev.spillway.worker.table.ExecutorMirrors;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Watches the task thread. It reports that a long task is alive, and aborts one that is too large.
 * If a UDF call hangs or calls {@code System.exit}, it reports that and ends the process.
 *
 * <p>A report is evidence against a record, so a paused or starved process must not produce one.
 * The watchdog therefore counts CPU time and its own checks, never elapsed time, and subtracts the
 * wait for a core.
 */
final class Watchdog implements TaskClock {
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Counted from the first step, because smaller tasks would repeat the decompression. */
  private static final long MAX_TASK_NANOS = MILLISECONDS.toNanos(300);

  /** A deadlock of class initializers looks like starvation, so it gets a longer timeout. */
  private static final int RUNNABLE_TIMEOUT_FACTOR = 4;

  /** Static initializers may load large models, and run inside the first call of a UDF. */
  private static final long INITIALIZER_TIMEOUT_NANOS = MILLISECONDS.toNanos(60_000);

  /** No view's task runs during a warm-up, so a longer initializer is left to the first task. */
  private static final long WARM_UP_INITIALIZER_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_000);

  private final Thread taskThread = Thread.currentThread();
  private final UdfLoader udfs;
  private final MirrorSource mirrors;

  /** Time in blocking system calls, which the JVM does not count as waiting. */
  private final AtomicLong nativeWaitNanos = new AtomicLong();

  private volatile @Nullable WorkerSession session;
  private volatile boolean isStopped;
  private @Nullable WorkerSession syntheticSession;

  /** Loads at the first use, which a worker overlaps with its handshake. */
  private static final class Threads {
    static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
  }

  /** {@code sharedProcess} is null if no other executor runs in this process. */
  Watchdog(
      NodeDialer dialer,
      List<String> nodes,
      @Nullable SharedProcess sharedProcess,
      boolean isTraining) {
    mirrors = new ExecutorMirrors(nodes, dialer, isTraining);
    JarCache cache = new JarCache(Path.of(System.getProperty(JarCache.DIRECTORY_PROPERTY)));
    udfs =
        new ExecutorUdfLoader(
            new JarDownloader(cache, nodes, dialer), this::recordFailedCall, sharedProcess);
  }

  /** Starts to watch the thread that created this object. */
  void start() {
    Threads.BEAN.setThreadContentionMonitoringEnabled(true);
    Thread.ofPlatform().daemon().name("watchdog").start(this::watchEvaluations);
    Runtime.getRuntime().addShutdownHook(new Thread(this::reportExit, "exit-reporter"));
  }

  /** Ends the watch. Requires that no evaluation is running. */
  void stop() {
    isStopped = true;
  }

  /** Creates a session whose messages the watched thread handles. Thread-safe. */
  WorkerSession createSession(WorkerMessage.Hello hello, WorkerLease lease, Connection router) {
    return new WorkerSession(
        hello,
        udfs,
        mirrors,
        // The first class that a JVM generates takes tens of milliseconds.
        task -> Thread.ofPlatform().daemon().name("shape-compiler").start(task),
        this,
        lease,
        router);
  }

  /** Creates the session for synthetic input, whose failures are not logged. */
  WorkerSession createSyntheticSession() {
    syntheticSession =
        createSession(
            new WorkerMessage.Hello(0, ExecutorRole.OWNED), new WorkerLease(), WarmUp.NO_ROUTER);
    return syntheticSession;
  }

  /** Passes {@code message} to {@code receiver} on the watched thread. */
  void deliverMessage(WorkerSession receiver, RouterMessage message, long arrivalNanos) {
    session = receiver;
    if (message instanceof RouterMessage.LoadPlan request && request.plan().callsUdf()) {
      ExitSignals.startInstallation();
    }
    SuspectMonitor monitor =
        message instanceof RouterMessage.RunTask task && WorkerSession.isSuspect(task)
            ? SuspectMonitor.start(receiver)
            : null;
    try {
      receiver.handleMessage(message, arrivalNanos);
    } finally {
      if (monitor != null) {
        monitor.stop();
      }
    }
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getCpuNanos() {
    return Threads.BEAN.getCurrentThreadCpuTime();
  }

  @Override
  public long getWaitNanos() {
    long waitedMillis = Threads.BEAN.getThreadInfo(taskThread.threadId()).getWaitedTime();
    return MILLISECONDS.toNanos(waitedMillis) + nativeWaitNanos.get();
  }

  private void watchEvaluations() {
    while (!isStopped) {
      LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
      WorkerSession current = session;
      Evaluation evaluation = current == null ? null : current.getEvaluation();
      if (current != null && evaluation != null && isHung(current, evaluation)) {
        String reason = "the evaluation ran longer than " + evaluation.getTimeoutMillis() + " ms";
        current.reportFailure(evaluation, reason, taskThread.getStackTrace());
        Runtime.getRuntime().halt(ExitCodes.FAILED);
      }
    }
  }

  /** Blocks until {@code evaluation} is done, or one of its steps has exceeded the timeout. */
  private boolean isHung(WorkerSession current, Evaluation evaluation) {
    long initializerTimeoutNanos =
        evaluation.isTask() ? INITIALIZER_TIMEOUT_NANOS : WARM_UP_INITIALIZER_TIMEOUT_NANOS;
    long cpuNanos = Threads.BEAN.getThreadCpuTime(taskThread.threadId());
    long stepCount = evaluation.getStepCount();
    long stageNumber = evaluation.getStageNumber();
    long workNumber = evaluation.getWorkNumber();
    long stageNanos = 0;
    long initializerNanos = 0;
    long taskNanos = 0;
    long stepNanos = 0;
    long observedStepNanos = 0;
    ProcessTreeSample sample = null;
    while (Math.max(stepNanos - initializerNanos, observedStepNanos / RUNNABLE_TIMEOUT_FACTOR)
        < MILLISECONDS.toNanos(evaluation.getTimeoutMillis())) {
      LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
      long usedCpuNanos = Threads.BEAN.getThreadCpuTime(taskThread.threadId()) - cpuNanos;
      ThreadInfo thread = Threads.BEAN.getThreadInfo(taskThread.threadId());
      if (!evaluation.equals(current.getEvaluation())) {
        return false;
      }
      cpuNanos += usedCpuNanos;
      if (thread.isInNative() && stepCount > 0) {
        nativeWaitNanos.addAndGet(Math.max(0, CHECK_INTERVAL_NANOS - usedCpuNanos));
      }
      boolean isWaiting = thread.isInNative() || thread.getThreadState() != Thread.State.RUNNABLE;
      long usedNanos = isWaiting ? CHECK_INTERVAL_NANOS : usedCpuNanos;
      taskNanos += stepCount > 0 ? usedNanos : 0;
      long previousStageNumber = stageNumber;
      stageNumber = evaluation.getStageNumber();
      stageNanos = stageNumber == previousStageNumber ? stageNanos + usedNanos : 0;
      long previousWorkNumber = workNumber;
      workNumber = evaluation.getWorkNumber();
      boolean isSameStep = stageNumber == previousStageNumber && workNumber == previousWorkNumber;
      ProcessTreeSample previousSample = sample;
      sample = isSameStep && isWaiting ? ProcessTreeSample.takeSample(previousSample) : null;
      long unloadedNanos =
          sample == null ? usedNanos : sample.estimateUnloadedNanos(previousSample, usedNanos);
      stepNanos = isSameStep ? stepNanos + unloadedNanos : 0;
      // Unlike a deadlocked thread, a starved one uses some CPU time.
      observedStepNanos =
          isSameStep && usedNanos == 0 ? observedStepNanos + CHECK_INTERVAL_NANOS : 0;
      if (!isSameStep) {
        initializerNanos = 0;
      } else if (initializerNanos < initializerTimeoutNanos
          && (UdfFailures.isInInitializer(taskThread.getStackTrace())
              || UdfInitializers.isAnyRunning())) {
        // A thread that waits for another's initializer is runnable, and uses no CPU time.
        initializerNanos += usedNanos == 0 ? CHECK_INTERVAL_NANOS : unloadedNanos;
        observedStepNanos = 0;
        // Smaller tasks would wait for it just as long.
        taskNanos = 0;
        evaluation.hasRunInitializer = true;
      }
      stepCount = evaluation.getStepCount();
      // Before the first step, only built-in work tells a slow record from a cold JVM.
      boolean isSlow =
          stepCount > 0
              ? stageNanos >= CHECK_INTERVAL_NANOS
              : workNumber > 0 && stageNanos >= MAX_TASK_NANOS;
      current.reportProgress(evaluation, isSlow);
      if (taskNanos >= MAX_TASK_NANOS) {
        current.abort(evaluation);
      }
    }
    return true;
  }

  /** Other threads run shutdown hooks too, so only an exit from the task thread is reported. */
  private void reportExit() {
    WorkerSession current = session;
    Evaluation evaluation = current == null ? null : current.getEvaluation();
    if (current != null
        && evaluation != null
        && Arrays.stream(taskThread.getStackTrace()).anyMatch(Watchdog::isExitCall)) {
      current.reportFailure(
          evaluation, "the evaluation called System.exit", taskThread.getStackTrace());
    }
  }

  /** Returns false, and records nothing, if the input is synthetic. */
  private boolean recordFailedCall() {
    WorkerSession current = session;
    Evaluation evaluation = current == null ? null : current.getEvaluation();
    if (evaluation == null || !evaluation.isTask() || Objects.equals(current, syntheticSession)) {
      return false;
    }
    evaluation.hasFailedCall = true;
    return true;
  }

  private static boolean isExitCall(StackTraceElement frame) {
    return frame.getClassName().equals("java.lang.Runtime") && frame.getMethodName().equals("exit");
  }
}
