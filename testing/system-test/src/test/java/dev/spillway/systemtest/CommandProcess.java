package dev.spillway.systemtest;

import static org.awaitility.Awaitility.await;

import dev.spillway.cli.installation.Installation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** One run of {@code bin/spillway}, with its standard output and error in one file. */
public final class CommandProcess implements AutoCloseable {
  private static final Path HOME =
      Path.of(System.getProperty("spillway.home", "../..")).toAbsolutePath().normalize();

  /** The checkout, with the jars that this build has packaged. */
  public static final Installation INSTALLATION =
      new Installation(HOME, HOME.resolve("cli/target/lib"));

  /** What a finished command returned and printed. */
  public record Result(int exitCode, String output) {}

  private final Process process;
  private final Path outputFile;

  private CommandProcess(Process process, Path outputFile) {
    this.process = process;
    this.outputFile = outputFile;
  }

  /** Starts the command in {@code directory}. */
  public static CommandProcess start(Path directory, String javaOptions, List<String> arguments)
      throws IOException {
    ProcessBuilder builder = INSTALLATION.createProcess(arguments);
    builder.environment().put("SPILLWAY_JAVA_OPTS", javaOptions);
    return start(directory, builder);
  }

  public static CommandProcess start(Path directory, ProcessBuilder builder) throws IOException {
    Path outputFile = Files.createTempFile(directory, "output", ".log");
    builder
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(outputFile.toFile());
    return new CommandProcess(builder.start(), outputFile);
  }

  /** Runs the command in {@code directory} to its end. */
  public static Result run(Path directory, String... arguments) throws IOException {
    try (CommandProcess command = start(directory, "", List.of(arguments))) {
      return command.awaitResult();
    }
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  public String readOutput() {
    try {
      return Files.readString(outputFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits for a line that starts with {@code prefix}, and fails if the command ends without it. */
  public void awaitLine(String prefix) {
    await("a line that starts with '" + prefix + "'")
        .atMost(LocalCluster.TIMEOUT)
        .until(this::readOutput, output -> hasLine(output, prefix) || !process.isAlive());
    if (!hasLine(readOutput(), prefix)) {
      throw new AssertionError("the command ended without '" + prefix + "':\n" + readOutput());
    }
  }

  public Result awaitResult() {
    await("the end of the command")
        .atMost(LocalCluster.TIMEOUT)
        .until(this::readOutput, _ -> !process.isAlive());
    return new Result(process.exitValue(), readOutput());
  }

  /** Sends SIGTERM, and returns the exit code. */
  public int stop() {
    getHandle().destroy();
    return awaitResult().exitCode();
  }

  /** Sends SIGKILL to the process and all of its descendants. */
  @Override
  public void close() {
    List<ProcessHandle> processes =
        Stream.concat(Stream.of(getHandle()), process.descendants()).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(CommandProcess::awaitExit);
  }

  /** A zombie counts as exited, since a container's first process may never reap it. */
  static void awaitExit(ProcessHandle handle) {
    await("the exit of process " + handle.pid())
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10))
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> !isRunning(handle));
  }

  static boolean isRunning(ProcessHandle handle) {
    try {
      String status = Files.readString(Path.of("/proc", Long.toString(handle.pid()), "status"));
      return handle.isAlive()
          && !(status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    } catch (IOException e) {
      return handle.isAlive();
    }
  }

  private static boolean hasLine(String output, String prefix) {
    return output.lines().anyMatch(line -> line.startsWith(prefix));
  }
}
