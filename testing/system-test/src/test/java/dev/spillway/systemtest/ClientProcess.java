package dev.spillway.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A client program, with its standard output and error in separate files. */
public final class ClientProcess implements AutoCloseable {
  /** What a finished client returned and printed. */
  public record Result(int exitCode, String output, String errors) {}

  private final Process process;
  private final Path outputFile;
  private final Path errorFile;

  public ClientProcess(Path directory, ProcessBuilder builder) throws IOException {
    outputFile = Files.createTempFile(directory, "stdout", ".txt");
    errorFile = Files.createTempFile(directory, "stderr", ".txt");
    process = builder.redirectOutput(outputFile.toFile()).redirectError(errorFile.toFile()).start();
  }

  /** Starts {@code command} with {@code inputLines} as its whole standard input. */
  public static ClientProcess start(Path directory, List<String> command, List<String> inputLines)
      throws IOException {
    Path inputFile = Files.write(Files.createTempFile(directory, "stdin", ".txt"), inputLines);
    return new ClientProcess(
        directory, new ProcessBuilder(command).redirectInput(inputFile.toFile()));
  }

  /**
   * Starts {@code bin/spillway} in {@code directory} with an open standard input. The C locale
   * shows output that depends on the platform's default encoding.
   */
  public static ClientProcess startSpillway(
      Path directory, Map<String, String> environment, String... arguments) throws IOException {
    ProcessBuilder builder = CommandProcess.INSTALLATION.createProcess(List.of(arguments));
    builder.environment().put("LC_ALL", "C");
    builder.environment().putAll(environment);
    return new ClientProcess(directory, builder.directory(directory.toFile()));
  }

  /** Runs {@code command} to its end, which must be a success. */
  public static void run(Path directory, List<String> command, List<String> inputLines)
      throws IOException {
    try (ClientProcess client = start(directory, command, inputLines)) {
      Result result = client.awaitResult();
      assertThat(result.exitCode()).as("%s: %s", command, result.errors()).isZero();
    }
  }

  public void writeInput(String text) throws IOException {
    OutputStream input = process.getOutputStream();
    input.write(text.getBytes(UTF_8));
    input.flush();
  }

  /** Returns the complete lines of standard output so far. */
  public List<String> readLines() throws IOException {
    String output = new String(Files.readAllBytes(outputFile), UTF_8);
    return output.substring(0, output.lastIndexOf('\n') + 1).lines().toList();
  }

  /** Closes standard input and waits for the exit. A timeout reports the standard error. */
  public Result awaitResult() throws IOException {
    process.getOutputStream().close();
    await("the end of the client")
        .atMost(LocalCluster.TIMEOUT)
        .untilAsserted(
            () -> assertThat(process.isAlive()).as("running: %s", readErrors()).isFalse());
    return new Result(process.exitValue(), Files.readString(outputFile), readErrors());
  }

  /** Sends SIGTERM and waits for the exit. */
  public void terminate() throws IOException {
    process.destroy();
    awaitResult();
  }

  private String readErrors() throws IOException {
    return Files.readString(errorFile);
  }

  @Override
  public void close() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly().onExit().join();
  }
}
