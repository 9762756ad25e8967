package dev.spillway.worker.jar;

import java.util.Arrays;

/**
 * Observes the static initializers of UDF classes on all threads of this process. A call can wait
 * for one that runs on another thread, and an initializer can start threads that outlive it. No
 * record determines what either of them does. Thread-safe.
 */
public final class UdfInitializers {
  /** The JVM calls {@code childValue} on the thread that creates another. */
  private static final InheritableThreadLocal<Boolean> THREAD_OBSERVER =
      new InheritableThreadLocal<>() {
        @Override
        protected Boolean childValue(Boolean parentValue) {
          if (!hasCreatedThread && hasUdfInitializer(Thread.currentThread().getStackTrace())) {
            hasCreatedThread = true;
          }
          return parentValue;
        }
      };

  private static volatile boolean hasCreatedThread;

  private UdfInitializers() {}

  /** Observes the threads that the calling thread and its descendants create from now on. */
  static void observeNewThreads() {
    THREAD_OBSERVER.set(true);
  }

  public static boolean hasCreatedThread() {
    return hasCreatedThread;
  }

  public static boolean isAnyRunning() {
    return Thread.getAllStackTraces().values().stream()
        .anyMatch(UdfInitializers::hasUdfInitializer);
  }

  /** Returns whether {@code frame} belongs to a class of a UDF jar. */
  public static boolean isUdfFrame(StackTraceElement frame) {
    return VerifyingClassLoader.NAME.equals(frame.getClassLoaderName());
  }

  private static boolean hasUdfInitializer(StackTraceElement[] stack) {
    return UdfFailures.isInInitializer(
        Arrays.stream(stack).filter(UdfInitializers::isUdfFrame).toArray(StackTraceElement[]::new));
  }
}
