package dev.spillway.worker.jar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;

/**
 * Decides whether a failed class initialization is the record's failure or the executor's. The JVM
 * never repeats an initialization, so only a new process can learn that its cause has ended.
 */
final class InitializerFailures {
  /** A successor loads all models again, so a defect must not cost many executors. */
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** The C library's descriptions of the errors that no UDF jar can cause or correct. */
  private static final Pattern HOST_ERROR =
      Pattern.compile(
          "No space left on device|Disk quota exceeded|Too many open files|Cannot allocate memory|Input/output error");

  private static final String REPEATED_FAILURE_PREFIX = "Could not initialize class ";

  /** A chain of causes can have a cycle. */
  private static final int MAX_CAUSE_COUNT = 32;

  private final LongSupplier monotonicNanos;

  /** By function name, the first failure since the last success. */
  private final Map<String, Long> firstFailureNanos = new HashMap<>();

  InitializerFailures(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
  }

  boolean hasFailures() {
    return !firstFailureNanos.isEmpty();
  }

  void recordSuccess(String functionName) {
    firstFailureNanos.remove(functionName);
  }

  /** Throws an {@link Error} if {@code failure} must end this executor instead of a record. */
  void checkFailure(String functionName, Throwable failure, boolean isInputReal) {
    List<Throwable> causes = listCauses(failure);
    for (Throwable cause : causes) {
      if (cause instanceof OutOfMemoryError error) {
        throw error;
      }
    }
    if (causes.stream().anyMatch(InitializerFailures::isInitializerError)
        && (!isInputReal
            || causes.stream().anyMatch(InitializerFailures::isHostError)
            || isRetryDue(functionName))) {
      throw new LinkageError(
          "function " + functionName + " cannot initialize a class: " + causes.getLast(), failure);
    }
  }

  /** Returns the class whose initializer has caused {@code causes}, now or in an earlier call. */
  static Optional<String> findClassName(List<Throwable> causes) {
    for (Throwable cause : causes) {
      String message = String.valueOf(cause.getMessage());
      if (cause instanceof NoClassDefFoundError && message.startsWith(REPEATED_FAILURE_PREFIX)) {
        return Optional.of(message.substring(REPEATED_FAILURE_PREFIX.length()));
      }
    }
    // The outermost initializer is the one that later calls use.
    return causes.stream()
        .dropWhile(cause -> !isInitializerError(cause))
        .flatMap(cause -> Arrays.stream(cause.getStackTrace()))
        .filter(InitializerFailures::isInitializer)
        .map(StackTraceElement::getClassName)
        .reduce((_, outer) -> outer);
  }

  private boolean isRetryDue(String functionName) {
    long nowNanos = monotonicNanos.getAsLong();
    return nowNanos - firstFailureNanos.computeIfAbsent(functionName, _ -> nowNanos)
        > RETRY_INTERVAL_NANOS;
  }

  static List<Throwable> listCauses(Throwable failure) {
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
            && Arrays.stream(cause.getStackTrace()).anyMatch(InitializerFailures::isInitializer));
  }

  private static boolean isInitializer(StackTraceElement frame) {
    return frame.getMethodName().equals("<clinit>");
  }

  private static boolean isHostError(Throwable cause) {
    return HOST_ERROR.matcher(String.valueOf(cause.getMessage())).find();
  }
}
