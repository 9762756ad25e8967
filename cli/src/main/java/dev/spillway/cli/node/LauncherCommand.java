package dev.spillway.cli.node;

import dev.spillway.server.config.Settings;
import dev.spillway.server.config.WorkerHostConfig;
import dev.spillway.transport.FatalErrors;
import dev.spillway.worker.launcher.Launcher;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spillway launcher}: starts short-lived workers on this host when nodes ask for them. */
@Command(
    name = "launcher",
    header = "Run the launcher of one worker host or platform.",
    description = "The launcher connects to the nodes and listens on no port.%n",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true)
public final class LauncherCommand implements Callable<Integer> {
  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT,...",
      description = "Internal addresses of nodes. Default: 127.0.0.1:7070.")
  private @Nullable String seeds;

  @Option(
      names = "--max-workers",
      paramLabel = "N",
      description = "The most workers on this host. Default: 3 per core.")
  private @Nullable Integer maxWorkers;

  @Option(
      names = "--worker-cpus",
      paramLabel = "LIST",
      description = "Pins workers to CPUs, such as 0-7.")
  private @Nullable String workerCpus;

  @Mixin private ConfigurationOptions options = new ConfigurationOptions();
  @Mixin private ParentWatch parentWatch = new ParentWatch();

  @Override
  public Integer call() throws IOException, InterruptedException {
    WorkerHostConfig config =
        WorkerHostConfig.read(
            options
                .override(Settings.CLUSTER_SEEDS, seeds)
                .override(Settings.LAUNCHER_MAX_WORKERS, maxWorkers)
                .override(Settings.LAUNCHER_CPUS, workerCpus)
                .load());
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> FatalErrors.halt(error));
    parentWatch.start();
    Launcher launcher = config.createLauncher();
    Runtime.getRuntime().addShutdownHook(new Thread(launcher::close, "shutdown"));
    launcher.start();
    launcher.awaitClose();
    return ExitCode.OK;
  }
}
