package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A node or the launcher of a {@link LocalCluster}. The supervisor restarts it 0.5 s after it
 * exits; the methods that end it return once it has exited, not once it is back.
 */
public final class ClusterProcess {
  private final Path root;
  private final String name;

  ClusterProcess(Path root, String name) {
    this.root = root;
    this.name = name;
  }

  public Path getDirectory() {
    return root.resolve(name);
  }

  /** Returns the output of all of its runs. */
  public String readLog() throws IOException {
    return Files.readString(root.resolve("logs").resolve(name + ".log"));
  }

  /** Returns nothing while it is down. */
  public Optional<ProcessHandle> findProcess() {
    try {
      return ProcessHandle.of(
              Long.parseLong(Files.readString(getDirectory().resolve("pid")).strip()))
          .filter(process -> process.info().commandLine().orElse("").contains(root.toString()));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits until it runs. */
  public ProcessHandle getProcess() {
    return findProcess()
        .orElseGet(
            () ->
                await(name)
                    .atMost(LocalCluster.TIMEOUT)
                    .until(this::findProcess, Optional::isPresent)
                    .orElseThrow());
  }

  /** Sends SIGKILL. */
  public void kill() {
    ProcessHandle process = getProcess();
    process.destroyForcibly();
    CommandProcess.awaitExit(process);
  }

  /** Sends SIGTERM. */
  public void terminate() {
    ProcessHandle process = getProcess();
    process.destroy();
    CommandProcess.awaitExit(process);
  }

  /** Returns once no thread is inside a system call, such as a write to a slow disk. */
  public void pause() throws IOException, InterruptedException {
    ProcessHandle process = getProcess();
    sendSignal(process, "STOP");
    await("the stop of every thread of " + name)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10))
        .atMost(LocalCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> areAllThreadsStopped(process));
  }

  private static boolean areAllThreadsStopped(ProcessHandle process) throws IOException {
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/task"))) {
      for (Path thread : threads) {
        if (!Files.readString(thread.resolve("status")).contains("State:\tT")) {
          return false;
        }
      }
      return true;
    }
  }

  public void resume() throws IOException, InterruptedException {
    sendSignal(getProcess(), "CONT");
  }

  /** Kills the node, which comes back with an empty disk. */
  public void killAndWipe() throws IOException {
    kill();
    discardDirectory();
  }

  /** Copies the node's disk as a crash would leave it. The node is paused for the copy. */
  public Path copyDisk() throws IOException, InterruptedException {
    Path copy = Files.createTempDirectory(root.getParent(), name).resolve("copy");
    pause();
    try {
      copyDirectory(getDirectory(), copy);
    } finally {
      resume();
    }
    return copy;
  }

  /** {@code signal} is a name without the SIG prefix. */
  public static void sendSignal(ProcessHandle process, String signal)
      throws IOException, InterruptedException {
    Process kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start();
    assertThat(kill.waitFor()).as("exit code of kill -%s %d", signal, process.pid()).isZero();
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  /** One rename, so that it is complete before the restart however large the directory is. */
  private void discardDirectory() throws IOException {
    Files.move(
        getDirectory(), Files.createTempDirectory(root.getParent(), name).resolve("discarded"));
  }
}
