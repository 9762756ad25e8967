package dev.spillway.systemtest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A client program with a fixed standard input, and its two outputs in files. */
final class ClientProcess implements AutoCloseable {
  private final Process process;
  private final Path outputFile;
  private final Path errorFile;

  ClientProcess(Path directory, List<String> command, List<String> inputLines) throws IOException {
    Path files = Files.createTempDirectory(directory, "client");
    outputFile = files.resolve("output");
    errorFile = files.resolve("error");
    process =
        new ProcessBuilder(command)
            .redirectInput(Files.write(files.resolve("input"), inputLines).toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
  }

  /** Runs {@code command} to its end, which must be a success. */
  static void run(Path directory, List<String> command, List<String> inputLines) throws Exception {
    try (var client = new ClientProcess(directory, command, inputLines)) {
      assertThat(client.awaitExitCode()).as("%s: %s", command, client.readErrors()).isZero();
    }
  }

  int awaitExitCode() throws IOException, InterruptedException {
    assertThat(process.waitFor(LocalCluster.TIMEOUT)).as("exited: %s", readErrors()).isTrue();
    return process.exitValue();
  }

  List<String> readOutputLines() throws IOException {
    return Files.readAllLines(outputFile);
  }

  String readErrors() throws IOException {
    return Files.readString(errorFile);
  }

  @Override
  public void close() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly().onExit().join();
  }
}
