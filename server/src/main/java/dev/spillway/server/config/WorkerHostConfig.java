package dev.spillway.server.config;

import static dev.spillway.server.config.Settings.KILL_SHARE;
import static dev.spillway.server.config.Settings.LATE_START_SHARE;
import static dev.spillway.server.config.Settings.LAUNCHER_COMMAND;
import static dev.spillway.server.config.Settings.LAUNCHER_CPUS;
import static dev.spillway.server.config.Settings.LAUNCHER_MAX_WORKERS;
import static dev.spillway.server.config.Settings.LAUNCHER_PLATFORM;
import static dev.spillway.server.config.Settings.MAX_START_DELAY_MILLIS;
import static dev.spillway.server.config.Settings.MIN_START_DELAY_MILLIS;
import static dev.spillway.server.config.Settings.PAUSE_SHARE;

import dev.spillway.worker.jar.JarCache;
import dev.spillway.worker.launcher.CommandPlatform;
import dev.spillway.worker.launcher.FaultPlan;
import dev.spillway.worker.launcher.Launcher;
import dev.spillway.worker.launcher.LauncherConfig;
import dev.spillway.worker.launcher.WorkerPlatform;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The validated configuration of a launcher process. */
public record WorkerHostConfig(
    ProcessConfig process,
    LauncherConfig launcher,
    @Nullable String command,
    @Nullable String platformClassName) {
  /** Throws {@link ConfigurationException} with every problem of {@code configuration}. */
  public static WorkerHostConfig read(Configuration configuration) {
    ProcessConfig process =
        ProcessConfig.read(configuration, true, JarCache.getDefaultCacheDirectory());
    long minDelayMillis = configuration.get(MIN_START_DELAY_MILLIS, 0L);
    long maxDelayMillis = configuration.get(MAX_START_DELAY_MILLIS, minDelayMillis);
    if (minDelayMillis > maxDelayMillis) {
      configuration.addProblem(
          "%s is %d, above %s, which is %d"
              .formatted(
                  MIN_START_DELAY_MILLIS.key(),
                  minDelayMillis,
                  MAX_START_DELAY_MILLIS.key(),
                  maxDelayMillis));
    }
    checkPlatformSettings(configuration);
    configuration.checkValid();
    return new WorkerHostConfig(
        process,
        new LauncherConfig(
            process.seeds(),
            configuration.get(LAUNCHER_MAX_WORKERS, LauncherConfig.getDefaultMaxWorkers()),
            configuration
                .find(Settings.WORKERS_PER_PROCESS)
                .map(Long::intValue)
                .orElseGet(LauncherConfig::getDefaultWorkersPerProcess),
            configuration.find(LAUNCHER_CPUS).orElse(null),
            minDelayMillis,
            maxDelayMillis,
            configuration
                .find(Settings.START_TIMEOUT_MILLIS)
                .map(Long::intValue)
                .orElse(LauncherConfig.DEFAULT_START_TIMEOUT_MILLIS),
            new FaultPlan(
                configuration.get(LATE_START_SHARE, 0.0),
                configuration.get(KILL_SHARE, 0.0),
                configuration.get(PAUSE_SHARE, 0.0)),
            configuration.get(Settings.NODE_ZONE, "")),
        configuration.find(LAUNCHER_COMMAND).orElse(null),
        configuration.find(LAUNCHER_PLATFORM).orElse(null));
  }

  public Launcher createLauncher() throws IOException {
    return new Launcher(launcher, process.createWorkerCommand(), createPlatform());
  }

  private @Nullable WorkerPlatform createPlatform() {
    if (platformClassName != null) {
      return Plugins.loadProvider(WorkerPlatform.class, LAUNCHER_PLATFORM.key(), platformClassName);
    }
    return command == null ? null : new CommandPlatform(command);
  }

  /** Pinning and signals apply only to workers that are the launcher's own children. */
  private static void checkPlatformSettings(Configuration configuration) {
    Setting<?> platform =
        configuration.isSet(LAUNCHER_COMMAND) ? LAUNCHER_COMMAND : LAUNCHER_PLATFORM;
    for (Setting<?> other : List.of(LAUNCHER_PLATFORM, LAUNCHER_CPUS, KILL_SHARE, PAUSE_SHARE)) {
      if (configuration.isSet(platform) && configuration.isSet(other) && !other.equals(platform)) {
        configuration.addProblem(other.key() + " cannot be combined with " + platform.key());
      }
    }
  }
}
