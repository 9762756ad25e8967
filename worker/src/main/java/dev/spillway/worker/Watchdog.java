package dev.spillway.worker;

import dev.spillway.transport.Connection;
import dev.spillway.worker.protocol.RouterMessage;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Tells the router when user code hangs or calls {@code System.exit}, and ends the process.
 *
 * <p>A report is evidence against a record, so a paused or starved process must not produce one.
 * The watchdog therefore counts CPU time and its own checks, never elapsed time.
 */
final class Watchdog {
  private static final int CHECK_INTERVAL_MILLIS = 250;

  /** A thread in a blocking system call looks like a starved one, so it gets a longer timeout. */
  private static final int RUNNABLE_TIMEOUT_FACTOR = 4;

  private static final int HANG_EXIT_CODE = 3;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Thread taskThread = Thread.currentThread();
  private volatile @Nullable WorkerSession session;

  Watchdog() {
    threads.setThreadContentionMonitoringEnabled(true);
  }

  /** Starts to watch the thread that created this object. */
  void start() {
    Thread.ofPlatform().daemon().name("watchdog").start(this::detectHang);
    Runtime.getRuntime().addShutdownHook(new Thread(this::reportExit, "exit-reporter"));
  }

  /** Creates the session that this watchdog watches from now on. */
  WorkerSession createSession(long workerId, boolean isResident, Connection router) {
    WorkerSession created =
        new WorkerSession(
            workerId,
            isResident,
            _ -> ClassLoader.getSystemClassLoader(),
            // The first class that a JVM generates takes tens of milliseconds.
            task -> Thread.ofPlatform().daemon().name("shape-compiler").start(task),
            this::getCpuNanos,
            router);
    session = created;
    return created;
  }

  /**
   * Returns the task thread's CPU time plus the time for which it has slept or waited. Without the
   * latter, a UDF that waits would look cheap, and get tasks that exceed their timeout.
   */
  private long getCpuNanos() {
    long waitedMillis = threads.getThreadInfo(taskThread.threadId()).getWaitedTime();
    return threads.getCurrentThreadCpuTime() + TimeUnit.MILLISECONDS.toNanos(waitedMillis);
  }

  private void detectHang() {
    while (true) {
      waitForNextCheck();
      WorkerSession current = session;
      RouterMessage message = current == null ? null : current.getRunningMessage();
      if (current != null && message != null && isHung(current, message)) {
        int timeoutMillis = WorkerSession.getTimeoutMillis(message);
        current.reportFailure(message, "the evaluation ran longer than " + timeoutMillis + " ms");
        Runtime.getRuntime().halt(HANG_EXIT_CODE);
      }
    }
  }

  /** Blocks until {@code message} is done or has exceeded its timeout. */
  @SuppressWarnings("ReferenceEquality") // The same message object, not an equal one.
  private boolean isHung(WorkerSession current, RouterMessage message) {
    long timeoutMillis = WorkerSession.getTimeoutMillis(message);
    long startCpuNanos = threads.getThreadCpuTime(taskThread.threadId());
    long observedMillis = 0;
    long waitingMillis = 0;
    while (true) {
      waitForNextCheck();
      long cpuNanos = threads.getThreadCpuTime(taskThread.threadId()) - startCpuNanos;
      observedMillis += CHECK_INTERVAL_MILLIS;
      waitingMillis += taskThread.getState() == Thread.State.RUNNABLE ? 0 : CHECK_INTERVAL_MILLIS;
      if (current.getRunningMessage() != message) {
        return false;
      }
      if (TimeUnit.NANOSECONDS.toMillis(cpuNanos) + waitingMillis >= timeoutMillis
          || observedMillis >= RUNNABLE_TIMEOUT_FACTOR * timeoutMillis) {
        return true;
      }
    }
  }

  /** Signals run shutdown hooks too, so only an exit from the task thread is reported. */
  private void reportExit() {
    WorkerSession current = session;
    RouterMessage message = current == null ? null : current.getRunningMessage();
    if (current != null
        && message != null
        && Arrays.stream(taskThread.getStackTrace()).anyMatch(Watchdog::isExitCall)) {
      current.reportFailure(message, "the evaluation called System.exit");
    }
  }

  private static boolean isExitCall(StackTraceElement frame) {
    return frame.getClassName().equals("java.lang.Runtime") && frame.getMethodName().equals("exit");
  }

  private static void waitForNextCheck() {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(CHECK_INTERVAL_MILLIS));
  }
}
