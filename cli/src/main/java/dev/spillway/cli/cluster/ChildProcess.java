package dev.spillway.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.transport.PrivateDirectories;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node or launcher that can be started again and again. Not thread-safe. */
final class ChildProcess {
  private static final int MAX_REPORTED_LOG_BYTES = 4096;
  static final long MAX_LOG_BYTES = 64L << 20;

  private final String name;
  private final Supplier<ProcessBuilder> builders;
  private final Path pidFile;
  private final Path logFile;
  private @Nullable Process process;
  private long logStartOffset;
  private long startNanos;

  /** The process writes to {@code root/logs/NAME.log}, and its id is in {@code root/NAME/pid}. */
  ChildProcess(Path root, String name, Supplier<ProcessBuilder> builders) {
    this.name = name;
    pidFile = root.resolve(name).resolve("pid");
    logFile = root.resolve("logs").resolve(name + ".log");
    this.builders = builders;
    startNanos = System.nanoTime();
  }

  String getName() {
    return name;
  }

  /** Forgets the process that has exited. The next one is due at {@code nanos}. */
  void scheduleStart(long nanos) {
    process = null;
    startNanos = nanos;
  }

  /** Returns whether a process was started. */
  boolean startIfDue(long nowNanos) throws IOException {
    if (process != null || nowNanos - startNanos < 0) {
      return false;
    }
    PrivateDirectories.createDirectory(Objects.requireNonNull(logFile.getParent()));
    logStartOffset = logFile.toFile().length();
    process =
        builders
            .get()
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
    ClusterFiles.replaceFile(pidFile, process.pid() + "\n");
    return true;
  }

  OptionalInt findExitCode() {
    return process == null || process.isAlive()
        ? OptionalInt.empty()
        : OptionalInt.of(process.exitValue());
  }

  /** Returns the error message with which the latest process ended, or else its last output. */
  String readFailure() throws IOException {
    try (InputStream input = Files.newInputStream(logFile)) {
      input.skipNBytes(Math.max(logStartOffset, Files.size(logFile) - MAX_REPORTED_LOG_BYTES));
      String output = "\n" + new String(input.readAllBytes(), UTF_8);
      int errorIndex = output.lastIndexOf("\nerror: ");
      return errorIndex < 0
          ? output.stripTrailing()
          : output.substring(errorIndex + "\nerror: ".length()).split("\n(?! )", 2)[0];
    }
  }

  /**
   * Moves the content of a log above {@link #MAX_LOG_BYTES} to {@code NAME.log.1}. The process
   * keeps its descriptor, so the file is copied and truncated, which loses a line that is written
   * between the two. On a full disk it is only truncated.
   */
  void rotateLog() throws IOException {
    if (logFile.toFile().length() > MAX_LOG_BYTES) {
      try {
        Files.copy(
            logFile, logFile.resolveSibling(name + ".log.1"), StandardCopyOption.REPLACE_EXISTING);
      } finally {
        Files.write(logFile, new byte[0]);
        logStartOffset = 0;
      }
    }
  }

  /** Sends SIGTERM. */
  void requestStop() {
    if (process != null) {
      process.toHandle().destroy();
    }
  }

  /**
   * Waits for the exit until {@code deadlineNanos}, and then kills the process and its children.
   */
  void awaitStop(long deadlineNanos) throws InterruptedException {
    if (process != null
        && !process.waitFor(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
      List<ProcessHandle> descendants = process.descendants().toList();
      process.destroyForcibly().waitFor();
      descendants.forEach(ProcessHandle::destroyForcibly);
    }
    pidFile.toFile().delete();
  }
}
