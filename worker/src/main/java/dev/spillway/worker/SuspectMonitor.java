package dev.spillway.worker;

import dev.spillway.worker.WorkerSession.Evaluation;
import dev.spillway.worker.jar.ExecutorUdfLoader;
import dev.spillway.worker.jar.UdfInitializers;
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
        Optional<ThreadInfo> halting = findHaltingThread();
        if (halting.isPresent()) {
          // The evaluation can start while the threads are being listed, so it is read afterwards.
          Evaluation evaluation = session.getEvaluation();
          if (evaluation != null && !isRequestedByExecutor(halting.get())) {
            reportHalt(evaluation, halting.get());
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

  /**
   * Threads that are older than this evaluation belong to the executor, to an initializer or to
   * other records. Once an initializer has created a thread, any other thread may work for it.
   */
  private void reportHalt(Evaluation evaluation, ThreadInfo thread) {
    boolean isTaskThread = thread.getThreadId() == taskThread.threadId();
    boolean isNewThread = thread.getThreadId() > monitorThread.threadId();
    StackTraceElement[] stack = thread.getStackTrace();
    if (!isTaskThread
        && UdfInitializers.hasCreatedThread()
        && (isNewThread || Arrays.stream(stack).anyMatch(UdfInitializers::isUdfFrame))) {
      session.reportStateFailure(
          evaluation, "a function halted the JVM in a thread of a static initializer");
    } else if (isTaskThread || isNewThread) {
      session.reportFailure(evaluation, "the evaluation halted the JVM", stack);
    }
  }

  private static boolean isRequestedByExecutor(ThreadInfo halting) {
    return ExitSignals.hasReceivedSignal()
        || Arrays.stream(halting.getStackTrace())
            .anyMatch(frame -> frame.getClassName().equals(ExecutorUdfLoader.class.getName()));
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
