package dev.spillway.worker.launcher;

import dev.spillway.worker.process.WorkerCommand;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs the shell text {@code command} once per worker, which may outlast an exit code of 0. */
public record CommandPlatform(String command) implements WorkerPlatform {
  private static final long TERMINATION_TIMEOUT_SECONDS = 3;

  @Override
  public WorkerHandle startWorker(Map<String, String> environment) throws IOException {
    Process process =
        WorkerCommand.createChildProcess(List.of("sh", "-c", command), environment).start();
    process.getOutputStream().close();
    return new WorkerHandle(
        process.onExit().thenApply(ended -> ended.exitValue() == 0 ? WorkerHandle.DETACHED : ended),
        () -> terminateTree(process));
  }

  /** Sends SIGTERM before SIGKILL, so that a platform's client can stop its container. */
  private static void terminateTree(Process process) {
    if (process.isAlive()) {
      List<ProcessHandle> tree =
          Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
      tree.forEach(ProcessHandle::destroy);
      CompletableFuture.delayedExecutor(TERMINATION_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .execute(() -> tree.forEach(ProcessHandle::destroyForcibly));
    }
  }
}
