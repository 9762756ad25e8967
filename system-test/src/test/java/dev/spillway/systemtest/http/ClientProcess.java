package dev.spillway.systemtest.http;

import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A client command with an open standard input, and separate standard output and error. */
final class ClientProcess implements AutoCloseable {
  record Result(int exitCode, String output, String errors) {}

  private final Process process;
  private final Path outputFile;
  private final Path errorFile;

  /** The C locale shows output that depends on the platform's default encoding. */
  ClientProcess(Path directory, Map<String, String> environment, String... arguments)
      throws IOException {
    outputFile = Files.createTempFile(directory, "stdout", ".txt");
    errorFile = Files.createTempFile(directory, "stderr", ".txt");
    ProcessBuilder builder = CommandProcess.INSTALLATION.createProcess(List.of(arguments));
    builder.environment().put("LC_ALL", "C");
    builder.environment().putAll(environment);
    process =
        builder
            .directory(directory.toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
  }

  void writeInput(String text) throws IOException {
    OutputStream input = process.getOutputStream();
    input.write(text.getBytes(StandardCharsets.UTF_8));
    input.flush();
  }

  /** Returns the complete lines printed so far. */
  List<String> readLines() throws IOException {
    String output = new String(Files.readAllBytes(outputFile), StandardCharsets.UTF_8);
    return output.substring(0, output.lastIndexOf('\n') + 1).lines().toList();
  }

  /** Closes standard input and waits for the exit. */
  Result awaitResult() throws IOException {
    process.getOutputStream().close();
    await().atMost(LocalCluster.TIMEOUT).until(() -> !process.isAlive());
    return new Result(
        process.exitValue(), Files.readString(outputFile), Files.readString(errorFile));
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
