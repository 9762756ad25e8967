package dev.spillway.server.config;

import static dev.spillway.server.config.Settings.KILL_SHARE;
import static dev.spillway.server.config.Settings.LATE_START_SHARE;
import static dev.spillway.server.config.Settings.LAUNCHER_CPUS;
import static dev.spillway.server.config.Settings.LAUNCHER_MAX_WORKERS;
import static dev.spillway.server.config.Settings.MAX_START_DELAY_MILLIS;
import static dev.spillway.server.config.Settings.MIN_START_DELAY_MILLIS;
import static dev.spillway.server.config.Settings.PAUSE_SHARE;

import dev.spillway.worker.launcher.FaultPlan;
import dev.spillway.worker.launcher.LauncherConfig;
import java.nio.file.Path;

/** The validated configuration of a launcher process. */
public record WorkerHostConfig(ProcessConfig process, LauncherConfig launcher) {
  /** Throws {@link ConfigurationException} with every problem of {@code configuration}. */
  public static WorkerHostConfig read(Configuration configuration) {
    ProcessConfig process =
        ProcessConfig.read(
            configuration,
            true,
            Path.of(System.getProperty("user.home"), ".cache/spillway/workers"));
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
    configuration.checkValid();
    return new WorkerHostConfig(
        process,
        new LauncherConfig(
            process.seeds(),
            configuration.get(LAUNCHER_MAX_WORKERS, LauncherConfig.getDefaultMaxWorkers()),
            configuration.find(LAUNCHER_CPUS).orElse(null),
            minDelayMillis,
            maxDelayMillis,
            new FaultPlan(
                configuration.get(LATE_START_SHARE, 0.0),
                configuration.get(KILL_SHARE, 0.0),
                configuration.get(PAUSE_SHARE, 0.0))));
  }
}
