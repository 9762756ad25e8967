package dev.spillway.worker;

import dev.spillway.worker.WorkerSession.Evaluation;
import dev.spillway.worker.jar.ExecutorUdfLoader;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Watches the evaluation of one suspected record, and reports a call of {@code Runtime.halt}, whose
 * exit code can look like a kill.
 *
 * <p>Every exit of the JVM takes the lock {@code Shutdown.haltLock}. This monitor holds it, so the
 * caller waits until its stack has been inspected.
 */
final class SuspectMonitor {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final Object HALT_LOCK = findHaltLock();

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Thread taskThread = Thread.currentThread();
  private final Thread monitorThread =
      Thread.ofPlatform().daemon().name("suspect-monitor").unstarted(this::watchEvaluation);
  private final CompletableFuture<Boolean> started = new CompletableFuture<>();
  private final WorkerSession session;
  private volatile boolean isStopped;

  private SuspectMonitor(WorkerSession session) {
    this.session = session;
  }

  /** Starts to watch the calling thread, and returns once no halt can pass unnoticed. */
  static SuspectMonitor start(WorkerSession session) {
    ExitSignals.installHandlers();
    SuspectMonitor monitor = new SuspectMonitor(session);
    monitor.monitorThread.start();
    monitor.started.join();
    return monitor;
  }

  void stop() {
    isStopped = true;
    LockSupport.unpark(monitorThread);
  }

  private void watchEvaluation() {
    synchronized (HALT_LOCK) {
      started.complete(true);
      while (!isStopped) {
        LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
        Evaluation evaluation = session.getEvaluation();
        Optional<ThreadInfo> halting = findHaltingThread();
        if (halting.isPresent()) {
          if (evaluation != null && isHaltOfEvaluation(halting.get())) {
            session.reportFailure(
                evaluation, "the evaluation halted the JVM", halting.get().getStackTrace());
          }
          return;
        }
      }
    }
  }

  private Optional<ThreadInfo> findHaltingThread() {
    return Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds()))
        .filter(thread -> thread != null && thread.getLockInfo() != null)
        .filter(
            thread ->
                thread.getLockInfo().getIdentityHashCode() == System.identityHashCode(HALT_LOCK))
        .findAny()
        .map(thread -> threads.getThreadInfo(thread.getThreadId(), Integer.MAX_VALUE));
  }

  /** Threads that are older than this evaluation belong to the executor or to other records. */
  private boolean isHaltOfEvaluation(ThreadInfo thread) {
    return (thread.getThreadId() == taskThread.threadId()
            || thread.getThreadId() > monitorThread.threadId())
        && Arrays.stream(thread.getStackTrace())
            .noneMatch(frame -> frame.getClassName().equals(ExecutorUdfLoader.class.getName()))
        && !ExitSignals.hasReceivedSignal();
  }

  private static Object findHaltLock() {
    try {
      Field field = Class.forName("java.lang.Shutdown").getDeclaredField("haltLock");
      field.setAccessible(true);
      return field.get(null);
    } catch (ReflectiveOperationException e) {
      System.err.println("This JDK does not allow the detection of Runtime.halt: " + e);
      return new Object();
    }
  }
}
