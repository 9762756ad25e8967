package dev.spillway.worker.jar;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a failed class initialization is the record's failure or the executor's. The JVM
 * never repeats an initialization, so only a new process can learn that its cause has ended.
 */
final class InitializerFailures {
  /** A defective initializer causes dead letters, and costs one executor in this time. */
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A chain of causes can have a cycle. */
  private static final int MAX_CAUSE_COUNT = 32;

  private OptionalLong firstFailureNanos = OptionalLong.empty();

  /**
   * Throws a {@link LinkageError} if {@code failure} must end this executor instead of a record.
   */
  void checkFailure(String functionName, Throwable failure, boolean isInputReal) {
    List<Throwable> causes = listCauses(failure);
    if (causes.stream().noneMatch(InitializerFailures::isInitializerError)) {
      return;
    }
    long nowNanos = System.nanoTime();
    firstFailureNanos = OptionalLong.of(firstFailureNanos.orElse(nowNanos));
    if (!isInputReal
        || causes.stream().anyMatch(InitializerFailures::dependsOnHost)
        || nowNanos - firstFailureNanos.getAsLong() > RETRY_INTERVAL_NANOS) {
      throw new LinkageError(
          "function " + functionName + " cannot initialize a class: " + causes.getLast(), failure);
    }
  }

  private static List<Throwable> listCauses(Throwable failure) {
    List<Throwable> causes = new ArrayList<>();
    for (Throwable cause = failure;
        cause != null && causes.size() < MAX_CAUSE_COUNT;
        cause = cause.getCause()) {
      causes.add(cause);
    }
    return causes;
  }

  /** The JVM wraps an initializer's exceptions, but not its errors. */
  private static boolean isInitializerError(Throwable cause) {
    return cause instanceof ExceptionInInitializerError
        || (cause instanceof LinkageError
            && Arrays.stream(cause.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
  }

  private static boolean dependsOnHost(Throwable cause) {
    return cause instanceof IOException || cause instanceof UnsatisfiedLinkError;
  }
}
