package dev.spillway.worker.jar;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A class whose initializer has failed in this executor. The JVM repeats that failure at each later
 * use, so this finds out whether its cause has ended. A lasting defect costs no executor, whose
 * successor would load all models again.
 */
final class FailedClass {
  /** The interval between probes is this fraction of the failure's age, up to the maximum. */
  private static final int AGE_DIVISOR = 10;

  private static final long MAX_INTERVAL_NANOS = SECONDS.toNanos(60);

  /** The maximum interval is at least this multiple of a probe's duration. */
  private static final int DURATION_FACTOR = 20;

  /** Below the shortest timeout of a call. A longer probe continues in the background. */
  private static final long MAX_WAIT_SECONDS = 1;

  private static final long RESTART_INTERVAL_MILLIS = SECONDS.toMillis(60);

  private final BooleanSupplier probe;
  private final Path restartMarker;
  private final LongSupplier monotonicNanos;
  private final long failureNanos;
  private final List<File> missingFiles;
  private final boolean lacksDependency;
  private @Nullable FutureTask<Boolean> runningProbe;
  private volatile long nextProbeNanos;
  private boolean hasProbeFailed;

  /**
   * Creates the state of a class that has just failed with {@code causes}.
   *
   * @param probe blocks, and returns whether another process could initialize the class
   * @param restartMarker a file that the executors of this host share
   */
  FailedClass(
      List<Throwable> causes,
      BooleanSupplier probe,
      Path restartMarker,
      LongSupplier monotonicNanos) {
    this.probe = probe;
    this.restartMarker = restartMarker;
    this.monotonicNanos = monotonicNanos;
    failureNanos = monotonicNanos.getAsLong();
    nextProbeNanos = failureNanos;
    lacksDependency = causes.stream().anyMatch(ClassNotFoundException.class::isInstance);
    missingFiles =
        causes.stream()
            .flatMap(cause -> findFileName(cause).stream())
            .map(File::new)
            .filter(file -> !file.exists())
            .toList();
  }

  /** Returns whether a new executor is expected to initialize the class. It can block for 1 s. */
  boolean hasCauseEnded() {
    if (missingFiles.stream().anyMatch(File::exists)) {
      return true;
    }
    if (lacksDependency) {
      return false;
    }
    if (runningProbe != null && runningProbe.isDone() && finishProbe(runningProbe)) {
      return true;
    }
    if (runningProbe != null || monotonicNanos.getAsLong() - nextProbeNanos < 0) {
      return false;
    }
    runningProbe = new FutureTask<>(this::runProbe);
    Thread.ofPlatform().daemon().name("initializer-probe").start(runningProbe);
    return finishProbe(runningProbe);
  }

  private boolean runProbe() {
    long startNanos = monotonicNanos.getAsLong();
    nextProbeNanos = startNanos + MAX_INTERVAL_NANOS;
    boolean hasSucceeded = probe.getAsBoolean();
    long endNanos = monotonicNanos.getAsLong();
    long durationNanos = endNanos - startNanos;
    long maxNanos = Math.max(MAX_INTERVAL_NANOS, DURATION_FACTOR * durationNanos);
    nextProbeNanos =
        endNanos + Math.clamp((endNanos - failureNanos) / AGE_DIVISOR, durationNanos, maxNanos);
    return hasSucceeded;
  }

  private boolean finishProbe(FutureTask<Boolean> result) {
    boolean hasSucceeded;
    try {
      hasSucceeded = result.get(MAX_WAIT_SECONDS, SECONDS);
    } catch (TimeoutException | InterruptedException e) {
      // An interrupt comes from the UDF, and is cleared after each call anyway.
      return false;
    } catch (ExecutionException e) {
      // The host has no memory or thread for a probe.
      runningProbe = null;
      return false;
    }
    runningProbe = null;
    hasProbeFailed |= !hasSucceeded;
    return hasSucceeded && (hasProbeFailed || tryClaimRestart());
  }

  /**
   * A class that no probe has seen failing may fail only inside executors. Without this limit each
   * of them would end at its first such record, and the view would stall.
   */
  private boolean tryClaimRestart() {
    long ageMillis = System.currentTimeMillis() - restartMarker.toFile().lastModified();
    if (Math.abs(ageMillis) < RESTART_INTERVAL_MILLIS) {
      return false;
    }
    try {
      Files.writeString(restartMarker, ProcessHandle.current().pid() + "\n");
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static Optional<String> findFileName(Throwable cause) {
    if (cause instanceof NoSuchFileException failure) {
      return Optional.ofNullable(failure.getFile());
    }
    // The message is the path, followed by the reason in parentheses.
    return cause instanceof FileNotFoundException
        ? Optional.ofNullable(cause.getMessage())
            .map(text -> text.replaceFirst(" \\([^(]*\\)$", ""))
        : Optional.empty();
  }
}
