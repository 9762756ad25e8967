package dev.spillway.worker.jar;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Tells the failures that depend on an executor's process from those of one call. */
public final class UdfFailures {
  /** A chain of causes can have a cycle. */
  private static final int MAX_CAUSE_COUNT = 32;

  private UdfFailures() {}

  /**
   * Returns the error in {@code failure} or its causes that shows a class or native library which
   * could not be loaded, linked or initialized. The JVM wraps the exceptions of an initializer in a
   * {@link LinkageError}, but passes its errors on unchanged.
   */
  public static Optional<Error> findLoadingError(Throwable failure) {
    return listErrors(failure).stream()
        .filter(error -> error instanceof LinkageError || isInInitializer(error.getStackTrace()))
        .findFirst();
  }

  static Optional<Error> findOutOfMemoryError(Throwable failure) {
    return listErrors(failure).stream().filter(OutOfMemoryError.class::isInstance).findFirst();
  }

  /** Returns whether {@code stack} has a frame of a static initializer. */
  public static boolean isInInitializer(StackTraceElement[] stack) {
    return Arrays.stream(stack).anyMatch(frame -> frame.getMethodName().equals("<clinit>"));
  }

  /** Returns {@code failure} and its innermost cause as text. */
  public static String describeFailure(Throwable failure) {
    List<Throwable> causes = listCauses(failure);
    return causes.size() == 1 ? failure.toString() : failure + ", caused by " + causes.getLast();
  }

  private static List<Error> listErrors(Throwable failure) {
    return listCauses(failure).stream()
        .filter(Error.class::isInstance)
        .map(Error.class::cast)
        .toList();
  }

  private static List<Throwable> listCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(MAX_CAUSE_COUNT)
        .toList();
  }
}
